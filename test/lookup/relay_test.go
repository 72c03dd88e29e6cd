package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/engine/lookup/relay"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// relayedCell has a watch of volume that only the relay serves. The cell's pushes to the watcher are
// lost, so that R11 alone keeps its answers true. The test bed checks every answer.
type relayedCell struct {
	*cell
	holder     *testbed.Claim
	vm         *testbed.Server
	answers    *testbed.Answers
	relay      *testbed.Acceptor
	lostPushes *testbed.Rule
}

// newRelayedCell returns just after a report. a holds and registers another volume too, so it goes on
// sending heartbeats when the term of volume ends.
func newRelayedCell(t *testing.T) *relayedCell {
	t.Helper()
	return addRelayedWatch(newCell(t))
}

func addRelayedWatch(base *cell) *relayedCell {
	base.t.Helper()
	c := &relayedCell{cell: base}
	schedules := c.Capture(withKind(wire.KindSchedule))
	c.a.Hold(testbed.MakeVolume(1))
	c.holder, c.vm = c.holdSteadily(), c.AddReader("vm")
	c.relay = c.Acceptors[slices.IndexFunc(c.Acceptors, func(a *testbed.Acceptor) bool { return a.Address() == schedules.Packets[0].From })]
	c.lostPushes = c.Block(to(c.vm), isPush)
	c.vm.Watch(testbed.MakeVolume(1))
	c.answers = c.vm.Watch(volume)
	c.requireRelayed("a")
	c.waitForReport()
	return c
}

func (c *relayedCell) waitForReport() {
	c.t.Helper()
	c.Capture(to(c.vm), withKind(wire.KindReport)).WaitForMatch(2 * renewInterval)
	c.RunFor(time.Millisecond)
}

// requireRelayed checks that the watch soon names holder once per interval, without direct confirmations.
func (c *relayedCell) requireRelayed(holder string) {
	c.t.Helper()
	c.RunFor(4 * renewInterval)
	direct, count := c.Capture(from(c.vm), withKind(wire.KindConfirm)), len(c.answers.All)
	c.RunFor(4 * renewInterval)
	added := c.answers.All[count:]
	if len(direct.Packets) > 0 || len(added) != 4 || slices.ContainsFunc(added, func(a lookup.Answer) bool { return a.Holder != holder }) {
		c.t.Fatalf("%d direct confirmations and answers %+v, expected 0 and 4 that name %q", len(direct.Packets), added, holder)
	}
}

// handOver moves the lease to b.
func (c *relayedCell) handOver() {
	c.t.Helper()
	c.holder.Release()
	c.RunFor(time.Millisecond)
	c.holder = c.b.Hold(volume)
}

func (c *relayedCell) waitForAnswer(holder string, timeout time.Duration) {
	c.t.Helper()
	c.RunUntilTrue("the watch names "+holder, timeout, func() bool { return c.answers.GetLastHolder() == holder })
}

var relayKinds = map[string]wire.Kind{
	"heartbeat request": wire.KindAskHeartbeat, "heartbeat": wire.KindRelayHeartbeat, "poll": wire.KindPoll, "report": wire.KindReport,
}

func TestInvalidationReachesWatcherInNextRound(t *testing.T) {
	c := newRelayedCell(t)
	c.handOver()
	c.waitForAnswer("b", renewInterval+10*time.Millisecond)
	c.requireRelayed("b")
}

func TestNewTermOfSameHolderIsNotConfirmedWithOldToken(t *testing.T) {
	c := newRelayedCell(t)
	c.holder.Release()
	second := c.a.Hold(volume)
	c.requireRelayed("a")
	if token := c.answers.All[len(c.answers.All)-1].Token; token != second.Token() {
		t.Errorf("the watch has token %d, expected %d", token, second.Token())
	}
}

func TestSilentHolderIsNotConfirmed(t *testing.T) {
	c := newRelayedCell(t)
	c.a.Stop()
	c.waitForAnswer("", renewInterval+time.Second)
}

// The holder reaches the relay but no majority, so it sends heartbeats while its term runs out.
func TestExpiringTermIsInvalidatedInTime(t *testing.T) {
	c := newRelayedCell(t)
	c.Block(from(c.a), isLeaseLayer)
	c.RunFor(2 * leaseDuration)
	for _, answer := range c.answers.All {
		if validUntil := c.vm.Host().ConvertToReference(answer.ValidUntil); answer.Holder != "" && validUntil > c.holder.GetReferenceDeadline() {
			t.Errorf("an answer is valid until %s, past the deadline %s", validUntil, c.holder.GetReferenceDeadline())
		}
	}
	c.waitForAnswer("", 0)
}

func TestTermThatApplicationInvalidatesIsNotConfirmed(t *testing.T) {
	c := newRelayedCell(t)
	count := len(c.answers.All)
	c.Block(from(c.a), isLeaseLayer)
	c.holder.Invalidate()
	c.RunFor(renewInterval + time.Second)
	if added := c.answers.All[count:]; len(added) == 0 || added[0].Holder != "" {
		t.Errorf("the answers after the invalidation are %+v, expected unknown", added)
	}
}

func TestLostRelayTrafficFallsBackToDirectConfirmation(t *testing.T) {
	for name, kind := range relayKinds {
		t.Run(name, func(t *testing.T) {
			c := newRelayedCell(t)
			lost := c.Block(withKind(kind))
			count := len(c.answers.All)
			c.RunFor(4 * renewInterval)
			if added := c.answers.All[count:]; len(added) < 3 || slices.ContainsFunc(added, func(a lookup.Answer) bool { return a.Holder != "a" }) {
				t.Fatalf("the answers during the loss are %+v, expected at least 3 that name a", added)
			}
			c.handOver()
			c.waitForAnswer("b", renewInterval+time.Second)
			lost.Remove()
			c.requireRelayed("b")
		})
	}
}

func TestInvalidationInLostDatagramIsRepeated(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindRelayHeartbeat, wire.KindReport} {
		c := newRelayedCell(t)
		c.handOver()
		lost := c.Block(withKind(kind), func(p testbed.Packet) bool { return p.From != c.b.Address() })
		lost.WaitForMatch(2 * renewInterval)
		lost.Remove()
		c.waitForAnswer("b", time.Second)
		c.requireRelayed("b")
	}
}

// TestDelayedRelayTrafficGivesNoStaleAnswer holds back one step of a round while the lease moves.
func TestDelayedRelayTrafficGivesNoStaleAnswer(t *testing.T) {
	for name, kind := range relayKinds {
		for _, delay := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond, renewInterval, leaseDuration} {
			t.Run(name+"/"+delay.String(), func(t *testing.T) {
				c := newRelayedCell(t)
				delayed := c.Block(withKind(kind))
				delayed.WaitForMatch(2 * renewInterval)
				c.handOver()
				c.RunFor(delay)
				c.vm.Watch(volume)
				c.RunFor(testbed.Delay)
				delayed.Remove()
				delayed.Deliver()
				c.requireRelayed("b")
			})
		}
	}
}

// TestReplayedRelayTrafficGivesNoStaleAnswer replaces one step of every later round by recordings
// from before the lease moved.
func TestReplayedRelayTrafficGivesNoStaleAnswer(t *testing.T) {
	for name, kind := range relayKinds {
		t.Run(name, func(t *testing.T) {
			c := newRelayedCell(t)
			recorded := c.Capture(withKind(kind))
			recorded.WaitForMatch(2 * renewInterval)
			c.waitForReport()
			recorded.Remove()
			c.handOver()
			lost := c.Block(withKind(kind))
			c.RunFor(renewInterval - 60*time.Millisecond)
			for range 200 {
				c.RunFor(50 * time.Millisecond)
				recorded.Deliver()
			}
			c.waitForAnswer("b", 0)
			lost.Remove()
			c.requireRelayed("b")
		})
	}
}

func TestDuplicatedRelayTrafficGivesOneAnswerPerRound(t *testing.T) {
	c := newRelayedCell(t)
	c.Capture(withKind(wire.KindAskHeartbeat, wire.KindRelayHeartbeat, wire.KindPoll, wire.KindReport), func(packet testbed.Packet) bool {
		c.Deliver(packet.Message, 2*testbed.Delay)
		return true
	})
	c.requireRelayed("a")
}

func TestReportThatWaitedThroughPauseIsDiscarded(t *testing.T) {
	c := newRelayedCell(t)
	report := c.Block(to(c.vm), withKind(wire.KindReport))
	report.WaitForMatch(2 * renewInterval)
	c.vm.Host().Pause(false)
	report.Deliver()
	c.a.Stop()
	c.RunFor(leaseDuration)
	count := len(c.answers.All)
	c.vm.Host().Resume()
	c.RunFor(time.Second)
	if added := c.answers.All[count:]; len(added) == 0 || added[0].Holder != "" {
		t.Errorf("the answers after the pause are %+v, expected unknown", added)
	}
}

// The confirmation with which a term would enter the subscription arrives after the report that
// invalidates the term.
func TestConfirmationOvertakenByInvalidationIsNotRelayed(t *testing.T) {
	c := newRelayedCell(t)
	late := c.a.Hold(testbed.MakeVolume(2))
	c.RunFor(renewInterval - 100*time.Millisecond)
	delayed := c.Block(to(c.vm), isConfirmation)
	answers := c.vm.Watch(late.Volume)
	delayed.WaitForMatch(time.Second)
	c.Block(to(c.vm), withKind(wire.KindNotHeld))
	late.Release()
	c.waitForReport()
	delayed.Deliver()
	if c.RunFor(3 * renewInterval); len(answers.All) < 2 || answers.All[0].Holder != "a" || answers.GetLastHolder() != "" {
		t.Errorf("answers = %+v, expected a and then unknown", answers.All)
	}
}

func TestRelayRestartGivesNoStaleAnswer(t *testing.T) {
	c := newRelayedCell(t)
	recorded := c.Capture(involving(c.relay), withKind(wire.KindAskHeartbeat, wire.KindRelayHeartbeat, wire.KindPoll, wire.KindReport))
	c.waitForReport()
	recorded.Remove()
	c.handOver()
	c.relay.Restart()
	for range 200 {
		c.RunFor(50 * time.Millisecond)
		recorded.Deliver()
	}
	c.requireRelayed("b")
}

func TestHoldersMoveToNextRelay(t *testing.T) {
	c := newRelayedCell(t)
	c.relay.Stop()
	c.requireRelayed("a")
	c.handOver()
	c.waitForAnswer("b", renewInterval+time.Second)
}

// a no longer hears from any relay, and goes on registering its terms under a slot that b now has.
func TestReusedSlotDoesNotConfirmEarlierHolder(t *testing.T) {
	c := newRelayedCell(t)
	c.vm.Watch(c.AddServer("c").Hold(testbed.MakeVolume(2)).Volume)
	c.Block(involving(c.a), withKind(wire.KindPoll, wire.KindAskHeartbeat))
	c.RunFor(4 * relay.SlotRetentionRounds * renewInterval)
	requests := c.Capture(to(c.b), withKind(wire.KindAskHeartbeat))
	c.AddReader("other").Watch(c.b.Hold(testbed.MakeVolume(3)).Volume)
	c.RunFor(renewInterval)
	if _, entries := requests.Packets[0].Decode(); entries[0].Relay.Slot != 0 {
		t.Fatalf("b has slot %d; the trace needs a's slot 0", entries[0].Relay.Slot)
	}
	c.Block(isPush)
	unsubscribed := c.AddReader("unsubscribed").Watch(volume)
	c.RunFor(2 * renewInterval)
	c.holder.Release()
	if c.RunFor(2 * renewInterval); c.answers.GetLastHolder() != "" || unsubscribed.GetLastHolder() != "" {
		t.Errorf("the watches name %q and %q, expected unknown", c.answers.GetLastHolder(), unsubscribed.GetLastHolder())
	}
}

// watchAndRelease lets each of serverCount new servers release termCount watched terms between two
// rounds, and keep one.
func (c *relayedCell) watchAndRelease(serverCount, termCount int) []*testbed.Answers {
	c.t.Helper()
	var claims []*testbed.Claim
	var watches []*testbed.Answers
	for index := range serverCount {
		claims = append(claims, acquireRange(c.AddServer(string(rune('c'+index))), 1000*(index+1), termCount+1)...)
	}
	c.RunFor(time.Second)
	for _, claim := range claims {
		watches = append(watches, c.vm.Watch(claim.Volume))
	}
	c.requireRelayed("a")
	c.waitForReport()
	for index, claim := range claims {
		if index%(termCount+1) != 0 {
			claim.Release()
		}
	}
	return watches
}

func requireOnlyKeptTermsConfirmed(t *testing.T, watches []*testbed.Answers, termCount int) {
	t.Helper()
	for index, answers := range watches {
		if isKept := index%(termCount+1) == 0; (answers.GetLastHolder() != "") != isKept {
			t.Fatalf("watch %d names %q, isKept = %t", index, answers.GetLastHolder(), isKept)
		}
	}
}

// The watch has no standing wait, so only a query that follows a report, or its absence, waits at the cell.
func TestRelayedWatchFindsSuccessorOfDeadHolder(t *testing.T) {
	for _, isRelayDead := range []bool{false, true} {
		base := newCell(t)
		base.StripEntries(func(_ testbed.Packet, entry wire.Entry) bool { return isRegistrationEntry(entry) })
		c := addRelayedWatch(base)
		c.lostPushes.Remove()
		standby := c.b.Acquire(volume)
		c.RunFor(2 * leaseDuration) // The wait of the first query expires.
		c.a.Stop()
		if isRelayDead {
			c.relay.Stop()
		}
		c.RunUntilTrue("b holds", 2*leaseDuration, standby.IsHeld)
		c.waitForAnswer("b", time.Second)
	}
}

func TestManyInvalidationsInOneRound(t *testing.T) {
	cases := map[string]struct{ serverCount, termCount int }{
		"full heartbeat":     {1, wire.MaxInvalidations},
		"heartbeat overflow": {1, wire.MaxInvalidations + 1},
		"several pages":      {4, wire.MaxInvalidations},
		"several fetches":    {11, wire.MaxInvalidations},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			c := newRelayedCell(t)
			watches := c.watchAndRelease(test.serverCount, test.termCount)
			unaffected := c.Capture(withEntry(func(entry wire.Entry) bool { return entry.Kind == wire.KindConfirm && entry.Key == volume.Key }))
			c.RunFor(maxAnswerGap)
			requireOnlyKeptTermsConfirmed(t, watches, test.termCount)
			if len(unaffected.Packets) > 0 {
				t.Errorf("%d questions about the term of a, expected none", len(unaffected.Packets))
			}
		})
	}
}

func TestIncompleteReportIsNotApplied(t *testing.T) {
	const pageCount = 4
	for lostPart := range uint8(pageCount) {
		c := newRelayedCell(t)
		watches := c.watchAndRelease(pageCount, wire.MaxInvalidations)
		lost := c.Block(withKind(wire.KindInvalidations), func(packet testbed.Packet) bool {
			header, _ := packet.Decode()
			return header.Part == lostPart
		})
		lost.WaitForMatch(2 * renewInterval)
		lost.Remove()
		c.RunFor(time.Second)
		requireOnlyKeptTermsConfirmed(t, watches, wire.MaxInvalidations)
	}
}

// The round that invalidates a term goes by before its watcher learns its position in the log.
func TestTermFromBeforeFirstFetchIsConfirmedAgain(t *testing.T) {
	c := newRelayedCell(t)
	late := c.AddReader("late")
	c.Block(to(late), isPush)
	lost := c.Block(from(late), withKind(wire.KindFetch))
	c.RunFor(renewInterval - 200*time.Millisecond)
	answers := late.Watch(volume)
	c.RunFor(10 * time.Millisecond)
	c.handOver()
	c.waitForReport()
	lost.Remove()
	c.RunUntilTrue("the late watch names b", maxAnswerGap, func() bool { return answers.GetLastHolder() == "b" })
}

// The watcher never learns that the volume is vacant, so it keeps the term of the dead holder in its subscription.
func TestReusedSlotDoesNotConfirmDeadHolder(t *testing.T) {
	c := newRelayedCell(t)
	c.StripKind(wire.KindNoRecord)
	c.a.Stop()
	c.RunFor(2 * relay.SlotRetentionRounds * renewInterval)
	c.AddReader("other").Watch(c.b.Hold(testbed.MakeVolume(3)).Volume)
	c.RunFor(3 * renewInterval)
	c.waitForAnswer("", 0)
}
