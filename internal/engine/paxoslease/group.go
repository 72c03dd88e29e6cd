package paxoslease

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// GroupID is an owner's name for a set of its ballots in one cell that are renewed together (R10). A ballot
// only ever moves to a group with a higher ID.
type GroupID uint64

// MayMoveTo reports whether an acceptor moves a record of group g to target. A delayed request must not
// take a record out of the group in which its holder counts on it.
func (g GroupID) MayMoveTo(target GroupID) bool { return target >= g }

// GroupRecord is one instance of a group at an acceptor. A record that is attached to it is live at least
// until Expiry. It leaves only by a release, a higher ballot of its owner or a move, and in the last two
// cases keeps the expiry. An instance that has expired is never renewed: its records may have been replaced.
type GroupRecord struct {
	// Instance is higher than that of every earlier GroupRecord of the acceptor's incarnation.
	Instance uint64
	Expiry   clock.Instant
}

// Renew has the effect of one renewal (R5) of each attached record. It returns false if the instance has expired.
func (g *GroupRecord) Renew(expiry, now clock.Instant) bool {
	if now >= g.Expiry {
		return false
	}
	g.Expiry = max(g.Expiry, expiry)
	return true
}

// GroupSupport is an owner's knowledge of a group's instances. The owner also keeps, for each ballot, the
// members that have reported it attached to the instance that is named here.
type GroupSupport struct {
	instances [MaxMembers]uint64
	until     MemberInstants
}

// GetInstance returns member's instance, or 0 if none is known.
func (s *GroupSupport) GetInstance(member int) uint64 { return s.instances[member] }

// SetInstance discards member's support. The caller must remove member from the attachments of all ballots.
// It must be called with 0 when the member's incarnation changes.
func (s *GroupSupport) SetInstance(member int, instance uint64) {
	s.instances[member] = instance
	s.until[member] = 0
}

// Add counts member's acceptance of a request sent at sentAt, with hold = min(D, h) (R2). It returns
// false, and counts nothing, if the acceptance is for another instance.
func (s *GroupSupport) Add(member int, instance uint64, sentAt clock.Instant, hold time.Duration) bool {
	if instance != s.instances[member] {
		return false
	}
	s.until[member] = max(s.until[member], ComputeSupport(sentAt, hold))
	return true
}

// GetUntil returns the end of member's support.
func (s *GroupSupport) GetUntil(member int) clock.Instant { return s.until[member] }

// ComputeDeadline returns the latest instant that a majority supports for a ballot that is attached at
// the given members, or 0 (R2).
func (s *GroupSupport) ComputeDeadline(quorum Quorum, attached MemberSet) clock.Instant {
	until := s.until
	for member := range until {
		if !attached.Has(member) {
			until[member] = 0
		}
	}
	return quorum.FindLatest(&until)
}
