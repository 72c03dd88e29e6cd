package supervisor

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestTerminationIsDroppedOnlyAfterBroadcastWithContinuation(t *testing.T) {
	for name, testCase := range map[string]struct{ hasBroadcast, hasContinuation, isDue bool }{
		"wrapper only":           {false, false, true},
		"wrapper and SIGCONT":    {false, true, true},
		"wrapper and guard":      {true, false, true},
		"KillMode=control-group": {true, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				relay := terminationRelay{broadcasts: make(chan struct{}, 1), continuations: make(chan struct{}, 1)}
				if testCase.hasBroadcast {
					relay.broadcasts <- struct{}{}
				}
				if testCase.hasContinuation {
					relay.continuations <- struct{}{}
				}
				if isDue := relay.waitForSignalTime(time.Second); isDue != testCase.isDue {
					t.Errorf("waitForSignalTime() = %v, expected %v", isDue, testCase.isDue)
				}
			})
		})
	}
}

// A stop timeout of 0 stands for a pause between the creation of a timer and the select statement.
func TestBroadcastIsSeenAfterItsTimeout(t *testing.T) {
	for range 100 {
		relay := terminationRelay{broadcasts: make(chan struct{}, 1), continuations: make(chan struct{}, 1)}
		relay.broadcasts <- struct{}{}
		relay.continuations <- struct{}{}
		if relay.waitForSignalTime(0) {
			t.Fatal("waitForSignalTime(0) = true after a broadcast of SIGTERM and SIGCONT, expected false")
		}
	}
}

// The broadcast omits the command, so any SIGTERM that it receives was forwarded.
func TestGuardForwardsNoTerminationAfterBroadcastOfSystemd(t *testing.T) {
	wrapper := startScript(t, "renewed", `trap 'echo got TERM' TERM; trap 'echo got USR1' USR1; echo "pids $$ $PPID."; while :; do sleep 0.01; done`)
	_, guardPID := readPIDs(t, wrapper)
	// The guard remembers a signal only briefly, so the test repeats the broadcast until the guard exits.
	sendBroadcast := func() (isGuardGone bool) {
		return syscall.Kill(guardPID, syscall.SIGTERM) != nil || syscall.Kill(guardPID, syscall.SIGCONT) != nil
	}
	// Forwarded signals show that the guard has seen the end of execve, and handles signals.
	testenv.WaitUntil(t, testTimeout, "the guard has forwarded SIGUSR1", func() bool {
		wrapper.Signal(syscall.SIGUSR1)
		return sendBroadcast() || strings.Count(wrapper.GetOutput(), "got USR1") >= 5
	})
	wrapper.Signal(syscall.SIGTERM)
	testenv.WaitUntil(t, testTimeout, "the guard has exited", sendBroadcast)
	expectExitCode(t, wrapper, GetSignalExitCode(syscall.SIGKILL))
	if strings.Contains(wrapper.GetOutput(), "got TERM") {
		t.Error("the guard forwarded SIGTERM after a broadcast of SIGTERM and SIGCONT")
	}
}
