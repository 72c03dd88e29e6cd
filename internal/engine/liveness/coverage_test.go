package liveness

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const hold = 10 * time.Second

func newSupport() Support {
	return Support{Quorum: paxoslease.Quorum{Members: 0b111}, Attached: 0b111, Group: &paxoslease.GroupSupport{}, Coverage: &Coverage{}}
}

func (f *fixture) accept(s Support, coverage wire.Coverage, sentAt clock.Instant, members ...int) {
	for _, member := range members {
		s.Group.Add(member, 0, sentAt, hold)
		f.AddAcceptance(s.Coverage, member, &wire.Header{Coverage: coverage, SentAt: sentAt}, hold)
	}
}

func (f *fixture) requireDeadline(s Support, expected clock.Instant) {
	f.t.Helper()
	if validity := f.ComputeValidity(s); validity.GetDeadline() != expected {
		f.t.Fatalf("the validity %+v has the deadline %d, expected %d", validity, validity.GetDeadline(), expected)
	}
}

func TestValidityNeedsMajorityThatCoversLastLapse(t *testing.T) {
	f, s := newFixture(t), newSupport()
	f.accept(s, wire.CoverageMonitored, f.GetLease().lastLapse-1, 0, 1, 2)
	f.accept(s, wire.CoverageIsolated, f.now, 1)
	f.accept(s, wire.CoverageMonitored, f.now, 0)
	f.requireDeadline(s, 0)
	f.accept(s, wire.CoverageMonitored, f.now, 2)
	f.requireDeadline(s, f.GetLease().GetDeadline())
	s.Attached = 0b011
	f.requireDeadline(s, 0)
}

func TestJointCellNeedsCoverageInBothSets(t *testing.T) {
	f, s := newFixture(t), newSupport()
	s.Quorum.NextMembers, s.Attached = 0b1110, 0b1111
	f.accept(s, wire.CoverageMonitored, f.now, 0, 1)
	f.accept(s, wire.CoverageIsolated, f.now, 2, 3)
	f.requireDeadline(s, 0)
	f.accept(s, wire.CoverageMonitored, f.now, 3)
	f.requireDeadline(s, f.GetLease().GetDeadline())
}

func TestFallbackShowsCoverageOnlyUntilHorizon(t *testing.T) {
	f, s := newFixture(t), newSupport()
	f.isMonitorDown = true
	f.runUntilState(StateFallback, time.Second)
	sentAt := f.now
	f.accept(s, wire.CoverageFallback, sentAt, 0, 1)
	supportEnd := paxoslease.ComputeSupport(sentAt, hold)
	f.requireDeadline(s, f.horizon)
	for f.horizon < supportEnd {
		if f.requireDeadline(s, f.horizon); f.horizon.Sub(f.now) > max(timeout, f.now.Sub(f.enteredAt)/3)+timing.HorizonStep {
			t.Fatalf("the horizon is %s ahead after a fallback of %s", f.horizon.Sub(f.now), f.now.Sub(f.enteredAt))
		}
		f.runFor(timing.BeaconPeriod)
	}
	f.runFor(3 * hold)
	f.requireDeadline(s, supportEnd)
}

// An acceptor of an earlier release echoes no coverage, and never expires records early.
func TestEarlierReleaseGivesPlainTerm(t *testing.T) {
	f, s := newFixture(t), newSupport()
	f.accept(s, wire.CoveragePlain, f.now, 0)
	f.accept(s, wire.CoverageMonitored, f.now, 1)
	f.requireDeadline(s, f.GetLease().GetDeadline())
	f.accept(s, wire.CoveragePlain, f.now, 2)
	s.Coverage.Revoke(f.now)
	f.requireDeadline(s, paxoslease.ComputeSupport(f.now, hold))
}

func TestMergeKeepsDeadlineOfEndedLease(t *testing.T) {
	ended, current := &Lease{epoch: 1}, &Lease{epoch: 2}
	ended.deadline.Store(100)
	current.deadline.Store(300)
	for _, testCase := range []struct{ first, second, expected Validity }{
		{Validity{}, Validity{Limit: 900, Lease: current}, Validity{Limit: 900, Lease: current}},
		{Validity{FixedUntil: 50, Limit: 800, Lease: current}, Validity{Limit: 900, Lease: current}, Validity{FixedUntil: 50, Limit: 900, Lease: current}},
		{Validity{Limit: 900, Lease: ended}, Validity{Limit: 200, Lease: current}, Validity{FixedUntil: 100, Limit: 200, Lease: current}},
	} {
		if forward, backward := testCase.first.Merge(testCase.second), testCase.second.Merge(testCase.first); forward != testCase.expected || backward != forward {
			t.Errorf("merging %+v and %+v gives %+v and %+v, expected %+v", testCase.first, testCase.second, forward, backward, testCase.expected)
		}
	}
}
