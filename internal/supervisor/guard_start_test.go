package supervisor

import (
	"os"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testenv"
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
