package lookup

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// addWatchedServer returns a server that holds the volume with index, which the VM watches.
func (c *relayedCell) addWatchedServer(index int) *testbed.Server {
	server := c.AddServer(string(rune('c' + index)))
	c.vm.Watch(server.Hold(testbed.MakeVolume(index)).Volume)
	return server
}

func TestLateHeartbeatGetsReport(t *testing.T) {
	c := newRelayedCell(t)
	slow := c.addWatchedServer(2)
	slow.Watch(volume)
	c.RunFor(4 * renewInterval)
	c.delayPackets(func(packet testbed.Packet) bool {
		return from(slow)(packet) && withKind(wire.KindRelayHeartbeat)(packet)
	}, 2*timing.RoundTimeout, false)
	questions := c.Capture(from(slow), withKind(wire.KindConfirm, wire.KindPoll))
	if c.RunFor(6 * renewInterval); len(questions.Packets) > 0 {
		t.Errorf("the slow server has sent %d questions and polls, expected 0", len(questions.Packets))
	}
}

func TestHolderKeepsRelayWhoseRoundIsProlonged(t *testing.T) {
	c := newRelayedCell(t)
	var slowServers []*testbed.Server
	for index := range 4 {
		slowServers = append(slowServers, c.addWatchedServer(2+index))
	}
	c.RunFor(4 * renewInterval)
	for index, slow := range slowServers {
		c.delayPackets(func(packet testbed.Packet) bool {
			return from(slow)(packet) && withKind(wire.KindRelayHeartbeat)(packet)
		}, time.Duration(1+index)*timing.RoundTimeout*9/10, false)
	}
	polls := c.Capture(from(c.a), withKind(wire.KindPoll), func(packet testbed.Packet) bool { return !to(c.relay)(packet) })
	for range 4 * renewInterval / timing.HedgeDelay {
		c.a.Engine.RequestMapVersion(c.a.Host().Now(), c.relay.GetID()) // Timely answers keep the round trip short.
		c.RunFor(timing.HedgeDelay)
	}
	if len(polls.Packets) > 0 {
		t.Errorf("a has sent %d polls to other relays, expected 0", len(polls.Packets))
	}
}

// countQuestionsAfterStall returns the number of holders that a watcher asks right after it has missed its reports.
func countQuestionsAfterStall(t *testing.T, hasLease bool) int {
	t.Helper()
	c := newRelayedCell(t)
	if hasLease {
		c.b.Hold(testbed.MakeVolume(100))
	}
	for index := range 8 {
		c.addWatchedServer(2 + index)
		c.b.Watch(testbed.MakeVolume(2 + index))
	}
	c.RunFor(4 * renewInterval)
	c.Block(to(c.b), withKind(wire.KindReport))
	c.b.Host().Pause(false)
	c.RunFor(2 * renewInterval)
	questions := c.Capture(from(c.b), withKind(wire.KindConfirm))
	c.b.Host().Resume()
	c.RunFor(timing.MinLossTimeout / 2)
	return len(questions.Packets)
}

func TestWatchesOfStalledServerYield(t *testing.T) {
	if count := countQuestionsAfterStall(t, true); count > 1 {
		t.Errorf("a stalled server has asked %d holders at once, expected at most 1", count)
	}
	if count := countQuestionsAfterStall(t, false); count < 8 {
		t.Errorf("a stalled client without a lease has asked %d holders at once, expected 8", count)
	}
}

func TestShortStallDoesNotDelayWatches(t *testing.T) {
	c := newCell(t)
	var claims []*testbed.Claim
	for index := range 8 {
		claims = append(claims, c.a.Hold(testbed.MakeVolume(index)))
	}
	c.b.Engine.ObserveStall(c.b.Host().Now(), timing.MaxBurstStall, true)
	c.waitForAllAnswers(watchAll(c.b, claims), "a", 3*timing.MaxTimelyStall)
}

// Bug 952.
func TestOnlyFrequentShortStallsProlongYielding(t *testing.T) {
	const shortStall = 2 * timing.MaxTimelyStall
	for period, isYieldExpected := range map[time.Duration]bool{2 * shortStall: true, time.Second: false} {
		c := newRelayedCell(t)
		var holders []*testbed.Server
		for index := range 8 {
			holders = append(holders, c.addWatchedServer(2+index))
		}
		c.b.Engine.ObserveStall(c.b.Host().Now(), timing.MaxBurstStall+timing.MaxTimelyStall, true)
		for range 5 * time.Second / period {
			c.RunFor(period)
			c.b.Engine.ObserveStall(c.b.Host().Now(), shortStall, true)
		}
		questions := c.Capture(from(c.b), withKind(wire.KindConfirm))
		for index := range holders {
			c.b.Watch(testbed.MakeVolume(2 + index))
		}
		if c.RunFor(timing.MinLossTimeout / 2); (len(questions.Packets) < len(holders)) != isYieldExpected {
			t.Errorf("with a stall every %s, b has asked %d of %d holders at once", period, len(questions.Packets), len(holders))
		}
	}
}

// Bug 952.
func TestRareStallsDoNotDelayLocatesOfNewWatches(t *testing.T) {
	c := newRelayedCell(t)
	c.b.Engine.ObserveStall(c.b.Host().Now(), timing.MaxBurstStall+timing.MaxTimelyStall, true)
	for range 5 {
		c.RunFor(time.Second)
		c.b.Engine.ObserveStall(c.b.Host().Now(), 2*timing.MaxTimelyStall, true)
	}
	const watchCount = 8
	locates := c.Capture(from(c.b), withKind(wire.KindLocate))
	for index := range watchCount {
		earlierCount := len(locates.Packets)
		c.b.Watch(testbed.MakeVolume(2 + index))
		if c.RunFor(timing.MinLossTimeout / (2 * watchCount)); len(locates.Packets) == earlierCount {
			t.Fatalf("watch %d has sent 0 locates, expected some", index)
		}
	}
}

// These questions are what keeps a starved server saturated (bug 720).
func TestRareStallsDelayQuestionsToKnownHolders(t *testing.T) {
	const step = timing.MinLossTimeout / 2
	c := newRelayedCell(t)
	for index := range 8 {
		c.addWatchedServer(2 + index)
		c.b.Watch(testbed.MakeVolume(2 + index))
	}
	c.RunFor(4 * renewInterval)
	c.Block(to(c.b), withKind(wire.KindReport))
	questions := c.Capture(from(c.b), withKind(wire.KindConfirm))
	c.b.Engine.ObserveStall(c.b.Host().Now(), timing.MaxBurstStall+timing.MaxTimelyStall, true)
	for index := range 3 * renewInterval / step {
		if index%(time.Second/step) == 0 {
			c.b.Submit(func(now clock.Instant) { c.b.Engine.ObserveStall(now, 2*timing.MaxTimelyStall, true) })
		}
		earlierCount := len(questions.Packets)
		if c.RunFor(step); len(questions.Packets) > earlierCount+1 {
			t.Fatalf("b has asked %d holders at once, expected at most 1", len(questions.Packets)-earlierCount)
		}
	}
	if len(questions.Packets) == 0 {
		t.Error("b has asked no holder, expected some")
	}
}
