package supervisor

import (
	"errors"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testenv"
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

func TestUnhealthyCommandThatCannotExit(t *testing.T) {
	wrapper := startScript(t, "health-timeout", `sh -c 'echo "pids $$ $PPID."; kill -STOP $$' & wait`)
	requireGroupFilter(t) // Otherwise the guard traces the command.
	descendantPID, commandPID := readPIDs(t, wrapper)
	blockProcessExit(t, descendantPID)
	sendSignal(t, commandPID, unix.SIGSTOP)
	wrapper.WaitForOutput("a killed process has not exited", testTimeout)
	waitForLeaseDuration(t)
	var err error
	if isRunning(wrapper.PID()) {
		err = errors.New("the wrapper holds the lease for one lease duration after SIGKILL")
	}
	testenv.ExpectFailure(t, 201, err)
}
