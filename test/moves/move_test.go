package moves

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func TestTenThousandVolumesMoveInTwoMinutes(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	servers := []*client{c.addClient("plain", 0), c.addClient("monitored", failoverTimeout)}
	var moved []placement.VolumeRef
	var holders []*testbed.Claim
	for index := range 12_000 {
		volume := c.createVolume(index % 3 / 2 * 2)
		if index%6 != 0 {
			moved = append(moved, volume)
		}
		holders = append(holders, servers[index/6%2].Acquire(volume))
	}
	c.RunFor(2 * leaseDuration)
	startedAt := c.Now()
	c.declareMove(1, moved...)
	c.finishMoves()
	duration := c.Now().Sub(startedAt)
	if t.Logf("%d volumes moved in %v; the map has %d bytes", len(moved), duration, len(c.chain[len(c.chain)-1].Document)); duration > 2*time.Minute {
		t.Errorf("the move took %v, expected at most 2 minutes", duration)
	}
	c.RunFor(2 * leaseDuration)
	for index, holder := range holders {
		if !holder.IsHeld() {
			t.Fatalf("lease lost: volume %d, at %v", index, holder.EndedAt)
		}
	}
}

func TestNewServerWaitsForHolderOfMovedVolume(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	volume := c.createVolume(0)
	holder := c.addClient("holder", 0).Hold(volume)
	c.declareMove(1, volume)
	c.finishMoves()
	for _, rival := range []*testbed.Claim{c.AddServer("with the newest map").Acquire(volume), c.addClient("with the oldest map", 0).Acquire(volume)} {
		if c.RunFor(2 * leaseDuration); rival.Token() != 0 || !holder.IsHeld() {
			t.Fatalf("the rival has token %d, and the holder has the end reason %d", rival.Token(), holder.EndReason)
		}
	}
}

func TestHolderWithMapFromBeforeMoveCannotRenew(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	volume, outdated := c.createVolume(0), c.addClient("outdated", 0)
	outdated.Hold(volume)
	outdated.isCutOff = true
	c.declareMove(1, volume)
	c.finishMoves()
	c.AddServer("successor").Hold(volume)
}

func TestVolumeWithoutServersKeepsGenerationAndTokens(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	v := c.startVolume(0)
	v.primary.Stop()
	v.secondary.Stop()
	c.declareMove(1, v.ref)
	c.finishMoves()
	stopMembers(c.getPod(0)...)
	v.addStaleClaim()
	c.RunFor(leaseDuration)
	v.secondary = c.addClient("restarted", 0)
	v.standby = v.secondary.Acquire(v.ref, withGeneration(v.generation, false))
	v.requireTakeover(5 * time.Second)
	v.requireHeld()
}

// knowsGeneration reports whether m would give its peers the generation of volume under clusterMap (G6).
func (m *member) knowsGeneration(clusterMap *placement.Map, volume placement.VolumeRef) (isKnown bool) {
	cell := clusterMap.FindCell(volume)
	page := m.Engine.ReadRecoveryPage(wire.RecoveryRequest{Cells: []wire.CellEpoch{{Cell: cell, Epoch: clusterMap.Cells[cell].Epoch}}, Digests: []uint64{0}})
	for entry := range page.IterateEntries {
		isKnown = isKnown || entry.Key == volume.Key && entry.Generation.IsSet
	}
	return isKnown
}

func TestMemberThatSkipsConfigurationsKnowsNoGeneration(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	v := c.startVolume(0)
	lagging := c.getPod(0)[0]
	lagging.Stop()
	c.declareMove(1, v.ref)
	c.commitSteps(moveStepCount - 1)
	v.advanceGeneration()
	c.finishMoves()
	if !lagging.knowsGeneration(c.chain[0].Map, v.ref) {
		t.Fatal("the member does not know the generation before the move")
	}
	for _, signed := range c.chain[len(c.chain)-2:] {
		lagging.Engine.Configure(signed.Map, func(placement.CellID) bool { return true })
		if lagging.knowsGeneration(signed.Map, v.ref) {
			t.Fatalf("the member knows an outdated generation under version %d", signed.Map.Version)
		}
	}
}

func TestAttemptDuringRebindingIsRepeatedInNewCell(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	volume := c.createVolume(0)
	c.declareMove(1, volume)
	server := c.addClient("server", 0)
	acceptances := c.Block(testbed.MatchTo(server), testbed.MatchKind(wire.KindAccept))
	claim := server.Acquire(volume)
	acceptances.WaitForMatch(time.Second)
	c.commitSteps(1)
	server.Engine.SetMap(server.Host().Now(), c.Map)
	acceptances.Deliver()
	if acceptances.Remove(); claim.Token() != 0 {
		t.Fatal("the acceptances of the previous cell have granted the lease")
	}
	c.RunUntilTrue("the server holds", 100*time.Millisecond, claim.IsHeld)
}

// A suspended term resumes only if it is attached at a majority (F7).
func TestTermResumesAfterNetworkOutageThatFollowsRebinding(t *testing.T) {
	t.Parallel()
	for _, step := range []int{1, moveStepCount} {
		c := newCluster(t)
		v := c.startVolume(failoverTimeout)
		c.declareMove(1, v.ref)
		c.commitSteps(step)
		v.primary.Submit(func(now clock.Instant) { v.primary.Engine.SetMap(now, c.Map) })
		c.RunFor(time.Millisecond)
		outage := c.Block()
		c.RunFor(time.Second)
		outage.Remove()
		if c.RunFor(leaseDuration); !v.holder.IsHeld() || v.getPrimaryStatus().Renewer.Resumptions == 0 {
			t.Errorf("lease lost, or never suspended, after step %d: the end reason is %d", step, v.holder.EndReason)
		}
	}
}

func TestAbandonedTermExpiresDuringMove(t *testing.T) {
	t.Parallel()
	for step := range 2 {
		c := newCluster(t)
		server, volume := c.addClient("holder", 0), c.createVolume(0)
		abandoned := server.Acquire(volume)
		var others []*testbed.Claim
		for range 100 {
			others = append(others, server.Acquire(c.createVolume(0)))
		}
		c.RunFor(2 * leaseDuration)
		standby := c.addClient("standby", 0).Acquire(volume)
		c.declareMove(1, volume)
		c.commitSteps(step)
		abandoned.Abandon()
		c.commitSteps(1)
		c.RunUntilTrue("the standby holds", leaseDuration+4*time.Second, standby.IsHeld)
		if c.RunFor(leaseDuration); !others[0].IsHeld() {
			t.Fatal("lease lost: another term of the group has ended")
		}
	}
}

func TestStandbyAndWatchSurviveReuseOfTransitCell(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	v := c.startVolume(0)
	watch := c.addClient("watcher", 0).Watch(v.ref)
	c.declareMove(1, v.ref)
	c.finishMoves()
	c.RunFor(leaseDuration)
	cellCount := len(c.Map.Cells)
	c.declareMove(2, c.createVolume(0))
	if c.commitSteps(1); len(c.Map.Cells) != cellCount {
		t.Fatalf("the second move has %d cells, expected %d", len(c.Map.Cells), cellCount)
	}
	c.RunFor(2 * leaseDuration)
	stopMembers(c.getPod(0)...)
	c.RunFor(2 * leaseDuration)
	v.primary.Stop()
	v.requireTakeover(leaseDuration + time.Second)
	c.RunUntilTrue("the watch has the successor", 100*time.Millisecond, func() bool { return watch.GetLastHolder() == "secondary" })
}

func TestPodIsAddedAndRetiredDuringMove(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	v := c.startVolume(0)
	c.declareMove(2, v.ref)
	c.commitSteps(4)
	topology := c.Map.GetTopology()
	for index := range topology.Acceptors[2*racksPerPod:] {
		topology.Acceptors[2*racksPerPod+index].Location = "p3" + topology.Acceptors[index].Location[2:]
	}
	topology.ServedBy = map[string]string{"p2": "p1"}
	c.requireNoError(c.controller.DeclareTopology(topology))
	c.finishMoves()
	c.declareMove(3, v.ref)
	c.finishMoves()
	v.requireIndependence(0)
}

func TestRebindingThatChangesQuorumsIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.declareMove(1, c.createVolume(0))
	declared, volume := c.Map, c.Map.Forwarding.Volumes[0]
	derive := func(base *placement.Map, edit func(*placement.Map)) *placement.Map {
		next, err := base.DeriveNext(edit)
		c.requireNoError(err)
		return next
	}
	c.commitSteps(2)
	for name, maps := range map[string][2]*placement.Map{
		"to other members": {declared, derive(declared, func(next *placement.Map) { next.Forwarding.Volumes[0].Cell = volume.Target })},
		"from a joint cell": {c.Map, derive(c.Map, func(next *placement.Map) {
			next.Cells[next.Forwarding.Volumes[0].Cell].NextMembers, next.Forwarding.Volumes[0].Cell = nil, volume.HomeCell
		})},
		"with its transit cell": {c.Map, derive(c.Map, func(next *placement.Map) {
			next.Cells[next.Forwarding.Volumes[0].Cell] = next.Cells[volume.Target]
		})},
	} {
		if consensus.CheckTransition(maps[0], maps[1], nil) == nil {
			t.Errorf("a volume may go %s", name)
		}
	}
}
