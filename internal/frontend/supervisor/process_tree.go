package supervisor

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

// maxKillInterval bounds the backoff between SIGKILL passes. Repeated passes find children
// that were forked during the previous pass.
const maxKillInterval = 10 * time.Millisecond

// checkKernelSupport returns an error if a guard could not find the command's descendants, or would
// misread the wrapper's deadlines.
func checkKernelSupport() error {
	// The path does not exist in the /proc of another PID namespace.
	if _, err := os.Stat(fmt.Sprintf("/proc/self/task/%d/children", os.Getpid())); err != nil {
		return fmt.Errorf("listing child processes requires the /proc of this PID namespace, and CONFIG_PROC_CHILDREN: %w", err)
	}
	if !hostclock.IsSharedWith(os.Getpid()) {
		return errors.New("/proc/self/ns/time and time_for_children differ, so a child process cannot enforce the lease's deadline")
	}
	return nil
}

// ignoreExited returns nil for the errors which mean that a process or thread has exited.
func ignoreExited(err error) error {
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) {
		return nil
	}
	return err
}

// readStatusField returns the value of field in /proc/THREAD/status, or "" if the thread has exited.
func readStatusField(threadID int, field string) (string, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID))
	_, value, _ := strings.Cut(string(status), "\n"+field+":\t")
	value, _, _ = strings.Cut(value, "\n")
	return value, ignoreExited(err)
}

func getSession(pid int) (int, error) { return readIdentifier(pid, "NSsid", unix.Getsid) }

func getProcessGroup(pid int) (int, error) { return readIdentifier(pid, "NSpgid", unix.Getpgid) }

// readIdentifier returns the first ID in field, which is that of this PID namespace. An inherited seccomp
// filter may kill the caller of systemCall, so it is used only if the status of a live process is unreadable.
func readIdentifier(pid int, field string, systemCall func(pid int) (int, error)) (int, error) {
	value, _ := readStatusField(pid, field)
	if first, _, _ := strings.Cut(value, "\t"); first != "" {
		return strconv.Atoi(first)
	}
	if err := unix.Kill(pid, 0); errors.Is(err, unix.ESRCH) {
		return 0, err
	}
	return systemCall(pid)
}

// isSuspended reports whether a signal such as SIGSTOP has stopped the untraced process pid.
func isSuspended(pid int) bool {
	state, _ := readStatusField(pid, "State") // An unknown state is no reason to stop a command.
	return strings.HasPrefix(state, "T")
}

// hasExited reports whether all threads of the process pid are known to have exited. It may be unreaped.
func hasExited(pid int) bool {
	threadIDs, err := listThreads(pid)
	return err == nil && !slices.ContainsFunc(threadIDs, func(threadID int) bool { return !hasThreadExited(threadID) })
}

// isBeforeExit reports whether the main thread of the process pid is known not to have begun its exit.
func isBeforeExit(pid int) bool {
	const flagsIndex, exitingFlag = 6, 0x4 // The ninth field of proc_pid_stat(5), and PF_EXITING.
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= flagsIndex {
		return false
	}
	flags, err := strconv.ParseUint(fields[flagsIndex], 10, 32)
	return err == nil && flags&exitingFlag == 0
}

func hasThreadExited(threadID int) bool {
	state, err := readStatusField(threadID, "State")
	return err == nil && (state == "" || state[0] == 'Z' || state[0] == 'X')
}

func becomeSubreaper() error {
	return os.NewSyscallError("prctl(PR_SET_CHILD_SUBREAPER)", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// listIDs returns the numeric names in a directory of /proc.
func listIDs(directory string) (ids []int, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if id, err := strconv.Atoi(entry.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, ignoreExited(err)
}

func listThreads(pid int) ([]int, error) { return listIDs(fmt.Sprintf("/proc/%d/task", pid)) }

// listChildren omits children that are created or reparented during the call. With an error, it
// returns those that it has found.
func listChildren(pid int) (children []int, err error) {
	threadIDs, err := listThreads(pid)
	for _, threadID := range threadIDs {
		content, readError := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, threadID))
		if ignoreExited(readError) != nil {
			err = readError
		}
		for field := range strings.FieldsSeq(string(content)) {
			if child, err := strconv.Atoi(field); err == nil {
				children = append(children, child)
			}
		}
	}
	return children, err
}

// walkProcesses calls visit for roots and their descendants, and for each process before it lists
// the children. It continues after an error, and returns the last one.
func walkProcesses(roots []int, visit func(pid int) error) (lastError error) {
	var children []int
	for _, pid := range roots {
		if err := visit(pid); err != nil {
			lastError = err
		}
	}
	for _, pid := range roots {
		found, err := listChildren(pid)
		children, lastError = append(children, found...), cmp.Or(err, lastError)
	}
	if len(children) == 0 {
		return lastError
	}
	return cmp.Or(walkProcesses(children, visit), lastError)
}

func killProcess(pid int) error {
	if err := ignoreExited(unix.Kill(pid, unix.SIGKILL)); err != nil {
		return fmt.Errorf("kill(%d, SIGKILL): %w", pid, err)
	}
	return nil
}

// maxReportCount bounds one call of reapChildren, because traced threads can report without end.
const maxReportCount = 1024

// reapChildren calls onReport for each child that has exited and each traced thread that has exited or
// stopped, and reports whether any of them remain. If it leaves reports unread, it raises SIGCHLD.
func reapChildren(onReport func(pid int, status unix.WaitStatus)) (hasChildren bool) {
	for range maxReportCount {
		var status unix.WaitStatus
		pid, err := unix.Wait4(-1, &status, unix.WNOHANG|unix.WALL, nil)
		if pid <= 0 {
			return !errors.Is(err, unix.ECHILD)
		}
		onReport(pid, status)
	}
	_ = unix.Kill(os.Getpid(), unix.SIGCHLD) // A process may signal itself.
	return true
}

// killUntilGone repeats killOnce until it finds no process left. It has no timeout: a process in
// uninterruptible sleep may still complete a write, so its lease must stay unreleased.
func killUntilGone(logger *slog.Logger, killOnce func() (isGone bool, err error)) {
	warning := time.AfterFunc(time.Second, func() {
		logger.Warn("a killed process has not exited and may still complete a write, so the lease is not released")
	})
	defer warning.Stop()
	hasLogged := false
	for interval := 100 * time.Microsecond; ; interval = min(2*interval, maxKillInterval) {
		isGone, err := killOnce()
		if isGone && err == nil {
			return
		}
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
