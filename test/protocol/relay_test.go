package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/proposer"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// relayedCell has a watch of volume that only the relay serves. Release notices to the watcher are
// lost, so that R11 alone keeps its answers true. The test bed checks every answer.
type relayedCell struct {
	*cell
	holder  *testbed.Claim
	vm      *testbed.Server
	answers *testbed.Answers
	relay   *testbed.Acceptor
}

// newRelayedCell returns just after a report. a holds and announces another volume too, so it goes on
// vouching when the term of volume ends.
func newRelayedCell(t *testing.T) *relayedCell {
	t.Helper()
	c := &relayedCell{cell: newCell(t)}
	challenges := c.Capture(withKind(wire.KindChallenge))
	c.a.Hold(testbed.MakeVolume(1))
	c.holder, c.vm = c.holdSteadily(), c.AddReader("vm")
	c.relay = c.Acceptors[slices.IndexFunc(c.Acceptors, func(a *testbed.Acceptor) bool { return a.Address() == challenges.Packets[0].From })]
	c.Block(to(c.vm), withKind(wire.KindNotice))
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
	if len(direct.Packets) > 0 || len(added) != 4 || slices.ContainsFunc(added, func(a proposer.Answer) bool { return a.Holder != holder }) {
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

const subscriptionDuration = wire.StandingRounds * renewInterval

var relayKinds = map[string]wire.Kind{
	"challenge": wire.KindChallenge, "vouch": wire.KindVouch, "subscribe": wire.KindSubscribe, "report": wire.KindReport,
}

func TestRetractionReachesWatcherInNextRound(t *testing.T) {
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

// The holder reaches the relay but no majority, so it vouches while its term runs out.
func TestExpiringTermIsRetractedInTime(t *testing.T) {
	c := newRelayedCell(t)
	c.Block(from(c.a), isRenewal)
	c.RunFor(2 * leaseDuration)
	for _, answer := range c.answers.All {
		if validUntil := c.vm.Host().ConvertToReference(answer.ValidUntil); answer.Holder != "" && validUntil > c.holder.GetReferenceDeadline() {
			t.Errorf("an answer is valid until %s, past the deadline %s", validUntil, c.holder.GetReferenceDeadline())
		}
	}
	c.waitForAnswer("", 0)
}

func TestInvalidatedTermIsRetracted(t *testing.T) {
	c := newRelayedCell(t)
	count := len(c.answers.All)
	c.Block(from(c.a), isRenewal)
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
			if kind == wire.KindSubscribe {
				c.RunFor(subscriptionDuration)
			}
			count := len(c.answers.All)
			c.RunFor(4 * renewInterval)
			if added := c.answers.All[count:]; len(added) < 3 || slices.ContainsFunc(added, func(a proposer.Answer) bool { return a.Holder != "a" }) {
				t.Fatalf("the answers during the loss are %+v, expected at least 3 that name a", added)
			}
			c.handOver()
			c.waitForAnswer("b", renewInterval+time.Second)
			lost.Remove()
			c.requireRelayed("b")
		})
	}
}

func TestRetractionInLostDatagramIsRepeated(t *testing.T) {
	for _, kind := range []wire.Kind{wire.KindVouch, wire.KindReport} {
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
				delayed.WaitForMatch(subscriptionDuration)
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
			recorded.WaitForMatch(subscriptionDuration)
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
	c.Capture(withKind(wire.KindChallenge, wire.KindVouch, wire.KindSubscribe, wire.KindReport), func(packet testbed.Packet) bool {
		c.Deliver(packet.Message, 2*testbed.Delay)
		return true
	})
	c.requireRelayed("a")
}

func TestReportThatWaitedThroughPauseIsDiscarded(t *testing.T) {
	c := newRelayedCell(t)
	c.vm.Host().Pause(false)
	c.RunFor(renewInterval + time.Second)
	c.a.Stop()
	c.RunFor(leaseDuration)
	count := len(c.answers.All)
	c.vm.Host().Resume()
	c.RunFor(time.Second)
	if added := c.answers.All[count:]; len(added) == 0 || added[0].Holder != "" {
		t.Errorf("the answers after the pause are %+v, expected unknown", added)
	}
}

// Rounds that another subscriber asks for go by while a watcher's first subscribe is under way. Its
// report then needs the log of more than one round.
func TestReportCarriesRetractionsOfSkippedRounds(t *testing.T) {
	c := newRelayedCell(t)
	late := c.AddReader("late")
	c.Block(to(late), withKind(wire.KindNotice))
	delayed := c.Block(from(late), withKind(wire.KindSubscribe))
	// The report counts from the subscribe, which must follow the release and be recent.
	c.RunFor(renewInterval - 100*time.Millisecond)
	confirmation := c.Block(to(late), isConfirmation)
	answers := late.Watch(volume)
	confirmation.WaitForMatch(time.Second)
	confirmation.Remove()
	c.handOver()
	confirmation.Deliver()
	delayed.Remove()
	late.Host().Pause(false)
	c.waitForReport()
	delayed.Deliver()
	c.waitForReport()
	late.Host().Resume()
	c.RunUntilTrue("the late watch names b", time.Second, func() bool { return answers.GetLastHolder() == "b" })
}

// The confirmation with which a term would enter the subscription arrives after the report that
// retracts the term.
func TestConfirmationOvertakenByRetractionIsNotRelayed(t *testing.T) {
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
	recorded := c.Capture(involving(c.relay), withKind(wire.KindChallenge, wire.KindVouch, wire.KindSubscribe, wire.KindReport))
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

// a no longer hears from any relay, and goes on announcing its terms under a slot that b now has.
func TestReusedSlotDoesNotConfirmEarlierHolder(t *testing.T) {
	c := newRelayedCell(t)
	c.vm.Watch(c.AddServer("c").Hold(testbed.MakeVolume(2)).Volume)
	c.Block(involving(c.a), withKind(wire.KindJoinRelay, wire.KindChallenge))
	c.RunFor(4 * wire.RelayLogRounds * renewInterval)
	challenges := c.Capture(to(c.b), withKind(wire.KindChallenge))
	c.AddReader("other").Watch(c.b.Hold(testbed.MakeVolume(3)).Volume)
	c.RunFor(renewInterval)
	if _, entries := challenges.Packets[0].Decode(); entries[0].Relay.Slot != 0 {
		t.Fatalf("b has slot %d; the trace needs a's slot 0", entries[0].Relay.Slot)
	}
	c.Block(withKind(wire.KindNotice))
	unsubscribed := c.AddReader("unsubscribed").Watch(volume)
	c.RunFor(2 * renewInterval)
	c.holder.Release()
	if c.RunFor(2 * renewInterval); c.answers.GetLastHolder() != "" || unsubscribed.GetLastHolder() != "" {
		t.Errorf("the watches name %q and %q, expected unknown", c.answers.GetLastHolder(), unsubscribed.GetLastHolder())
	}
}

// watchAndRelease lets each of serverCount new servers release termCount watched terms between two
// rounds, and keep one. It returns the reports of the next round.
func (c *relayedCell) watchAndRelease(serverCount, termCount int) (*testbed.Rule, []*testbed.Answers) {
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
	return c.Capture(to(c.vm), withKind(wire.KindReport)), watches
}

func requireOnlyKeptTermsConfirmed(t *testing.T, watches []*testbed.Answers, termCount int) {
	t.Helper()
	for index, answers := range watches {
		if isKept := index%(termCount+1) == 0; (answers.GetLastHolder() != "") != isKept {
			t.Fatalf("watch %d names %q, isKept = %t", index, answers.GetLastHolder(), isKept)
		}
	}
}

func TestManyRetractionsInOneRound(t *testing.T) {
	cases := []struct {
		name                              string
		serverCount, termCount, partCount int
	}{
		{"full vouch", 1, wire.MaxRetractions, 1},
		{"vouch overflow", 1, wire.MaxRetractions + 1, 1},
		{"report in parts", 4, wire.MaxRetractions, 4},
		{"report overflow", 11, wire.MaxRetractions, 1},
	}
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			c := newRelayedCell(t)
			reports, watches := c.watchAndRelease(test.serverCount, test.termCount)
			c.RunFor(renewInterval + time.Second)
			if len(reports.Packets) != test.partCount {
				t.Errorf("the report has %d datagrams, expected %d", len(reports.Packets), test.partCount)
			}
			requireOnlyKeptTermsConfirmed(t, watches, test.termCount)
		})
	}
}

func TestIncompleteReportIsNotApplied(t *testing.T) {
	// Three full parts are a whole number of retractions, so such a gap leaves the report well formed.
	losses := map[string]func(position uint8) bool{
		"first":  func(position uint8) bool { return position == 0 },
		"middle": func(position uint8) bool { return position >= 1 && position <= 3 },
		"last":   func(position uint8) bool { return position == 4 },
	}
	for name, isLost := range losses {
		t.Run(name, func(t *testing.T) {
			c := newRelayedCell(t)
			_, watches := c.watchAndRelease(6, wire.MaxRetractions)
			lost := c.Block(withEntry(func(entry wire.Entry) bool { return entry.Kind == wire.KindReport && isLost(entry.Position) }))
			lost.WaitForMatch(2 * renewInterval)
			lost.Remove()
			c.RunFor(time.Second)
			requireOnlyKeptTermsConfirmed(t, watches, wire.MaxRetractions)
		})
	}
}

func TestRelayedStandbyTakesOverFromDeadHolder(t *testing.T) {
	for _, isRelayDead := range []bool{false, true} {
		c := newRelayedCell(t)
		standby := c.b.Acquire(volume)
		c.RunFor(leaseDuration)
		if c.b.GetStatus().Counters.RelayedConfirmations == 0 {
			t.Fatal("the standby does not use the relay")
		}
		c.a.Stop()
		if isRelayDead {
			c.relay.Stop()
		}
		c.requireTakeover(c.holder, standby)
		c.waitForAnswer("b", time.Second)
	}
}
