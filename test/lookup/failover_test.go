package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const failoverTimeout = 450 * time.Millisecond

// newFailoverCell returns five acceptors, and servers with fast failover.
func newFailoverCell(t *testing.T) *cell {
	t.Helper()
	bed := testbed.New(t, 5, placement.Timing{})
	enableFailover := func(config *clientengine.Config) { config.FailoverTimeout = failoverTimeout }
	return &cell{Testbed: bed, t: t, a: bed.AddServer("a", enableFailover), b: bed.AddServer("b", enableFailover)}
}

// One watch is old, and one begins 200 ms after the failure. Any acceptor but the monitor fails too, also the relay.
func TestWatchesFollowFastFailover(t *testing.T) {
	testbed.RunSeeds(t, 4, func(t *testing.T) {
		for index := range 5 {
			c := newFailoverCell(t)
			c.holdSteadily()
			standby := c.b.Acquire(volume)
			old := c.AddReader("old").Watch(volume)
			c.RunFor(2 * leaseDuration)
			beacons := c.Capture(from(c.a), withKind(wire.KindBeacon))
			beacons.WaitForMatch(time.Second)
			if !slices.ContainsFunc(beacons.Packets, to(c.Acceptors[index])) {
				c.Acceptors[index].Stop()
			}
			c.a.Stop()
			c.RunFor(200 * time.Millisecond)
			late := c.AddReader("late").Watch(volume)
			c.RunUntilTrue("b holds", 2*failoverTimeout, standby.IsHeld)
			c.waitForAllAnswers([]*testbed.Answers{old, late}, "b", maxPushDelay)
		}
	})
}

func TestNewWatchFindsSuccessorThatItsFirstMemberHasMissed(t *testing.T) {
	c := newFailoverCell(t)
	c.holdSteadily()
	standby := c.b.Acquire(volume)
	c.RunFor(leaseDuration)
	c.a.Stop()
	locates := c.Capture(withKind(wire.KindLocate))
	answers := c.AddReader("vm").Watch(volume)
	c.RunFor(time.Millisecond)
	first := c.Acceptors[slices.IndexFunc(c.Acceptors, func(acceptor *testbed.Acceptor) bool { return to(acceptor)(locates.Packets[0]) })]
	c.Block(to(first), withKind(wire.KindPropose, wire.KindRenew))
	c.waitForAllAnswers([]*testbed.Answers{answers}, "b", time.Second)
	if !standby.IsHeld() {
		t.Error("b does not hold the lease, expected a takeover")
	}
}

func TestConfirmationDelayedPastSuspensionGivesUnknown(t *testing.T) {
	c := newFailoverCell(t)
	holder := c.holdSteadily()
	delayed := c.Block(from(c.a))
	answers := c.AddReader("vm").StartLookup(volume, leaseDuration)
	c.RunUntilTrue("the term is suspended", failoverTimeout, func() bool { return !holder.IsHeld() })
	delayed.Deliver(isConfirmation)
	c.RunUntilTrue("the lookup has an answer", 2*leaseDuration, func() bool { return len(answers.All) > 0 })
	if name := answers.GetLastHolder(); name != "" {
		t.Errorf("the lookup named %q, expected unknown", name)
	}
}

func TestDistantClientFindsHolderWithFailoverTimeout(t *testing.T) {
	c := newFailoverCell(t)
	c.holdSteadily()
	reader := c.AddReader("vm")
	c.delayPackets(involving(reader), 230*time.Millisecond, false)
	c.waitForAllAnswers([]*testbed.Answers{reader.StartLookup(volume, 0)}, "a", 2*time.Second)
	c.waitForAllAnswers([]*testbed.Answers{reader.Watch(volume)}, "a", 2*time.Second)
}

// LookupBatch and Watcher.Next replace an answer by "unknown" if it runs out while it waits for the others.
func TestAnswerOutlastsLargeBatch(t *testing.T) {
	const batchDuration = 2 * time.Second
	c := newFailoverCell(t)
	c.holdSteadily()
	for name, caller := range map[string]*testbed.Server{"reader": c.AddReader("vm"), "holder": c.a} {
		answers := caller.StartLookup(volume, 0)
		c.RunUntilTrue("the lookup has an answer", time.Second, func() bool { return len(answers.All) > 0 })
		if timeLeft := answers.All[0].ValidUntil.Sub(caller.Host().Now()); timeLeft < batchDuration {
			t.Errorf("the answer to the %s runs out after %s, expected at least %s", name, timeLeft, batchDuration)
		}
	}
}

func TestWatchesNameHolderAgainAfterSuspension(t *testing.T) {
	c := newFailoverCell(t)
	holder := c.holdSteadily()
	watches := []*testbed.Answers{c.a.Watch(volume), c.AddReader("vm").Watch(volume)}
	c.RunFor(leaseDuration)
	for _, acceptor := range c.Acceptors {
		acceptor.Host().Pause(false)
	}
	c.RunFor(maxAnswerGap)
	if holder.IsHeld() || watches[0].GetLastHolder() != "" {
		t.Fatalf("IsHeld = %t and the holder's own watch names %q, expected a suspension", holder.IsHeld(), watches[0].GetLastHolder())
	}
	for _, acceptor := range c.Acceptors {
		acceptor.Host().Resume()
	}
	c.RunUntilTrue("the term resumes", time.Second, holder.IsHeld)
	c.waitForAllAnswers(watches[:1], "a", time.Millisecond)
	c.waitForAllAnswers(watches, "a", maxAnswerGap)
}
