package testenv

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

const (
	namespaceVariable = "TESTENV_IN_NAMESPACE"
	namespaceTimeout  = 5 * time.Minute
)

// RunInNamespace repeats the calling test in a child process with new user, mount and network namespaces, whose only
// interface is loopback, and calls test there. It makes the test parallel, and must be the test's last statement.
func RunInNamespace(t *testing.T, test func()) {
	t.Helper()
	ip := RequireProgram(t, "ip")
	RequireProgram(t, "nft")
	if os.Getenv(namespaceVariable) != "" {
		RunCommand(t, time.Minute, exec.Command(ip, "link", "set", "lo", "up"))
		test()
		return
	}
	t.Parallel()
	BuildBinary(t, "cmd/volease") // Modules can be downloaded only outside the namespace.
	pattern := "^" + strings.ReplaceAll(t.Name(), "/", "$/^") + "$"
	command := exec.Command(RequireProgram(t, "unshare"), "--map-root-user", "--net", "--mount", os.Args[0], "-test.v", "-test.run="+pattern)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	child := StartProcess(t, command)
	code := child.WaitForExit(namespaceTimeout)
	output := child.GetOutput()
	if t.Log(output); code != 0 || !strings.Contains(output, "=== RUN   "+t.Name()+"\n") {
		t.Errorf("the child process exited with code %d, expected 0 and a run of %q", code, pattern)
	}
}
