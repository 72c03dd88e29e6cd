package supervisor

import (
	"errors"
	"maps"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// tracer traces threads and their descendants with PTRACE_O_EXITKILL, so the kernel kills them
// when the tracing thread exits, whatever their process group, user or PID namespace. All methods
// must run on that thread.
type tracer struct {
	// threads has an entry for each traced thread.
	threads map[int]threadState
	// isSelective is set under mechanismFilterAndTracer.
	isSelective bool
	isKilling   bool
}

type threadState int

const (
	threadRunning threadState = iota
	// threadSuspended lasts for a stop by a signal such as SIGSTOP.
	threadSuspended
	// threadCrashed lasts while the thread repeats an instruction that has caused a fatal fault.
	threadCrashed
)

// descendantOptions also apply to the init process of a PID namespace: the kernel kills its descendants
// only at the end of its exit, which can block.
const descendantOptions = unix.PTRACE_O_EXITKILL | unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_TRACEEXEC | unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK

// attach also traces all later descendants of the thread. It accepts a thread that it already traces.
func (t *tracer) attach(threadID int) error {
	if errno := sendTraceRequest(unix.PTRACE_SEIZE, threadID, descendantOptions); errno != 0 {
		if tracerID, _ := readStatusField(threadID, "TracerPid"); tracerID != strconv.Itoa(unix.Gettid()) {
			return os.NewSyscallError("ptrace(PTRACE_SEIZE)", errno)
		}
	}
	t.threads[threadID] = threadRunning
	return nil
}

func sendTraceRequest(request uintptr, threadID int, data uintptr) unix.Errno {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, request, uintptr(threadID), 0, data, 0, 0)
	return errno
}

// resumeThread lets a thread that has reported status do what it would do without a tracer.
func (t *tracer) resumeThread(threadID int, status unix.WaitStatus) {
	hasCrashed := t.threads[threadID] == threadCrashed
	t.threads[threadID] = threadRunning
	switch event, signal := int(status>>16), unix.Signal(status>>8&0xff); {
	case t.isKilling:
	case event == 0 && isDiscardedFault(threadID, signal):
		t.resumeCrashedThread(threadID, signal, hasCrashed)
	case hasCrashed:
		_ = killProcess(threadID) // A process that cannot be signalled stays in its stop.
	case event == 0 && !isIgnoredStop(threadID, signal):
		continueThread(unix.PTRACE_CONT, threadID, signal)
	case event == unix.PTRACE_EVENT_STOP && signal != unix.SIGTRAP:
		t.threads[threadID] = threadSuspended
		continueThread(unix.PTRACE_LISTEN, threadID, 0)
	case event == unix.PTRACE_EVENT_EXEC:
		t.resumeNewProgram(threadID)
	default:
		continueThread(unix.PTRACE_CONT, threadID, 0)
	}
}

func continueThread(request uintptr, threadID int, signal unix.Signal) {
	_ = sendTraceRequest(request, threadID, uintptr(signal)) // The only error is ESRCH: the thread was killed.
}

func (t *tracer) detach(threadID int) {
	delete(t.threads, threadID)
	continueThread(unix.PTRACE_DETACH, threadID, 0)
}

// resumeNewProgram stops tracing what the exit of this process kills anyway, so that debuggers can attach to it.
func (t *tracer) resumeNewProgram(pid int) {
	// A thread that calls execve takes the ID of its process, and its own ID ends without a report.
	if previousID, err := unix.PtraceGetEventMsg(pid); err == nil && int(previousID) != pid {
		delete(t.threads, int(previousID))
	}
	if t.isSelective && isKillPipeSufficient(pid) {
		t.detach(pid)
		return
	}
	continueThread(unix.PTRACE_CONT, pid, 0)
}

// resumeCrashedThread ends the process of a thread for which isDiscardedFault is true. If a single step
// shows that the fault repeats, the thread is detached, and gets the usual exit status and core dump.
func (t *tracer) resumeCrashedThread(threadID int, signal unix.Signal, isRepeated bool) {
	switch {
	case signal == unix.SIGTRAP || signal == unix.SIGSYS: // The thread is past the instruction.
	case isRepeated:
		t.detach(threadID)
		return
	case sendTraceRequest(unix.PTRACE_SINGLESTEP, threadID, 0) == 0:
		t.threads[threadID] = threadCrashed
		return
	}
	_ = killProcess(threadID) // A process that cannot be signalled stays in its stop.
}

// removeEndedThreads removes each main thread that an untraced thread's execve has ended without a report.
func (t *tracer) removeEndedThreads() {
	maps.DeleteFunc(t.threads, func(threadID int, _ threadState) bool {
		const options = unix.WEXITED | unix.WNOHANG | unix.WNOWAIT | unix.WALL
		return errors.Is(unix.Waitid(unix.P_PID, threadID, new(unix.Siginfo), options, nil), unix.ECHILD)
	})
}

func (t *tracer) listProcesses() (pids []int) {
	t.removeEndedThreads()
	for threadID := range t.threads {
		if unix.Tgkill(threadID, threadID, 0) == nil {
			pids = append(pids, threadID)
		}
	}
	return pids
}

// killThreads also keeps new threads from running. A later call kills them.
func (t *tracer) killThreads() {
	t.isKilling = true
	t.removeEndedThreads()
	for threadID := range t.threads {
		_ = unix.Kill(threadID, unix.SIGKILL) // killChildren reports a process that cannot be signalled.
	}
}
