package proposer

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// maxKnownTombstones bounds the released ballots that a proposer remembers for one volume.
const maxKnownTombstones = 8

// contention is what replies have revealed of other owners' ballots for one volume.
type contention struct {
	// busy holds the members that reported another owner's live record, until freeAt.
	busy       paxoslease.MemberSet
	freeAt     paxoslease.MemberInstants
	blockers   []blocker
	tombstones []tombstone
	// blockerContact is the owner of the highest ballot in blockers: the likely holder.
	blockerContact wire.Contact
	// blockerSeenAt is when the owner of blockerContact was first reported.
	blockerSeenAt clock.Instant
	// prepareLead is how much earlier than usual the prepare before the expiry may be sent.
	prepareLead time.Duration
	// takeoverAt is when a majority becomes free, if a release or a prepare just before has shown it, or 0.
	takeoverAt clock.Instant
	// releaseSeenAt is when a notice or a new tombstone last told of a release that may have ended a term, or 0.
	releaseSeenAt clock.Instant
}

// blocker is a ballot that members have accepted.
type blocker struct {
	ballot  paxoslease.Ballot
	members paxoslease.MemberSet
}

// tombstone is a released ballot, and the members to which it must be relayed.
type tombstone struct {
	ballot  paxoslease.Ballot
	relayTo paxoslease.MemberSet
}

func (v *volume) getContention() *contention {
	if v.contention == nil {
		v.contention = &contention{}
	}
	return v.contention
}

func (v *volume) getBusyMembers() paxoslease.MemberSet {
	if v.contention == nil {
		return 0
	}
	return v.contention.busy
}

// findFreeInstant returns when a majority that includes a busy member is expected to vote, or
// clock.Never if the replies do not tell.
func (v *volume) findFreeInstant() clock.Instant {
	busy := v.getBusyMembers() &^ v.round.voted
	if busy == 0 {
		return clock.Never
	}
	var freeAt paxoslease.MemberInstants
	for member := range freeAt {
		switch {
		case v.round.voted.Has(member):
			freeAt[member] = 1
		case busy.Has(member):
			freeAt[member] = v.contention.freeAt[member]
		default:
			freeAt[member] = clock.Never
		}
	}
	return v.cell.quorum.FindEarliest(&freeAt)
}

// findLastExpiry returns when the last of the blockers' records expires, or 0 if there is none.
func (c *contention) findLastExpiry() clock.Instant {
	var last clock.Instant
	for _, b := range c.blockers {
		for member, freeAt := range c.freeAt {
			if b.members.Has(member) {
				last = max(last, freeAt)
			}
		}
	}
	return last
}

func (c *contention) forgetBlockers() { c.busy, c.blockers = 0, c.blockers[:0] }

// beginAttempt forgets what the replies to the attempt will tell again. One that starts with its propose
// needs the blockers to choose its duration.
func (c *contention) beginAttempt(phase paxoslease.Phase) {
	if c.busy, c.takeoverAt = 0, 0; phase == paxoslease.PhasePreparing {
		c.forgetBlockers()
	}
}

func (c *contention) forgetExpiredBlockers(now clock.Instant) {
	for member, freeAt := range c.freeAt {
		if freeAt <= now {
			c.busy &^= 1 << member
		}
	}
}

func (c *contention) addBlocker(now clock.Instant, member int, entry *wire.Entry, freeAt clock.Instant) {
	c.busy.Add(member)
	c.freeAt[member] = freeAt
	isHighest, isKnown := true, false
	for index := range c.blockers {
		b := &c.blockers[index]
		b.members &^= 1 << member
		if b.ballot == entry.Ballot {
			b.members.Add(member)
			isKnown = true
		}
		isHighest = isHighest && (b.members == 0 || b.ballot.Counter <= entry.Ballot.Counter)
	}
	c.blockers = slices.DeleteFunc(c.blockers, func(b blocker) bool { return b.members == 0 })
	if !isKnown {
		c.blockers = append(c.blockers, blocker{entry.Ballot, 1 << member})
	}
	if contact := (wire.Contact{Node: wire.GetNodeID(entry.Ballot.Owner), Address: entry.Address}); isHighest && contact != c.blockerContact {
		c.blockerContact, c.blockerSeenAt = contact, now
	}
}

// addTombstone remembers a released ballot, and reports whether it was new.
func (c *contention) addTombstone(ballot paxoslease.Ballot, relayTo paxoslease.MemberSet) bool {
	for index := range c.tombstones {
		if known := &c.tombstones[index]; known.ballot == ballot {
			known.relayTo |= relayTo
			return false
		}
	}
	if len(c.tombstones) == maxKnownTombstones {
		c.tombstones = slices.Delete(c.tombstones, 0, 1)
	}
	c.tombstones = append(c.tombstones, tombstone{ballot, relayTo})
	return true
}

// isOutdated reports whether the release of ballot frees no known record, and a later one is known.
func (c *contention) isOutdated(ballot paxoslease.Ballot) bool {
	isBlocker := slices.ContainsFunc(c.blockers, func(b blocker) bool { return ballot.Covers(b.ballot) })
	return !isBlocker && slices.ContainsFunc(c.tombstones, func(t tombstone) bool { return t.ballot.Counter > ballot.Counter })
}

// matchTombstones marks for relay each tombstone that covers a blocker, and returns the members
// that will be free once they receive it.
func (c *contention) matchTombstones() paxoslease.MemberSet {
	var freed paxoslease.MemberSet
	for blockerIndex := range c.blockers {
		b := &c.blockers[blockerIndex]
		for index := range c.tombstones {
			if t := &c.tombstones[index]; t.ballot.Covers(b.ballot) {
				t.relayTo |= b.members
				freed |= b.members
				b.members = 0
			}
		}
	}
	c.busy &^= freed
	return freed
}

// takeRelays returns the released ballots to forward, unchanged, to member (R6).
func (c *contention) takeRelays(member int) []paxoslease.Ballot {
	var ballots []paxoslease.Ballot
	for index := range c.tombstones {
		if t := &c.tombstones[index]; t.relayTo.Has(member) {
			t.relayTo &^= 1 << member
			ballots = append(ballots, t.ballot)
		}
	}
	return ballots
}

func (e *Engine) handleBusy(now clock.Instant, v *volume, member int, entry *wire.Entry) {
	// The acceptor read its clock about halfway through the round trip, unless the reply was held up. The
	// allowance covers the usual difference in clock rates; a larger one costs one more prepare.
	readAt := e.message.SentAt.Add(min(now.Sub(e.message.SentAt), maxRoundTrip) / 2)
	v.getContention().addBlocker(now, member, entry, readAt.Add(entry.Duration+entry.Duration/1024+expiryAllowance))
	e.relayReleases(now, v)
	e.evaluateAttempt(now, v)
}

// relayReleases forwards known releases to the members that missed them, and asks those again.
func (e *Engine) relayReleases(now clock.Instant, v *volume) {
	freed := v.contention.matchTombstones()
	if freed != 0 && v.state == stateWaiting {
		e.timers.setNoLaterThan(&v.timer, now.Add(v.computeTurnDelay(now)))
	}
	e.resendVoteRequests(now, v, freed)
}
