package proposer

import (
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// MaxVolumes bounds the volumes that one proposer claims.
	MaxVolumes = 1 << 24
	// MaxClaimsPerVolume bounds one proposer's concurrent claims for one volume.
	MaxClaimsPerVolume = 64
	// MaxMinToken is the highest Claim.MinToken that is always honoured. A higher one is honoured only if the
	// volume's counter has reached it, so that a wrong value cannot exhaust the counters.
	MaxMinToken = 9_000_000_000_000_000
)

// Acquire starts claim. Claims for one volume are served one at a time, in order.
func (p *Proposer) Acquire(now clock.Instant, claim *Claim) {
	if claim.deadline.IsInvalidated() {
		claim.Listener.OnEnded(now, claim, EndCancelled)
		return
	}
	if p.isClosing {
		claim.Listener.OnEnded(now, claim, EndStopped)
		return
	}
	if a := &p.adoption; len(a.laterMaps) > 0 && int(claim.Volume.Cell) >= len(p.sessions.Map().Cells) {
		a.laterClaims = append(a.laterClaims, claim)
		return
	}
	if claim.Replica != nil {
		claim.MinToken = max(claim.MinToken, claim.Replica.GetMinToken())
		claim.Try = claim.Try && !claim.Replica.IsForced
	}
	var v *volume
	if !p.config.Endpoint.IsReadOnly() && claim.MinToken < paxoslease.MaxCounter {
		v = p.findOrAddVolume(claim.Volume)
	}
	if v == nil {
		claim.Listener.OnEnded(now, claim, EndRefused)
		return
	}
	link := &v.claim
	claimCount := 0
	hasRival := false
	for ; *link != nil; link = &(*link).next {
		claimCount++
		hasRival = hasRival || !(*link).deadline.IsInvalidated()
	}
	switch {
	case hasRival && claim.Try:
		claim.Listener.OnEnded(now, claim, EndHeldElsewhere)
	case claimCount >= MaxClaimsPerVolume:
		claim.Listener.OnEnded(now, claim, EndRefused)
	default:
		*link = claim
		claim.volume = v
		p.claimCount++
		if claimCount == 0 {
			p.beginClaim(now, v)
		}
	}
}

// Release ends claim. If it holds the lease, the lease is released; otherwise it is cancelled.
func (p *Proposer) Release(now clock.Instant, claim *Claim) {
	switch v := claim.volume; {
	case v == nil:
	case v.claim != claim:
		p.removeClaim(now, claim, EndCancelled)
	case v.state == stateHolding:
		p.endTerm(now, v, claim.successor)
	default:
		p.failClaim(now, v, EndCancelled)
	}
}

// Cancel ends claim unless it has been granted. It may precede Acquire, which then ends the claim.
func (p *Proposer) Cancel(now clock.Instant, claim *Claim) {
	if claim.Token() == 0 {
		claim.Invalidate()
		p.Release(now, claim)
	}
}

// Abandon stops renewing claim's term, which then ends at its deadline. It cancels a claim that
// has not been granted.
func (p *Proposer) Abandon(now clock.Instant, claim *Claim) {
	p.Cancel(now, claim)
	claim.isAbandoned = true
	if claim.volume != nil {
		p.checkTerm(now, claim.volume)
	}
}

// beginClaim serves the first claim of an idle volume, if it has one.
func (p *Proposer) beginClaim(now clock.Instant, v *volume) {
	switch {
	case v.claim == nil:
		p.freeVolumeIfUnused(v)
	case !p.hasKeepAliveLapsed:
		if v.claim.Try {
			v.claim.tryUntil = now.Add(timing.TryTimeout + 4*v.cell.ComputeRoundTrip())
		}
		p.timers.Stop(&v.timer)
		p.becomeWaiting(now, v, v.isDemotionInherited && now < v.demotedUntil)
	case v.claim.Try:
		p.failClaim(now, v, EndUnavailable)
	}
}

// failClaim ends the first claim of v, which has not been granted.
func (p *Proposer) failClaim(now clock.Instant, v *volume, reason EndReason) {
	p.withdraw(now, v)
	p.removeClaim(now, v.claim, reason)
	p.beginClaim(now, v)
}

func (p *Proposer) removeClaim(now clock.Instant, claim *Claim, reason EndReason) {
	link := &claim.volume.claim
	for *link != claim {
		link = &(*link).next
	}
	*link = claim.next
	claim.next = nil
	claim.volume = nil
	p.claimCount--
	claim.Listener.OnEnded(now, claim, reason)
}

// findOrAddVolume returns nil if ref names no cell, or the proposer has MaxVolumes.
func (p *Proposer) findOrAddVolume(ref placement.VolumeRef) *volume {
	if v := p.volumes.Find(ref.Key); v != nil {
		return v
	}
	if int(ref.Cell) >= len(p.sessions.Map().Cells) || p.volumes.Len() >= MaxVolumes {
		return nil
	}
	c := p.findOrAddCell(p.sessions.Map().FindCell(ref))
	v := &volume{key: ref.Key, cell: c, passNumber: p.passes.lastNumber}
	v.ballot.Handle = p.volumes.Add(v)
	v.timer.Value = v.getHandle()
	p.sessions.AddUses(c.Cell, 1)
	return v
}

func (p *Proposer) freeVolumeIfUnused(v *volume) {
	// A volume with a counter of its own keeps it, and also its handle, with which no other may repeat that counter.
	if v.claim == nil && v.release == nil && v.endedTerm == nil && v.state == stateIdle && v.ownCounter <= p.counters.highest {
		if v.demotedUntil != 0 {
			p.timers.Set(&v.timer, v.demotedUntil)
			return
		}
		p.volumes.Remove(v)
		p.sessions.AddUses(v.cell.Cell, -1)
	}
}
