package main

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func startTestFleet(t *testing.T, serverCount int) *testFleet {
	t.Helper()
	t.Parallel()
	return startFleet(t, serverCount, 4*time.Second, "--peer-timeout", "5s")
}

// createVolume returns a client of a new volume that holds the value "one".
func (f *testFleet) createVolume(t *testing.T, name string, servers ...string) *testClient {
	t.Helper()
	volume := f.generateVolume(name)
	f.runCommand(volume, append([]string{"create-volume", "--size-mib", "1"}, servers...)...)
	c := attachClient(t, volume)
	c.writeValue("one", 0)
	return c
}

func (f *testFleet) requireFailure(c *testClient, expected string, arguments ...string) {
	c.t.Helper()
	requireFailure(c.t, testenv.StartProcess(c.t, f.buildCommand(append(arguments, "--volume", c.volume.ID.String())...)), expected)
}

func (f *testFleet) waitForMetric(index int, name string, expected int) {
	f.t.Helper()
	line := fmt.Sprintf("\nreplicated_volume_%s %d\n", name, expected)
	testenv.WaitUntil(f.t, testTimeout, "the metrics have the line "+strings.TrimSpace(line), func() bool {
		response, err := http.Get("http://" + f.addresses[index] + "/metrics")
		requireNoError(f.t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return err == nil && strings.Contains(string(body), line)
	})
}

func TestVolumeMovesThroughOneToThreeCopies(t *testing.T) {
	f := startTestFleet(t, 3)
	c := f.createVolume(t, strings.Repeat("a/", 100), f.addresses[0]) // The ID is too long for a file name.
	f.requireFailure(c, "only copy", "remove-copy", f.addresses[0])
	f.requireFailure(c, "already exists", "create-volume", f.addresses[1])
	f.requireFailure(c, "no response", "add-copy", testenv.FindFreeAddress(t).String())
	f.requireFailure(c, "expected the IP:PORT", "add-copy", "server-1")
	for _, address := range f.addresses {
		f.runCommand(c.volume, "add-copy", address)
	}
	f.runCommand(c.volume, "wait")
	if output := f.runCommand(c.volume, append([]string{"status"}, f.addresses...)...); !strings.Contains(output, "3 of 3 copies current") || strings.Count(output, "secondary") != 2 {
		t.Errorf("expected a primary and two current secondaries:\n%s", output)
	}
	c.writeValue("two", 512)
	for index := range 2 {
		f.runCommand(c.volume, "remove-copy", f.addresses[index])
		runScript(t, f.directories[index], "rmdir volumes")
	}
	f.processes[2].Kill()
	f.startServer(2)
	c.requireValue("one", 0)
	c.requireValue("two", 512)
	f.waitForMetric(2, "degraded_volumes", 0)
}

func TestDrainAndSIGTERMHandOverEveryVolume(t *testing.T) {
	f := startTestFleet(t, 2)
	clients := []*testClient{f.createVolume(t, "first", f.addresses...), f.createVolume(t, "second", f.addresses...)}
	f.waitForMetric(0, "primaries", len(clients))
	testenv.RunCommand(t, testTimeout, f.buildCommand("drain", f.addresses[0]))
	for _, c := range clients {
		c.writeValue("two", 0)
	}
	f.waitForMetric(1, "primaries", len(clients))
	stopProcess(t, f.processes[1])
	if output := f.processes[1].GetOutput(); strings.Contains(output, "sole copy") || strings.Count(output, "the lease was released") < len(clients) {
		t.Error("expected that no copy became stale in the drain, and that the exit released every lease")
	}
	for _, c := range clients {
		c.requireValue("two", 0)
	}
	f.waitForMetric(0, "degraded_volumes", len(clients))
	f.requireFailure(clients[0], "2 handovers have failed", "drain", f.addresses[0])
	f.startServer(1)
	f.waitForMetric(0, "degraded_volumes", 0)
}

func TestFailedCopyLeavesOtherVolumesRunning(t *testing.T) {
	f := startTestFleet(t, 2)
	damaged, intact := f.createVolume(t, "damaged", f.addresses...), f.createVolume(t, "intact", f.addresses...)
	token := intact.getPrimary().Token
	runScript(t, f.directories[0], "rm volumes/*damaged*/data")
	f.waitForMetric(0, "failed_copies", 1)
	f.waitForMetric(1, "degraded_volumes", 1)
	if output := f.runCommand(damaged.volume, "status", f.addresses[0]); !strings.Contains(output, "replaced or unlinked") {
		t.Errorf("the status lacks the cause of the failure:\n%s", output)
	}
	for _, command := range []string{"remove-copy", "add-copy", "transfer"} {
		f.runCommand(damaged.volume, command, f.addresses[0])
	}
	damaged.requireValue("one", 0)
	f.waitForMetric(0, "primaries", 2)
	if intact.getPrimary().Token != token {
		t.Error("the term of the intact volume has ended")
	}
}

func TestWipedServerGetsItsCopiesBack(t *testing.T) {
	f := startTestFleet(t, 2)
	c := f.createVolume(t, "volume", f.addresses...)
	f.processes[1].Kill()
	f.directories[1] = t.TempDir()
	f.startServer(1)
	f.runCommand(c.volume, "wait")
	stopProcess(t, f.processes[0])
	c.requireValue("one", 0)
}

func TestCopyThatMissedAnAdditionKeepsTheNewCopy(t *testing.T) {
	f := startTestFleet(t, 3)
	c := f.createVolume(t, "volume", f.addresses[:2]...)
	stopProcess(t, f.processes[1])
	f.runCommand(c.volume, "add-copy", f.addresses[2])
	f.startServer(1)
	f.runCommand(c.volume, "wait")
	f.runCommand(c.volume, "transfer", f.addresses[1])
	f.runCommand(c.volume, "wait")
	if output := f.runCommand(c.volume, "status", f.addresses[1]); !strings.Contains(output, "3 of 3 copies current") {
		t.Errorf("expected three current copies:\n%s", output)
	}
}

func TestOperatorPromotesStaleCopyOnRunningServer(t *testing.T) {
	f := startTestFleet(t, 2)
	c := f.createVolume(t, "volume", f.addresses...)
	f.requireFailure(c, "needs no promotion", "promote-copy", f.addresses[1], "--other-copy-is-lost")
	stopProcess(t, f.processes[1])
	c.writeValue("two", 0)
	stopProcess(t, f.processes[0])
	f.startServer(1)
	f.processes[1].WaitForOutput("the copy is stale", testTimeout)
	f.requireFailure(c, "writes may be lost", "promote-copy", f.addresses[1])
	f.runCommand(c.volume, "promote-copy", f.addresses[1], "--other-copy-is-lost")
	c.requireValue("one", 0)
	f.runCommand(c.volume, "remove-copy", f.addresses[0])
	f.waitForMetric(1, "degraded_volumes", 0)
}

// Bug 510. Nothing has read the damaged sectors before the command.
func TestRemoveCopyFirstRepairsTheRemainingCopy(t *testing.T) {
	f := startTestFleet(t, 2)
	c := f.createVolume(t, "volume", f.addresses...)
	c.writeValue("two", 4096)
	time.Sleep(time.Second) // The scrub of the new copy has ended.
	directories, err := filepath.Glob(filepath.Join(f.directories[0], "volumes", "*"))
	requireNoError(t, err)
	overwriteSectors(t, directories[0])
	f.runCommand(c.volume, "remove-copy", f.addresses[1])
	runScript(t, f.directories[1], "rmdir volumes")
	c.requireValue("two", 4096)
}
