package lookup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func TestHandoverReachesWatchersWithinMilliseconds(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	c.b.Acquire(volume)
	watches := []*testbed.Answers{c.a.Watch(volume), c.b.Watch(volume), c.AddServer("c").Watch(volume), c.AddReader("vm").Watch(volume)}
	c.RunFor(leaseDuration)
	holder.Release()
	c.waitForAllAnswers(watches, "b", 2*time.Millisecond)
}

// The watcher hears of the acceptance long before the new holder does.
func TestWatchFindsHolderThatDeniedBeforeItsGrant(t *testing.T) {
	c := newCell(t)
	c.a.Hold(testbed.MakeVolume(1))
	answers := c.AddReader("vm").Watch(volume)
	c.RunFor(time.Second)
	c.delayPackets(withKind(wire.KindAccept), 30*time.Millisecond, false)
	denials := c.Capture(withKind(wire.KindNotHeld))
	c.b.Hold(volume)
	c.waitForAllAnswers([]*testbed.Answers{answers}, "b", time.Millisecond)
	if len(denials.Packets) == 0 {
		t.Error("b denied no question, expected one before its grant")
	}
}

func TestWatchAsksAgainIfAnswerAfterDenialIsLost(t *testing.T) {
	c := newCell(t)
	c.a.Hold(testbed.MakeVolume(1))
	answers := c.AddReader("vm").Watch(volume)
	c.RunFor(time.Second)
	c.delayPackets(withKind(wire.KindAccept), 30*time.Millisecond, false)
	lost := c.Block(withKind(wire.KindHeld))
	c.b.Hold(volume)
	c.RunFor(time.Millisecond)
	lost.Remove()
	c.waitForAllAnswers([]*testbed.Answers{answers}, "b", timing.HedgeDelay)
}

func TestWatchOfVacantVolumeWaitsAtCell(t *testing.T) {
	const intervalCount = 10
	c := newCell(t)
	c.a.Hold(testbed.MakeVolume(1))
	vm := c.AddReader("vm")
	answers := vm.Watch(volume)
	c.RunFor(leaseDuration)
	requests := c.Capture(from(vm))
	answers.All = nil
	c.RunFor(intervalCount * renewInterval)
	if len(requests.Packets) != intervalCount || len(answers.All) != intervalCount {
		t.Errorf("%d requests and %d answers, expected %d of each", len(requests.Packets), len(answers.All), intervalCount)
	}
	c.b.Hold(volume)
	c.waitForAllAnswers([]*testbed.Answers{answers}, "b", 2*time.Millisecond)
}

func TestDrainReachesWatchersRightAfterItsHandovers(t *testing.T) {
	const volumeCount = 500
	for offset := time.Duration(0); offset < renewInterval; offset += 500 * time.Millisecond {
		c := newCell(t)
		claims := acquireRange(c.a, 0, volumeCount)
		c.RunFor(time.Second)
		standbys := acquireRange(c.b, 0, volumeCount)
		watches := slices.Concat(watchAll(c.b, claims), watchAll(c.AddReader("vm"), claims))
		for index := range 100 {
			watches = append(watches, watchAll(c.AddReader(fmt.Sprint("vm-", index)), claims[5*index:][:2])...)
		}
		c.RunFor(leaseDuration + offset)
		queries := c.Capture(withKind(wire.KindLocate, wire.KindConfirm, wire.KindAccepted, wire.KindEnded))
		c.drainToStandbys(claims, standbys, 100*time.Millisecond)
		if len(queries.Packets) > 0 {
			t.Errorf("offset %s: %d queries or pushes before the last handover, expected none", offset, len(queries.Packets))
		}
		c.waitForAllAnswers(watches, "b", 100*time.Millisecond)
	}
}

// drainToStandbys releases all claims of a at once, and runs until all standbys hold.
func (c *cell) drainToStandbys(claims, standbys []*testbed.Claim, timeout time.Duration) {
	c.t.Helper()
	c.a.Submit(func(now clock.Instant) {
		for _, claim := range claims {
			c.a.Engine.Release(now, &claim.Claim)
		}
	})
	c.RunUntilTrue("b holds all volumes", timeout, func() bool {
		return !slices.ContainsFunc(standbys, func(standby *testbed.Claim) bool { return !standby.IsHeld() })
	})
}

// P5. The questions that follow the pushes share the link of b with its handovers.
func TestWatchersDoNotDelayDrainToServerBehindBottleneck(t *testing.T) {
	const volumeCount, datagramsPerSecond = 2000, 1000
	c := newCell(t)
	claims := acquireRange(c.a, 0, volumeCount)
	c.RunFor(time.Second)
	standbys := acquireRange(c.b, 0, volumeCount)
	c.AddBottleneck([]*kernel.Host{c.b.Host()}, datagramsPerSecond, 200*time.Millisecond)
	var watches []*testbed.Answers
	for index := range 100 {
		watches = append(watches, watchAll(c.AddReader(fmt.Sprint("vm-", index)), claims[5*index:][:2])...)
	}
	c.RunFor(2 * leaseDuration)
	c.drainToStandbys(claims, standbys, 500*time.Millisecond)
	c.waitForAllAnswers(watches, "b", time.Second)
}

func TestDrainingServerFindsItsSuccessorsWithinOneSecond(t *testing.T) {
	c := newCell(t)
	claims := acquireRange(c.a, 0, 2000)
	c.RunFor(time.Second)
	acquireRange(c.b, 0, len(claims))
	watches := watchAll(c.a, claims)
	c.RunFor(leaseDuration)
	for _, claim := range claims {
		claim.Release()
	}
	c.waitForAllAnswers(watches, "b", time.Second)
}

func TestWatchesOfDeadHolderReportEveryIntervalAndFindSuccessor(t *testing.T) {
	const volumeCount = 3000
	c := newCell(t)
	watches := watchAll(c.AddServer("watcher"), acquireRange(c.a, 0, volumeCount))
	c.RunFor(leaseDuration)
	c.a.Stop()
	for period := range 6 {
		for _, watch := range watches {
			watch.All = nil
		}
		c.RunFor(maxAnswerGap)
		for index, watch := range watches {
			if len(watch.All) == 0 || len(watch.All) > 3 || watch.GetLastHolder() != "" {
				t.Fatalf("period %d: watch %d has the answers %v, expected 1 to 3 that end with unknown", period, index, watch.All)
			}
		}
	}
	acquireRange(c.b, 0, volumeCount)
	c.waitForAllAnswers(watches, "b", 200*time.Millisecond)
}

func TestDeadHoldersDoNotDelayQueriesOfHealthyOne(t *testing.T) {
	c := newCell(t)
	c.a.Hold(volume)
	var dead []*testbed.Server
	for index := range 80 {
		dead = append(dead, c.AddServer(fmt.Sprint("dead-", index)))
		watchAll(c.b, acquireRange(dead[index], 1+10*index, 10))
	}
	c.RunFor(leaseDuration)
	for _, server := range dead {
		server.Stop()
	}
	for range 100 {
		c.RunFor(100 * time.Millisecond)
		c.waitForAllAnswers([]*testbed.Answers{c.b.Watch(volume)}, "a", 100*time.Millisecond)
	}
}

func TestVacantVolumesDoNotDelayDirectConfirmations(t *testing.T) {
	c := newCell(t)
	vm := c.AddReader("vm")
	c.Block(withKind(wire.KindReport))
	answers := vm.Watch(c.a.Hold(volume).Volume)
	c.RunFor(time.Second)
	c.delayPackets(withKind(wire.KindNoRecord), 200*time.Millisecond, false)
	for index := range 2000 {
		vm.Watch(testbed.MakeVolume(1 + index))
	}
	c.RunFor(leaseDuration)
	if slices.ContainsFunc(answers.All, func(answer lookup.Answer) bool { return answer.Holder != "a" }) {
		t.Errorf("the answers are %+v, expected all to name a", answers.All)
	}
}

// A report of a round that began before a watch is no answer for that watch (R9).
func TestReportOlderThanWatchDoesNotAnswerIt(t *testing.T) {
	c := newRelayedCell(t)
	c.vm.Watch(volume)
	c.waitForReport()
	reports := c.Block(withKind(wire.KindReport))
	reports.WaitForMatch(2 * renewInterval)
	c.handOver()
	c.Block(from(c.vm))
	later := c.vm.Watch(volume)
	c.RunFor(time.Millisecond)
	reports.Deliver()
	if len(later.All) > 0 {
		t.Errorf("the answers are %+v, expected none", later.All)
	}
}

// gapRecorder finds the longest time between two answers that name a holder.
type gapRecorder struct {
	answeredAt clock.Instant
	longestGap time.Duration
}

func (r *gapRecorder) OnAnswer(now clock.Instant, answer lookup.Answer) {
	if answer.Holder != "" {
		r.longestGap = max(r.longestGap, now.Sub(r.answeredAt))
		r.answeredAt = now
	}
}

func TestDeathOfRelayDelaysNoAnswerBeyondBound(t *testing.T) {
	const holderCount, clientCount = 200, watchingClientCount
	c := newRelayedCell(t)
	for index := range holderCount {
		c.AddServer(fmt.Sprint("server-", index)).Acquire(testbed.MakeVolume(2 + index))
	}
	c.RunFor(renewInterval)
	clients := make([]*testbed.Server, clientCount)
	recorders := make([]gapRecorder, clientCount)
	for index := range clients {
		clients[index] = c.AddReader("vm")
		clients[index].Submit(func(now clock.Instant) {
			recorders[index].answeredAt = now
			clients[index].Engine.Watch(now, &lookup.Watch{Volume: testbed.MakeVolume(2 + index%holderCount), Listener: &recorders[index]})
		})
		c.RunFor(50 * time.Microsecond)
	}
	c.RunFor(2 * renewInterval)
	c.relay.Stop()
	confirms := c.Capture(withKind(wire.KindConfirm))
	c.RunFor(5 * renewInterval)
	for index, recorder := range recorders {
		if gap := max(recorder.longestGap, clients[index].Host().Now().Sub(recorder.answeredAt)); gap > maxAnswerGap {
			t.Fatalf("client %d had no holder named for %s, expected at most %s", index, gap, maxAnswerGap)
		}
	}
	// The first may come before the holder has moved to the next relay.
	if count := len(confirms.Packets); count > clientCount*21/10 {
		t.Errorf("%d direct confirmations, expected about two per client at most", count)
	}
}

// All watchers of a failed relay ask their holders at once, so the answers can be slow.
func TestSlowConfirmationAfterDeathOfRelayGivesNoUnknown(t *testing.T) {
	c := newRelayedCell(t)
	c.relay.Stop()
	c.delayPackets(withKind(wire.KindHeld), 700*time.Millisecond, false)
	c.requireHolderSince(c.vm, c.answers, c.Now(), "a")
	c.requireRelayed("a")
}

func TestLaterStandbysWatchIsNotUnknownAfterTakeover(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{LeaseDuration: 10 * time.Second, RenewInterval: 500 * time.Millisecond})
	dead := bed.AddServer("dead")
	dead.Hold(volume)
	first := bed.AddServer("first").Acquire(volume)
	watches := map[*testbed.Server]*testbed.Answers{}
	for index := range 8 {
		server := bed.AddServer(fmt.Sprint("later-", index))
		server.Acquire(volume, func(claim *proposer.Claim) { claim.Rank = 1 })
		watches[server] = server.Watch(volume)
	}
	bed.RunFor(3 * time.Second)
	dead.Stop()
	bed.RunUntilTrue("the first standby holds", 15*time.Second, first.IsHeld)
	bed.RunFor(2 * time.Second)
	for server, watch := range watches {
		for _, answer := range watch.All {
			if askedAt := server.Host().ConvertToReference(answer.AskedAt); askedAt > first.GrantedAt && answer.Holder != "first" {
				t.Errorf("a watch named %q when asked %s after the grant", answer.Holder, askedAt-first.GrantedAt)
			}
		}
	}
}

// requireHolderSince requires that all answers to questions from since on name holder, and that there is one.
func (c *cell) requireHolderSince(watcher *testbed.Server, answers *testbed.Answers, since time.Duration, holder string) {
	c.t.Helper()
	c.RunFor(maxAnswerGap)
	for _, answer := range answers.All {
		if delay := watcher.Host().ConvertToReference(answer.AskedAt) - since; delay >= 0 && answer.Holder != holder {
			c.t.Fatalf("the answer to a question %s after %s names %q, expected %q", delay, since, answer.Holder, holder)
		}
	}
	if name := answers.GetLastHolder(); name != holder {
		c.t.Fatalf("the last answer names %q, expected %q", name, holder)
	}
}

func TestWatchThatBeginsInPartitionDoesNotRelyOnMinority(t *testing.T) {
	c := newCell(t)
	c.b.Hold(testbed.MakeVolume(1))
	c.Block(involving(c.a), involving(c.Acceptors[2]))
	c.holdSteadily()
	vm := c.AddReader("vm")
	isMinority := involving(c.Acceptors[2])
	partition := c.Block(involving(vm), func(packet testbed.Packet) bool { return !isMinority(packet) })
	answers := vm.Watch(volume)
	c.RunFor(leaseDuration)
	partition.Remove()
	c.requireHolderSince(vm, answers, c.Now(), "a")
}

// A call restarts the query at any phase of the watch's interval. The push of the acceptance is lost.
func TestWatchAsksCellBeforeEachUnknownAnswer(t *testing.T) {
	for callDelay := time.Duration(0); callDelay < renewInterval; callDelay += 300 * time.Millisecond {
		c := newCell(t)
		c.a.Hold(testbed.MakeVolume(1))
		c.Block(withKind(wire.KindAccepted))
		vm := c.AddReader("vm")
		answers := vm.Watch(volume)
		c.RunFor(leaseDuration + callDelay)
		vm.Lookup(volume)
		c.b.Hold(volume)
		c.requireHolderSince(vm, answers, c.Now(), "b")
	}
}

func TestWatchAsksSilentHolderAgainOnlyAfterItsRenewal(t *testing.T) {
	c := newCell(t)
	c.holdSteadily()
	c.Block(withKind(wire.KindReport))
	vm := c.AddReader("vm")
	partition := c.Block(involving(vm), involving(c.a))
	answers := vm.Watch(volume)
	c.RunFor(leaseDuration + time.Second)
	partition.Remove()
	c.requireHolderSince(vm, answers, c.Now(), "a")
	c.a.Stop()
	c.waitForAllAnswers([]*testbed.Answers{answers}, "", maxAnswerGap)
	c.RunFor(time.Second)
	confirms := c.Capture(withKind(wire.KindConfirm))
	c.RunFor(2 * leaseDuration)
	if count := len(confirms.Packets); count > 0 {
		t.Errorf("the dead holder got %d more requests, expected 0", count)
	}
}

func TestWatchAsksOneMemberPerIntervalDuringRestartWait(t *testing.T) {
	c := newCell(t)
	for _, acceptor := range c.Acceptors {
		acceptor.Restart()
	}
	vm := c.AddReader("vm")
	answers := vm.Watch(volume)
	c.RunFor(time.Second)
	requests := c.Capture(from(vm))
	c.RunFor(2 * renewInterval)
	if count := len(requests.Packets); count != 2 {
		t.Errorf("%d requests in two intervals, expected 2", count)
	}
	c.RunUntilTrue("a holds", leaseDuration, c.a.Acquire(volume).IsHeld)
	c.waitForAllAnswers([]*testbed.Answers{answers}, "a", 2*timing.HedgeDelay)
}

func TestWatchIsNotUnknownWhileItsRequestWaitsForCredit(t *testing.T) {
	c := newCell(t)
	var claims []*testbed.Claim
	for index := range 12 {
		claims = append(claims, c.AddServer("a").Hold(testbed.MakeVolume(index)))
	}
	c.RunFor(leaseDuration)
	vm := c.AddReader("vm")
	vm.Lookup(volume)
	c.delayPackets(to(vm), timing.MaxQueueDelay*3/2, false)
	for range 3 {
		vm.Lookup(volume) // Each late answer lengthens the refill time.
	}
	c.requireHolderSince(vm, watchAll(vm, claims)[len(claims)-1], c.Now(), "a")
}

// The cell reports the renewal just before the pass ends, and the only request to the holder is lost.
func TestWatchKeepsAskingRenewedHolderInNextPass(t *testing.T) {
	c := newCell(t)
	c.holdSteadily()
	vm := c.AddReader("vm")
	partition := c.Block(involving(vm), involving(c.a))
	answers := vm.Watch(volume)
	c.RunFor(leaseDuration + time.Second)
	locates := c.Block(withKind(wire.KindLocate))
	locates.WaitForMatch(renewInterval)
	c.RunFor(renewInterval - 10*time.Millisecond)
	locates.Remove()
	locates.Deliver()
	c.RunFor(5 * time.Millisecond)
	partition.Remove()
	c.requireHolderSince(vm, answers, c.Now(), "a")
}
