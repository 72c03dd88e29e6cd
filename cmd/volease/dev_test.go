package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

type processEntry struct {
	Name string   `json:"name"`
	Role string   `json:"role"`
	PID  int      `json:"pid"`
	Argv []string `json:"argv"`
}

func startDev(t *testing.T, directory string, arguments ...string) *testenv.Process {
	t.Helper()
	command := exec.Command(testenv.BuildBinary(t, "cmd/volease"), append([]string{"dev", "--dir", directory}, arguments...)...)
	command.Env = append(os.Environ(), "VOLEASE_NAME=must-not-reach-the-acceptors")
	return testenv.StartProcess(t, command)
}

func readProcesses(t *testing.T, directory string) []processEntry {
	t.Helper()
	var entries []processEntry
	data, err := os.ReadFile(filepath.Join(directory, "processes.json"))
	if err == nil {
		err = json.Unmarshal(data, &entries)
	}
	if err != nil || len(entries) < 6 || entries[4].Role != "acceptor" || entries[len(entries)-1].Role != "controller" {
		t.Fatalf("processes.json has %+v (error %v), expected at least 5 acceptors and the controller", entries, err)
	}
	return entries
}

// isRunning is false for a zombie, whose command line is empty, and for a reused PID.
func (e processEntry) isRunning() bool {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", e.PID))
	return string(commandLine) == strings.Join(e.Argv, "\x00")+"\x00"
}

func TestDevLeavesNoProcessBehind(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		signal                       syscall.Signal
		leaseDuration, awaitedOutput string
		expectedCode                 int
	}{
		{syscall.SIGINT, "500ms", "ready:", 0},
		{syscall.SIGTERM, "60s", "Started", 0},
		{syscall.SIGHUP, "500ms", "ready:", -1},
		{syscall.SIGKILL, "500ms", "ready:", -1},
	} {
		t.Run(test.signal.String(), func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			dev := startDev(t, directory, "--lease-duration", test.leaseDuration)
			dev.WaitForOutput(test.awaitedOutput, processTimeout)
			entries := readProcesses(t, directory)
			for _, entry := range entries {
				testenv.WaitUntil(t, processTimeout, entry.Name+" runs", entry.isRunning)
			}
			if err := syscall.Kill(entries[0].PID, syscall.SIGSTOP); err != nil {
				t.Fatal(err)
			}
			dev.Signal(test.signal)
			if code := dev.WaitForExit(processTimeout); code != test.expectedCode {
				t.Errorf("exit code is %d, expected %d", code, test.expectedCode)
			}
			for _, entry := range entries {
				if test.expectedCode == 0 && entry.isRunning() {
					t.Errorf("%s still runs after dev has exited", entry.Name)
				}
				testenv.WaitUntil(t, processTimeout, entry.Name+" has exited", func() bool { return !entry.isRunning() })
			}
		})
	}
}

func TestDevNodeRestartsOnlyThroughItsArgv(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	dev := startDev(t, directory, "--lease-duration", "500ms")
	dev.WaitForOutput("ready:", processTimeout)
	entry := readProcesses(t, directory)[2]
	if err := syscall.Kill(entry.PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	dev.WaitForOutput(fmt.Sprintf("%s (pid %d) ended", entry.Name, entry.PID), processTimeout)
	getStatus := func(arguments ...string) string {
		arguments = append([]string{"status", "--config", filepath.Join(directory, "server.yaml")}, arguments...)
		return testenv.RunCommand(t, processTimeout, exec.Command(entry.Argv[0], arguments...))
	}
	if status := getStatus(); !strings.Contains(status, "degraded\n") {
		t.Errorf("status after the kill:\n%s", status)
	}
	testenv.StartProcess(t, exec.Command(entry.Argv[0], entry.Argv[1:]...))
	getStatus("--wait", "50s")
}

func TestDevPrintsReadyOnlyWhenEveryAcceptorIsReady(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startDev(t, directory, "--lease-duration", "500ms").WaitForOutput("ready:", processTimeout)
	status := runWithServerConfig(t, testenv.BuildBinary(t, "cmd/volease"), directory, "status")
	if strings.Contains(status, "refilling") {
		t.Errorf("an acceptor is still refilling after the line \"ready\":\n%s", status)
	}
}

func TestDevServesStatusPage(t *testing.T) {
	t.Parallel()
	dev := startDev(t, t.TempDir(), "--lease-duration", "500ms")
	dev.WaitForOutput("status page: http://127.", processTimeout)
	_, rest, _ := strings.Cut(dev.GetOutput(), "status page: ")
	curl := exec.Command(testenv.RequireProgram(t, "curl"), "--silent", "--fail", "--noproxy", "*", strings.Fields(rest)[0])
	if page := testenv.RunCommand(t, processTimeout, curl); !strings.Contains(page, "acceptor-4") {
		t.Errorf("the status page lacks acceptor-4:\n%s", page)
	}
}

func TestDevDirectoryIsExclusiveAndReusable(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	readKeyring := func() string {
		data, err := os.ReadFile(filepath.Join(directory, "keyring.yaml"))
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	requireRefusal := func(process *testenv.Process, expectedCode int, expectedText string) {
		if code := process.WaitForExit(processTimeout); code != expectedCode || !strings.Contains(process.GetOutput(), expectedText) {
			t.Errorf("exit code %d with %q, expected %d with %q", code, process.GetOutput(), expectedCode, expectedText)
		}
	}
	first := startDev(t, directory, "--lease-duration", "500ms")
	first.WaitForOutput("ready:", processTimeout)
	keyring := readKeyring()
	requireRefusal(startDev(t, directory), 1, "another cluster is running")

	first.Signal(syscall.SIGINT)
	first.WaitForExit(processTimeout)
	requireRefusal(startDev(t, directory, "--lease-duration", "1s"), 2, "lease duration 500ms")
	second := startDev(t, directory)
	second.WaitForOutput("ready:", processTimeout)
	if readKeyring() != keyring {
		t.Error("the second run replaced the keyring")
	}
	second.Signal(syscall.SIGINT)
	second.WaitForExit(processTimeout)
}
