package runbooks

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/agent"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

// primaryScript logs its token, and "overlap" if another primary runs.
const primaryScript = `exec 9>primary.lock; flock -n 9 || echo overlap >>tokens; echo $VOLEASE_TOKEN >>tokens; exec sleep 600`

// offerScript succeeds for an ID that the test has distributed, and otherwise reports it and kills the coordinator.
const offerScript = `[ -e "$0" ] || { printf %s "$0" >offered; kill -KILL $PPID; }`

func (f *fleet) getOutput(arguments ...string) string {
	f.t.Helper()
	return strings.TrimSpace(testenv.RunCommand(f.t, commandTimeout, f.newCommand(f.binary, arguments...)))
}

func TestMoveCommandResumesAfterACrashAtEachOffer(t *testing.T) {
	t.Parallel()
	testenv.RequireProgram(t, "flock")
	f := deployFleet(t, []int{3, 3})
	source := f.getOutput("volume", "create", "disk", "--replica", "p0/r0")
	hosts := []string{"s1", "s2"}
	stored := map[string]string{}
	startReplica := func(host, id string) {
		stored[host] = id
		f.processes[host] = f.startVolease("run", id, "--config", f.getPath("hosts", host, "server.yaml"), "--", "bash", "-c", primaryScript)
	}
	f.runVolease(0, "", "run", source, "--min-token", fmt.Sprint(sourceMinToken), "--", "bash", "-c", "echo $VOLEASE_TOKEN >tokens")
	for _, host := range hosts {
		startReplica(host, source)
	}
	move := []string{"volume", "move", source, "--replica", "p1/r0", "--", "bash", "-c", offerScript}
	for range 3 {
		f.startVolease(move...).WaitForExit(commandTimeout)
		offered, err := os.ReadFile(f.getPath("offered"))
		requireNoError(t, err)
		for _, host := range hosts {
			next := f.getOutput("volume", "advance", stored[host], string(offered))
			f.processes[host].Signal(syscall.SIGTERM)
			f.processes[host].WaitForExit(commandTimeout)
			startReplica(host, next)
		}
		requireNoError(t, os.WriteFile(f.getPath(stored["s1"]), nil, 0o600))
	}
	f.runVolease(0, stored["s1"], move...)
	f.runVolease(1, "conflicting move", "volume", "advance", source, stored["s1"])
	f.runVolease(1, "can be repeated", "volume", "move", source, "--replica", "p1/r0", "--", "false")
	f.runVolease(2, "at least one replica location", "volume", "move", source, "--", "true")

	f.killAcceptors("p0r0", "p0r1", "p0r2")
	time.Sleep(2 * testTiming.LeaseDuration)
	f.runVolease(0, `"holder": "s`, "lookup", stored["s1"], "--json", "--config", f.getPath("hosts", "v1", "lookup.yaml"))
	log, err := os.ReadFile(f.getPath("tokens"))
	requireNoError(t, err)
	if tokens := strings.Fields(string(log)); len(tokens) < 2 || !slices.IsSorted(tokens) || slices.Contains(tokens, "overlap") {
		t.Errorf("the primaries logged %q, expected rising tokens", tokens)
	}
}

func TestAgentHoldsBothLeasesOfAJointID(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.startService("s1")
	var parts [2]placement.VolumeID
	for index := range parts {
		requireNoError(t, parts[index].UnmarshalText([]byte(f.getOutput("volume", "create", "disk", "--replica", "p0/r0"))))
	}
	joint := placement.Move{Source: parts[0], Destination: parts[1]}.GetPrepareID()
	client := agent.NewUnixClient(f.getSocketPath("s1"))
	response, err := client.Acquire(t.Context(), &voleasev1.AcquireRequest{VolumeIds: []string{joint.String()}})
	requireNoError(t, err)
	reader := f.openClient("v1", "lookup.yaml", "p0/r0", nil)
	for _, id := range []placement.VolumeID{joint, parts[0], parts[1]} {
		requireHolder(t, reader, id, "s1")
	}
	_, err = client.Release(t.Context(), &voleasev1.ReleaseRequest{LeaseIds: []uint64{response.Leases[0].LeaseId}})
	requireNoError(t, err)
	for _, id := range parts {
		f.runVolease(0, "", "run", id.String(), "--try", "--", "true")
	}
}
