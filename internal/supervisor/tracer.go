package supervisor

import (
	"os"

	"golang.org/x/sys/unix"
)

// tracer traces every thread of every descendant with PTRACE_O_EXITKILL, so the kernel kills them
// when the tracing thread exits, whatever their process group, user or PID namespace. All methods
// must run on that thread.
type tracer struct {
	// isSuspended has an entry for each traced thread. It is true during a stop by a signal such as SIGSTOP.
	isSuspended map[int]bool
	isKilling   bool
}

// attach also traces all later descendants of the thread.
func (t *tracer) attach(threadID int) error {
	const options = unix.PTRACE_O_EXITKILL | unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_TRACEEXEC
	if errno := sendTraceRequest(unix.PTRACE_SEIZE, threadID, options); errno != 0 {
		return os.NewSyscallError("ptrace(PTRACE_SEIZE)", errno)
	}
	t.isSuspended[threadID] = false
	return nil
}

func sendTraceRequest(request uintptr, threadID int, data uintptr) unix.Errno {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, request, uintptr(threadID), 0, data, 0, 0)
	return errno
}

// resumeThread lets a thread that has reported status do what it would do without a tracer.
func (t *tracer) resumeThread(threadID int, status unix.WaitStatus) {
	var request, signal uintptr = unix.PTRACE_CONT, 0
	switch event := int(status >> 16); {
	case event == 0:
		signal = uintptr(status >> 8)
	case event == unix.PTRACE_EVENT_STOP && unix.Signal(status>>8&0xff) != unix.SIGTRAP:
		request = unix.PTRACE_LISTEN
	case event == unix.PTRACE_EVENT_EXEC:
		// A thread that calls execve takes the ID of its process, and its own ID ends without a report.
		if previousID, err := unix.PtraceGetEventMsg(threadID); err == nil {
			delete(t.isSuspended, int(previousID))
		}
	}
	t.isSuspended[threadID] = request == unix.PTRACE_LISTEN
	if !t.isKilling {
		_ = sendTraceRequest(request, threadID, signal) // The only error is ESRCH: the thread was killed.
	}
}

func (t *tracer) listProcesses() (pids []int) {
	for threadID := range t.isSuspended {
		if unix.Tgkill(threadID, threadID, 0) == nil {
			pids = append(pids, threadID)
		}
	}
	return pids
}

// killThreads also keeps new threads from running. A later call kills them.
func (t *tracer) killThreads() {
	t.isKilling = true
	for threadID := range t.isSuspended {
		_ = unix.Kill(threadID, unix.SIGKILL) // killChildren reports a process that cannot be signalled.
	}
}
