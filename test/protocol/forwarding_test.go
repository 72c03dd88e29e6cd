package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/wire"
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
	c.vm = c.AddServer("follower")
	c.Block(involving(c.vm), involving(c.relay), withKind(wire.KindJoinRelay))
	challenges := c.Capture(to(c.vm), withKind(wire.KindChallenge))
	own := c.vm.Hold(testbed.MakeVolume(2))
	c.RunFor(renewInterval + offset)
	c.AddReader("other").Watch(own.Volume)
	c.forwarder = c.Acceptors[slices.IndexFunc(c.Acceptors, func(a *testbed.Acceptor) bool { return a.Address() == challenges.Packets[0].From })]
	c.RunFor(time.Millisecond)
	c.Block(to(c.vm), withKind(wire.KindNotice))
	c.vm.Watch(testbed.MakeVolume(1))
	c.answers = c.vm.Watch(volume)
	c.requireForwarded("a")
	c.waitForForwardedReport()
	return c
}

func (c *forwardedCell) waitForForwardedReport() {
	c.t.Helper()
	c.Capture(to(c.vm), withKind(wire.KindForwardedReport)).WaitForMatch(2 * renewInterval)
	c.RunFor(time.Millisecond)
}

func (c *forwardedCell) requireForwarded(holder string) {
	c.t.Helper()
	direct := c.Capture(from(c.relay), to(c.vm), withKind(wire.KindReport))
	if c.requireRelayed(holder); len(direct.Packets) > 0 {
		c.t.Fatalf("%d reports came from the holder's relay, expected none", len(direct.Packets))
	}
}

func (c *forwardedCell) listSteps() map[string][]testbed.Filter {
	return map[string][]testbed.Filter{
		"subscribe":          {to(c.forwarder), from(c.vm), withKind(wire.KindSubscribe)},
		"upstream subscribe": {from(c.forwarder), withKind(wire.KindSubscribe)},
		"upstream report":    {to(c.forwarder), withKind(wire.KindReport)},
		"forwarded report":   {withKind(wire.KindForwardedReport)},
	}
}

func runForEachForwardingStep(t *testing.T, test func(c *forwardedCell, step []testbed.Filter)) {
	t.Helper()
	for _, name := range []string{"subscribe", "upstream subscribe", "upstream report", "forwarded report"} {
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
		challenges := c.Capture(withKind(wire.KindChallenge))
		challenges.WaitForMatch(renewInterval)
		if c.RunFor(2 * time.Millisecond); !slices.ContainsFunc(challenges.Packets, from(c.relay)) || !slices.ContainsFunc(challenges.Packets, from(c.forwarder)) {
			t.Errorf("offset %s: the rounds of the two relays started more than 2ms apart", offset)
		}
	}
}

func TestForwardedRetractionReachesWatcherInNextRound(t *testing.T) {
	c := newForwardedCell(t, 0)
	c.handOver()
	c.waitForAnswer("b", renewInterval+10*time.Millisecond)
	c.requireForwarded("b")
}

// With this many holders, the forwarder lists the slots without a vouch instead of sending the bitmap.
func TestSilentHolderIsNotConfirmedByForwardedList(t *testing.T) {
	c := newForwardedCell(t, 0)
	for index := range 30 {
		c.AddServer(fmt.Sprint("server-", index)).Hold(testbed.MakeVolume(10 + index))
	}
	c.requireForwarded("a")
	c.a.Stop()
	reports := c.Capture(withKind(wire.KindForwardedReport))
	c.waitForAnswer("", renewInterval+time.Second)
	if _, entries := reports.Packets[0].Decode(); len(entries[0].Data) != 4 {
		t.Errorf("the report is %x, expected a list of one slot", entries[0].Data)
	}
}

func TestLostForwardingFallsBackToHoldersRelay(t *testing.T) {
	runForEachForwardingStep(t, func(c *forwardedCell, step []testbed.Filter) {
		lost := c.Block(step...)
		c.handOver()
		c.waitForAnswer("b", renewInterval+time.Second)
		c.RunFor(2 * subscriptionDuration)
		c.requireRelayed("b")
		c.requireRelayed("b")
		lost.Remove()
		c.RunFor(2 * subscriptionDuration)
		c.requireForwarded("b")
	})
}

// The watcher's subscribes are lost too, so it learns of the gap only from the forwarder.
func TestRoundAfterLostUpstreamReportIsNotForwarded(t *testing.T) {
	c := newForwardedCell(t, 0)
	c.handOver()
	c.Block(withKind(wire.KindSubscribe))
	lost := c.Block(to(c.forwarder), withKind(wire.KindReport))
	lost.WaitForMatch(renewInterval)
	lost.Remove()
	c.vm.Host().Pause(false)
	c.waitForForwardedReport()
	c.vm.Host().Resume()
	c.waitForAnswer("b", time.Second)
}

func TestDelayedForwardingGivesNoStaleAnswer(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond, 280 * time.Millisecond, renewInterval} {
		runForEachForwardingStep(t, func(c *forwardedCell, step []testbed.Filter) {
			c.Capture(c.listSteps()["subscribe"]...).WaitForMatch(subscriptionDuration)
			c.RunFor(time.Millisecond)
			delayed := c.Block(step...)
			delayed.WaitForMatch(subscriptionDuration)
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
			recorded.WaitForMatch(subscriptionDuration)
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

func TestRetractionGoesOnlyToFollowersOfTerm(t *testing.T) {
	c := newRelayedCell(t)
	second, bystander := c.AddReader("second"), c.AddReader("bystander")
	c.Block(to(second), withKind(wire.KindNotice))
	answers := second.Watch(volume)
	bystander.Watch(testbed.MakeVolume(1))
	c.RunFor(2 * renewInterval)
	c.handOver()
	retractions := c.Capture(to(bystander), withEntry(func(entry wire.Entry) bool {
		return entry.Kind == wire.KindReport && len(slices.Collect(wire.Report(entry.Data).Retractions)) > 0
	}))
	c.RunFor(renewInterval + time.Second)
	if c.answers.GetLastHolder() != "b" || answers.GetLastHolder() != "b" || len(retractions.Packets) > 0 {
		t.Errorf("the watches name %q and %q, and the bystander got %d retractions; expected b, b and 0",
			c.answers.GetLastHolder(), answers.GetLastHolder(), len(retractions.Packets))
	}
}
