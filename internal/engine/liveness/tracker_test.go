package liveness

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const millisecond = time.Millisecond

func TestDisabledTrackerSendsNothing(t *testing.T) {
	tracker := NewTracker(Config{})
	if tracker.Advance(1) != clock.Never || tracker.SelectCoverage(1) != wire.CoveragePlain || tracker.GetStatus(1) != (Status{}) {
		t.Errorf("expected no timer, plain requests and an empty status, got %+v", tracker.GetStatus(1))
	}
}

func TestMonitoredOwnerSendsOnlyPeriodicBeacons(t *testing.T) {
	f := newFixture(t)
	f.requireCoverage(wire.CoverageMonitored)
	expected := paxoslease.ComputeSupport(f.getLastSent().SentAt, timeout)
	if len(f.sent) != 11 || f.probeCount != 0 || f.GetLease().GetEpoch() != 1 || f.GetLease().GetDeadline() != expected {
		t.Errorf("got %d beacons, %d probes and the lease %+v, expected 11, 0 and the deadline %d", len(f.sent), f.probeCount, f.GetLease(), expected)
	}
}

func TestBeaconsAlignWithMonitorClock(t *testing.T) {
	f := newFixture(t)
	f.replyTemplate.Counter = 30_000 // The monitor's clock is 30 ms ahead.
	f.runFor(time.Second)
	for index, beacon := range f.sent[1:] {
		if interval := beacon.SentAt.Sub(f.sent[index].SentAt); interval > timing.BeaconPeriod {
			t.Errorf("beacon %d follows after %s", index+1, interval)
		}
	}
	if phase := time.Duration(f.getLastSent().SentAt) % timing.BeaconPeriod; phase != 70*millisecond {
		t.Errorf("the beacons leave at phase %s, expected 70ms", phase)
	}
}

func TestUnansweredBeaconsRepeatOnAlternatingPorts(t *testing.T) {
	f := newFixture(t)
	f.isMonitorDown = true
	first := len(f.sent)
	f.runFor(190 * millisecond)
	for index, expected := range []transport.Class{transport.ClassRenewal, transport.ClassAcquisition, transport.ClassRenewal} {
		beacon := f.sent[first+index]
		if delay := beacon.SentAt.Sub(f.sent[first].SentAt); beacon.Class != expected || delay != time.Duration(index)*timing.RepeatInterval {
			t.Errorf("beacon %d has class %d and leaves after %s", index, beacon.Class, delay)
		}
	}
}

func TestRiskEndsWithoutFallbackIfMonitorAnswersFirst(t *testing.T) {
	f := newFixture(t)
	f.isMonitorDown, f.areAcceptorsDown = true, true
	if delay := f.runUntilState(StateAtRisk, time.Second); delay != timing.BeaconPeriod+timeout/3 || f.probeCount != 1 {
		t.Errorf("the risk began after %s with %d probes, expected 250ms and 1", delay, f.probeCount)
	}
	f.requireCoverage(wire.CoverageMonitored)
	f.isMonitorDown = false
	f.runUntilState(StateMonitored, timing.RepeatInterval)
	if status := f.GetStatus(f.now); status.Fallbacks+status.Lapses != 0 {
		t.Errorf("expected no fallback and no lapse; status: %+v", status)
	}
}

func TestOnlyNewReplyFromAnotherRackBeginsFallback(t *testing.T) {
	f := newFixture(t)
	f.isMonitorDown, f.areAcceptorsDown = true, true
	f.runUntilState(StateAtRisk, time.Second)
	f.deliverAcceptorReply(ownLocation, f.now)
	f.deliverAcceptorReply("r1", f.now.Add(-time.Second))
	f.requireState(StateAtRisk)
	restoreCount := f.restoreCount
	f.deliverAcceptorReply("r1", f.now)
	f.requireState(StateFallback)
	f.requireCoverage(wire.CoverageFallback)
	if f.restoreCount != restoreCount+1 {
		t.Error("the fallback has not renewed the groups")
	}
}

func TestIsolationIsAnnouncedWhenItBeginsAndEnds(t *testing.T) {
	f := newFixture(t)
	f.isMonitorDown, f.areAcceptorsDown = true, true
	f.runFor(f.GetLease().GetDeadline().Sub(f.now) + millisecond)
	f.requireCoverage(wire.CoverageIsolated)
	isolated := f.getLastSent()
	if isolated.Coverage != wire.CoverageIsolated || isolated.SentAt < f.GetLease().GetDeadline() {
		t.Fatalf("the beacon at the start of the lapse is %+v", isolated.Header)
	}
	f.runFor(10 * millisecond)
	arrivedAt := f.now
	f.deliverReply(isolated)
	f.runFor(millisecond)
	if lease := f.GetLease(); lease.epoch != 2 || lease.lastLapse != arrivedAt || f.GetStatus(f.now).Lapses != 1 {
		t.Errorf("the lease is %+v, expected epoch 2 after one lapse until %d", lease, arrivedAt)
	}
	if beacon := f.getLastSent(); beacon.Coverage == wire.CoverageIsolated || beacon.SentAt != arrivedAt {
		t.Errorf("the beacon at the end of the lapse is %+v", beacon.Header)
	}
}

func TestReportedLapseEndsLeaseThatSeemsUnbroken(t *testing.T) {
	f := newFixture(t)
	former := f.GetLease()
	f.replyTemplate.Value = uint64(former.GetDeadline())
	f.runFor(timing.BeaconPeriod)
	if lease := f.GetLease(); lease == former || former.GetDeadline() > f.now || uint64(lease.lastLapse) != f.replyTemplate.Value {
		t.Errorf("the leases are %+v and %+v at %d, expected a new one after the reported lapse", former, lease, f.now)
	}
}

func TestFallbackEndsWithRevocationAfterHorizon(t *testing.T) {
	f := newFixture(t)
	f.isMonitorDown = true
	f.runUntilState(StateFallback, time.Second)
	f.runFor(700 * millisecond)
	if timeLeft := f.horizon.Sub(f.now); timeLeft < timeout-timing.BeaconPeriod {
		t.Errorf("the horizon is only %s ahead", timeLeft)
	}
	f.isMonitorDown = false
	if delay := f.runUntilState(StateMonitored, 2*time.Second); delay < timeout-timing.BeaconPeriod || len(f.revokedAt) != 1 || f.revokedAt[0] < f.horizon {
		t.Errorf("the fallback ended after %s with revocations at %v and the horizon %d", delay, f.revokedAt, f.horizon)
	}
	f.requireCoverage(wire.CoverageRevoking)
}

func TestChangeOfMonitorLeavesGap(t *testing.T) {
	for name, testCase := range map[string]struct {
		injectFault        func(*fixture)
		minDelay, maxDelay time.Duration
	}{
		"only acceptors answer": {func(f *fixture) { f.isMonitorDown = true }, time.Second, 1400 * millisecond},
		"nobody answers":        {func(f *fixture) { f.isMonitorDown, f.areAcceptorsDown = true, true }, 10 * time.Second, 10300 * millisecond},
		"new map":               {func(f *fixture) { f.adoptMap(buildMap(f.t, 5)) }, timeout + timing.HorizonStep, timeout + timing.HorizonStep + timing.BeaconPeriod},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			start, former := f.now, f.beacons.monitor
			testCase.injectFault(f)
			for f.beacons.monitor == former && f.now.Sub(start) <= testCase.maxDelay {
				f.runFor(millisecond)
			}
			lastBeacon, deregistration := f.sent[len(f.sent)-2], f.getLastSent()
			if delay := f.now.Sub(start); delay < testCase.minDelay || delay > testCase.maxDelay || deregistration.entry.Duration != 0 {
				t.Errorf("the monitor changed after %s with %q", delay, &deregistration.entry)
			}
			deadline := f.GetLease().GetDeadline()
			f.deliverReply(lastBeacon)
			for f.getLastSent().entry.Kind != wire.KindBeacon {
				f.runFor(millisecond)
			}
			if gap := f.getLastSent().SentAt.Sub(lastBeacon.SentAt); gap < timeout || (f.isMonitorDown && f.GetLease().GetDeadline() != deadline) {
				t.Errorf("the gap is %s, and the former monitor has moved the deadline by %s", gap, f.GetLease().GetDeadline().Sub(deadline))
			}
		})
	}
}

// delayBeacon lets the next periodic beacon leave delay after its time.
func (f *fixture) delayBeacon(delay time.Duration) {
	f.pause(f.beacons.dueAt.Add(delay).Sub(f.now))
	f.runFor(millisecond)
}

func TestIsolatedPausesBeginNoHoldDown(t *testing.T) {
	f := newFixture(t)
	for range 20 {
		f.pause(300 * millisecond)
		f.runFor(4 * time.Second)
	}
	if status := f.GetStatus(f.now); status.State != StateMonitored || status.HoldDowns != 0 || f.getLastSent().entry.Duration != timeout {
		t.Errorf("the status is %+v and the timeout %s, expected no hold-down and %s", status, f.getLastSent().entry.Duration, timeout)
	}
}

func TestTimeoutFollowsDelays(t *testing.T) {
	for name, testCase := range map[string]struct {
		delays          []time.Duration
		expectedTimeout time.Duration
		expectedState   State
	}{
		"on time":          {[]time.Duration{timing.MaxBeaconDelay}, timeout, StateMonitored},
		"one pause":        {[]time.Duration{300 * millisecond}, timeout + 300*millisecond, StateMonitored},
		"two late beacons": {[]time.Duration{30 * millisecond, 30 * millisecond}, timing.StarvationPeriod - timing.BeaconPeriod, StateHoldDown},
		"a rising delay":   {[]time.Duration{30 * millisecond, 30 * millisecond, time.Second}, timeout + delayFactor*time.Second, StateHoldDown},
		"beyond the limit": {[]time.Duration{30 * millisecond, 30 * millisecond, 2 * time.Second}, timing.MaxFailoverTimeout, StateHoldDown},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, delay := range testCase.delays {
				f.delayBeacon(delay)
			}
			beacon, status := f.getLastSent().entry, f.GetStatus(f.now)
			if beacon.Duration != testCase.expectedTimeout || status.State != testCase.expectedState {
				t.Errorf("the timeout is %s in state %s, expected %s in %s", beacon.Duration, status.State, testCase.expectedTimeout, testCase.expectedState)
			}
			f.runFor(testCase.expectedTimeout)
			beacon, status = f.getLastSent().entry, f.GetStatus(f.now)
			if beacon.Duration != timeout || beacon.Flags != 0 || status.State != StateMonitored || status.Fallbacks+status.Lapses != 0 {
				t.Errorf("the last beacon is %q and the status %+v, expected the failover timeout, no fallback and no lapse", &beacon, status)
			}
		})
	}
}

func TestHorizonStaysAheadBetweenRareBeacons(t *testing.T) {
	f := newFixture(t)
	f.delayBeacon(30 * millisecond)
	f.isMonitorDown = true
	f.delayBeacon(2 * time.Second)
	f.runUntilState(StateFallback, time.Second)
	for range 5 * time.Second / millisecond {
		if f.runFor(millisecond); f.horizon.Sub(f.now) < timeout-2*millisecond {
			t.Fatalf("the horizon is %s ahead, expected %s", f.horizon.Sub(f.now), timeout)
		}
	}
}

func TestLastingLatenessShedsBeacons(t *testing.T) {
	f := newFixture(t)
	start, first := f.now, len(f.sent)
	for f.now.Sub(start) < 10*time.Second {
		f.delayBeacon(2 * timing.MaxBeaconDelay)
	}
	if count, status := len(f.sent)-first, f.GetStatus(f.now); count > 25 || status.HoldDowns != 1 || status.Fallbacks+status.Lapses != 0 {
		t.Errorf("got %d beacons and the status %+v, expected at most 25 in one hold-down", count, status)
	}
	f.runFor(timing.StarvationPeriod)
	for index, beacon := range f.sent[first+1:] {
		former := f.sent[first+index]
		maxInterval := timing.BeaconPeriod + 2*timing.MaxBeaconDelay
		if former.entry.Flags.Has(wire.FlagHeldDown) {
			maxInterval += former.entry.Duration / 3
		}
		if beacon.SentAt.Sub(former.SentAt) > maxInterval || beacon.SentAt.Add(beacon.entry.Duration) < former.SentAt.Add(former.entry.Duration) {
			t.Errorf("the beacon %q follows %q after %s", &beacon.entry, &former.entry, beacon.SentAt.Sub(former.SentAt))
		}
	}
}

func TestLateBeaconIsFlagged(t *testing.T) {
	f := newFixture(t)
	for _, delay := range []time.Duration{timing.MaxBeaconDelay, timing.MaxBeaconDelay + millisecond} {
		f.delayBeacon(delay)
		if isLate := f.getLastSent().entry.Flags.Has(wire.FlagLate); isLate != (delay > timing.MaxBeaconDelay) {
			t.Errorf("FlagLate is %t after a delay of %s", isLate, delay)
		}
	}
}

func TestOnlyIdleOwnerDeregisters(t *testing.T) {
	f := newFixture(t)
	f.Pause(f.now)
	if f.getLastSent().entry.Kind != wire.KindBeacon {
		t.Error("an owner whose application hangs has deregistered")
	}
	f.Deregister(f.now)
	f.pause(time.Minute)
	if status := f.GetStatus(f.now); f.getLastSent().entry.Kind != wire.KindDeregister || status.State != StateIdle {
		t.Errorf("expected a deregistration and an idle owner; status: %+v", status)
	}
	f.runFor(time.Second)
	if status := f.GetStatus(f.now); status.State != StateMonitored || status.Lapses+status.Fallbacks != 0 {
		t.Errorf("expected a monitored owner without lapses; status: %+v", status)
	}
}
