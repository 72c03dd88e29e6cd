package proposer

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/session"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// state is what a volume does for its first claim.
type state uint8

const (
	stateIdle      state = iota // it has no claim, or the server's keep-alive has lapsed
	stateWaiting                // it has a prepare at each member, and collects promises
	stateProposing              // it collects acceptances
	stateHolding
)

// allIndexes has every member of any configuration.
const allIndexes = ^paxoslease.MemberSet(0)

// maxKnownTombstones bounds the releases of other owners that a volume forwards.
const maxKnownTombstones = 4

// volume is all that the proposer keeps for a claimed volume. It has one ballot, so an owner has at most one
// attempt or term per volume (R4).
type volume struct {
	key   placement.VolumeKey
	state state
	// needsReserves is set once the active members have not been enough (R12).
	needsReserves bool
	// isQueued is set while the volume is in attemptQueue.ready.
	isQueued bool
	// attemptQueue is the one in which the attempt has a slot, or nil.
	attemptQueue *attemptQueue

	cell   *cell
	claim  *Claim
	ballot session.Ballot
	// counter is that of the prepare or the ballot. A prepare gets one when it is first sent.
	counter uint64
	// ownCounter is the highest counter of this volume that must not raise those of others, or 0.
	ownCounter uint64

	// passNumber is that of the last change in passQueue that the volume has got.
	passNumber uint32

	// answered holds the members that need no request in the current state.
	answered paxoslease.MemberSet
	// activeAt holds those of them that push promises.
	activeAt paxoslease.MemberSet
	// promised holds the members at which the record was last known to be free.
	promised paxoslease.MemberSet
	// blocked holds the members at which another ballot is in the way, and outbid those at which that is a higher one.
	blocked, outbid paxoslease.MemberSet
	// refused holds the members that cast no vote on the ballot.
	refused paxoslease.MemberSet
	// accepted holds the members that have ever accepted the ballot, and so have no waiter for it.
	accepted paxoslease.MemberSet
	// standbyKnownTo holds the members that report a standby (S8).
	standbyKnownTo paxoslease.MemberSet
	// isStandbySilent overrides them after a failed check, which is then repeated on the next tick.
	isStandbySilent bool
	// isStandbyDisputed tells that a member or a failed check has contradicted those reports since the last recheck began.
	isStandbyDisputed bool
	// isContested tells that a promise reported a further candidate (S7), and isDemoted that the last attempt failed (S3).
	isContested, isDemoted bool
	// isDemotionInherited tells that a claim that begins before demotedUntil starts demoted.
	isDemotionInherited bool
	// isAlone tells that no promise has reported another live waiter.
	isAlone bool
	// blockedUntil is when the last reported record of another owner expires.
	blockedUntil clock.Instant
	// partialSince is the time of the first promise, then of the majority, and then the start of the attempt.
	partialSince clock.Instant
	// demotedUntil is until when the last attempt, which ended without a grant, counts against new claims (S3).
	// Unless it is 0, it also keeps a volume that has no claim.
	demotedUntil clock.Instant
	// giveUpAt ends an attempt.
	giveUpAt clock.Instant
	timer    timer.Timer[uint32]

	// tombstones, release and endedTerm are nil unless they are needed.
	tombstones *tombstoneList
	release    *release
	endedTerm  *endedTerm
}

func (v *volume) getHandle() uint32 { return v.ballot.Handle }

func (v *volume) isHeld(now clock.Instant) bool {
	return v.state == stateHolding && v.claim.IsHeld(now)
}

// hasExpired reports whether the term of v is past its expiry (R2), or is suspended for good (F7).
func (v *volume) hasExpired(now clock.Instant) bool {
	return now >= v.claim.Expiry() || v.ballot.IsLost(now)
}

// getActiveMembers returns the members that push promises and get the propose at once (R12).
func (v *volume) getActiveMembers() paxoslease.MemberSet {
	if v.needsReserves {
		return v.cell.AllMembers()
	}
	return v.cell.Active
}

// findEarliestProposeTime lets a candidate on a slow path wait until the others have their promises. Its
// attempt is likely to fail, and would block them for longer than P4 allows (S5).
func (v *volume) findEarliestProposeTime() clock.Instant {
	if v.isAlone || (!v.isContested && !v.isDemoted) {
		return 0
	}
	if roundTrip := v.cell.ComputeRoundTrip(); roundTrip > timing.OtherWaitersDelay/2 {
		return v.partialSince.Add(max(timing.OtherWaitersDelay, 3*roundTrip/2))
	}
	return 0
}

// computeTurnDuration returns the time until the next waiter's turn (S4). Behind an uncontested standby, that
// waiter is the last holder, whose turn a restarted member postpones.
func (v *volume) computeTurnDuration() time.Duration {
	if !v.isContested && v.endedTerm == nil && v.cell.HasRecoveringMember() {
		return timing.MaxBacklogWait
	}
	return timing.SecondWaiterDelay
}

// beginState forgets the answers to the requests of the previous state.
func (v *volume) beginState(next state, counter uint64) {
	v.state = next
	v.counter = counter
	v.forgetAnswers(allIndexes)
	v.accepted = 0
	v.standbyKnownTo = 0
	v.isStandbySilent = false
	v.isStandbyDisputed = false
}

func (v *volume) forgetAnswers(members paxoslease.MemberSet) {
	v.answered &^= members
	v.activeAt &^= members
	v.blocked &^= members
	v.outbid &^= members
	v.refused &^= members
}

// findAbsentMembers returns the members whose acceptance is not to be expected, whatever other proposers do.
func (v *volume) findAbsentMembers() paxoslease.MemberSet {
	return (v.refused | v.cell.FindSilentMembers()) &^ v.ballot.Attached()
}

func (v *volume) setStandby(member int, isKnown bool) {
	if isKnown {
		v.standbyKnownTo.Add(member)
		v.isStandbyDisputed = v.isStandbyDisputed && v.lacksStandbyReport()
	} else if v.standbyKnownTo.Has(member) {
		v.standbyKnownTo.Remove(member)
		v.isStandbyDisputed = v.standbyKnownTo != 0
	}
	v.publishStandby()
}

// lacksStandbyReport reports whether a responsive member reports no standby. Without one, nothing disputes the reports.
func (v *volume) lacksStandbyReport() bool {
	return v.cell.AllMembers()&^v.standbyKnownTo&^v.cell.Silent != 0
}

// isStandbyReported reports whether an active member reports a standby, and no majority denies that (S8). A standby
// that a majority does not know cannot win. A silent member's denial may be outdated.
func (v *volume) isStandbyReported() bool {
	return v.standbyKnownTo&v.cell.Active != 0 && !v.cell.Quorum.HasMajority(v.accepted&^v.standbyKnownTo&^v.cell.Silent)
}

// needsStandbyRecheck reports whether a check has failed, or only a check can decide: after a retraction, the
// minority that still reports a standby may have missed its withdrawal, or may form a majority with silent members.
func (v *volume) needsStandbyRecheck() bool {
	isDisputed := v.isStandbyDisputed && v.lacksStandbyReport()
	return v.isStandbySilent || (isDisputed && v.isStandbyReported() && v.cell.Quorum.HasMajority(^v.standbyKnownTo|v.cell.Silent))
}

func (v *volume) publishStandby() {
	if hasStandby := v.isStandbyReported() && !v.isStandbySilent; hasStandby != v.claim.HasStandby() {
		v.claim.hasStandby.Store(hasStandby)
	}
}

// cell is a session.Cell with its attempts.
type cell struct {
	*session.Cell
	*cellQueues
}

// cellQueues is what all configurations of a cell share.
type cellQueues struct {
	attempts, repeatedQuestions attemptQueue
	// pings is in order of arrival.
	pings []ping
	votes voteChecks
}

// computeReviewTime returns when the members that have not answered by then count as late.
func (c *cell) computeReviewTime(now clock.Instant) clock.Instant {
	return now.Add(timing.ReviewInterval + 2*c.ComputeRoundTrip())
}

// releasedBallot is a release with what it tells the waiters.
type releasedBallot struct {
	ballot paxoslease.Ballot
	flags  wire.Flags
	// target is the standby to which the term was transferred, or 0.
	target wire.NodeID
	// proof is the Data of the tombstone.
	proof []byte
}

// tombstoneList holds other owners' releases of a volume, which some members may have missed (R6).
type tombstoneList struct{ known []releasedBallot }

// covers reports whether ballot is known to be released. l may be nil.
func (l *tombstoneList) covers(ballot paxoslease.Ballot) bool {
	return l != nil && slices.ContainsFunc(l.known, func(r releasedBallot) bool { return r.ballot.Covers(ballot) })
}

// hasReleasedTerm reports whether a holder is known to have released its term. l may be nil.
func (l *tombstoneList) hasReleasedTerm() bool {
	return l != nil && slices.ContainsFunc(l.known, func(r releasedBallot) bool { return r.flags.Has(wire.FlagTerm) })
}

// add reports whether released is news.
func (l *tombstoneList) add(released releasedBallot) bool {
	if l.covers(released.ballot) {
		return false
	}
	l.known = slices.DeleteFunc(l.known, func(r releasedBallot) bool { return released.ballot.Covers(r.ballot) })
	if len(l.known) == maxKnownTombstones {
		l.known = slices.Delete(l.known, 0, 1)
	}
	l.known = append(l.known, released)
	return true
}

// counterSource draws ballot counters. They strictly increase for the life of the process (R4).
type counterSource struct{ highest uint64 }

// observe makes the next counter of v exceed counter.
func (s *counterSource) observe(v *volume, counter uint64) {
	if paxoslease.IsSharedCounter(counter, s.highest) {
		s.highest = max(s.highest, counter)
	} else {
		v.ownCounter = max(v.ownCounter, counter)
	}
}

func (s *counterSource) getHighest(v *volume) uint64 { return max(s.highest, v.ownCounter) }

// draw returns a new counter for v, or paxoslease.MaxCounter if none is left.
func (s *counterSource) draw(v *volume) uint64 {
	counter := min(s.getHighest(v)+1, paxoslease.MaxCounter)
	s.observe(v, counter)
	return counter
}
