package session

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Cell is one configuration of a cell that the server uses.
type Cell struct {
	ID    placement.CellID
	Epoch uint64
	// MemberHash accompanies Epoch in requests (C1).
	MemberHash uint32
	// Members is in the order of preference.
	Members []*Session
	Quorum  paxoslease.Quorum
	// Active is the majority that acquisitions use first (R12). The other members are in reserve.
	Active paxoslease.MemberSet
	// Silent is the result of FindSilentMembers when Active was last reviewed.
	Silent paxoslease.MemberSet
	// FormerRecordsExpiry is when the records of earlier configurations must have expired, or 0.
	FormerRecordsExpiry clock.Instant
	// changedAt is when the server last adopted a new configuration, or 0.
	changedAt clock.Instant
	// formerMembers is Members in the previous configuration, or nil if the server may have skipped one.
	formerMembers []*Session
	// successor is nil in the newest configuration that the server knows. Otherwise it has useCount.
	successor *Cell

	// targetMembers is the new set of a joint cell, or nil.
	targetMembers []*Session

	// useCount counts the volumes for which the members get heartbeats.
	useCount int

	groupCount int
	// renewedAt is when a round or a burst of attempts last began.
	renewedAt clock.Instant
	// initialGroups holds the groups that attempts join, with the contested ones last. Each may be nil.
	initialGroups [2]*Group
	// mergedGroups holds the groups to which terms may move, oldest first.
	mergedGroups []*Group
}

// MayPredateEpoch reports whether a request that left at sentAt may have named an earlier configuration. Its refusal
// then says nothing about the current one.
func (c *Cell) MayPredateEpoch(sentAt clock.Instant) bool { return sentAt <= c.changedAt }

func (c *Cell) isLatestMergedGroup(g *Group) bool {
	return len(c.mergedGroups) > 0 && c.mergedGroups[len(c.mergedGroups)-1] == g
}

// FindMember returns the index of s in the cell, or -1.
func (c *Cell) FindMember(s *Session) int { return slices.Index(c.Members, s) }

// ConvertFormerSet returns the current indexes of the members in a set of the previous configuration.
func (c *Cell) ConvertFormerSet(former paxoslease.MemberSet) paxoslease.MemberSet {
	return c.ConvertSet(c.formerMembers, former)
}

// InheritChange must be called when a volume enters c from source. The volume's requests and records may predate that.
func (c *Cell) InheritChange(now clock.Instant, source *Cell) {
	c.changedAt, c.FormerRecordsExpiry = now, max(c.FormerRecordsExpiry, source.FormerRecordsExpiry)
}

// ConvertSet returns the indexes in c of the members in former, which is a set of indexes in formerMembers.
func (c *Cell) ConvertSet(formerMembers []*Session, former paxoslease.MemberSet) paxoslease.MemberSet {
	var current paxoslease.MemberSet
	for formerIndex, s := range formerMembers {
		if member := c.FindMember(s); member >= 0 && former.Has(formerIndex) {
			current.Add(member)
		}
	}
	return current
}

// AllMembers returns the indexes of all members.
func (c *Cell) AllMembers() paxoslease.MemberSet { return c.Quorum.Members | c.Quorum.NextMembers }

// FindSilentMembers returns the members that are unresponsive.
func (c *Cell) FindSilentMembers() paxoslease.MemberSet {
	var silent paxoslease.MemberSet
	for member, s := range c.Members {
		if !s.Peer.IsResponsive() {
			silent.Add(member)
		}
	}
	return silent
}

// HasRecoveringMember reports whether the latest reply of a responsive member had wire.Header.IsRecovering.
func (c *Cell) HasRecoveringMember() bool {
	return slices.ContainsFunc(c.Members, func(s *Session) bool { return s.condition == conditionRecovering })
}

// FindSlowMembers returns the members that are unresponsive, or whose latest answer was late.
func (c *Cell) FindSlowMembers() paxoslease.MemberSet {
	slow := c.FindSilentMembers()
	for member, s := range c.Members {
		if s.Peer.IsLate() {
			slow.Add(member)
		}
	}
	return slow
}

// ComputeRoundTrip returns the round trip of the fastest responsive majority or, without one, of the slowest member.
func (c *Cell) ComputeRoundTrip() time.Duration {
	var slowest time.Duration
	var roundTrips paxoslease.MemberInstants
	for member, s := range c.Members {
		slowest = max(slowest, s.Peer.RoundTrip())
		roundTrips[member] = clock.Instant(s.Peer.RoundTrip())
		if !s.Peer.IsResponsive() || !s.IsEstablished() {
			roundTrips[member] = clock.Never
		}
	}
	return min(slowest, time.Duration(c.Quorum.FindEarliest(&roundTrips)))
}

// selectActive returns the first majority by condition and then by preference. No promise depends on the
// choice, because it intersects every majority that votes.
func (c *Cell) selectActive() paxoslease.MemberSet {
	var bases paxoslease.MemberInstants
	for member, s := range c.Members {
		bases[member] = clock.Instant(s.Peer.BaseRoundTrip())
	}
	maxBase := 2*time.Duration(c.Quorum.FindEarliest(&bases)) + timing.SlotRoundTrip
	var active paxoslease.MemberSet
	for admitted := range conditionSilent + 1 {
		for member, s := range c.Members {
			isNear := s.Peer.BaseRoundTrip() <= maxBase || admitted >= conditionDistant
			if s.condition <= admitted && isNear && !c.Quorum.HasMajority(active) {
				active.Add(member)
			}
		}
	}
	return active
}

// Mark makes handle pending in sendQueue for members.
func (c *Cell) Mark(sendQueue *channel.SendQueue, members paxoslease.MemberSet, handle uint32) {
	for member, s := range c.Members {
		if members.Has(member) {
			sendQueue.Mark(s.Peer, handle)
		}
	}
}
