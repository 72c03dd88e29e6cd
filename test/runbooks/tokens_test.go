package runbooks

import (
	"context"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
)

func (f *fleet) createVolume() volease.VolumeID {
	id, err := f.openClient("s1", "server.yaml", "p0/r0", nil).GenerateVolumeID("volume", []string{"p0/r0"})
	requireNoError(f.t, err)
	return id
}

// acquireToken returns the token of one term of a new client, which knows no earlier counter.
func (f *fleet) acquireToken(id volease.VolumeID, minToken uint64) uint64 {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), commandTimeout)
	defer cancel()
	lease, err := f.openClient("s1", "server.yaml", "p0/r0", nil).Acquire(ctx, id, volease.WithMinToken(minToken))
	requireNoError(f.t, err)
	requireNoError(f.t, lease.Release(ctx))
	return lease.Token()
}

func (f *fleet) requireTokenAbove(previous uint64, id volease.VolumeID, minToken uint64) uint64 {
	f.t.Helper()
	token := f.acquireToken(id, minToken)
	if token <= previous {
		f.t.Fatalf("token %d follows token %d", token, previous)
	}
	return token
}

func (f *fleet) restartAcceptors(names ...string) {
	f.killAcceptors(names...)
	f.startServices(names...)
}

func TestTokensRiseAndStayValidWhenEverythingRestarts(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	f.requireTokenAbove(proposer.MaxMinToken, f.createVolume(), proposer.MaxMinToken)
	id := f.createVolume()
	token := f.requireTokenAbove(f.acquireToken(id, 1), id, 1)
	f.restartAcceptors("p0r0", "p0r1", "p0r2", "p0r3", "p0r4")
	token = f.requireTokenAbove(token, id, 1)
	f.requireTokenAbove(token, id, token)
}

// A token that is decades ahead of the wall clocks can reach a new voter only from its peers.
func TestPeersPassOnTokensAheadOfTheClocks(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	id := f.createVolume()
	f.killAcceptors("p0r3", "p0r4")
	token := f.acquireToken(id, 3e15)
	f.startService("p0r3")
	f.startService("p0r4")
	f.restartAcceptors("p0r2")
	f.runVolease(0, ": ok", "status", "--wait", "1m")
	f.killAcceptors("p0r0", "p0r1")
	token = f.requireTokenAbove(token, id, 0)

	f.prepareChange("p0r5 p0r6 p0r7 p0r8 p0r9", "p0r0 p0r1 p0r2 p0r3 p0r4")
	f.finishChange("p0r2 p0r3 p0r4")
	f.requireTokenAbove(token, id, 0)
}

func TestTokenNearTheLimitSurvivesReplacementOfTheCell(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	id := f.createVolume()
	previous := f.acquireToken(id, 5e15)
	f.prepareChange("p0r5 p0r6 p0r7 p0r8 p0r9", "p0r0 p0r1 p0r2 p0r3 p0r4")
	f.runVolease(0, "", "map", "apply")
	previous = f.requireTokenAbove(previous, id, 0)
	f.requireTokenAbove(previous, id, previous)
	if other := f.acquireToken(f.createVolume(), 0); other > paxoslease.MaxClockCounter {
		t.Errorf("another volume has token %d, expected at most %d", other, uint64(paxoslease.MaxClockCounter))
	}
}

func TestTokenNearTheLimitSurvivesRollingRestart(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	id := f.createVolume()
	previous := f.acquireToken(id, 5e15)
	for _, names := range [][]string{{"p0r0", "p0r1"}, {"p0r2", "p0r3"}, {"p0r4"}} {
		f.restartAcceptors(names...)
		f.runVolease(0, ": ok", "status", "--wait", "1m")
	}
	f.requireTokenAbove(previous, id, 0)
}
