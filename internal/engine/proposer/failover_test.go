package proposer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	failoverSeedCount = 16
	maxFailoverTime   = 560 * time.Millisecond
)

// failoverPair is a holder and a standby of one volume, both with the default failover timeout.
type failoverPair struct {
	*testbed.Testbed
	t               *testing.T
	holder, standby *testbed.Server
	held, waiting   *testbed.Claim
}

func enableFailover(config *clientengine.Config) {
	config.FailoverTimeout = timing.DefaultFailoverTimeout
}

// runFailoverPairs runs test with several phases of the beacons and ticks.
func runFailoverPairs(t *testing.T, test func(*failoverPair), configure ...func(*proposer.Claim)) {
	t.Helper()
	t.Parallel()
	testbed.RunSeeds(t, failoverSeedCount, func(t *testing.T) {
		p := &failoverPair{Testbed: testbed.New(t, 5, placement.Timing{}), t: t}
		p.holder, p.standby = p.AddServer("holder", enableFailover), p.AddServer("standby", enableFailover)
		p.held = p.holder.Hold(testbed.MakeVolume(1), configure...)
		p.waiting = p.standby.Acquire(testbed.MakeVolume(1), configure...)
		p.RunFor(6*time.Second + time.Duration(p.holder.Owner[0])*13*time.Millisecond)
		test(p)
	})
}

func (p *failoverPair) findMonitor() *testbed.Acceptor {
	name := p.holder.GetStatus().Failover.Monitor
	index := slices.IndexFunc(p.Map.Acceptors, func(a placement.Acceptor) bool { return a.Name == name })
	return p.Acceptors[slices.IndexFunc(p.Acceptors, func(a *testbed.Acceptor) bool { return a.GetID() == p.Map.Acceptors[index].ID })]
}

func (p *failoverPair) expectTakeover(timeout time.Duration) {
	p.t.Helper()
	p.RunUntilTrue("the standby holds", timeout, p.waiting.IsHeld)
}

// expectUninterruptedTerm runs for duration, and fails if the holder's term is ever invalid.
func (p *failoverPair) expectUninterruptedTerm(duration time.Duration) {
	p.t.Helper()
	for end := p.Now() + duration; p.Now() < end; p.RunFor(time.Millisecond) {
		if !p.held.IsHeld() {
			p.t.Fatalf("the term is invalid %s before the end of %s; status: %+v", end-p.Now(), duration, p.holder.GetStatus().Failover)
		}
	}
}

// suspendTerm cuts the holder off after its monitor has died, so that nobody reports it. It returns the partition.
func (p *failoverPair) suspendTerm() *testbed.Rule {
	p.t.Helper()
	p.findMonitor().Stop()
	partition := p.Block(testbed.MatchNode(p.holder))
	p.RunFor(time.Second)
	if status := p.holder.GetStatus(); p.held.IsHeld() || status.SuspendedCount != status.HeldCount || p.held.EndReason != 0 {
		p.t.Fatalf("expected a suspended term; status: %+v", status)
	}
	return partition
}

// starveHolder delays two beacons, as a saturated scheduler does, and then pauses the holder for duration. The caller resumes it.
func (p *failoverPair) starveHolder(duration time.Duration) {
	for range 2 {
		p.holder.Host().Pause(false)
		p.RunFor(130 * time.Millisecond)
		p.holder.Host().Resume()
		p.RunFor(timing.BeaconPeriod)
	}
	p.holder.Host().Pause(false)
	p.RunFor(duration)
}

func TestFailoverAfterFault(t *testing.T) {
	for name, injectFault := range map[string]func(*failoverPair){
		"crash":         func(p *failoverPair) { p.holder.Stop() },
		"pause":         func(p *failoverPair) { p.holder.Host().Pause(false) },
		"partition":     func(p *failoverPair) { p.Block(testbed.MatchNode(p.holder)) },
		"transmit only": func(p *failoverPair) { p.Block(testbed.MatchTo(p.holder)) },
	} {
		t.Run(name, func(t *testing.T) {
			runFailoverPairs(t, func(p *failoverPair) {
				injectFault(p)
				p.expectTakeover(maxFailoverTime)
			})
		})
	}
}

func TestFailoverRightAfterFirstGrant(t *testing.T) {
	t.Parallel()
	b := testbed.New(t, 5, placement.Timing{})
	holder := b.AddServer("holder", enableFailover)
	holder.Hold(testbed.MakeVolume(1))
	waiting := b.AddServer("standby", enableFailover).Acquire(testbed.MakeVolume(1))
	b.RunFor(50 * time.Millisecond)
	holder.Stop()
	b.RunUntilTrue("the standby holds", maxFailoverTime, waiting.IsHeld)
}

func TestRecurringShortFaultsSuspendNoTerm(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		for range 4 {
			p.holder.Host().Pause(false)
			p.expectUninterruptedTerm(300 * time.Millisecond)
			p.holder.Host().Resume()
			p.expectUninterruptedTerm(4017 * time.Millisecond)
			partition := p.Block(testbed.MatchNode(p.holder))
			p.expectUninterruptedTerm(300 * time.Millisecond)
			partition.Remove()
			p.expectUninterruptedTerm(4017 * time.Millisecond)
		}
		p.holder.Stop()
		p.expectTakeover(maxFailoverTime)
	})
}

func TestDeadPathOfBeaconsCausesNoFallback(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		p.Block(testbed.MatchTo(p.findMonitor()), func(packet testbed.Packet) bool { return packet.Class == transport.ClassRenewal })
		p.expectUninterruptedTerm(5 * time.Second)
		if status := p.holder.GetStatus().Failover; status.Fallbacks+status.Lapses != 0 {
			p.t.Errorf("expected no fallback and no lapse; status: %+v", status)
		}
	})
}

func TestDeadMonitorSuspendsNoTermAndFastFailoverReturns(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		p.findMonitor().Stop()
		p.expectUninterruptedTerm(3500 * time.Millisecond)
		if status := p.holder.GetStatus().Failover; status.State != liveness.StateMonitored || status.Fallbacks != 1 || status.MonitorChanges != 1 {
			p.t.Errorf("expected one fallback and one change of the monitor; status: %+v", status)
		}
		p.holder.Stop()
		p.expectTakeover(time.Second)
	})
}

// A deadline may have been passed to another process, so F12 must not revoke coverage below it.
func TestEveryShownDeadlinePrecedesTakeover(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		beacons := p.Block(testbed.MatchFrom(p.holder), testbed.MatchKind(wire.KindBeacon))
		var latest time.Duration
		for elapsed := time.Duration(0); elapsed < 600*time.Millisecond || p.holder.GetStatus().Failover.State.IsPlain(); elapsed += time.Millisecond {
			if elapsed == 600*time.Millisecond {
				beacons.Remove()
			}
			p.RunFor(time.Millisecond)
			if p.held.GetReferenceDeadline() < latest {
				p.t.Fatalf("the deadline has decreased from %s to %s", latest, p.held.GetReferenceDeadline())
			}
			latest = p.held.GetReferenceDeadline()
		}
		p.RunFor(time.Millisecond)
		p.holder.Host().Pause(false)
		p.expectTakeover(maxFailoverTime)
		if p.waiting.GrantedAt < latest {
			p.t.Errorf("the standby was granted the lease at %s, before the deadline %s", p.waiting.GrantedAt, latest)
		}
	})
}

func TestStallJustBeforeTickEndsNoTermOfSmallGroups(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		interval := p.Map.Timing.RenewInterval
		p.Capture(testbed.MatchFrom(p.holder), testbed.MatchKind(wire.KindRenewGroup)).WaitForMatch(2 * interval)
		tickAt := p.Now() + 3*interval
		var claims []*testbed.Claim
		for index := range 12 { // Each tick then finds groups of one term that have just been settled.
			claims = append(claims, p.holder.Hold(testbed.MakeVolume(2+index)))
			p.RunFor(interval / 6)
		}
		p.RunUntil(tickAt - 30*time.Millisecond)
		for _, a := range p.Acceptors {
			a.Host().Pause(false)
		}
		p.RunFor(time.Second)
		for _, a := range p.Acceptors {
			a.Host().Resume()
		}
		p.RunFor(2 * interval)
		if index := slices.IndexFunc(claims, func(claim *testbed.Claim) bool { return !claim.IsHeld() }); index >= 0 {
			p.t.Errorf("term %d is invalid after the stall", index)
		}
		if count := p.holder.GetStatus().Counters.GroupsDissolved; count < uint64(len(claims)) {
			p.t.Errorf("%d groups were merged, expected at least %d", count, len(claims))
		}
	})
}

func TestStallOfMostAcceptorsEndsNoTerm(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		stalled := p.Acceptors[:3+p.holder.Owner[1]%3]
		for _, a := range stalled {
			a.Host().Pause(false)
		}
		p.RunFor(4 * time.Second)
		for _, a := range stalled {
			a.Host().Resume()
		}
		p.RunUntilTrue("the term is valid", 300*time.Millisecond, p.held.IsHeld)
		p.expectUninterruptedTerm(12 * time.Second)
	})
}

func TestSuspendedTermResumes(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		partition := p.suspendTerm()
		p.RunFor(2 * time.Second)
		partition.Remove()
		p.RunUntilTrue("the term is valid", 500*time.Millisecond, p.held.IsHeld)
		p.expectUninterruptedTerm(12 * time.Second)
		if counters := p.holder.GetStatus().Counters; counters.Suspensions != 1 || counters.Resumptions != 1 {
			p.t.Errorf("got %d suspensions and %d resumptions, expected one each", counters.Suspensions, counters.Resumptions)
		}
	})
}

func TestTermEndsAfterEarlyExpiry(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		partition := p.Block(testbed.MatchNode(p.holder))
		p.expectTakeover(maxFailoverTime)
		p.waiting.Release()
		p.RunFor(time.Second)
		requests := p.Capture(testbed.MatchFrom(p.holder), testbed.MatchKind(wire.KindRenew, wire.KindPropose))
		partition.Remove()
		p.RunUntilTrue("the term has ended", 500*time.Millisecond, func() bool { return p.held.IsHeld() || p.held.EndReason != 0 })
		if p.held.EndReason != proposer.EndExpired || len(requests.Packets) > 0 {
			p.t.Errorf("got EndReason %d after %d single requests, expected EndExpired after none", p.held.EndReason, len(requests.Packets))
		}
		p.holder.Hold(testbed.MakeVolume(1))
	})
}

func TestReleaseOfSuspendedTerm(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		partition := p.suspendTerm()
		p.held.Release()
		p.RunFor(time.Millisecond)
		partition.Remove()
		p.expectTakeover(time.Second)
		if p.held.EndReason != proposer.EndReleased || p.holder.GetStatus().SuspendedCount != 0 {
			p.t.Errorf("got EndReason %d and status %+v, expected EndReleased and no suspended term", p.held.EndReason, p.holder.GetStatus())
		}
	})
}

func TestPublicationWaitsForResumption(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		partition := p.suspendTerm()
		renewals := p.Capture(testbed.MatchFrom(p.holder), testbed.MatchKind(wire.KindRenew))
		var results []error
		p.holder.Submit(func(now clock.Instant) {
			generation := paxoslease.Generation{Token: p.held.Token(), Sequence: 1, IsSet: true}
			p.holder.Engine.PublishGeneration(now, &p.held.Claim, generation, func(_ clock.Instant, err error) { results = append(results, err) })
		})
		p.RunFor(time.Second)
		if len(results)+len(renewals.Packets) > 0 {
			p.t.Fatalf("a suspended term has sent %d renewals, and has the results %v", len(renewals.Packets), results)
		}
		partition.Remove()
		p.RunUntilTrue("the generation is published", time.Second, func() bool { return slices.Equal(results, []error{nil}) })
	}, func(claim *proposer.Claim) {
		claim.Replica = &proposer.Replica{Candidate: paxoslease.Candidate{Generation: paxoslease.Generation{IsSet: true}, IsSoleCopy: true}}
	})
}

func TestAbandonedTermMovesWithoutMonitor(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		p.Block(testbed.MatchKind(wire.KindBeacon))
		other := p.holder.Hold(testbed.MakeVolume(2))
		p.RunFor(12 * time.Second)
		p.held.Abandon()
		p.expectTakeover(15 * time.Second)
		if !other.IsHeld() {
			p.t.Error("the other term of the holder is invalid")
		}
	})
}

func TestLongFallbackGivesPlainTermsAndEnds(t *testing.T) {
	t.Parallel()
	// The first run shows that fast failover returns early, and the second that no later interruption follows.
	for _, resumedTime := range []time.Duration{10 * time.Second, 21 * time.Second} {
		t.Run(resumedTime.String(), func(t *testing.T) { testLongFallback(t, resumedTime) })
	}
}

func testLongFallback(t *testing.T, resumedTime time.Duration) {
	t.Helper()
	runFailoverPairs(t, func(p *failoverPair) {
		blocked := p.Block(testbed.MatchKind(wire.KindBeacon))
		p.expectUninterruptedTerm(10 * time.Second)
		blocked.Remove()
		p.holder.Host().Pause(false)
		p.expectUninterruptedTerm(3 * time.Second)
		p.holder.Host().Resume()
		p.expectUninterruptedTerm(resumedTime)
		p.holder.Stop()
		p.expectTakeover(maxFailoverTime)
	})
}

func TestHungApplicationFailsOver(t *testing.T) {
	t.Parallel()
	b := testbed.New(t, 5, placement.Timing{})
	b.AddServer("holder", enableFailover, func(config *clientengine.Config) { config.KeepAliveTimeout = time.Second }).Hold(testbed.MakeVolume(1))
	waiting := b.AddServer("standby").Acquire(testbed.MakeVolume(1))
	b.RunUntilTrue("the standby holds", time.Second+maxFailoverTime, waiting.IsHeld)
}

func TestServerWithoutVolumesSendsNoBeacons(t *testing.T) {
	t.Parallel()
	b := testbed.New(t, 5, placement.Timing{})
	server := b.AddServer("server", enableFailover)
	server.Hold(testbed.MakeVolume(1)).Release()
	b.RunFor(time.Second)
	beacons := b.Capture(testbed.MatchFrom(server), testbed.MatchKind(wire.KindBeacon))
	b.RunFor(time.Minute)
	if status := server.GetStatus().Failover; len(beacons.Packets) > 0 || status.State != liveness.StateIdle || status.Lapses != 0 {
		t.Errorf("got %d beacons and status %+v, expected an idle server without lapses", len(beacons.Packets), status)
	}
	server.Hold(testbed.MakeVolume(1))
}

func TestIsValidDoesNotAllocate(t *testing.T) {
	b := testbed.New(t, 5, placement.Timing{})
	server := b.AddServer("server", enableFailover)
	claim, now := server.Hold(testbed.MakeVolume(1)), server.Host().Now()
	if count := testing.AllocsPerRun(100, func() { _, _, _ = claim.IsValid(now), claim.Deadline(), claim.GetValidity() }); count != 0 {
		t.Errorf("got %v allocations per run, expected 0", count)
	}
}

func TestManyTermsResumeWithFewDatagrams(t *testing.T) {
	t.Parallel()
	const termCount = 2000
	p := &failoverPair{Testbed: testbed.New(t, 5, placement.Timing{}), t: t}
	p.holder = p.AddServer("holder", enableFailover)
	for index := range termCount {
		p.held = p.holder.Acquire(testbed.MakeVolume(index))
	}
	p.RunFor(12 * time.Second)
	partition := p.suspendTerm()
	datagrams := p.Capture(testbed.MatchFrom(p.holder))
	partition.Remove()
	p.RunUntilTrue("all terms have resumed", 300*time.Millisecond, func() bool { return p.holder.GetStatus().Counters.Resumptions == termCount })
	if len(datagrams.Packets) > 20 {
		t.Errorf("the resumption took %d datagrams", len(datagrams.Packets))
	}
}

func TestTransferOfSuspendedTerm(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		partition := p.suspendTerm()
		p.StripKind(wire.KindGroupAccept)
		partition.Remove()
		p.RunFor(500 * time.Millisecond)
		if p.holder.GetStatus().SuspendedCount != 1 {
			p.t.Fatal("the term is no longer suspended")
		}
		p.holder.Submit(func(now clock.Instant) {
			p.holder.Engine.Transfer(now, &p.held.Claim, "standby", func(clock.Instant, error) {})
		})
		p.expectTakeover(time.Second)
		if p.held.EndReason != proposer.EndReleased {
			p.t.Errorf("got EndReason %d, expected EndReleased", p.held.EndReason)
		}
	})
}

// The term needs a member that has missed its propose, and that does not answer when the fallback begins.
func TestFallbackAttachesTermAtUnresponsiveMember(t *testing.T) {
	t.Parallel()
	testbed.RunSeeds(t, failoverSeedCount, func(t *testing.T) {
		p := &failoverPair{Testbed: testbed.New(t, 5, placement.Timing{}), t: t}
		p.holder = p.AddServer("holder", enableFailover)
		monitor := p.findMonitor()
		others := slices.DeleteFunc(slices.Clone(p.Acceptors), func(a *testbed.Acceptor) bool { return a == monitor })
		partition := p.Block(testbed.MatchNode(others[0]))
		p.held = p.holder.Hold(testbed.MakeVolume(1))
		p.RunFor(8*time.Second + time.Duration(p.holder.Owner[0])*time.Millisecond)
		partition.Remove()
		monitor.Stop()
		others[1].Stop()
		p.expectUninterruptedTerm(5 * time.Second)
	})
}

func TestOwnerLeavesSlowMonitor(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		monitor := p.findMonitor()
		for range 40 {
			monitor.Host().Pause(false)
			p.expectUninterruptedTerm(220 * time.Millisecond)
			monitor.Host().Resume()
			p.expectUninterruptedTerm(30 * time.Millisecond)
		}
		if status := p.holder.GetStatus().Failover; status.HoldDowns != 0 || status.MonitorChanges != 1 {
			p.t.Errorf("got the status %+v, expected one change of the monitor and no hold-down", status)
		}
		p.holder.Stop()
		p.expectTakeover(maxFailoverTime)
	})
}

// The term is attached at three members, and one of them answers its renewal 450 ms after the others.
func TestSuspendedTermWaitsForSlowMember(t *testing.T) {
	t.Parallel()
	testbed.RunSeeds(t, failoverSeedCount, func(t *testing.T) {
		p := &failoverPair{Testbed: testbed.New(t, 5, placement.Timing{}), t: t}
		p.holder = p.AddServer("holder", enableFailover)
		monitor := p.findMonitor()
		others := slices.DeleteFunc(slices.Clone(p.Acceptors), func(a *testbed.Acceptor) bool { return a == monitor })
		partitions := []*testbed.Rule{p.Block(testbed.MatchNode(others[0])), p.Block(testbed.MatchNode(others[1]))}
		p.held = p.holder.Hold(testbed.MakeVolume(1))
		p.RunFor(8 * time.Second)
		p.starveHolder(600 * time.Millisecond)
		for _, partition := range partitions {
			partition.Remove()
		}
		others[2].Host().Pause(false)
		p.holder.Host().Resume()
		p.RunFor(450 * time.Millisecond)
		others[2].Host().Resume()
		p.RunUntilTrue("the term has resumed", 100*time.Millisecond, p.held.IsHeld)
	})
}

// The holder gets no CPU time between the requests of a move and their replies, and its monitor withholds the report.
func TestMovingTermResumesAfterPause(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		p.StripKind(wire.KindLapse)
		p.holder.Hold(testbed.MakeVolume(2))
		p.RunFor(100 * time.Millisecond)
		moves := p.Capture(testbed.MatchFrom(p.holder), testbed.MatchEntry(func(entry wire.Entry) bool {
			return entry.Kind == wire.KindRenew && entry.Key == p.held.Volume.Key
		}))
		for limit := p.Now() + time.Minute; len(moves.Packets) == 0 && p.Now() < limit; {
			p.RunFor(testbed.Delay / 2)
		}
		p.holder.Host().Pause(false)
		p.RunFor(600 * time.Millisecond)
		p.holder.Host().Resume()
		p.RunUntilTrue("the term has resumed", 100*time.Millisecond, p.held.IsHeld)
		if len(moves.Packets) == 0 || p.holder.GetStatus().Counters.Suspensions == 0 {
			p.t.Errorf("got %d requests of a move and the status %+v, expected a suspension", len(moves.Packets), p.holder.GetStatus())
		}
	})
}

// The requests of a move wait in the members' sockets until long after the start of the suspension.
func TestMovingTermsSurviveStallOfAllAcceptors(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		claims := []*testbed.Claim{p.held}
		for index := range 8 {
			claims = append(claims, p.holder.Hold(testbed.MakeVolume(2+index)))
		}
		p.RunFor(2 * time.Second)
		for moveCount := p.holder.GetStatus().Counters.GroupsDissolved; p.holder.GetStatus().Counters.GroupsDissolved == moveCount; {
			p.RunFor(testbed.Delay / 2)
		}
		for _, a := range p.Acceptors {
			a.Host().Pause(false)
			p.Schedule(p.Now()+4*time.Second, a.Host().Resume)
		}
		p.RunFor(4300 * time.Millisecond)
		if index := slices.IndexFunc(claims, func(claim *testbed.Claim) bool { return !claim.IsHeld() }); index >= 0 {
			p.t.Errorf("term %d has not resumed; status: %+v", index, p.holder.GetStatus())
		}
	})
}

func TestLateHolderKeepsLeaseThroughStarvation(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		p.starveHolder(900 * time.Millisecond)
		p.holder.Host().Resume()
		p.RunFor(timing.BeaconPeriod)
		p.expectUninterruptedTerm(5 * time.Second)
		p.holder.Stop()
		p.expectTakeover(maxFailoverTime)
	})
}

// The requests of a move are lost, and the holder gets no CPU time before it can repeat them. The monitor's report reaches no other member.
func TestMovingTermSurvivesUnreportedLapse(t *testing.T) {
	t.Parallel()
	b := testbed.New(t, 5, placement.Timing{})
	b.StripKind(wire.KindLapse)
	holder := b.AddServer("holder", enableFailover)
	held := holder.Hold(testbed.MakeVolume(1))
	b.RunFor(6 * time.Second)
	holder.Hold(testbed.MakeVolume(2))
	b.RunFor(100 * time.Millisecond)
	isMove := testbed.MatchEntry(func(entry wire.Entry) bool { return entry.Kind == wire.KindRenew && entry.Key == held.Volume.Key })
	loss := b.Block(testbed.MatchFrom(holder), isMove)
	b.RunUntilTrue("the move has begun", time.Minute, func() bool { return len(loss.Packets) > 0 })
	holder.Host().Pause(false)
	b.RunFor(600 * time.Millisecond)
	loss.Remove()
	holder.Host().Resume()
	b.RunFor(time.Second)
	if !held.IsValid(holder.Host().Now()) {
		t.Error("the holder has lost its lease")
	}
}

// Only three members have accepted the term, and one of them stalls for seconds. The monitor pauses with the holder, and so reports nothing.
func TestTermAtBareMajoritySurvivesUnreportedLapse(t *testing.T) {
	t.Parallel()
	testbed.RunSeeds(t, failoverSeedCount, func(t *testing.T) {
		p := &failoverPair{Testbed: testbed.New(t, 5, placement.Timing{}), t: t}
		p.holder = p.AddServer("holder", enableFailover)
		monitor := p.findMonitor()
		others := slices.DeleteFunc(slices.Clone(p.Acceptors), func(a *testbed.Acceptor) bool { return a == monitor })
		isTermRequest := testbed.MatchEntry(func(entry wire.Entry) bool { return entry.Kind == wire.KindPropose || entry.Kind == wire.KindRenew })
		losses := []*testbed.Rule{p.Block(testbed.MatchTo(others[0]), isTermRequest), p.Block(testbed.MatchTo(others[1]), isTermRequest)}
		p.held = p.holder.Hold(testbed.MakeVolume(1))
		p.RunFor(time.Second)
		formerValidity := p.held.GetValidity()
		others[2].Host().Pause(false)
		monitor.Host().Pause(false)
		p.holder.Host().Pause(false)
		p.RunFor(600 * time.Millisecond)
		for _, loss := range losses {
			loss.Remove()
		}
		formerDeadline := formerValidity.GetDeadline()
		monitor.Host().Resume()
		p.holder.Host().Resume()
		p.RunFor(10 * time.Millisecond)
		p.expectUninterruptedTerm(5 * time.Second)
		// Bug 941: a caller may have such a validity for a term that has ended in the lapse.
		if deadline := formerValidity.GetDeadline(); deadline != formerDeadline {
			t.Errorf("the validity from before the lapse has gained %s, expected a new epoch", deadline.Sub(formerDeadline))
		}
		if status := p.holder.GetStatus().Failover; status.Lapses != 1 || status.Fallbacks != 0 {
			t.Errorf("got the status %+v, expected one lapse and no fallback", status)
		}
	})
}

// A saturated scheduler delays the idle standby by 30 ms at a time, and starves the busy holder.
func TestStarvedHolderKeepsLeaseOnSaturatedHost(t *testing.T) {
	t.Parallel()
	b := testbed.New(t, 5, placement.Timing{})
	holder, standby := b.AddServer("holder", enableFailover), b.AddServer("standby", enableFailover)
	held := holder.Hold(testbed.MakeVolume(1))
	standby.Acquire(testbed.MakeVolume(1))
	b.RunFor(6 * time.Second)
	holder.Host().Pause(false)
	for range 20 {
		standby.Host().Pause(false)
		b.RunFor(30 * time.Millisecond)
		standby.Host().Resume()
		b.RunFor(time.Millisecond)
	}
	holder.Host().Resume()
	b.RunFor(time.Second)
	var loss error
	if !held.IsHeld() {
		loss = errors.New("the holder has lost its lease")
	}
	testenv.ExpectFailure(t, 512, loss)
}

// Bug 1080. With some seeds, the monitor of the first standby reports it after the members have promised it the volume.
func TestFailoverPassesStandbyThatFailsWithHolder(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		first := p.standby
		p.waiting = p.AddServer("second", enableFailover).Acquire(p.held.Volume, func(claim *proposer.Claim) { claim.Rank = 1 })
		p.RunFor(time.Second)
		p.holder.Stop()
		first.Stop()
		p.expectTakeover(600 * time.Millisecond)
	})
}

// Bug 1080. The report of the first standby can also follow the members' first review of the free record.
func TestFailoverPassesStandbyThatFailsAfterHolder(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		first := p.standby
		p.waiting = p.AddServer("second", enableFailover).Acquire(p.held.Volume, func(claim *proposer.Claim) { claim.Rank = 1 })
		p.RunFor(time.Second)
		p.holder.Stop()
		p.RunFor(timing.BeaconPeriod + 20*time.Millisecond)
		first.Stop()
		p.expectTakeover(maxFailoverTime)
	})
}

func TestFailoverAfterCrashOfHolderAndMonitor(t *testing.T) {
	runFailoverPairs(t, func(p *failoverPair) {
		p.findMonitor().Stop()
		p.holder.Stop()
		var lateness error
		if delay := p.RunUntilTrue("the standby holds", p.Map.Timing.LeaseDuration+time.Second, p.waiting.IsHeld); delay > maxFailoverTime {
			lateness = fmt.Errorf("the takeover took %s, expected at most %s", delay, maxFailoverTime)
		}
		testenv.ExpectFailure(p.t, 1084, lateness)
	})
}
