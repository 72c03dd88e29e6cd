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
	output := RunCommand(t, namespaceTimeout, command)
	if t.Log(output); !strings.Contains(output, "=== RUN   "+t.Name()+"\n") {
		t.Errorf("the child process ran no test for the pattern %q", pattern)
	}
}
