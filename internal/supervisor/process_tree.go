package supervisor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxKillInterval bounds the backoff between SIGKILL passes. Repeated passes find children
// that were forked during the previous pass.
const maxKillInterval = 10 * time.Millisecond

// CheckKernelSupport returns an error if the kernel cannot list a process's children.
func CheckKernelSupport() error {
	if _, err := os.Stat(fmt.Sprintf("/proc/%d/task/%[1]d/children", os.Getpid())); err != nil {
		return fmt.Errorf("listing child processes requires /proc and CONFIG_PROC_CHILDREN: %w", err)
	}
	return nil
}

func becomeSubreaper() error {
	return os.NewSyscallError("prctl(PR_SET_CHILD_SUBREAPER)", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// listChildren omits children that are created or reparented during the call.
func listChildren(pid int) []int {
	var children []int
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid)) // The pattern is valid.
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A thread that has exited has no children.
		for field := range strings.FieldsSeq(string(content)) {
			if child, err := strconv.Atoi(field); err == nil {
				children = append(children, child)
			}
		}
	}
	return children
}

// signalDescendants signals each process before its children, so that a parent cannot react
// to the death of a child by starting another.
func signalDescendants(signal syscall.Signal) {
	for pending := listChildren(os.Getpid()); len(pending) > 0; pending = pending[1:] {
		pending = append(pending, listChildren(pending[0])...)
		_ = unix.Kill(pending[0], signal) // ESRCH means that the process has exited.
	}
}

// reapChildren calls onExit for every child that has exited, and reports whether children
// remain. A subreaper without children has no descendants.
func reapChildren(onExit func(pid int, status unix.WaitStatus)) (hasChildren bool) {
	for {
		var status unix.WaitStatus
		pid, err := unix.Wait4(-1, &status, unix.WNOHANG|unix.WALL, nil)
		if pid <= 0 {
			return !errors.Is(err, unix.ECHILD)
		}
		onExit(pid, status)
	}
}

// killDescendants returns when the calling subreaper has no descendants. It has no timeout: a
// process in uninterruptible sleep may still complete a write, so its lease must stay unreleased.
func killDescendants(onExit func(pid int, status unix.WaitStatus)) {
	for interval := 100 * time.Microsecond; reapChildren(onExit); interval = min(2*interval, maxKillInterval) {
		signalDescendants(unix.SIGKILL)
		time.Sleep(interval)
	}
}

// duplicateForChild returns a copy of descriptor that child processes inherit. Its number is
// above those that scripts use, and descriptors inherited by this process keep their numbers.
func duplicateForChild(descriptor int) (int, error) {
	const minDescriptor = 64
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD, minDescriptor)
	return duplicate, os.NewSyscallError("fcntl(F_DUPFD)", err)
}
