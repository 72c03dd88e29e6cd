package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// forwardedCell is a relayedCell whose watcher is a server with another relay, as if it were in another pod.
type forwardedCell struct {
	*relayedCell
	forwarder *testbed.Acceptor
}

// newForwardedCell returns just after a report. The forwarder's first round follows the relay's by offset.
func newForwardedCell(t *testing.T, offset time.Duration) *forwardedCell {
	t.Helper()
	c := &forwardedCell{relayedCell: newRelayedCell(t)}
	c.vm = c.AddServer("watcher")
	c.Block(involving(c.vm), involving(c.relay), isLookupLayer)
	requests := c.Capture(to(c.vm), withKind(wire.KindAskHeartbeat))
	c.RunFor(offset)
	other := c.AddReader("other")
	other.Watch(c.vm.Hold(testbed.MakeVolume(2)).Volume)
	requests.WaitForMatch(2 * renewInterval)
	c.RunFor(2 * renewInterval) // A round invalidates the term while it has little time left.
	other.Stop()
	c.forwarder = c.Acceptors[slices.IndexFunc(c.Acceptors, func(a *testbed.Acceptor) bool { return a.Address() == requests.Packets[0].From })]
	c.Block(to(c.vm), isPush)
	c.vm.Watch(testbed.MakeVolume(1))
	c.answers = c.vm.Watch(volume)
	c.requireRelayed("a")
	c.waitForReport()
	return c
}

func (c *forwardedCell) listSteps() map[string][]testbed.Filter {
	return map[string][]testbed.Filter{
		"heartbeat":        {from(c.vm), withKind(wire.KindRelayHeartbeat)},
		"upstream poll":    {from(c.forwarder), withKind(wire.KindPoll)},
		"upstream report":  {to(c.forwarder), withKind(wire.KindReport)},
		"forwarded report": {to(c.vm), withKind(wire.KindReport)},
	}
}

func runForEachForwardingStep(t *testing.T, test func(c *forwardedCell, step []testbed.Filter)) {
	t.Helper()
	for _, name := range []string{"heartbeat", "upstream poll", "upstream report", "forwarded report"} {
		t.Run(name, func(t *testing.T) {
			c := newForwardedCell(t, time.Second)
			test(c, c.listSteps()[name])
		})
	}
}

func TestRelaysRunTheirRoundsInPhase(t *testing.T) {
	for _, offset := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond, 2900 * time.Millisecond} {
		c := newForwardedCell(t, offset)
		if age := c.vm.Host().Now().Sub(c.answers.All[len(c.answers.All)-1].AskedAt); age > 320*time.Millisecond {
			t.Errorf("offset %s: the answer is %s old, expected at most the drift margin of 320ms", offset, age)
		}
		requests := c.Capture(withKind(wire.KindAskHeartbeat))
		requests.WaitForMatch(renewInterval)
		if c.RunFor(2 * time.Millisecond); !slices.ContainsFunc(requests.Packets, from(c.relay)) || !slices.ContainsFunc(requests.Packets, from(c.forwarder)) {
			t.Errorf("offset %s: the rounds of the two relays started more than 2ms apart", offset)
		}
	}
}

func TestForwardedInvalidationReachesWatcherInNextRound(t *testing.T) {
	c := newForwardedCell(t, 0)
	c.handOver()
	c.waitForAnswer("b", renewInterval+10*time.Millisecond)
	c.requireRelayed("b")
}

func TestDelayedForwardingGivesNoStaleAnswer(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond, 280 * time.Millisecond, renewInterval} {
		runForEachForwardingStep(t, func(c *forwardedCell, step []testbed.Filter) {
			c.Capture(c.listSteps()["heartbeat"]...).WaitForMatch(2 * renewInterval)
			c.RunFor(time.Millisecond)
			delayed := c.Block(step...)
			delayed.WaitForMatch(2 * renewInterval)
			c.handOver()
			c.RunFor(delay)
			delayed.Remove()
			delayed.Deliver()
			c.requireRelayed("b")
		})
	}
}

func TestReplayedForwardingGivesNoStaleAnswer(t *testing.T) {
	for _, restartsForwarder := range []bool{false, true} {
		runForEachForwardingStep(t, func(c *forwardedCell, step []testbed.Filter) {
			recorded := c.Block(step...)
			recorded.WaitForMatch(2 * renewInterval)
			if c.handOver(); restartsForwarder {
				c.forwarder.Restart()
			}
			c.RunFor(renewInterval)
			for range 100 {
				c.RunFor(100 * time.Millisecond)
				recorded.Deliver()
			}
			c.waitForAnswer("b", 0)
			recorded.Remove()
			c.requireRelayed("b")
		})
	}
}

func TestInvalidationGoesOnlyToWatchersOfTerm(t *testing.T) {
	c := newRelayedCell(t)
	second, bystander := c.AddReader("second"), c.AddReader("bystander")
	c.Block(to(second), isPush)
	answers := second.Watch(volume)
	bystander.Watch(testbed.MakeVolume(1))
	c.RunFor(2 * renewInterval)
	c.handOver()
	invalidations := c.Capture(to(bystander), withEntry(func(entry wire.Entry) bool {
		return entry.Kind == wire.KindInvalidations && len(entry.Data) > 0
	}))
	c.RunFor(renewInterval + time.Second)
	if c.answers.GetLastHolder() != "b" || answers.GetLastHolder() != "b" || len(invalidations.Packets) > 0 {
		t.Errorf("the watches name %q and %q, and the bystander got %d invalidations; expected b, b and 0",
			c.answers.GetLastHolder(), answers.GetLastHolder(), len(invalidations.Packets))
	}
}

func TestSilentHolderIsNotConfirmedByForwardedReport(t *testing.T) {
	c := newForwardedCell(t, 0)
	c.a.Stop()
	c.waitForAnswer("", renewInterval+time.Second)
}

func TestLostForwardingFallsBackToDirectConfirmation(t *testing.T) {
	runForEachForwardingStep(t, func(c *forwardedCell, step []testbed.Filter) {
		lost := c.Block(step...)
		c.handOver()
		c.waitForAnswer("b", maxAnswerGap)
		c.RunFor(leaseDuration)
		lost.Remove()
		c.requireRelayed("b")
	})
}
