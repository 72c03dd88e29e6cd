package supervisor

import (
	"fmt"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/hostclock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const slowGuardVariable = "TEST_SLOW_GUARD"

// waitForGuardStart delays the guard until its standard input ends, if slowGuardVariable is set.
func waitForGuardStart() {
	if os.Getenv(slowGuardVariable) != "" {
		fmt.Println("guard is waiting")
		_, _ = io.Copy(io.Discard, os.Stdin)
	}
}

// waitForLeaseDuration returns when every deadline that was published before the call has passed.
func waitForLeaseDuration(t *testing.T) {
	t.Helper()
	deadline := hostclock.Now().Add(testLeaseDuration + time.Millisecond)
	testenv.WaitUntil(t, testTimeout, "the deadline has passed", func() bool { return deadline.GetTimeLeft(hostclock.Now()) <= 0 })
}

func TestSlowGuardUsesLatestDeadline(t *testing.T) {
	wrapper, writer := startSlowGuard(t)
	waitForLeaseDuration(t)
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	expectExitCode(t, wrapper, 7)
}

// SIGKILL stands for the timer of a guard that is late. The resumed wrapper renews the lease before it sees that.
func TestLossOfLeaseIsReportedAfterDeathOfGuard(t *testing.T) {
	wrapper := startScript(t, "renewed", `trap 'kill -KILL $PPID' TERM; echo "pids $$ $PPID."; while :; do sleep 20 & wait; done`)
	_, guardPID := readPIDs(t, wrapper)
	stopProcess(t, wrapper.PID())
	testenv.WaitUntil(t, testTimeout, "the guard has exited", func() bool { return !isRunning(guardPID) })
	wrapper.Signal(syscall.SIGCONT)
	expectExitCode(t, wrapper, exitLeaseLost)
}

func TestExitCodeSurvivesStoppedWrapper(t *testing.T) {
	t.Parallel()
	// The command stops the wrapper, which is the parent of the guard. Until one thread of the wrapper
	// has taken the signal, the others run, and could exit.
	const script = `read -r _ _ _ wrapper _ </proc/$PPID/stat; kill -STOP $wrapper
		until read -r _ _ state _ </proc/$wrapper/stat; test "$state" = T; do :; done; echo stopped; exit 7`
	var wrappers []*testenv.Process
	for range 6 { // A resumed wrapper sees the result and the expiry in either order.
		wrapper := testenv.StartProcess(t, buildWrapperCommand("expiring", "/bin/sh", "-c", script))
		wrapper.WaitForOutput("stopped", testTimeout)
		wrappers = append(wrappers, wrapper)
	}
	waitForLeaseDuration(t)
	for _, wrapper := range wrappers {
		wrapper.Signal(syscall.SIGCONT)
		expectExitCode(t, wrapper, 7)
	}
}
