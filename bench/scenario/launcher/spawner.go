package launcher

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/bench/history"
)

const (
	// maxSpawnerThreadCount bounds the concurrent calls of fork.
	maxSpawnerThreadCount = 8
	// executablePath stays valid if the file is replaced during the run.
	executablePath = "/proc/self/exe"
)

// spawner starts child processes that the kernel kills when the launcher dies, however it dies.
// That signal is tied to the parent thread, so fixed threads call fork and live until close.
type spawner struct {
	argv          []string
	environment   []string
	niceness      int
	nicenessSteps [history.RoleCount]int
	// inherited holds descriptors 0, 1 and 2 of a child, and its shared state.
	devNull, output, state *os.File
	requests               chan func()

	mutex sync.Mutex
	// unreaped holds the process IDs that cannot have been reused.
	unreaped map[int]struct{}
}

func newSpawner(argv []string, nicenessSteps [history.RoleCount]int, output, state *os.File) (*spawner, error) {
	devNull, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	// The system call returns 20 minus the niceness.
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("getpriority", err), devNull.Close())
	}
	niceness := 20 - priority
	s := &spawner{argv: argv, niceness: niceness, nicenessSteps: nicenessSteps, devNull: devNull, output: output, state: state, requests: make(chan func()), unreaped: map[int]struct{}{}}
	if session, err := unix.Getsid(0); err == nil && session == os.Getpid() && niceness != 0 {
		// Niceness otherwise counts only inside the session. The run is valid at any priority.
		_ = os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(niceness)), 0)
	}
	// One thread per node costs half the CPU time per wake-up of several.
	s.environment = append(slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "GOMAXPROCS=")
	}), "GOMAXPROCS=1")
	for range min(maxSpawnerThreadCount, runtime.GOMAXPROCS(0)) {
		go func() {
			runtime.LockOSThread()
			for request := range s.requests {
				request()
			}
		}()
	}
	return s, nil
}

// spawn starts a node and returns its process ID and the launcher's end of its control socket.
// label is appended to the command line, for ps.
func (s *spawner) spawn(label string, role history.Role) (pid int, socket *os.File, err error) {
	done := make(chan struct{})
	s.requests <- func() {
		defer close(done)
		pid, socket, err = s.forkNode(label, role)
	}
	<-done
	return pid, socket, err
}

func (s *spawner) forkNode(label string, role history.Role) (int, *os.File, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return 0, nil, os.NewSyscallError("socketpair", err)
	}
	defer func() { _ = unix.Close(pair[1]) }() // The child has its own copy.
	socket := os.NewFile(uintptr(pair[0]), "control socket")
	pid, err := syscall.ForkExec(executablePath, append(slices.Clip(s.argv), label), &syscall.ProcAttr{
		Env:   s.environment,
		Files: []uintptr{s.devNull.Fd(), s.output.Fd(), s.output.Fd(), uintptr(pair[1]), s.state.Fd()},
		// A process group of its own keeps the terminal's signals away from the node.
		Sys: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true},
	})
	if err != nil {
		return 0, nil, errors.Join(fmt.Errorf("start %s: %w", label, err), socket.Close())
	}
	if step := s.nicenessSteps[role]; step > 0 {
		_ = unix.Setpriority(unix.PRIO_PGRP, pid, s.niceness+step) // The run is valid at any priority.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unreaped[pid] = struct{}{}
	return pid, socket, nil
}

// reap waits for a child that has been killed.
func (s *spawner) reap(pid int) (status unix.WaitStatus, err error) {
	s.mutex.Lock()
	delete(s.unreaped, pid)
	s.mutex.Unlock()
	err = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		_, err = unix.Wait4(pid, &status, 0, nil)
	}
	return status, os.NewSyscallError("wait4", err)
}

// killAll kills every child from one goroutine, which is quick even on an overloaded machine.
func (s *spawner) killAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for pid := range s.unreaped {
		_ = unix.Kill(pid, unix.SIGKILL) // It cannot fail for a child that has not been reaped.
	}
}

// close ends the threads, which kills any remaining child.
func (s *spawner) close() error {
	close(s.requests)
	return s.devNull.Close()
}
