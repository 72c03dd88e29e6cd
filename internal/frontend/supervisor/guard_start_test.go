package supervisor

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// startSlowGuard returns a wrapper whose guard waits until input is closed. Its command exits with 7.
func startSlowGuard(t *testing.T) (wrapper *testenv.Process, input *os.File) {
	t.Helper()
	t.Parallel()
	reader, input, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = reader.Close(), input.Close() })
	command := buildWrapperCommand("renewed", "/bin/sh", "-c", "exit 7")
	command.Stdin, command.Env = reader, append(os.Environ(), slowGuardVariable+"=1")
	wrapper = testenv.StartProcess(t, command)
	wrapper.WaitForOutput("guard is waiting", testTimeout)
	return wrapper, input
}

func TestGuardStoppedBeforeStartIsResumed(t *testing.T) {
	wrapper, input := startSlowGuard(t)
	children, err := listChildren(wrapper.PID())
	if err != nil || len(children) != 1 {
		t.Fatalf("children of the wrapper = %v, %v, expected only the guard", children, err)
	}
	sendSignal(t, children[0], syscall.SIGSTOP)
	if err := input.Close(); err != nil {
		t.Fatal(err)
	}
	expectExitCode(t, wrapper, 7)
}

func TestGuardBlockedBeforeStartTimesOut(t *testing.T) {
	wrapper, _ := startSlowGuard(t)
	expectExitCode(t, wrapper, 1)
	wrapper.WaitForOutput("the guard did not start the command", testTimeout)
}

func TestBlockedForkOfGuardTimesOut(t *testing.T) {
	wrapper := startScript(t, "blocked-fork", "exit 7")
	expectExitCode(t, wrapper, 1)
	wrapper.WaitForOutput("start the guard process: fork and execve did not return", testTimeout)
}

func TestCommandStartsUnderInheritedFilter(t *testing.T) {
	t.Parallel()
	for call, action := range map[int]uint32{
		unix.SYS_MEMFD_CREATE:  unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM),
		unix.SYS_CAPGET:        unix.SECCOMP_RET_KILL_PROCESS,
		unix.SYS_SECCOMP:       unix.SECCOMP_RET_KILL_THREAD,
		unix.SYS_PTRACE:        unix.SECCOMP_RET_KILL_THREAD,
		unix.SYS_SCHED_SETATTR: unix.SECCOMP_RET_KILL_THREAD,
	} {
		command := inheritFilter(buildWrapperCommand("renewed", "/bin/sh", "-c", "exit 7"), call)
		command.Env = append(command.Env, fmt.Sprint(filterActionVariable, "=", action))
		if code := testenv.StartProcess(t, command).WaitForExit(testTimeout); code != 7 {
			t.Errorf("exit code without system call %d = %d, expected 7", call, code)
		}
	}
}

func TestPausedTrialSelectsNoWeakerMechanism(t *testing.T) {
	t.Parallel()
	requireGroupFilter(t)
	command := buildWrapperCommand("no-ptrace", "/bin/sh", "-c", "exit 7")
	command.Env = append(os.Environ(), pausedTrialVariable+"=1")
	wrapper := testenv.StartProcess(t, command)
	expectExitCode(t, wrapper, 1)
	wrapper.WaitForOutput("the guard did not start the command", testTimeout)
}

const pausedTrialVariable = "TEST_PAUSED_TRIAL"

// pauseTrialCommand stops a trial command if pausedTrialVariable is set. No other role has a
// pipe as its standard input without leading a session.
func pauseTrialCommand() {
	input, err := os.Stdin.Stat()
	if os.Getenv(pausedTrialVariable) == "" || err != nil || input.Mode()&os.ModeNamedPipe == 0 {
		return
	}
	if session, _ := unix.Getsid(0); session != os.Getpid() {
		_ = unix.Kill(os.Getpid(), unix.SIGSTOP)
	}
}
