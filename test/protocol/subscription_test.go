package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

func TestOneSubscribeServesSeveralRounds(t *testing.T) {
	c := newRelayedCell(t)
	subscribes, reports := c.Capture(from(c.vm), withKind(wire.KindSubscribe)), c.Capture(to(c.vm), withKind(wire.KindReport))
	if c.RunFor(20 * renewInterval); len(subscribes.Packets) != 5 || len(reports.Packets) != 20 {
		t.Errorf("%d subscribes and %d reports, expected 5 and 20", len(subscribes.Packets), len(reports.Packets))
	}
}

func TestLostSubscribeIsRepeatedBeforeSubscriptionEnds(t *testing.T) {
	c := newRelayedCell(t)
	lost, direct := c.Block(withKind(wire.KindSubscribe)), c.Capture(from(c.vm), withKind(wire.KindConfirm))
	c.RunUntilTrue("three subscribes are lost", subscriptionDuration, func() bool { return len(lost.Packets) == 3 })
	lost.Remove()
	if c.RunFor(2 * subscriptionDuration); len(direct.Packets) > 0 {
		t.Errorf("%d direct confirmations, expected none", len(direct.Packets))
	}
}

func TestRelayStopsReportingToDeadSubscriber(t *testing.T) {
	c := newRelayedCell(t)
	c.vm.Stop()
	reports := c.Capture(to(c.vm), withKind(wire.KindReport))
	if c.RunFor(3 * subscriptionDuration); len(reports.Packets) > wire.StandingRounds {
		t.Errorf("%d reports, expected at most %d", len(reports.Packets), wire.StandingRounds)
	}
}

// The watcher is paused, so it reads the next report before its timeout notices the lost one.
func TestReportAfterLostReportIsNotApplied(t *testing.T) {
	c := newRelayedCell(t)
	c.handOver()
	lost := c.Block(to(c.vm), withKind(wire.KindReport))
	lost.WaitForMatch(2 * renewInterval)
	lost.Remove()
	c.vm.Host().Pause(false)
	c.waitForReport()
	c.vm.Host().Resume()
	c.waitForAnswer("b", time.Second)
}

// An acceptor or a server that acquisitions saturate reads no datagram of the lookup class.
func TestRelayConfirmsWhileLookupsStarve(t *testing.T) {
	c := newRelayedCell(t)
	answers := c.b.Watch(volume)
	c.RunFor(2 * renewInterval)
	c.Block(func(p testbed.Packet) bool { return p.Class == transport.ClassLookup })
	count := len(answers.All)
	if c.RunFor(3 * renewInterval); len(answers.All) != count+3 || answers.GetLastHolder() != "a" {
		t.Errorf("the answers are %+v, expected 3 that name a", answers.All[count:])
	}
}

// A new subscription would begin with the log that has just overflowed.
func TestReportOverflowCostsOneDirectConfirmation(t *testing.T) {
	c := newRelayedCell(t)
	c.watchAndRelease(11, wire.MaxRetractions)
	direct := c.Capture(from(c.vm), withEntry(func(entry wire.Entry) bool { return entry.Kind == wire.KindConfirm && entry.Key == volume.Key }))
	if c.RunFor(5 * renewInterval); len(direct.Packets) != 1 {
		t.Errorf("%d direct confirmations, expected 1", len(direct.Packets))
	}
}

// The watcher's clock stops for as long as the report is delayed, so the report seems to be on time.
func TestStoppedClockOfWatcherGivesNoStaleAnswer(t *testing.T) {
	for _, c := range []*relayedCell{newRelayedCell(t), newForwardedCell(t, 0).relayedCell} {
		delayed := c.Block(to(c.vm), testbed.MatchKind(wire.KindReport, wire.KindForwardedReport))
		c.RunFor(time.Second)
		c.vm.Host().Pause(true)
		delayed.WaitForMatch(renewInterval)
		c.handOver()
		c.vm.Host().Resume()
		c.RunFor(renewInterval - time.Second)
		count := len(c.answers.All)
		if delayed.Deliver(); len(c.answers.All) == count {
			t.Error("the watch got no answer from the delayed report")
		}
		delayed.Remove()
		c.requireRelayed("b")
	}
}

// A silent holder keeps the round open until the watcher has resumed and sent its clock sample.
func TestClockSampleDuringRoundGivesNoStaleAnswer(t *testing.T) {
	c := newRelayedCell(t)
	silent := c.AddServer("silent")
	c.vm.Watch(silent.Hold(testbed.MakeVolume(2)).Volume)
	c.RunFor(2 * renewInterval)
	c.Capture(from(c.vm), withKind(wire.KindSubscribe)).WaitForMatch(subscriptionDuration)
	silent.Stop()
	c.RunFor(paxoslease.DivideByDrift(renewInterval) - 300*time.Millisecond)
	sample := c.Capture(from(c.vm), withKind(wire.KindClockSample))
	c.vm.Host().Pause(true)
	c.Capture(from(c.a), withKind(wire.KindVouch)).WaitForMatch(renewInterval)
	delayed := c.Block(to(c.vm), withKind(wire.KindReport))
	c.handOver()
	c.vm.Host().Resume()
	if delayed.WaitForMatch(time.Second); len(sample.Packets) != 1 {
		t.Fatalf("%d clock samples during the round, expected 1", len(sample.Packets))
	}
	c.RunFor(100 * time.Millisecond)
	delayed.Deliver()
}

func TestRelayedAnswerIsRecent(t *testing.T) {
	c := newRelayedCell(t)
	c.b.Hold(testbed.MakeVolume(2))
	c.vm.Watch(testbed.MakeVolume(2))
	serverAnswers := c.b.Watch(volume)
	c.RunFor(3 * renewInterval)
	samples := c.Capture(from(c.b), withKind(wire.KindClockSample))
	for range wire.StandingRounds {
		c.waitForReport()
		for watcher, answers := range map[*testbed.Server]*testbed.Answers{c.vm: c.answers, c.b: serverAnswers} {
			if age := watcher.Host().Now().Sub(answers.All[len(answers.All)-1].AskedAt); age > 320*time.Millisecond {
				t.Errorf("the answer is %s old, expected at most the drift margin of 320ms", age)
			}
		}
	}
	if len(samples.Packets) > 0 {
		t.Errorf("a holder sent %d clock samples besides its vouches, expected none", len(samples.Packets))
	}
}

func TestLostClockSamplesCauseNoDirectConfirmation(t *testing.T) {
	c := newRelayedCell(t)
	lost, direct := c.Block(withKind(wire.KindClockSample)), c.Capture(from(c.vm), withKind(wire.KindConfirm))
	c.RunUntilTrue("four clock samples are lost", subscriptionDuration, func() bool { return len(lost.Packets) == 4 })
	lost.Remove()
	if c.RunFor(subscriptionDuration); len(direct.Packets) > 0 {
		t.Errorf("%d direct confirmations, expected none", len(direct.Packets))
	}
}
