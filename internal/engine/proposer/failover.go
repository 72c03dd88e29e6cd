package proposer

import (
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/session"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// FailoverConfig describes a proposer's fast failover. Its functions may be nil, and must not call the proposer.
type FailoverConfig struct {
	// Timeout is the failover timeout, or 0 for plain terms.
	Timeout time.Duration
	// Claim.Deadline is max(fixedUntil, min(limit, deadline)) for the latest arguments of OnValidity and OnLiveness.
	// Both are called before the claim shows the change.
	OnValidity func(claim *Claim, fixedUntil, limit clock.Instant)
	OnLiveness func(deadline clock.Instant)
	// OnSuspended is called when the proposer notices a suspension, which began at claim.Deadline.
	OnSuspended func(claim *Claim)
	OnResumed   func(now clock.Instant, claim *Claim)
	// OnLivenessChanged is called after the result of Proposer.GetLiveness has changed.
	OnLivenessChanged func()
}

// Liveness is the part of the terms' deadlines that they share.
type Liveness struct {
	// Epoch names the liveness lease, and rises after each lapse. It is 0 before the first lease.
	Epoch uint64
	// Deadline is when that lease ends unless it is renewed.
	Deadline clock.Instant
	// Revision rises whenever a term resumes, or its validity changes other than by a later limit.
	Revision uint64
}

// failover connects the liveness.Tracker to the terms. It implements liveness.Listener.
type failover struct {
	FailoverConfig
	proposer *Proposer
	tracker  *liveness.Tracker
	revision atomic.Uint64
	// published is the result of GetLiveness at the last OnLivenessChanged.
	published Liveness
}

// GetLiveness is safe for concurrent use.
func (p *Proposer) GetLiveness() Liveness {
	lease := p.failover.tracker.GetLease()
	return Liveness{Epoch: lease.GetEpoch(), Deadline: lease.GetDeadline(), Revision: p.failover.revision.Load()}
}

func (f *failover) start(p *Proposer) {
	f.FailoverConfig, f.proposer = p.config.Failover, p
	sessions := &p.config.Sessions
	f.tracker = liveness.NewTracker(liveness.Config{
		Timeout: f.Timeout, Endpoint: p.config.Endpoint, Map: sessions.Map, Location: sessions.Location, Seed: sessions.Seed, Listener: f,
	})
}

func (f *failover) completeRenewerConfig(config *session.RenewerConfig) {
	p := f.proposer
	config.OnSuspended = func(handle uint32) {
		if f.OnSuspended != nil {
			f.OnSuspended(p.volumes.FindByHandle(handle).claim)
		}
	}
	config.OnResumed = func(now clock.Instant, handle uint32) {
		v := p.volumes.FindByHandle(handle)
		p.sendGeneration(now, v, allIndexes)
		if f.OnResumed != nil {
			f.OnResumed(now, v.claim)
		}
	}
	if f.OnValidity != nil {
		config.OnValidity = func(handle uint32, validity liveness.Validity) {
			f.reportValidity(p.volumes.FindByHandle(handle).claim, validity, f.tracker.GetLease())
		}
	}
}

// reportValidity calls OnValidity. Only the lease current, which may be nil, can still be extended.
func (f *failover) reportValidity(claim *Claim, validity liveness.Validity, current *liveness.Lease) {
	if validity.Lease == current {
		f.OnValidity(claim, validity.FixedUntil, validity.Limit)
	} else {
		f.OnValidity(claim, validity.GetDeadline(), 0)
	}
}

// advance sends beacons while the server has volumes. If its application hangs, the monitor must report it.
func (f *failover) advance(now clock.Instant) clock.Instant {
	switch p := f.proposer; {
	case !f.tracker.IsEnabled():
	case !p.sessions.IsInUse(), p.isClosing && p.heldCount == 0:
		f.tracker.Deregister(now)
	case p.hasKeepAliveLapsed:
		f.tracker.Pause(now)
	default:
		p.renewer.ExpireDue(now)
		return f.tracker.Advance(now)
	}
	return clock.Never
}

func (f *failover) publishRevision() {
	if f.OnLivenessChanged == nil {
		return
	}
	f.revision.Store(f.proposer.renewer.ValidityRevision)
	if current := f.proposer.GetLiveness(); current != f.published {
		f.published = current
		f.OnLivenessChanged()
	}
}

func (f *failover) OnLeaseEnded(clock.Instant) {
	if f.OnValidity == nil {
		return
	}
	for v := range f.proposer.volumes.All {
		if v.state == stateHolding {
			f.reportValidity(v.claim, v.claim.GetValidity(), nil)
		}
	}
}

func (f *failover) OnLeaseDeadline(deadline clock.Instant) {
	if f.OnLiveness != nil {
		f.OnLiveness(deadline)
	}
}

func (f *failover) UpdateValidity(now clock.Instant) { f.proposer.renewer.UpdateValidity(now) }
func (f *failover) RestoreCoverage()                 { f.proposer.renewer.RestoreCoverage() }
func (f *failover) RevokeCoverage(now clock.Instant) { f.proposer.renewer.RevokeCoverage(now) }
func (f *failover) ProbeAcceptors(now clock.Instant) {
	f.proposer.sessions.ProbeAcceptors(now, f.tracker.IsEvidenceOfReach)
}
func (f *failover) HasLocalMajority() bool   { return f.proposer.sessions.HasLocalMajority() }
func (f *failover) OnReported()              { f.proposer.renewer.OnReported() }
func (f *failover) CountSuspensions() uint64 { return f.proposer.renewer.Counters.Suspensions }
