package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

var firstGeneration = paxoslease.Generation{IsSet: true}

// startSoleCopy starts a holder with firstGeneration. It needs no other copy to win (G4).
func (c *cluster) startSoleCopy() *server {
	s := c.startReplica(c.getHead(), &paxoslease.Candidate{Generation: firstGeneration, IsSoleCopy: true})
	c.runUntil("the sole copy holds", func() bool { return s.isHolding(0) })
	return s
}

// startSecondary starts a candidate with firstGeneration, which can win only from a majority that knows a generation.
func (c *cluster) startSecondary() *server {
	return c.startReplica(c.getHead(), &paxoslease.Candidate{Generation: firstGeneration})
}

func (s *server) advanceGeneration() {
	isPublished := false
	s.node.Submit(func(now clock.Instant) {
		s.engine.PublishGeneration(now, s.claim, firstGeneration.ComputeNext(s.claim.Token()), func(_ clock.Instant, err error) { isPublished = err == nil })
	})
	s.cluster.runUntil("the generation is published", func() bool { return isPublished })
}

func (s *server) requireTakeover() {
	s.cluster.t.Helper()
	s.cluster.runUntil("the secondary takes over", func() bool { return s.isHolding(0) })
}

func (s *server) requireNoGrant() {
	s.cluster.t.Helper()
	if s.cluster.world.RunFor(3 * s.m.Timing.LeaseDuration); s.deadlines[0] != 0 {
		s.cluster.t.Fatal("a stale copy was granted the lease")
	}
}

func TestVolumeFailsOverIfHolderCrashesDuringApply(t *testing.T) {
	t.Parallel()
	for _, members := range []string{"ABFGH", "FGHIJ", "ABC", "FGH"} {
		for crashDelay := time.Duration(0); crashDelay < 40*time.Second; crashDelay += time.Duration(getStride()) * time.Second {
			t.Run(fmt.Sprint(members, "/", crashDelay), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, uint64(crashDelay/time.Second), makeCell("ABCDE"))
				holder, secondary := c.startSoleCopy(), c.startSecondary()
				c.world.RunFor(settleTime)
				c.runAfter(crashDelay, holder.node.Stop)
				c.runToSuccess(c.applyCell(members))
				c.stopRetired()
				secondary.requireTakeover()
			})
		}
	}
}

func TestVolumeFailsOverAfterKilledApplyIsResumed(t *testing.T) {
	t.Parallel()
	for killAtStep, isKilled := 1, true; isKilled; killAtStep += getStride() {
		topology := makeCell("ABCDE")
		topology.Timing = shortTiming
		c := newCluster(t, uint64(killAtStep), topology)
		holder := c.startSoleCopy()
		c.world.RunFor(time.Second)
		holder.node.Stop()
		c.stopAcceptors("E")
		isKilled = c.runAndKill(killAtStep, c.applyCell("FGH"))
		c.runToSuccess(c.applyCell("FGH"))
		c.stopAcceptors("ABCD")
		c.startSecondary().requireTakeover()
	}
}

// A and B miss the advance, and are a majority of the new set.
func TestChangeKeepsStaleCopyFromWinning(t *testing.T) {
	for _, restarted := range []string{"", "CDE"} {
		c := newCluster(t, 0, makeCell("ABCDE"))
		holder := c.startSoleCopy()
		c.world.RunFor(settleTime)
		c.isolateAddresses(listAddresses("AB")...)
		holder.advanceGeneration()
		holder.node.Stop()
		c.world.RunFor(time.Second)
		c.isBlocked = nil
		c.restartAcceptors(restarted)
		c.runToSuccess(c.applyCell("ABF"))
		c.startSecondary().requireNoGrant()
	}
}

// newClusterWithoutHolder returns a cluster whose members know firstGeneration from a holder that has crashed.
func newClusterWithoutHolder(t *testing.T, members string) *cluster {
	t.Helper()
	c := newCluster(t, 0, makeCell(members))
	holder := c.startSoleCopy()
	c.world.RunFor(settleTime)
	holder.node.Stop()
	return c
}

func TestReplacementOfMinorityLeavesSpareKnowingMembers(t *testing.T) {
	c := newClusterWithoutHolder(t, "ABCDE")
	c.runToSuccess(c.applyCell("CDEFG"))
	c.stopAcceptors("ABCD")
	c.startSecondary().requireTakeover()
}

func TestVolumeFailsOverAfterChangeIsUndone(t *testing.T) {
	for _, members := range []string{"ABC", "ABCDE"} {
		c := newClusterWithoutHolder(t, members)
		change := c.startProcess(c.applyCell("FGHIJ"))
		c.waitUntilJoint()
		change.kill()
		c.runToSuccess(c.applyCell(members))
		c.stopRetired()
		c.startSecondary().requireTakeover()
	}
}

// A and B miss the joint version and an advance in it.
func TestStaleCopyIsRefusedAfterSkippedJointVersion(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	holder := c.startSoleCopy()
	c.world.RunFor(settleTime)
	change := c.startProcess(c.applyCell("BCDEF"))
	c.waitUntilJoint()
	c.isolateAddresses(listAddresses("AB")...)
	c.world.RunFor(5 * time.Second)
	change.kill()
	holder.advanceGeneration()
	holder.node.Stop()
	c.runToSuccess(c.applyCell("ABCDE"))
	c.isBlocked = nil
	c.restartAcceptors("CDE")
	c.world.RunFor(settleTime)
	c.startSecondary().requireNoGrant()
}
