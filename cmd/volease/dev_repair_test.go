package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// runWithServerConfig returns the standard output of a successful command.
func runWithServerConfig(t *testing.T, binary, directory string, arguments ...string) string {
	t.Helper()
	command := exec.Command(binary, append([]string{"--config", filepath.Join(directory, "server.yaml")}, arguments...)...)
	command.Stderr = t.Output()
	return strings.TrimSpace(testenv.RunCommand(t, processTimeout, command))
}

func killDevProcess(t *testing.T, dev *testenv.Process, entry processEntry) {
	t.Helper()
	if err := syscall.Kill(entry.PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	dev.WaitForOutput(entry.Name+" (pid", processTimeout)
}

func stopDev(dev *testenv.Process) {
	dev.Signal(syscall.SIGINT)
	dev.WaitForExit(processTimeout)
}

func TestDevSurvivesRestartOfAllAcceptorsWithoutDurableState(t *testing.T) {
	t.Parallel()
	for fileSystem, options := range map[string]string{"tmpfs": "rw", "overlay": "lowerdir=lower,upperdir=upper,workdir=work"} {
		t.Run(fileSystem, func(t *testing.T) {
			testenv.RunInNamespace(t, func() {
				root, binary := t.TempDir(), testenv.BuildBinary(t, "cmd/volease")
				const script = `mount -t tmpfs tmpfs "$0"; cd "$0"; mkdir lower upper work dev; mount -t "$1" -o "$2" none dev`
				testenv.RunCommand(t, processTimeout, exec.Command("sh", "-ec", script, root, fileSystem, options))
				t.Cleanup(func() { _ = syscall.Unmount(root, syscall.MNT_DETACH) }) // The removal of root reports a failure.
				directory := filepath.Join(root, "dev")
				dev := startDev(t, directory, "--lease-duration", "1s")
				dev.WaitForOutput("ready:", processTimeout)
				volume := runWithServerConfig(t, binary, directory, "volume", "create", "vol-1")

				acceptors := readProcesses(t, directory)[:5]
				for _, entry := range acceptors {
					killDevProcess(t, dev, entry)
				}
				var restarted []*testenv.Process
				for _, entry := range acceptors {
					restarted = append(restarted, testenv.StartProcess(t, exec.Command(entry.Argv[0], entry.Argv[1:]...)))
				}
				runWithServerConfig(t, binary, directory, "run", volume, "--name", "s1", "--", "true")

				for _, process := range restarted {
					process.Kill()
				}
				stopDev(dev)
				startDev(t, directory).WaitForOutput("ready:", processTimeout)
				runWithServerConfig(t, binary, directory, "run", volume, "--name", "s1", "--", "true")
			})
		})
	}
}

func TestDevPassesReplaceAfterToController(t *testing.T) {
	t.Parallel()
	directory, binary := t.TempDir(), testenv.BuildBinary(t, "cmd/volease")
	command := exec.Command(binary, "dev", "--dir", directory, "--acceptor-count", "6", "--lease-duration", "1s")
	command.Env = append(os.Environ(), "VOLEASE_REPLACE_AFTER=2s")
	dev := testenv.StartProcess(t, command)
	dev.WaitForOutput("ready:", processTimeout)
	killDevProcess(t, dev, readProcesses(t, directory)[2])
	if status := runWithServerConfig(t, binary, directory, "status", "--wait", "50s", "--json"); !strings.Contains(status, `"excluded":["acceptor-2"]`) {
		t.Errorf("status does not list acceptor-2 as excluded:\n%s", status)
	}
	stopDev(dev)
}
