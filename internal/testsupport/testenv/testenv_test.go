package testenv

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

const testTimeout = 30 * time.Second

// isRunning reports whether the process exists and is not a zombie.
func isRunning(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err == nil && !strings.Contains(string(status), "State:\tZ")
}

func readPrintedPID(t *testing.T, process *Process) int {
	t.Helper()
	process.WaitForOutput("\n", testTimeout)
	pid, err := strconv.Atoi(strings.TrimSpace(process.GetOutput()))
	if err != nil {
		t.Fatal(err)
	}
	if !isRunning(pid) {
		t.Fatalf("process %d is not running", pid)
	}
	return pid
}

func TestCleanupKillsDescendants(t *testing.T) {
	var pid int
	t.Run("start", func(t *testing.T) {
		pid = readPrintedPID(t, StartProcess(t, exec.Command("sh", "-c", "sleep 60 & echo $!; wait")))
	})
	WaitUntil(t, testTimeout, "the grandchild has exited", func() bool { return !isRunning(pid) })
}

func TestChildExitsWhenTestProcessIsKilled(t *testing.T) {
	const variable = "TESTENV_RUN_AS_PARENT"
	if os.Getenv(variable) != "" {
		child := StartProcess(t, exec.Command("sleep", "60"))
		fmt.Println(child.PID())
		<-child.Exited()
		return
	}
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1")
	parent := StartProcess(t, command)
	pid := readPrintedPID(t, parent)
	parent.Signal(syscall.SIGKILL)
	WaitUntil(t, testTimeout, "the child has exited", func() bool { return !isRunning(pid) })
}

func TestWaitForExitReturnsExitCode(t *testing.T) {
	if code := StartProcess(t, exec.Command("sh", "-c", "exit 3")).WaitForExit(testTimeout); code != 3 {
		t.Errorf("exit code = %d, expected 3", code)
	}
}
