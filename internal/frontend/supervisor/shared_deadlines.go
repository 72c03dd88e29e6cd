package supervisor

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

// deadlines are the times at which the guard sends SIGTERM and SIGKILL.
type deadlines struct {
	Terminate hostclock.Time
	Kill      hostclock.Time
}

// sharedDeadlines is memory that the wrapper writes and the guard reads. Unlike a queue, it never
// blocks the writer and never gives a delayed reader a superseded value. It needs no lock, because
// each field is a valid deadline on its own clock.
type sharedDeadlines struct {
	terminate, kill sharedTime
	// startState changes once, from startPending. Either process can change it.
	startState atomic.Uint32
	// commandPID is set by the guard before commitStart.
	commandPID atomic.Int64
	// isStartFinished is set by the guard after the command's execve.
	isStartFinished atomic.Bool
	// isLeaseLost is the guard's Result.LeaseLost, which the wrapper needs if the guard is killed before it reports.
	isLeaseLost atomic.Bool
}

const (
	startPending = iota
	startCommitted
	startCancelled
)

// commitStart reports whether the guard may let the command execute.
func (s *sharedDeadlines) commitStart() bool {
	return s.startState.CompareAndSwap(startPending, startCommitted)
}

// cancelStart reports whether it has preceded commitStart, in which case the command never executes.
func (s *sharedDeadlines) cancelStart() bool {
	return s.startState.CompareAndSwap(startPending, startCancelled)
}

func (s *sharedDeadlines) isCommandStarted() bool { return s.startState.Load() == startCommitted }

type sharedTime struct {
	boottime, monotonicRaw atomic.Int64
}

const sharedDeadlinesSize = int(unsafe.Sizeof(sharedDeadlines{}))

// createSharedDeadlines also returns a descriptor of the memory, which child processes inherit.
func createSharedDeadlines(guardArguments []string) (*sharedDeadlines, int, error) {
	descriptor, err := openSharedFile(guardArguments)
	if err != nil {
		return nil, 0, err
	}
	// Unlike ftruncate, write allocates the page, so a full file system causes no SIGBUS.
	if _, err = unix.Write(descriptor, make([]byte, sharedDeadlinesSize)); err != nil {
		return nil, 0, errors.Join(os.NewSyscallError("write", err), unix.Close(descriptor))
	}
	inherited, duplicateError := duplicateForChild(descriptor)
	shared, err := mapSharedDeadlines(descriptor)
	return shared, inherited, errors.Join(duplicateError, err)
}

// openSharedFile returns an unnamed file in memory. A file on a disk could block the guard's exit.
func openSharedFile(guardArguments []string) (descriptor int, err error) {
	isCallAllowed := true
	if mode, _ := readStatusField(os.Getpid(), "Seccomp"); mode != "0" { // The filter may kill the caller.
		if _, isCallAllowed, err = runTrial(startMessage{Role: roleTrialMemory, GuardArguments: guardArguments}); err != nil {
			return 0, err
		}
	}
	if isCallAllowed {
		if descriptor, err = createMemoryFile(); err == nil {
			return descriptor, nil
		}
	}
	directories := []string{"/dev/shm", "/run", os.TempDir()}
	for _, directory := range directories {
		if descriptor, err = unix.Open(directory, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600); err != nil {
			continue
		}
		var fileSystem unix.Statfs_t
		if unix.Fstatfs(descriptor, &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC {
			return descriptor, nil
		}
		_ = unix.Close(descriptor) // The file is empty.
	}
	return 0, fmt.Errorf("memfd_create is denied, and none of %q is a writable tmpfs", directories)
}

func createMemoryFile() (int, error) {
	descriptor, err := unix.MemfdCreate("lease-deadlines", unix.MFD_CLOEXEC)
	return descriptor, os.NewSyscallError("memfd_create", err)
}

// mapSharedDeadlines closes descriptor. The mapping lasts until the process exits.
func mapSharedDeadlines(descriptor int) (*sharedDeadlines, error) {
	address, err := unix.MmapPtr(descriptor, 0, nil, uintptr(sharedDeadlinesSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return (*sharedDeadlines)(address), errors.Join(os.NewSyscallError("mmap", err), unix.Close(descriptor))
}

func (s *sharedDeadlines) store(next deadlines) {
	s.kill.store(next.Kill)
	s.terminate.store(next.Terminate)
}

// load reads in the opposite order to store, so Kill is never older than Terminate.
func (s *sharedDeadlines) load() deadlines {
	return deadlines{Terminate: s.terminate.load(), Kill: s.kill.load()}
}

func (s *sharedTime) store(value hostclock.Time) {
	s.boottime.Store(value.Boottime)
	s.monotonicRaw.Store(value.MonotonicRaw)
}

func (s *sharedTime) load() hostclock.Time {
	return hostclock.Time{Boottime: s.boottime.Load(), MonotonicRaw: s.monotonicRaw.Load()}
}
