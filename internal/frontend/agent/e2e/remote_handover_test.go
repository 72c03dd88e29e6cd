//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/node/hostclock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestRemoteHandovers(t *testing.T) {
	tests := map[string]func(*testing.T, *cluster){
		"agent client that confirms": testTransferWaitsForAgentClient,
		"Go daemons":                 testEvictAndRebalanceDaemons,
		"Client.Drain":               testClientDrainReturnsRemainingVolumes,
		"failures":                   testHandoverFailuresAreReported,
		"bad input":                  testHandoverInputErrors,
	}
	for _, kind := range []string{clientGRPC, clientHTTP, clientWithoutSession} {
		tests["evict "+kind] = func(t *testing.T, c *cluster) { testEvictAgent(t, c, kind) }
	}
	runSubtests(t, tests)
}

// handoverOutput is the JSON of transfer, evict and rebalance.
type handoverOutput struct {
	Counts  map[string]int
	Volumes []struct {
		Outcome, Holder, Successor string
		Token                      uint64
	}
}

// runHandoverCommand runs volease with input on its standard input. It returns the standard output and the standard error.
func (c *cluster) runHandoverCommand(t *testing.T, exitCode int, input string, arguments ...string) (output, errorOutput string) {
	t.Helper()
	command := exec.CommandContext(newContext(t), c.binary, append([]string{"--config", c.configFile}, arguments...)...)
	var standardOutput, standardError bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &standardOutput, &standardError
	if err := command.Run(); command.ProcessState.ExitCode() != exitCode {
		t.Fatalf("%v: %v, expected the exit code %d; output:\n%s%s", arguments, err, exitCode, &standardOutput, &standardError)
	}
	return standardOutput.String(), standardError.String()
}

func (c *cluster) expectCounts(t *testing.T, exitCode int, counts map[string]int, arguments ...string) {
	t.Helper()
	output, errorOutput := c.runHandoverCommand(t, exitCode, "", append(arguments, "--json")...)
	var decoded handoverOutput
	requireNoError(t, json.Unmarshal([]byte(output), &decoded))
	if !maps.Equal(decoded.Counts, counts) {
		t.Fatalf("%v printed %s, expected the counts %v", arguments, output, counts)
	}
	expectSubstrings(t, errorOutput, "requests finished")
	for _, row := range decoded.Volumes {
		if row.Outcome == "moved" && (row.Successor == "" || row.Successor == row.Holder || row.Token == 0) {
			t.Errorf("%v printed the row %+v, expected a successor and its token", arguments, row)
		}
	}
}

// countCandidacies returns the number of volumes for which a majority knows server.
func (c *cluster) countCandidacies(t *testing.T, server string) int {
	return len(c.listCandidacies(t, server))
}

// waitForLeases waits until client holds count leases, each with a standby that confirms.
func waitForLeases(t *testing.T, client *volease.Client, count int) {
	testenv.WaitUntil(t, testTimeout, client.Name()+" holds its leases, and they have standbys", func() bool {
		leases, err := client.ListLeases(t.Context())
		for _, lease := range leases {
			err = errors.Join(err, lease.ConfirmStandby(t.Context()))
		}
		return err == nil && len(leases) == count
	})
}

// startDaemon competes for volumes with rank until the test ends, and releases a lease on request.
func (c *cluster) startDaemon(t *testing.T, name string, rank int, volumes []string) *volease.Client {
	client := c.openClient(t, name)
	handOver := func(ctx context.Context, lease *volease.Lease, _ string) error { return lease.Release(ctx) }
	for _, volume := range volumes {
		id := parseVolume(t, volume)
		go func() {
			for {
				lease, err := client.Acquire(t.Context(), id, volease.WithRank(rank), volease.WithHandover(handOver))
				if err != nil {
					return
				}
				<-lease.Done()
			}
		}()
	}
	return client
}

func testEvictAndRebalanceDaemons(t *testing.T, c *cluster) {
	const count = 20
	volumes := c.createVolumes(t, count)
	first := c.startDaemon(t, "first", 0, volumes)
	for _, volume := range volumes {
		c.waitForHolder(t, volume, "first")
	}
	second := c.startDaemon(t, "second", 1, volumes)
	waitForLeases(t, first, count)
	rebalance := append([]string{"rebalance"}, volumes...)
	c.expectCounts(t, 0, map[string]int{"unchanged": count}, rebalance...)
	c.expectCounts(t, 0, map[string]int{"planned": count}, "evict", "first", "--dry-run")
	c.expectCounts(t, 0, map[string]int{"moved": count}, "evict", "first")
	waitForLeases(t, second, count)
	c.expectCounts(t, 0, map[string]int{}, "evict", "first")
	c.expectCounts(t, 1, map[string]int{"not_opted_in": count}, "evict", "first", "--remove-copies", "--dry-run")
	c.expectCounts(t, 1, map[string]int{"not_opted_in": count}, "evict", "first", "--remove-copies")

	plan, _ := c.runHandoverCommand(t, 0, "", append(rebalance, "--dry-run")...)
	expectSubstrings(t, plan, volumes[0]+"\thand_over\tplanned\tsecond\tfirst\n")
	waitForLeases(t, second, count)
	output, _ := c.runHandoverCommand(t, 0, "\ufeff# saved\r\n"+strings.ReplaceAll(plan+plan, "\n", "\r\n"), "rebalance", "-")
	if output != strings.ReplaceAll(plan, "planned", "moved") {
		t.Errorf("rebalance printed:\n%sexpected the volumes of its dry run:\n%s", output, plan)
	}
	waitForLeases(t, first, count)
}

func testClientDrainReturnsRemainingVolumes(t *testing.T, c *cluster) {
	volumes := c.createVolumes(t, 3)
	drained := c.startDaemon(t, "drained", 0, volumes[:2])
	var ids []volease.VolumeID
	for _, volume := range volumes {
		ids = append(ids, parseVolume(t, volume))
	}
	c.waitForHolder(t, volumes[0], "drained")
	c.waitForHolder(t, volumes[1], "drained")
	c.startDaemon(t, "successor", 0, volumes[:1])
	testenv.WaitUntil(t, testTimeout, "the standby waits", func() bool { return c.countCandidacies(t, "successor") == 1 })
	remaining, err := drained.Drain(newContext(t), ids, testTimeout)
	if err != nil || !slices.Equal(remaining, ids[1:]) {
		t.Errorf("Drain() = %v, %v; expected the volume without a standby and the one without a lease", remaining, err)
	}
	c.waitForHolder(t, volumes[0], "successor")
	c.waitForHolder(t, volumes[1], "drained")
}

func testTransferWaitsForAgentClient(t *testing.T, c *cluster) {
	a, volume := c.startAgent(t, "holder"), c.createVolume(t)
	lease := a.holdLease(t, volume)
	c.startDaemon(t, "better", 0, []string{volume})
	target := c.startDaemon(t, "target", 1, []string{volume})
	testenv.WaitUntil(t, testTimeout, "both standbys wait", func() bool {
		a.sendKeepAlive(t, lease)
		return c.countCandidacies(t, "better") == 1 && c.countCandidacies(t, "target") == 1
	})
	transfer := testenv.StartProcess(t, exec.Command(c.binary, "--config", c.configFile, "transfer", volume, "--to", "target"))
	last, stopping := a.keepAliveWhile(t, lease, stateHeld)
	expectLease(t, stopping, stateStopping, voleasev1.Reason_REASON_DRAINING)
	holder, _ := c.observer.Lookup(t.Context(), parseVolume(t, volume))
	if getDeadline(last).GetTimeLeft(hostclock.Now()) > 0 && holder.Server != "holder" {
		t.Errorf("holder = %q before the client has stopped", holder.Server)
	}
	_, err := a.Release(newContext(t), &voleasev1.ReleaseRequest{LeaseIds: []uint64{lease.LeaseId}})
	requireNoError(t, err)
	expectExitCode(t, transfer, 0)
	expectSubstrings(t, transfer.GetOutput(), volume+"\thand_over\tmoved\tholder\ttarget\n")
	waitForLeases(t, target, 1)
}

// These clients never call Release, so each lease must stay until its last deadline.
func testEvictAgent(t *testing.T, c *cluster, kind string) {
	const count = 50
	name, volumes := "evicted-"+kind, c.createVolumes(t, count)
	old := startRecorder(t, "", kind, c.startAgent(t, name).socket, volumes)
	old.waitUntilValid(t)
	next := startRecorder(t, "", kind, c.startAgent(t, "next-"+kind).socket, volumes)
	testenv.WaitUntil(t, testTimeout, "the acceptors know the standbys", func() bool { return c.countCandidacies(t, "next-"+kind) == count })
	c.expectCounts(t, 0, map[string]int{"moved": count}, "evict", name)
	next.waitUntilValid(t)
	old.waitForAll(t, "has ended", hasEnded)
	for index := range volumes {
		before, after := &old.records[index], &next.records[index]
		if overlap := before.validUntil.Load() - after.firstValidAt.Load(); overlap > 0 || before.token.Load() >= after.token.Load() {
			t.Fatalf("the terms overlap by %d ns, and have the tokens %d and %d", overlap, before.token.Load(), after.token.Load())
		}
	}
}

func testHandoverFailuresAreReported(t *testing.T, c *cluster) {
	client, volumes := c.openClient(t, "stubborn"), c.createVolumes(t, 4)
	refuse := volease.WithHandover(func(context.Context, *volease.Lease, string) error { return errors.New("a backup\nis running") })
	for index, option := range []volease.AcquireOption{{}, refuse} {
		_, err := client.Acquire(newContext(t), parseVolume(t, volumes[index]), option)
		requireNoError(t, err)
	}
	c.startDaemon(t, "waiting", 0, volumes[:2])
	waitForLeases(t, client, 2)
	alone, err := client.Acquire(newContext(t), parseVolume(t, volumes[2]), refuse)
	requireNoError(t, err)
	counts := map[string]int{"not_opted_in": 1, "refused": 1, "no_standby": 1}
	c.expectCounts(t, 1, counts, "evict", "stubborn")
	counts["no_primary"] = 1
	c.expectCounts(t, 1, counts, append([]string{"transfer"}, volumes...)...)
	output, _ := c.runHandoverCommand(t, 1, "", "transfer", volumes[1])
	expectSubstrings(t, output, "\trefused\tstubborn\t-\terror: \"a backup\\nis running\"\n")
	requireNoError(t, alone.Release(newContext(t)))
	waitForLeases(t, client, 2)
}

func testHandoverInputErrors(t *testing.T, c *cluster) {
	const exitUsage, exitUnknown = 2, 3
	volume := c.createVolume(t)
	for _, kind := range []string{"server", "reader"} {
		credential := filepath.Join(t.TempDir(), kind)
		c.runHandoverCommand(t, 0, "", "key", kind, "intruder", "--out", credential)
		for _, arguments := range [][]string{{"transfer", volume}, {"evict", "a"}, {"rebalance"}} {
			_, message := c.runHandoverCommand(t, exitUsage, "", append(arguments, "--keyring-file", credential)...)
			expectSubstrings(t, message, "members' keyring")
		}
	}
	for _, arguments := range [][]string{{"transfer", "-"}, {"transfer", volume + "x"}, {"transfer", volume, "--to", ""}, {"evict", "a b"}, {"rebalance", "--rate", "0"}} {
		c.runHandoverCommand(t, exitUsage, "", arguments...)
	}
	c.runHandoverCommand(t, exitUnknown, "", "evict", "mistyped")
}
