//go:build long

package runbooks

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

const (
	// The limits of P4 and P5.
	grantLimit    = 5 * time.Second
	handoverLimit = time.Second
	// movingVolumeCount is the number of volumes that each check transfers.
	movingVolumeCount = 30
)

var upgradeServers = []string{"s1", "s2", "s3"}

// upgradeStep runs one block of the upgrade runbook on some hosts.
type upgradeStep struct {
	blockIndex int
	variable   string
}

func TestUpgradeFromRelease(t *testing.T) {
	release := testenv.BuildCommit(t, testenv.ReleaseCommit)
	// The first acceptors are a minority of each pod.
	acceptorSteps := []upgradeStep{{0, "acceptors=p0r0 p1r0 p0r1 p1r1"}, {0, "acceptors=p0r2 p1r2"}, {0, "acceptors=p0r3 p0r4 p1r3 p1r4"}}
	serverSteps := []upgradeStep{{1, "servers=s1"}, {1, "servers=s2 s3"}, {2, "vm_hosts=v1"}}
	for name, steps := range map[string][]upgradeStep{
		"acceptors first": slices.Concat(acceptorSteps, serverSteps),
		"servers first":   slices.Concat(serverSteps, acceptorSteps),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, release, []int{5, 5})
			f.runBlock("First deployment", 0, "servers=s1 s2 s3")
			f.binary = testenv.BuildBinary(t, "cmd/volease") // The admin host is upgraded first.
			l := f.startAgentLoad(upgradeServers, "v1", "p0/r0", "p1/r0")
			l.waitUntilAllHeld(grantLimit)
			l.checkService(release)
			for _, step := range steps {
				f.runBlock("Upgrade", step.blockIndex, step.variable)
				l.checkService(release)
				if step.variable == "servers=s1" {
					l.checkTakeover("s1") // By the release.
					l.checkTakeover("s2") // By both versions.
				}
			}
		})
	}
}

// checkService requires that leases are kept, reported and handed over between all servers.
func (l *agentLoad) checkService(release string) {
	l.t.Helper()
	l.waitUntilAllHeld(handoverLimit)
	terms := l.listTerms()
	time.Sleep(testTiming.LeaseDuration) // Every lease needs renewals by the current nodes.
	for host := range l.agents {
		l.checkLookup(host, terms)
		l.checkWatch(host, terms)
	}
	for _, binary := range []string{release, l.binary} {
		output := testenv.RunCommand(l.t, commandTimeout, l.newCommand(binary, "lookup", l.volumes[0], "--json"))
		if expected := fmt.Sprintf("{\"holder\": %q, \"token\": %d}\n", terms[0].server, terms[0].token); output != expected {
			l.t.Errorf("%s lookup printed %q, expected %q", binary, output, expected)
		}
		testenv.RunCommand(l.t, commandTimeout, l.newCommand(binary, "status"))
	}
	for index := range movingVolumeCount {
		terms[index].server = upgradeServers[(slices.Index(upgradeServers, terms[index].server)+1+l.random.IntN(2))%len(upgradeServers)]
		l.transferLease(index, terms[index].server)
	}
	l.waitUntilAllHeld(handoverLimit)
	for index, actual := range l.listTerms() {
		if actual.server != terms[index].server {
			l.t.Errorf("%s holds volume %d, expected %s", actual.server, index, terms[index].server)
		}
	}
}

func (l *agentLoad) checkLookup(host string, terms []term) {
	l.t.Helper()
	response, err := l.agents[host].Lookup(l.t.Context(), &voleasev1.LookupRequest{VolumeIds: l.volumes})
	requireNoError(l.t, err)
	for index, holder := range response.Holders {
		if holder.Server != terms[index].server || holder.Token != terms[index].token {
			l.t.Fatalf("the lookup of volume %d on %s returned {%v}, expected %+v", index, host, holder, terms[index])
		}
	}
}

// checkWatch requires three correct reports per volume, because only later ones are relayed.
func (l *agentLoad) checkWatch(host string, terms []term) {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), grantLimit)
	defer cancel()
	stream, err := l.agents[host].Watch(ctx, &voleasev1.WatchRequest{VolumeIds: l.volumes})
	requireNoError(l.t, err)
	defer stream.Close()
	for counts := make([]int, len(terms)); slices.Min(counts) < 3; {
		if !stream.Receive() {
			l.t.Fatalf("the watch on %s ended with the report counts %v: %v", host, counts, stream.Err())
		}
		for _, observation := range stream.Msg().Observations {
			index := slices.Index(l.volumes, observation.VolumeId)
			if counts[index]++; observation.Server != terms[index].server || observation.Token != terms[index].token {
				l.t.Fatalf("the watch on %s reported {%v}, expected %+v", host, observation, terms[index])
			}
		}
	}
}

// checkTakeover kills a server's agent, and requires that the others win its leases within P4.
func (l *agentLoad) checkTakeover(server string) {
	l.t.Helper()
	isHeldByServer := func(t term) bool { return t.server == server }
	if !slices.ContainsFunc(l.listTerms(), isHeldByServer) {
		l.t.Fatalf("%s holds no lease", server)
	}
	l.processes[server].Kill()
	testenv.WaitUntil(l.t, testTiming.LeaseDuration+grantLimit, "the leases of "+server+" have moved", func() bool {
		return !slices.ContainsFunc(l.listTerms(), isHeldByServer)
	})
	l.startService(server)
}
