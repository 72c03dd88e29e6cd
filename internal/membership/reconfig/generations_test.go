package reconfig_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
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
	for _, members := range []string{"ABFGH", "FGHIJ", "ABC", "FGH"} {
		for crashDelay := time.Duration(0); crashDelay < 26*time.Second; crashDelay += time.Second {
			t.Run(fmt.Sprint(members, "/", crashDelay), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, uint64(crashDelay/time.Second), makeCell("ABCDE"))
				holder, secondary := c.startSoleCopy(), c.startSecondary()
				c.world.RunFor(settleTime)
				c.runAfter(crashDelay, holder.node.Stop)
				change := c.startChange(members, reconfig.Request{})
				requireNoError(t, change.waitForExit())
				c.stopRetired(change.result)
				secondary.requireTakeover()
			})
		}
	}
}

func TestVolumeFailsOverAfterKilledApplyIsResumed(t *testing.T) {
	for killAtWait, isKilled := 1, true; isKilled; killAtWait++ {
		c := newCluster(t, uint64(killAtWait), makeCell("ABCDE"))
		holder := c.startSoleCopy()
		c.world.RunFor(time.Second)
		holder.node.Stop()
		c.stopAcceptors("E")
		request := reconfig.Request{Off: listMembers("E")}
		change := c.startChange("FGH", request)
		change.killAtWait = killAtWait
		isKilled = change.waitForExit() != nil
		requireNoError(t, c.startChange("FGH", request).waitForExit())
		c.stopAcceptors("ABCD")
		c.startSecondary().requireTakeover()
	}
}

// A and B miss the advance, and are a majority of the new set.
func TestCopyKeepsStaleCopyFromWinning(t *testing.T) {
	for name, injectFault := range map[string]func(c *cluster){
		"all old members export": func(*cluster) {},
		"only a minority knows": func(c *cluster) {
			for _, a := range c.selectAcceptors("CDE") {
				a.restartWith(a.disk)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0, makeCell("ABCDE"))
			holder := c.startSoleCopy()
			c.world.RunFor(settleTime)
			c.isolateAddresses(c.acceptors[0].Address, c.acceptors[1].Address)
			holder.advanceGeneration()
			holder.node.Stop()
			c.world.RunFor(time.Second)
			c.isBlocked = nil
			injectFault(c)
			requireNoError(t, c.startChange("ABF", reconfig.Request{}).waitForExit())
			c.startSecondary().requireNoGrant()
		})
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

func (c *cluster) restartWithoutGenerations(members string) {
	for _, a := range c.selectAcceptors(members) {
		a.restartWith(a.disk)
	}
	c.world.RunFor(2 * c.getHead().Timing.MaxLeaseDuration)
}

func TestReplacementOfMinorityLeavesSpareKnowingMembers(t *testing.T) {
	c := newClusterWithoutHolder(t, "ABCDE")
	change := c.startChange("CDEFG", reconfig.Request{})
	requireNoError(t, change.waitForExit())
	c.stopRetired(change.result)
	c.stopAcceptors("CD")
	c.startSecondary().requireTakeover()
}
