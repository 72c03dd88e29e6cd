package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// killPipe makes the kernel send SIGKILL to process groups when this process exits. Each group has
// a pipeReader. Once the writer is closed, every close raises the I/O signal of all remaining readers.
//
// An exit releases files in descending order of their descriptors, so writer and spareReader stay above
// all other readers. Each group then gets a second SIGKILL after every group has had its first. That kills
// a process which has moved between two groups meanwhile, and one that the first signal has missed:
// its delivery to a group is not atomic with fork and setsid on every kernel.
type killPipe struct {
	spareReader, writer int
}

func createKillPipe() (*killPipe, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe2", err)
	}
	return &killPipe{spareReader: ends[0], writer: ends[1]}, nil
}

// reservedDescriptorCount is the number of descriptors that readers leave free for reading /proc.
const reservedDescriptorCount = 8

// openReader returns a reader that is not armed.
func (p *killPipe) openReader() (pipeReader, error) {
	// Unlike dup, open creates a file with its own signal and owner.
	reader, err := unix.Open(fmt.Sprintf("/proc/self/fd/%d", p.writer), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("open", err)
	}
	var limit unix.Rlimit
	if err = unix.Prlimit(0, unix.RLIMIT_NOFILE, nil, &limit); err == nil && uint64(reader)+reservedDescriptorCount >= limit.Cur {
		err = unix.EMFILE
	}
	if err == nil {
		err = moveDescriptorAbove(&p.spareReader, reader)
	}
	if err = cmp.Or(err, moveDescriptorAbove(&p.writer, p.spareReader)); err != nil {
		pipeReader(reader).close()
		return 0, fmt.Errorf("add the reader %d to the kill pipe: %w", reader, err)
	}
	return pipeReader(reader), nil
}

func moveDescriptorAbove(descriptor *int, lowerBound int) error {
	if *descriptor > lowerBound {
		return nil
	}
	duplicate, err := unix.FcntlInt(uintptr(*descriptor), unix.F_DUPFD_CLOEXEC, lowerBound+1)
	if err != nil {
		return os.NewSyscallError("fcntl(F_DUPFD_CLOEXEC)", err)
	}
	_ = unix.Close(*descriptor) // duplicate keeps the file open.
	*descriptor = duplicate
	return nil
}

// pipeReader is a descriptor of a killPipe for one process group.
type pipeReader int

// arm works before the group exists, if a process has the ID processGroup.
func (r pipeReader) arm(processGroup int) error { return r.setSignal(-processGroup, unix.SIGKILL) }

// setSignal takes a PID or a negated process group ID as owner.
func (r pipeReader) setSignal(owner int, signal unix.Signal) error {
	_, ownerError := unix.FcntlInt(uintptr(r), unix.F_SETOWN, owner)
	_, signalError := unix.FcntlInt(uintptr(r), unix.F_SETSIG, int(signal))
	_, flagError := unix.FcntlInt(uintptr(r), unix.F_SETFL, unix.O_ASYNC)
	return os.NewSyscallError("fcntl", errors.Join(ownerError, signalError, flagError))
}

// hasGroup reports whether the group has members, which may be zombies. Since Linux 5.11 it is
// false for a later group with the same ID.
func (r pipeReader) hasGroup() bool {
	var owner struct{ _, id int32 } // struct f_owner_ex
	_, _, errno := unix.Syscall(unix.SYS_FCNTL, uintptr(r), unix.F_GETOWN_EX, uintptr(unsafe.Pointer(&owner)))
	return errno != 0 || owner.id != 0
}

func (r pipeReader) close() { _ = unix.Close(int(r)) }
