package supervisor

import (
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func buildWrapperWithoutMechanism(mode string) *exec.Cmd {
	return inheritFilter(buildWrapperCommand(mode, "/bin/sh", "-c", daemonScript), unix.SYS_SECCOMP, unix.SYS_PTRACE)
}

// expectNoDescendant checks that a wrapper that has exited did not run a script that prints its PIDs.
func expectNoDescendant(t *testing.T, wrapper *testenv.Process, expectedOutput string) {
	t.Helper()
	if output := wrapper.GetOutput(); strings.Contains(output, "pids ") || !strings.Contains(output, expectedOutput) {
		t.Errorf("output = %q, expected %q and no PIDs", output, expectedOutput)
	}
}

func TestHostWithoutMechanismIsRefused(t *testing.T) {
	t.Parallel()
	wrapper := testenv.StartProcess(t, buildWrapperWithoutMechanism("renewed"))
	expectExitCode(t, wrapper, 1)
	expectNoDescendant(t, wrapper, "neither seccomp nor ptrace")
}

func TestHostThatCannotContainOtherUsersIsRefused(t *testing.T) {
	t.Parallel()
	requireGroupFilter(t)
	wrapper := testenv.StartProcess(t, buildUserNamespaceWrapper(t, "no-ptrace"))
	expectExitCode(t, wrapper, 1)
	expectNoDescendant(t, wrapper, "a descendant of another user")
}

func TestUntraceableNamespaceCallIsDenied(t *testing.T) {
	requireNamespaces(t)
	for _, launcher := range [][]string{
		{"unshare", "--pid", "--fork"}, {"unshare", "--user"}, {"nsenter", "--pid=/proc/self/ns/pid"}, {launcherName, "clone"}, {launcherName, "clone3"},
	} {
		wrapper := startRootWrapper(t, "no-ptrace", slices.Concat(launcher, []string{"sh", "-c", hostPIDScript})...)
		wrapper.WaitForExit(testTimeout)
		expectNoDescendant(t, wrapper, "its call fails with EPERM")
	}
}

func TestWrapperKillsUncontainedDescendant(t *testing.T) {
	requireNamespaces(t)
	for _, wrapper := range []*testenv.Process{
		testenv.StartProcess(t, buildWrapperWithoutMechanism("renewed,uncontained")),
		startRootWrapper(t, "no-ptrace,uncontained", "unshare", "--pid", "--fork", "sh", "-c", hostPIDScript),
	} {
		wrapper.WaitForOutput(uncontainedRisk, testTimeout)
		descendantPID := killGuardAlone(t, wrapper)
		wrapper.Signal(syscall.SIGCONT)
		waitForProcessExit(t, descendantPID)
		expectExitCode(t, wrapper, 1)
	}
}
