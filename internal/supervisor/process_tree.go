package supervisor

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/hostclock"
)

// maxKillInterval bounds the backoff between SIGKILL passes. Repeated passes find children
// that were forked during the previous pass.
const maxKillInterval = 10 * time.Millisecond

// CheckKernelSupport returns an error if a guard could not find the command's descendants, or would
// misread the wrapper's deadlines.
func CheckKernelSupport() error {
	// The path does not exist in the /proc of another PID namespace.
	if _, err := os.Stat(fmt.Sprintf("/proc/self/task/%d/children", os.Getpid())); err != nil {
		return fmt.Errorf("listing child processes requires the /proc of this PID namespace, and CONFIG_PROC_CHILDREN: %w", err)
	}
	if !hostclock.IsSharedWith(os.Getpid()) {
		return errors.New("/proc/self/ns/time and time_for_children differ, so a child process cannot enforce the lease's deadline")
	}
	return nil
}

// isSuspended reports whether a signal such as SIGSTOP has stopped the process pid.
func isSuspended(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // A process that has exited is not stopped.
	return strings.Contains(string(status), "\nState:\tT")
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
// to the death of a child by starting another. It continues after an error, and returns the last one.
func signalDescendants(signal syscall.Signal) (lastError error) {
	for pending := listChildren(os.Getpid()); len(pending) > 0; pending = pending[1:] {
		pending = append(pending, listChildren(pending[0])...)
		err := unix.Kill(pending[0], signal)
		if err != nil && !errors.Is(err, unix.ESRCH) { // ESRCH means that the process has exited.
			lastError = fmt.Errorf("kill(%d, %s): %w", pending[0], unix.SignalName(signal), err)
		}
	}
	return lastError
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
func killDescendants(onExit func(pid int, status unix.WaitStatus), logger *slog.Logger) {
	hasLogged := false
	for interval := 100 * time.Microsecond; reapChildren(onExit); interval = min(2*interval, maxKillInterval) {
		err := signalDescendants(unix.SIGKILL)
		if err != nil && !hasLogged {
			hasLogged = true
			logger.Error("cannot kill a descendant of the command, which may outlive the lease", "error", err)
		}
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
