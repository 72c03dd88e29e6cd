package paxoslease

import (
	"math/bits"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// MaxMembers is the size of the largest cell: two disjoint member sets of five, while joint.
const MaxMembers = 10

// MemberSet is a set of indexes into a cell's member list. Counting by set, not by
// message, makes duplicated replies harmless.
type MemberSet uint16

// Add inserts member.
func (s *MemberSet) Add(member int) { *s |= 1 << member }

// Remove deletes member.
func (s *MemberSet) Remove(member int) { *s &^= 1 << member }

// Has reports whether member is in the set.
func (s MemberSet) Has(member int) bool { return s&(1<<member) != 0 }

// MemberInstants holds one instant per member index.
type MemberInstants [MaxMembers]clock.Instant

// Quorum is a cell's configuration. A joint cell needs a majority of both sets (R2, C2).
type Quorum struct {
	Members MemberSet
	// NextMembers is empty unless the cell is joint.
	NextMembers MemberSet
}

// HasMajority reports whether members contains a majority of each member set.
func (q Quorum) HasMajority(members MemberSet) bool {
	return isMajority(members, q.Members) && (q.NextMembers == 0 || isMajority(members, q.NextMembers))
}

// SelectOldSet returns the quorum whose members must know a generation for a grant (G3).
func (q Quorum) SelectOldSet() Quorum { return Quorum{Members: q.Members} }

// IsBlockedBy reports whether no majority is possible without members.
func (q Quorum) IsBlockedBy(members MemberSet) bool { return !q.HasMajority(^members) }

// FindLatest returns the latest instant that a majority's instants reach, or 0.
func (q Quorum) FindLatest(instants *MemberInstants) clock.Instant {
	memberCount := bits.Len16(uint16(q.Members | q.NextMembers))
	var latest clock.Instant
	for _, candidate := range instants[:memberCount] {
		if candidate <= latest {
			continue
		}
		var members MemberSet
		for member, instant := range instants[:memberCount] {
			if instant >= candidate {
				members.Add(member)
			}
		}
		if q.HasMajority(members) {
			latest = candidate
		}
	}
	return latest
}

// FindEarliest returns the earliest instant by which a majority's instants have passed.
func (q Quorum) FindEarliest(instants *MemberInstants) clock.Instant {
	var mirrored MemberInstants
	for member, instant := range instants {
		mirrored[member] = clock.Never - instant
	}
	return clock.Never - q.FindLatest(&mirrored)
}

func isMajority(members, of MemberSet) bool {
	return 2*bits.OnesCount16(uint16(members&of)) > bits.OnesCount16(uint16(of))
}
