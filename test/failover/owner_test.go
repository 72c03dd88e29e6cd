package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	failoverTimeout = 450 * time.Millisecond
	// takeoverTimeout also allows for a path that delays the beacons' replies.
	takeoverTimeout = time.Second
	// The extreme clock rate errors, in parts per million.
	fastClock, slowClock = 10_000, -10_000
	traceSeedCount       = 4
)

var (
	from, to, involving, withKind = testbed.MatchFrom, testbed.MatchTo, testbed.MatchNode, testbed.MatchKind

	firstGeneration = paxoslease.Generation{IsSet: true}
)

func matchHeader(predicate func(wire.Header) bool) testbed.Filter {
	return func(packet testbed.Packet) bool {
		header, _ := packet.Decode()
		return predicate(header)
	}
}

var (
	inLivenessLayer      = matchHeader(func(header wire.Header) bool { return header.Layer == wire.LayerLiveness })
	outsideLivenessLayer = matchHeader(func(header wire.Header) bool { return header.Layer != wire.LayerLiveness })
)

const holderLocation = "rack-holder"

func enableFailover(config *clientengine.Config) {
	config.FailoverTimeout, config.Location = failoverTimeout, holderLocation
}

func withGeneration(generation paxoslease.Generation, isSoleCopy bool) func(*proposer.Claim) {
	return func(claim *proposer.Claim) {
		claim.Replica = &proposer.Replica{Candidate: paxoslease.Candidate{Generation: generation, IsSoleCopy: isSoleCopy}}
	}
}

// publishNext returns the next generation of claim, and a pointer to whether a majority has accepted it.
func publishNext(server *testbed.Server, claim *testbed.Claim) (paxoslease.Generation, *bool) {
	generation, isPublished := claim.Replica.Generation.ComputeNext(claim.Token()), new(bool)
	server.Submit(func(now clock.Instant) {
		server.Engine.PublishGeneration(now, &claim.Claim, generation, func(_ clock.Instant, err error) { *isPublished = err == nil })
	})
	return generation, isPublished
}

// pair is a cell of five, a holder with a failover timeout and a standby. The holder's clock is slow and the acceptors'
// are fast, which leaves no margin.
type pair struct {
	*testbed.Testbed
	t               *testing.T
	holder, standby *testbed.Server
	held, waiting   *testbed.Claim
}

func runOnPairs(t *testing.T, trace func(*pair)) {
	t.Helper()
	t.Parallel()
	testbed.RunSeeds(t, traceSeedCount, func(t *testing.T) {
		p := &pair{Testbed: testbed.New(t, 5, placement.Timing{}), t: t}
		p.holder, p.standby = p.AddServer("holder", enableFailover), p.AddServer("standby")
		p.holder.Host().SetClockRate(slowClock)
		for _, member := range p.Acceptors {
			member.Host().SetClockRate(fastClock)
		}
		trace(p)
		p.CheckTermsAreDisjoint()
	})
}

func (p *pair) startTerm() {
	p.held, p.waiting = p.holder.Hold(volume), p.standby.Acquire(volume)
	p.RunFor(leaseDuration)
}

// startTermWithGenerations uses the sole-copy flag in place of G4's question for a new volume.
func (p *pair) startTermWithGenerations() {
	p.held = p.holder.Hold(volume, withGeneration(firstGeneration, true))
	p.waiting = p.standby.Acquire(volume, withGeneration(firstGeneration, false))
	p.RunFor(leaseDuration)
}

func (p *pair) findMonitor() *testbed.Acceptor {
	beacons := p.Capture(from(p.holder), withKind(wire.KindBeacon))
	defer beacons.Remove()
	beacons.WaitForMatch(time.Second)
	return p.Acceptors[slices.IndexFunc(p.Acceptors, func(member *testbed.Acceptor) bool { return member.Address() == beacons.Packets[0].To })]
}

func (p *pair) waitForTakeover() {
	p.t.Helper()
	p.RunUntilTrue("the standby holds", takeoverTimeout, p.waiting.IsHeld)
}

// takeOverAndRestoreBeacons cuts the holder off until the standby holds. It then gets a liveness lease, from a monitor
// that has forgotten its report, but reaches no cell.
func (p *pair) takeOverAndRestoreBeacons() {
	p.t.Helper()
	monitor := p.findMonitor()
	p.Block(involving(p.holder), outsideLivenessLayer)
	beacons := p.Block(involving(p.holder))
	p.waitForTakeover()
	monitor.Restart()
	beacons.Remove()
	p.RunFor(time.Second)
	if p.holder.Engine.GetLiveness().Deadline <= p.holder.Host().Now() {
		p.t.Fatal("the holder has no new liveness lease")
	}
}

// fallBack returns the replies to the holder's plain requests, once it has revoked their coverage.
func (p *pair) fallBack() *testbed.Rule {
	p.t.Helper()
	replies := p.Capture(to(p.holder), withKind(wire.KindGroupAccept), matchHeader(func(header wire.Header) bool { return header.Coverage.IsPlain() }))
	beacons := p.Block(from(p.holder), inLivenessLayer)
	replies.WaitForMatch(failoverTimeout)
	beacons.Remove()
	p.Capture(to(p.holder), matchHeader(func(header wire.Header) bool { return header.Coverage == wire.CoverageRevoking })).WaitForMatch(3 * time.Second)
	replies.Remove()
	return replies
}

func TestSlowHolderStopsBeforeFastMonitorReports(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		p.Block(involving(p.holder))
		p.waitForTakeover()
	})
}

func TestLivenessLeaseCountsFromSendTime(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.Block(to(p.holder), inLivenessLayer, func(packet testbed.Packet) bool {
			p.Deliver(packet.Message, 50*time.Millisecond)
			return true
		})
		p.startTerm()
		p.Block(from(p.holder))
		p.waitForTakeover()
	})
}

func TestHolderThatOnlyTransmitsStopsBeforeItIsReported(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		p.Block(to(p.holder))
		p.waitForTakeover()
	})
}

// changeMapAfterReceiveFailure gives the holder a map by TCP, delay after its last datagram has arrived. The map moves its monitor into its rack.
func (p *pair) changeMapAfterReceiveFailure(delay time.Duration) {
	p.t.Helper()
	p.startTerm()
	former := p.findMonitor()
	moved, err := p.Map.DeriveNext(func(next *placement.Map) {
		index := slices.IndexFunc(next.Acceptors, func(member placement.Acceptor) bool { return member.ID == former.GetID() })
		next.Acceptors[index].Location = holderLocation
	})
	if err != nil {
		p.t.Fatal(err)
	}
	p.Block(to(p.holder))
	p.RunFor(delay)
	p.holder.Submit(func(now clock.Instant) { p.holder.Engine.SetMap(now, moved) })
}

// Bug 1085. The holder is at risk after 300 ms, and not yet after 10 ms.
func TestNewMapDoesNotDelayFailoverOfHolderThatOnlyTransmits(t *testing.T) {
	t.Parallel()
	const maxDelay = failoverTimeout + timing.IsolationReportDelay + timing.BeaconPeriod
	for _, mapDelay := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(mapDelay.String(), func(t *testing.T) {
			runOnPairs(t, func(p *pair) {
				p.changeMapAfterReceiveFailure(mapDelay)
				p.RunUntilTrue("the standby holds", maxDelay-mapDelay, p.waiting.IsHeld)
			})
		})
	}
}

// cutOffFromFormerMonitor delays the monitor's replies by replyDelay, which also raises the timeout, until the holder selects another
// monitor. That is then all that it reaches, until the standby holds.
func (p *pair) cutOffFromFormerMonitor(replyDelay time.Duration) {
	p.t.Helper()
	former := p.findMonitor()
	beacons := p.Capture(from(p.holder), withKind(wire.KindBeacon))
	p.Block(involving(p.holder), outsideLivenessLayer)
	p.Block(from(p.holder), withKind(wire.KindDeregister))
	p.Block(from(former), to(p.holder), inLivenessLayer, func(packet testbed.Packet) bool {
		p.Deliver(packet.Message, replyDelay)
		return true
	})
	p.RunUntilTrue("the holder changes its monitor", time.Second, func() bool { return p.holder.GetStatus().Failover.MonitorChanges > 0 })
	p.waitForTakeover()
	if p.findMonitor() == former {
		p.t.Fatal("the holder has kept its slow monitor")
	}
	p.RunFor(time.Second)
	p.checkGapBetweenMonitors(beacons.Packets)
}

// checkGapBetweenMonitors fails if a beacon left within the timeout of the last one to another monitor (F1). An overlap
// would show only a larger error, because a slow monitor has not answered its last beacon.
func (p *pair) checkGapBetweenMonitors(beacons []testbed.Packet) {
	p.t.Helper()
	changeCount := 0
	for index := 1; index < len(beacons); index++ {
		previous, entries := beacons[index-1].Decode()
		if next, _ := beacons[index].Decode(); next.Receiver != previous.Receiver {
			changeCount++
			if gap := next.SentAt.Sub(previous.SentAt); gap < entries[0].Duration {
				p.t.Errorf("the gap between monitors is %s, expected at least %s", gap, entries[0].Duration)
			}
		}
	}
	if changeCount == 0 {
		p.t.Errorf("all %d beacons have the same receiver, expected a change of the monitor", len(beacons))
	}
}

func TestReportOfFormerMonitorFallsIntoLapse(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		p.cutOffFromFormerMonitor(110 * time.Millisecond)
	})
}

// raiseTimeout pauses the holder once, after which its liveness lease is at least 200 ms longer than usual.
func (p *pair) raiseTimeout() {
	p.t.Helper()
	p.holder.Host().Pause(false)
	p.RunFor(330 * time.Millisecond)
	p.holder.Host().Resume()
	p.RunFor(5 * time.Millisecond)
	const minTimeLeft = failoverTimeout + 200*time.Millisecond
	if timeLeft := p.holder.Engine.GetLiveness().Deadline.Sub(p.holder.Host().Now()); timeLeft < minTimeLeft {
		p.t.Fatalf("the liveness lease has %s left, expected at least %s", timeLeft, minTimeLeft)
	}
}

func TestLateHolderStopsBeforeItIsReported(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		p.raiseTimeout()
		p.RunFor(timing.BeaconPeriod)
		p.Block(involving(p.holder))
		p.waitForTakeover()
	})
}

func TestLateHolderLeavesGapUntilLongestTimeout(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		p.cutOffFromFormerMonitor(2*timing.BeaconPeriod - 5*time.Millisecond)
	})
}

// The new process of the monitor gets only a duplicate of a beacon from before the timeout rose.
func TestRestartedMonitorWaitsForLongestTimeout(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		p.Block(involving(p.holder), outsideLivenessLayer)
		beacons := p.Capture(from(p.holder), withKind(wire.KindBeacon))
		monitor := p.findMonitor()
		beacons.Remove()
		p.raiseTimeout()
		monitor.Restart()
		beacons.Deliver()
		p.RunFor(time.Millisecond)
		p.holder.Host().Pause(false)
		p.RunUntilTrue("the standby holds", timing.MaxFailoverTimeout+takeoverTimeout/2, p.waiting.IsHeld)
		p.holder.Host().Resume()
	})
}

// pauseUntilTakeover pauses the holder until the standby holds. From then on the holder reaches no cell.
func (p *pair) pauseUntilTakeover() {
	p.t.Helper()
	p.Block(involving(p.holder), outsideLivenessLayer)
	p.holder.Host().Pause(false)
	p.waitForTakeover()
}

func TestReportedPauseResumesNoTerm(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		p.pauseUntilTakeover()
		p.holder.Host().Resume()
		p.RunFor(time.Second)
	})
}

func TestPauseThatMonitorHasForgottenResumesNoTerm(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		monitor := p.findMonitor()
		p.pauseUntilTakeover()
		monitor.Restart()
		p.holder.Host().Resume()
		p.RunFor(time.Second)
	})
}

// The monitor has sent these replies before the flagged beacon that it reports.
func TestRepliesFromBeforeIsolationResumeNoTerm(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		replies := p.Block(to(p.holder))
		p.waitForTakeover()
		p.Block(from(p.holder))
		replies.Remove()
		replies.Deliver(inLivenessLayer, matchHeader(func(header wire.Header) bool { return header.Coverage != wire.CoverageIsolated }))
		p.RunFor(time.Second)
	})
}

func TestBeaconReplyAloneResumesNoTerm(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		p.takeOverAndRestoreBeacons()
	})
}

// A clock that stops breaks the bound on drift. The reply to the next beacon limits the damage.
func TestReplyRevealsLapseDuringStoppedClock(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.held = p.holder.Hold(volume)
		p.RunFor(leaseDuration)
		p.Block(involving(p.holder), outsideLivenessLayer)
		p.holder.Host().Pause(true)
		p.RunFor(time.Second)
		p.holder.Host().Resume()
		if p.RunFor(failoverTimeout / 3); p.held.IsValid(p.holder.Host().Now()) {
			p.t.Fatal("unprotected: the term is valid, although its records have expired early")
		}
	})
}

func TestAcceptancesFromBeforeLapseGrantNothing(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.holder.Hold(testbed.MakeVolume(1))
		p.RunFor(leaseDuration)
		p.Capture(from(p.holder), withKind(wire.KindPropose), func(testbed.Packet) bool {
			p.holder.ScheduleAction(0, func() { p.holder.Host().Pause(false) })
			return false
		})
		p.held = p.holder.Acquire(volume)
		p.RunFor(time.Millisecond)
		if holder := p.Acceptors[0].Inspect(volume).Holder + p.Acceptors[1].Inspect(volume).Holder + p.Acceptors[2].Inspect(volume).Holder; holder == "" || p.held.Token() != 0 {
			p.t.Fatal("the holder was not paused between its propose and the acceptances")
		}
		p.waiting = p.standby.Acquire(volume)
		p.waitForTakeover()
		p.holder.Host().Resume()
		p.RunFor(time.Second)
	})
}

// The renewals leave before the lapse, and make new records after the standby's whole term.
func TestDelayedRenewalsResumeNoTerm(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTermWithGenerations()
		p.delayRenewalsBeyondNextTerm()
	})
}

// A suspend stops an acceptor's clock, so that the holder overestimates it.
func TestDelayedRenewalsResumeNoTermAfterMembersClocksStopped(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTermWithGenerations()
		monitor := p.findMonitor()
		p.Capture(from(p.holder), withKind(wire.KindRenewGroup)).WaitForMatch(leaseDuration / 2)
		p.RunFor(5 * time.Millisecond)
		for _, member := range p.Acceptors {
			if member != monitor {
				member.Host().Pause(true)
				p.Schedule(p.Now()+250*time.Millisecond, member.Host().Resume)
			}
		}
		p.RunFor(300 * time.Millisecond)
		p.delayRenewalsBeyondNextTerm()
	})
}

func (p *pair) delayRenewalsBeyondNextTerm() {
	p.t.Helper()
	partition := p.Block(involving(p.holder))
	publishNext(p.holder, p.held)
	p.waitForTakeover()
	p.waiting.Release()
	p.RunFor(time.Millisecond)
	partition.Remove()
	partition.Deliver(withKind(wire.KindRenew))
	p.RunFor(time.Second)
}

// blockNextMove lets the held term begin to move to another group, and returns the rule that has dropped its requests.
func (p *pair) blockNextMove() *testbed.Rule {
	p.t.Helper()
	p.holder.Hold(testbed.MakeVolume(99))
	p.RunFor(100 * time.Millisecond)
	moves := p.Block(from(p.holder), testbed.MatchEntry(func(entry wire.Entry) bool {
		return entry.Kind == wire.KindRenew && entry.Key == volume.Key && entry.Group >= 1<<41
	}))
	moves.WaitForMatch(time.Minute)
	return moves
}

// deliverMoveAfterNextTerm cuts the holder off for a whole term of the standby, and then delivers the requests of moves.
func (p *pair) deliverMoveAfterNextTerm(moves *testbed.Rule) {
	p.t.Helper()
	partition := p.Block(involving(p.holder))
	p.waitForTakeover()
	p.waiting.Release()
	p.RunFor(time.Millisecond)
	partition.Remove()
	moves.Remove()
	moves.Deliver()
	p.RunFor(time.Second)
}

func TestDelayedMoveResumesNoTerm(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		p.deliverMoveAfterNextTerm(p.blockNextMove())
	})
}

// A new record would keep the next term from those members, and could not resume the suspended one.
func TestSuspendedMoveCreatesNoRecord(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		p.standby.Stop()
		moves := p.blockNextMove()
		p.holder.Host().Pause(false)
		p.RunFor(600 * time.Millisecond)
		moves.Remove()
		requests := p.Capture(from(p.holder), testbed.MatchEntry(func(entry wire.Entry) bool {
			return entry.Key == volume.Key && entry.Kind == wire.KindRenew
		}))
		acceptances := p.Capture(to(p.holder), withKind(wire.KindAccept))
		p.holder.Host().Resume()
		p.RunFor(time.Second)
		if len(requests.Packets) == 0 || len(acceptances.Packets) > 0 {
			p.t.Errorf("%d replies to %d requests have accepted the suspended term, expected requests and no acceptance", len(acceptances.Packets), len(requests.Packets))
		}
	})
}

// The standby's majority is the monitor and two members that never had the holder's record, and so expire none early.
func TestMoveToFurtherMembersResumesNoTerm(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		first := p.holder.Hold(testbed.MakeVolume(98))
		monitor := p.findMonitor()
		first.Release()
		others := slices.DeleteFunc(slices.Clone(p.Acceptors), func(member *testbed.Acceptor) bool { return member == monitor })
		var gaps []*testbed.Rule
		for _, member := range others[:2] {
			gaps = append(gaps, p.Block(from(p.holder), to(member), testbed.MatchEntry(func(entry wire.Entry) bool {
				return entry.Key == volume.Key && entry.Group < 1<<41
			})))
		}
		p.StripKind(wire.KindLapse)
		p.startTerm()
		moves := p.blockNextMove()
		for _, gap := range gaps {
			gap.Remove()
		}
		p.deliverMoveAfterNextTerm(moves)
	})
}

// The suspended holder learns the incarnation of a restarted member, which could then take its generation for the latest.
func TestSuspendedTermGivesRestartedMemberNoGeneration(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTermWithGenerations()
		p.Capture(from(p.holder), withKind(wire.KindRenewGroup)).WaitForMatch(leaseDuration / 2)
		p.RunFor(5 * time.Millisecond)
		var partitions []*testbed.Rule
		for index, member := range p.Acceptors {
			member.RefusesRecoveryReads = true
			partitions = append(partitions, p.Block(involving(p.holder), involving(member)))
			if index >= 3 {
				p.Block(involving(p.standby), involving(member))
			}
		}
		staleGeneration, _ := publishNext(p.holder, p.held)
		p.waitForTakeover()
		_, isPublished := publishNext(p.standby, p.waiting)
		p.RunUntilTrue("the standby has advanced", time.Second, func() bool { return *isPublished })
		p.standby.Stop()
		p.Acceptors[0].Restart()
		votesAt := p.Now() + p.GetRestartWait()

		partitions[0].Remove()
		p.RunFor(p.holder.Host().ConvertToReference(p.held.Expiry()) - p.Now() - 500*time.Millisecond)
		releases, delayed := p.Block(from(p.holder), withKind(wire.KindRelease)), p.Block(from(p.holder), withKind(wire.KindRenew))
		p.RunFor(votesAt - p.Now())
		for _, packet := range delayed.Packets {
			p.Deliver(packet.Message, 0)
		}
		p.RunFor(time.Millisecond)
		for _, rule := range []*testbed.Rule{delayed, releases, partitions[3], partitions[4]} {
			rule.Remove()
		}
		stale := p.holder.Acquire(volume, withGeneration(staleGeneration, false))
		if p.RunFor(2 * leaseDuration); stale.Token() != 0 {
			p.t.Fatalf("stale copy: generation %v was granted token %d", staleGeneration, stale.Token())
		}
	})
}

func TestSuspendedHolderConfirmsNoLookup(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		reader := p.AddReader("reader")
		if holder := reader.Lookup(volume); holder != "holder" {
			p.t.Fatalf("the lookup names %q, expected the holder", holder)
		}
		for _, member := range p.Acceptors {
			p.Block(involving(p.holder), involving(member))
		}
		p.waitForTakeover()
		p.RunFor(time.Millisecond)
		if holder := reader.Lookup(volume); holder != "standby" {
			p.t.Fatalf("stale answer: the lookup names %q, expected the standby", holder)
		}
	})
}

func TestRevokedCoverageSupportsNoTerm(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		p.fallBack()
		p.takeOverAndRestoreBeacons()
	})
}

func TestLateReplyRestoresNoRevokedCoverage(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		p.fallBack().Deliver()
		p.takeOverAndRestoreBeacons()
	})
}

// The holder keeps two live records, so that the standby has no majority either.
func TestTermThatNeedsDeadMembersToResumeEnds(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		monitor := p.findMonitor()
		others := slices.DeleteFunc(slices.Clone(p.Acceptors), func(member *testbed.Acceptor) bool { return member == monitor })
		others[0].Stop()
		others[1].Stop()
		p.Block(withKind(wire.KindLapse))
		partition := p.Block(involving(p.holder))
		p.RunFor(time.Second)
		partition.Remove()
		p.waitForTakeover()
	})
}

// The first revocation has ended the coverage at the members, so the lapse before the second one has expired the records.
func TestLateReplyCoversNoLapseBeforeLaterRevocation(t *testing.T) {
	runOnPairs(t, func(p *pair) {
		p.startTerm()
		lateReplies := p.fallBack()
		p.Block(to(p.holder), withKind(wire.KindGroupAccept, wire.KindGroupRefuse))
		partition := p.Block(involving(p.holder))
		p.waitForTakeover()
		partition.Remove()
		beacons := p.Block(from(p.holder), inLivenessLayer)
		p.Capture(from(p.holder), matchHeader(func(header wire.Header) bool { return header.Coverage.IsPlain() && header.Layer == wire.LayerLease })).WaitForMatch(time.Second)
		beacons.Remove()
		p.Capture(from(p.holder), matchHeader(func(header wire.Header) bool { return header.Coverage == wire.CoverageRevoking })).WaitForMatch(3 * time.Second)
		lateReplies.Deliver()
	})
}
