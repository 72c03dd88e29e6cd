package supervisor

import (
	"errors"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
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
	blockProcessExit(t, getOnlyChild(t, wrapper.PID()))
	wrapper.WaitForOutput("failed before the start of the command", testTimeout)
}

func getOnlyChild(t *testing.T, pid int) int {
	t.Helper()
	children, err := listChildren(pid)
	if err != nil || len(children) != 1 {
		t.Fatalf("children of process %d = %v, %v, expected one", pid, children, err)
	}
	return children[0]
}

func TestRunReturnsIfProcessBlockedInExecveCannotExit(t *testing.T) {
	t.Parallel()
	requireGroupFilter(t) // Otherwise the guard traces the command.
	// With the signal 0, the start times out.
	for _, guardSignal := range []unix.Signal{0, unix.SIGKILL} {
		t.Run(guardSignal.String(), func(t *testing.T) {
			t.Parallel()
			wrapper := startBlockedExecution(t)
			guardPID := getOnlyChild(t, wrapper.PID())
			blockProcessExit(t, getOnlyChild(t, guardPID))
			sendSignal(t, guardPID, guardSignal)
			wrapper.WaitForOutput("failed before the start of the command", testTimeout)
		})
	}
}

// This test fails if the wrapper, the check runner or the command keeps the peer of the execution probe.
func TestRunWaitsForExecutedCommandThatCannotExit(t *testing.T) {
	requireGroupFilter(t) // Otherwise the guard traces the command.
	wrapper := startWithHealthCheck(t, "renewed", "true", `echo "pids $$ $PPID."; exec sleep 60`)
	commandPID, guardPID := readPIDs(t, wrapper)
	blockProcessExit(t, commandPID)
	sendSignal(t, guardPID, unix.SIGKILL)
	wrapper.WaitForOutput("a killed process has not exited", testTimeout)
}

// In this test the wrapper probes while the guard lives, so it also fails if the guard keeps the peer.
func TestRunWaitsForExecutedCommandOfBlockedGuard(t *testing.T) {
	requireGroupFilter(t) // Otherwise the guard traces the command.
	wrapper := startScript(t, "expiring", `trap '' TERM; echo "pids $$ $PPID."; exec sleep 60`)
	commandPID, guardPID := readPIDs(t, wrapper)
	blockProcessExit(t, commandPID)
	blockProcessExit(t, guardPID)
	wrapper.Signal(partitionSignal)
	sendSignal(t, guardPID, unix.SIGKILL)
	wrapper.WaitForOutput("a killed process has not exited", testTimeout)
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
