package moves

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// rebindingStall exceeds failoverTimeout, so the holder has a lapse while its term moves.
const rebindingStall = 600 * time.Millisecond

// checkStallAtRebinding stalls all acceptors as they adopt the first rebinding, and fails if that ends the moved volume's term.
func checkStallAtRebinding(t *testing.T, timeout, stall time.Duration) error {
	t.Helper()
	c := newCluster(t)
	server, moved := c.addClient("holder", timeout), c.createVolume(0)
	movedHolder, otherHolder := server.Hold(moved), server.Hold(c.createVolume(0))
	c.RunFor(leaseDuration)
	c.declareMove(1, moved)
	server.Submit(func(now clock.Instant) { server.Engine.SetMap(now, c.Map) })
	c.RunFor(leaseDuration)
	c.commitSteps(1)
	for _, m := range c.members {
		m.Host().Pause(false)
	}
	server.Submit(func(now clock.Instant) { server.Engine.SetMap(now, c.Map) })
	c.RunFor(stall)
	for _, m := range c.members {
		m.Host().Resume()
	}
	c.RunFor(leaseDuration)
	if !otherHolder.IsHeld() {
		t.Fatalf("the term of the volume that does not move has ended with reason %d", otherHolder.EndReason)
	}
	if !movedHolder.IsHeld() {
		return fmt.Errorf("the term of the moved volume has ended with reason %d", movedHolder.EndReason)
	}
	return nil
}

func TestTermSurvivesStallOfLargeRebinding(t *testing.T) {
	t.Parallel()
	if err := checkStallAtRebinding(t, 0, rebindingStall); err != nil {
		t.Errorf("control with plain leases: %v", err)
	}
	if err := checkStallAtRebinding(t, failoverTimeout, 0); err != nil {
		t.Errorf("control without a stall: %v", err)
	}
	if err := checkStallAtRebinding(t, failoverTimeout, rebindingStall); err != nil {
		t.Error(err)
	}
}

// Nodes adopt such maps in several iterations. The holder gets the next one meanwhile, and has a lapse before any term has moved.
func TestLargeMoveKeepsTermsAndGenerations(t *testing.T) {
	t.Parallel()
	const volumeCount = 5000
	c := newCluster(t)
	primary, secondary := c.addClient("primary", failoverTimeout), c.addClient("secondary", failoverTimeout)
	var volumes []placement.VolumeRef
	var holders, standbys []*testbed.Claim
	for index := range volumeCount {
		volumes = append(volumes, c.createVolume(0))
		holders = append(holders, primary.Acquire(volumes[index], withGeneration(staleGeneration, true)))
	}
	c.RunFor(leaseDuration)
	for _, volume := range volumes {
		standbys = append(standbys, secondary.Acquire(volume, withGeneration(staleGeneration, false)))
	}
	c.declareMove(1, volumes[:volumeCount*3/4]...)
	c.RunFor(leaseDuration)
	primary.isCutOff = true
	c.commitSteps(2)
	outage := c.Block(testbed.MatchNode(primary))
	primary.Submit(func(now clock.Instant) {
		for _, signed := range c.chain {
			primary.Engine.SetMap(now, signed.Map)
		}
	})
	for _, m := range c.members {
		m.Host().Pause(false)
	}
	c.RunFor(rebindingStall)
	outage.Remove()
	for _, m := range c.members {
		m.Host().Resume()
	}
	primary.isCutOff = false
	c.finishMoves()
	isEnded := func(claim *testbed.Claim) bool { return !claim.IsHeld() }
	if index := slices.IndexFunc(holders, isEnded); index >= 0 {
		t.Fatalf("term %d has ended at %v with reason %d", index, holders[index].EndedAt, holders[index].EndReason)
	}
	primary.Stop()
	c.RunUntilTrue("the standby holds all volumes", leaseDuration+time.Second, func() bool { return !slices.ContainsFunc(standbys, isEnded) })
}

// The source cell keeps its epoch from then on, so only the transit cell can refuse the renewals of this holder (V4).
func TestHolderWithMapOfRebindingLosesMovedVolume(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	server, moved := c.addClient("holder", 0), c.createVolume(0)
	server.Hold(moved)
	c.declareMove(1, moved)
	c.commitSteps(1)
	c.RunFor(leaseDuration)
	server.isCutOff = true
	c.finishMoves()
	c.RunUntilTrue("the rival holds", 2*leaseDuration, c.addClient("rival", 0).Acquire(moved).IsHeld)
}
