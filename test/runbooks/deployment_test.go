package runbooks

import (
	"encoding/json"
	"maps"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestDeployAndReplaceDeadAcceptor(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	l := f.startLoad("p0/r0")
	if output := f.runBlock("Frozen volume", 0, "volume="+l.volumes[getVolumeCount()-1].String()); !strings.Contains(output, "holds the lease") {
		t.Fatalf("explain does not name the holder:\n%s", output)
	}
	f.runVolease(0, "ok to stop p0r0, p0r1", "ok-to-stop", "p0r0", "p0/r1")
	f.runVolease(2, `"p0/r"`, "ok-to-stop", "p0/r")

	f.controlService("disable", adminHost) // No lease depends on the controller.
	f.controlService("restart", "p0r0")
	f.requireRefilled()

	f.killAcceptors("p0r4")
	f.runVolease(0, `"health":"degraded"`, "status", "--json")
	f.runVolease(1, "unreachable", "ok-to-stop", "p0r0", "p0/r1")
	f.prepareChange("p0r5", "p0r4")
	f.finishChange("")
	f.requireHealthy()
	f.runVolease(2, "is not a map", "map", "export", "cluster/keyring.yaml")
	l.requireNoLeaseLost()
}

// requireRefilled requires that each of five acceptors has every lease once it reports ready.
func (f *fleet) requireRefilled() {
	f.t.Helper()
	var status struct {
		Acceptors []struct {
			RecordCount int `json:"record_count"`
		} `json:"acceptors"`
	}
	output := testenv.RunCommand(f.t, commandTimeout, f.newCommand(f.binary, "status", "--wait", "1m", "--json"))
	requireNoError(f.t, json.Unmarshal([]byte(output), &status))
	for index := range 5 {
		if count := status.Acceptors[index].RecordCount; count < getVolumeCount()-handoverVolumeCount {
			f.t.Fatalf("acceptor %d is ready with %d records, expected at least %d", index, count, getVolumeCount()-handoverVolumeCount)
		}
	}
}

func TestRestartStopsAtUnsafeHost(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.killAcceptors("p0r2")
	for _, arguments := range []string{"acceptor p0r0 p0r1", "agent s1 s2"} { // No agent runs, so the drain fails.
		processes := maps.Clone(f.processes)
		code, output := f.tryScript("volease hosts restart --wait 0s " + arguments)
		if code != 1 || !strings.Contains(output, "Not restarted") || !maps.Equal(f.processes, processes) {
			t.Errorf("hosts restart %s exited with code %d, expected 1 and no restart:\n%s", arguments, code, output)
		}
	}
}

func TestControllerIgnoresHangup(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.processes[adminHost].WaitForOutput("map_version=2", commandTimeout)
	f.processes[adminHost].Signal(syscall.SIGHUP)
	f.controlService("disable", adminHost)
}

// The server's configuration names only acceptors that have been retired and stopped.
func TestRestartedServerFindsReplacedAcceptors(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.startService("s1")
	f.prepareChange("p0r3 p0r4 p0r5", "p0r0 p0r1 p0r2")
	f.finishChange("p0r0 p0r1 p0r2")
	f.processes["s1"].Kill()
	f.acquireToken(f.createVolume(), 0)
}
