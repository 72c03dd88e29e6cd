package supervisor

import "testing"

// An init process that is blocked in the kernel does not kill its children, so the guard's exit must.
func TestChildrenOfInitAreTracedWithoutFilter(t *testing.T) {
	requireNamespaces(t)
	const script = `setsid grep -q "^TracerPid:.[1-9]" /proc/self/status; exit`
	expectExitCode(t, startRootWrapper(t, "no-seccomp", "unshare", "--pid", "--fork", "sh", "-c", script), 0)
}
