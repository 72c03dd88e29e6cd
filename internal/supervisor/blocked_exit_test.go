package supervisor

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// blockProcessExit stops the exit of pid before it closes its files, even after SIGKILL, until the test ends.
func blockProcessExit(t *testing.T, pid int) {
	t.Helper()
	requirePtrace(t)
	result := make(chan unix.Errno)
	go func() {
		runtime.LockOSThread() // The thread and its tracing end with this goroutine.
		result <- sendTraceRequest(unix.PTRACE_SEIZE, pid, unix.PTRACE_O_TRACEEXIT)
		<-t.Context().Done()
		continueThread(unix.PTRACE_DETACH, pid, 0) // The runtime never ends the main thread.
	}()
	if errno := <-result; errno != 0 {
		t.Fatalf("ptrace(PTRACE_SEIZE, %d): %v", pid, errno)
	}
}

func TestRunReturnsIfGuardCannotExitBeforeStart(t *testing.T) {
	wrapper, _ := startSlowGuard(t)
	children, err := listChildren(wrapper.PID())
	if err != nil || len(children) != 1 {
		t.Fatalf("children of the wrapper = %v, %v, expected only the guard", children, err)
	}
	blockProcessExit(t, children[0])
	wrapper.WaitForOutput("failed before the start of the command", testTimeout)
}

func TestStartIsEitherCommittedOrCancelled(t *testing.T) {
	var committed, cancelled sharedDeadlines
	if !committed.commitStart() || committed.cancelStart() || !committed.isCommandStarted() {
		t.Error("expected commitStart to succeed, and a later cancelStart to fail")
	}
	if !cancelled.cancelStart() || cancelled.commitStart() || cancelled.isCommandStarted() {
		t.Error("expected cancelStart to succeed, and a later commitStart to fail")
	}
}
