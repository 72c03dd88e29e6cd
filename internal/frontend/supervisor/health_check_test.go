package supervisor

import (
	"errors"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	// healthCheckVariable is the wrapper's Config.HealthCheck.
	healthCheckVariable = "TEST_HEALTH_CHECK"
	// shellVariable is the path of another /bin/sh for a wrapper that has its own mount namespace.
	shellVariable = "TEST_SHELL"
)

// forkBlockingLease blocks each ForkExec after those of startChildren, which precede the first TimeLeft.
type forkBlockingLease struct{ once sync.Once }

func (l *forkBlockingLease) TimeLeft() time.Duration {
	l.once.Do(syscall.ForkLock.RLock)
	return testLeaseDuration
}

// replaceShell mounts the file in shellVariable over /bin/sh.
func replaceShell() {
	if path := os.Getenv(shellVariable); path != "" {
		if err := syscall.Mount(path, "/bin/sh", "", syscall.MS_BIND, ""); err != nil {
			panic(err)
		}
	}
}

func startWithHealthCheck(t *testing.T, mode, check, script string) *testenv.Process {
	t.Helper()
	t.Parallel()
	command := buildWrapperCommand(mode, "/bin/sh", "-c", script)
	command.Env = append(os.Environ(), healthCheckVariable+"="+check)
	return testenv.StartProcess(t, command)
}

func TestCommandOutlivesBlockedStartOfHealthCheck(t *testing.T) {
	t.Parallel()
	requireRoot(t)
	shell, waitForExecution := createBlockedExecutable(t)
	command := buildWrapperCommand("expiring", testenv.RequireProgram(t, "sleep"), "60")
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	command.Env = append(os.Environ(), "GOMAXPROCS=1", healthCheckVariable+"=true", shellVariable+"="+shell)
	wrapper := testenv.StartProcess(t, command)
	waitForExecution()
	waitForLeaseDuration(t)
	wrapper.Signal(syscall.SIGINT)
	expectExitCode(t, wrapper, GetSignalExitCode(syscall.SIGINT))
}

func TestHealthChecksNeedNoForkOfWrapper(t *testing.T) {
	wrapper := startWithHealthCheck(t, "blocked-later-forks", "exit 5", "sleep 60")
	testenv.WaitUntil(t, testTimeout, "two checks have failed", func() bool { return strings.Count(wrapper.GetOutput(), "exit_code=5") >= 2 })
}

func TestRunningCheckEndsWithWrapper(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			wrapper := startWithHealthCheck(t, "renewed", `sleep 60 & echo "pids $! $PPID." >&2; wait`, "sleep 60")
			descendantPID, runnerPID := readPIDs(t, wrapper)
			wrapper.Signal(signal)
			testenv.WaitUntil(t, testTimeout, "the check and its runner have exited", func() bool { return !isRunning(descendantPID) && !isRunning(runnerPID) })
		})
	}
}

func TestExitOfCheckRunnerFailsChecks(t *testing.T) {
	startWithHealthCheck(t, "renewed", "kill -KILL $PPID", "sleep 60").WaitForOutput("the check runner has exited", testTimeout)
}

// Each check writes more than the pipes and the queue of its output hold.
func TestChecksFinishWhileStandardErrorIsUnusable(t *testing.T) {
	for name, isClosed := range map[string]bool{"blocked": false, "closed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _, _ = reader.Close(), writer.Close() }()
			command := buildWrapperCommand("redirected-stderr", "/bin/sh", "-c", "echo started; sleep 60")
			command.ExtraFiles = []*os.File{writer}
			command.Env = append(os.Environ(), healthCheckVariable+"=head -c 1000000 /dev/zero >&2 && echo passed >&3")
			wrapper := testenv.StartProcess(t, command)
			wrapper.WaitForOutput("started", testTimeout)
			if isClosed {
				_ = reader.Close()
			}
			testenv.WaitUntil(t, testTimeout, "two checks have passed", func() bool { return strings.Count(wrapper.GetOutput(), "passed") >= 2 })
		})
	}
}

// redirectStandardError has the effect of the shell's "2>&3 3>&1".
func redirectStandardError() {
	if err := errors.Join(syscall.Dup3(3, 2, 0), syscall.Dup3(1, 3, 0)); err != nil {
		panic(err)
	}
}
