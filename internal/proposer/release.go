package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// A release is retransmitted after a quarter of its age, within these bounds. Once it is
	// complete, the remaining members get it at the upper bound.
	minReleaseRetransmitInterval = 100 * time.Millisecond
	maxReleaseRetransmitInterval = time.Second
	// yieldDuration is how long a server that released a contended lease leaves it to the others, unless
	// it learns of a later term. It is below the second of P5, in case that news is lost.
	yieldDuration = 900 * time.Millisecond
	// After an uncontended release no acceptor reports a later term. The yield is shorter by more than
	// drift can make up, so that it ends before that of a successor that has released too.
	uncontendedYieldReduction = 100 * time.Millisecond
)

// release sends one ballot's release until every member has acknowledged it, or every record must
// have expired (R6). It is separate from the volume, which may start a new attempt meanwhile.
type release struct {
	key     placement.VolumeKey
	handle  uint32
	counter uint64
	cell    *cell
	// claim is nil if the ballot never won, or after OnReleaseComplete.
	claim    *Claim
	contacts []wire.Contact
	flags    wire.Flags

	acknowledged paxoslease.MemberSet
	isContended  bool
	sendCount    uint8
	startedAt    clock.Instant
	sentAt       clock.Instant
	timer        timer
	ticket       ticket
}

// beginRelease starts r for the ballot of v, whose Term must have ended.
func (e *Engine) beginRelease(now clock.Instant, v *volume, r *release) {
	e.counters.Releases++
	r.key, r.counter, r.cell, r.startedAt = v.key, v.term.Counter, v.cell, now
	r.isContended = len(r.contacts) > 0
	r.handle, r.timer.task = e.releases.Add(r), (*releaseTimeout)(r)
	if r.isContended {
		r.cell.releases.markUrgent()
	}
	r.timer.task.run(e, now)
}

// releaseTimeout is the task of release.timer.
type releaseTimeout release

func (t *releaseTimeout) run(e *Engine, now clock.Instant) {
	r := (*release)(t)
	expiry := r.startedAt.Add(paxoslease.MultiplyByDrift(e.clusterMap.Timing.MaxLeaseDuration))
	if now >= expiry {
		e.completeRelease(now, r)
		e.freeRelease(r)
		return
	}
	r.cell.releases.enqueue(&r.ticket, (*releaseStart)(r))
	e.timers.set(&r.timer, expiry)
}

// releaseStart is the task of a release's ticket in the cell's release limiter.
type releaseStart release

func (t *releaseStart) run(e *Engine, now clock.Instant) {
	r := (*release)(t)
	request := wire.Entry{Kind: wire.KindRelease, Flags: r.flags, Key: r.key, Handle: r.handle, Counter: r.counter}
	interval := min(max(now.Sub(r.startedAt)/4, minReleaseRetransmitInterval), maxReleaseRetransmitInterval)
	isComplete := r.cell.quorum.HasMajority(r.acknowledged)
	if isComplete {
		interval = maxReleaseRetransmitInterval
	}
	// The notices go first, because each standby's request carries the release along.
	isDeferred := e.uplink.IsBusy(now) && (isComplete || r.cell.releases.queuedCount > 0 && now.Sub(r.startedAt) < yieldDuration)
	if !isDeferred && !r.cell.isBacklogged(now, r.sentAt, r.acknowledged) {
		members, fast := ^r.acknowledged, e.selectWideMembers(now, r.cell)
		if r.sentAt == 0 && r.cell.quorum.HasMajority(fast) {
			members = fast
		}
		r.sentAt, r.sendCount = now, r.sendCount+1
		class, isUrgent := selectRenewalClass(r.sendCount), !isComplete && len(r.contacts) > 0 && r.cell.affordsUrgency(now, &r.cell.releases)
		for member, p := range r.cell.members {
			if members.Has(member) {
				if request.Contacts = r.contacts; isComplete {
					request.Contacts = nil
				}
				if e.sendRequest(now, p, class, &request); isUrgent {
					p.acceptor.pacers[class].LimitWait(now)
				}
			}
		}
	}
	// Only a prompt retransmission holds a slot; otherwise a dead member would delay renewals.
	if interval > renewalRetransmitInterval {
		r.ticket.finish()
	}
	e.timers.setNoLaterThan(&r.timer, e.computeRetryInstant(now.Add(interval-minReleaseRetransmitInterval), minReleaseRetransmitInterval))
}

func (e *Engine) handleReleased(now clock.Instant, entry *wire.Entry) {
	r := e.releases.Find(entry.Handle)
	if r == nil || r.counter != entry.Counter {
		return
	}
	member := r.cell.findMember(e.sender)
	if member < 0 {
		return
	}
	r.acknowledged.Add(member)
	r.isContended = r.isContended || entry.Flags&wire.FlagContended != 0
	if r.cell.quorum.HasMajority(r.acknowledged) {
		if r.ticket.isInFlight {
			r.cell.releases.growWindow()
			r.ticket.finish()
		}
		e.completeRelease(now, r)
	}
	if r.acknowledged == r.cell.getAllMembers() {
		e.freeRelease(r)
	}
}

func (e *Engine) completeRelease(now clock.Instant, r *release) {
	claim := r.claim
	if claim == nil {
		return
	}
	r.claim = nil
	if v := e.volumes.Find(r.key); v != nil && !r.isContended && v.term.Counter == r.counter && now < v.yieldUntil {
		v.isReleaseUncontended, v.yieldUntil = true, v.yieldUntil.Add(-uncontendedYieldReduction)
		if v.endNeedlessYield(); v.state == stateWaiting {
			e.waitForTurn(now, v)
		}
	}
	claim.Listener.OnReleaseComplete(now, claim)
}

// endNeedlessYield ends the yield of a rank 0 claim if no other server is known to want the lease,
// and reports whether it did. Any other rank implies a candidate that may not have registered yet.
func (v *volume) endNeedlessYield() bool {
	isNeedless := v.isReleaseUncontended && v.claim != nil && v.claim.Rank == 0
	if isNeedless {
		v.yieldUntil = 0
	}
	return isNeedless
}

// updateYield applies the release of another server's term with token, and reports whether that has ended a yield.
func (v *volume) updateYield(now clock.Instant, token uint64) bool {
	switch {
	case now >= v.yieldUntil:
	case token > v.term.Counter:
		v.yieldUntil = 0
		return true
	case v.isReleaseUncontended:
		// The predecessor's release was delayed, and its yield must end first.
		v.isReleaseUncontended, v.yieldUntil = false, v.yieldUntil.Add(uncontendedYieldReduction)
	}
	return false
}

func (e *Engine) freeRelease(r *release) {
	r.ticket.finish()
	e.timers.stop(&r.timer)
	e.releases.Remove(r.handle)
}
