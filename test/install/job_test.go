//go:build long

package install

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const jobTimeout = time.Minute

// runMainJob fails over one volume, and then a rack, with the commands in binaryDirectory.
func runMainJob(t *testing.T, binaryDirectory, scenarioDirectory string) {
	t.Helper()
	directory := t.TempDir()
	volease := filepath.Join(binaryDirectory, "volease")
	startVolease := func(arguments ...string) *testenv.Process {
		command := exec.Command(volease, arguments...)
		command.Dir = directory
		return testenv.StartProcess(t, command)
	}
	startVolease("dev", "--dir", ".", "--lease-duration", "3s").WaitForOutput("ready", jobTimeout)
	volume := runProgram(t, directory, volease, "--config", "server.yaml", "volume", "create", "vol-1")

	startServer := func(name string) *testenv.Process {
		return startVolease("--config", "server.yaml", "run", volume, "--name", name, "--", "sh", "-c", "echo serving; exec sleep 120")
	}
	checkHolder := func(expected string) (token uint64) {
		var answer struct {
			Holder string
			Token  uint64
		}
		output := runProgram(t, directory, volease, "--config", "server.yaml", "lookup", volume, "--json")
		if err := json.Unmarshal([]byte(output), &answer); err != nil || answer.Holder != expected {
			t.Fatalf("lookup printed %q, expected holder %s; error: %v", output, expected, err)
		}
		return answer.Token
	}
	primary := startServer("server-1")
	primary.WaitForOutput("serving", jobTimeout)
	secondary := startServer("server-2")
	firstToken := checkHolder("server-1")
	primary.Kill()
	secondary.WaitForOutput("serving", jobTimeout)
	if secondToken := checkHolder("server-2"); secondToken <= firstToken {
		t.Errorf("token after the takeover = %d, expected more than %d", secondToken, firstToken)
	}
	// The exit code is 0 only if every promise held.
	runProgram(t, t.TempDir(), filepath.Join(binaryDirectory, "volease-bench"), "run", filepath.Join(scenarioDirectory, "demo.yaml"))
}
