package liveness

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Coverage holds, for the current instances of one group, the latest lapse that each member's acceptances cover (F4).
type Coverage struct {
	until paxoslease.MemberInstants
	// plain holds the members that have accepted a plain request since the last revocation, and irrevocable those
	// of them whose release has no early expiry.
	plain, irrevocable paxoslease.MemberSet
}

// Forget discards the coverage of member, whose instance is gone.
func (c *Coverage) Forget(member int) {
	c.until[member] = 0
	c.plain.Remove(member)
	c.irrevocable.Remove(member)
}

// Revoke limits the coverage of all acceptances so far to instant (F12).
func (c *Coverage) Revoke(instant clock.Instant) {
	c.plain = c.irrevocable
	for member := range c.until {
		if !c.irrevocable.Has(member) {
			c.until[member] = min(c.until[member], instant)
		}
	}
}

// AddAcceptance counts an acceptance for hold in a reply with header, and reports whether it has raised c.
func (t *Tracker) AddAcceptance(c *Coverage, member int, header *wire.Header, hold time.Duration) bool {
	until := header.ComputeCoverage(paxoslease.DivideByDrift(hold))
	switch {
	case header.Coverage == wire.CoveragePlain:
		c.plain.Add(member)
		c.irrevocable.Add(member)
	case header.SentAt <= t.revokedAt: // F12: the reply is late, and an earlier revocation than the last may have followed its request.
		until = min(until, header.SentAt)
	case header.Coverage.IsPlain():
		c.plain.Add(member)
	}
	if until <= c.until[member] {
		return false
	}
	c.until[member] = until
	return true
}

// Support is what the members of a cell have acknowledged for the terms that are attached at the same ones.
type Support struct {
	Quorum   paxoslease.Quorum
	Attached paxoslease.MemberSet
	Group    *paxoslease.GroupSupport
	Coverage *Coverage
}

// ComputeCoveredUntil returns the latest instant that one majority both supports and covers by plain requests, or 0.
func (s Support) ComputeCoveredUntil() clock.Instant { return s.computeFixedUntil(clock.Never) }

// computeFixedUntil is ComputeCoveredUntil without the revocable coverage after horizon.
func (s Support) computeFixedUntil(horizon clock.Instant) clock.Instant {
	var until paxoslease.MemberInstants
	for member, coveredUntil := range s.Coverage.until {
		if !s.Coverage.irrevocable.Has(member) {
			coveredUntil = min(coveredUntil, horizon)
		}
		if (s.Attached & s.Coverage.plain).Has(member) {
			until[member] = min(coveredUntil, s.Group.GetUntil(member))
		}
	}
	return s.Quorum.FindLatest(&until)
}

// ComputeValidity implements F6.
func (t *Tracker) ComputeValidity(s Support) Validity {
	var validity Validity
	if s.Coverage.plain != 0 {
		validity.FixedUntil = s.computeFixedUntil(t.horizon)
	}
	lease := t.GetLease()
	var covering paxoslease.MemberSet
	for member, coveredUntil := range s.Coverage.until {
		if coveredUntil >= lease.lastLapse {
			covering.Add(member)
		}
	}
	if limit := s.Group.ComputeDeadline(s.Quorum, s.Attached&covering); limit != 0 {
		validity.Limit, validity.Lease = limit, lease
	}
	return validity
}
