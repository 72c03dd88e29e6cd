package acceptor

import (
	"cmp"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// maxSpacedTurn is the turn from which all waiters get their promises together, within the second of P5.
const maxSpacedTurn = 6

// vacancy is the state of a record between two terms. It outlasts the attempts that fail.
type vacancy struct {
	// lastTerm is the ballot whose release or expiry ended the last term.
	lastTerm paxoslease.Ballot
	// target is the standby to which that term was transferred, or 0.
	target wire.NodeID
	// yieldUntil is 0 unless the holder released that term.
	yieldUntil clock.Instant
	// releaser is the name of the server that released that term, unless its exit did.
	releaser string
	// freeAt is 0 unless the record is free and has waiters. offeredAt is when the first promise left, or 0.
	freeAt, offeredAt clock.Instant
	first             waiterID
	timer             timer.Timer[recordID]
}

// The tiers of S3, in order.
const (
	tierBlocked = iota
	tierTarget
	tierSoleCopy
	tierStandby
	tierLastHolder
	tierDemoted
	tierSilent
	tierYielding
)

// orderedWaiter is a waiter with its sort key. Apart from tierSilent, the key depends only on what
// requests carry, so all members compute the same order (S3).
type orderedWaiter struct {
	id      waiterID
	tier    int
	rank    uint8
	counter uint64
	node    wire.NodeID
	// roundTrip is no part of the key.
	roundTrip time.Duration
}

func compareWaiters(a, b orderedWaiter) int {
	return cmp.Or(a.tier-b.tier, cmp.Compare(a.rank, b.rank), cmp.Compare(a.counter, b.counter), cmp.Compare(a.node, b.node))
}

func (v *vacancy) computeOrder(now clock.Instant, id waiterID, w *waiter, s *session, isLive bool) orderedWaiter {
	ordered := orderedWaiter{id: id, counter: w.counter, node: s.getNode(), roundTrip: s.peer.BaseRoundTrip()}
	// The base lags behind a path that has become long. An old sample may be from a delay that is over.
	if s.peer.HasAnsweredSince(cmp.Or(v.freeAt, now).Add(-timing.MaxBacklogWait)) {
		ordered.roundTrip = max(ordered.roundTrip, s.peer.RoundTrip())
	}
	switch {
	case !isLive && ordered.node != v.target: // The target has just answered another member (S8).
		ordered.tier = tierSilent
	case w.kind == waiterBlocked:
		ordered.tier = tierBlocked
		ordered.counter = paxoslease.MaxCounter - w.counter // The lower ballots give up (S5).
	case w.kind == waiterDemoted || w.kind == waiterDemotedSoleCopy:
		ordered.tier = tierDemoted
	case now < v.yieldUntil && v.isReleaser(s):
		ordered.tier = tierYielding
	case w.kind == waiterSoleCopy && ordered.node != v.target:
		ordered.tier = tierSoleCopy
	case s.owner == v.lastTerm.Owner:
		ordered.tier = tierLastHolder
	case ordered.node == v.target:
		ordered.tier = tierTarget
	default:
		ordered.tier = tierStandby
		ordered.rank = w.rank
	}
	return ordered
}

// isReleaser also recognizes a process that has replaced the last holder since its release.
func (v *vacancy) isReleaser(s *session) bool {
	return s.owner == v.lastTerm.Owner || (s.name == v.releaser && s.openedAt >= v.yieldUntil.Add(-timing.YieldDuration))
}

// computePromiseTime returns when the waiter with turn, counted from 0, gets its promise, if the first one has had
// its own since offeredAt (S4). Each predecessor has had the time to propose, on a path like this waiter's own.
func (v *vacancy) computePromiseTime(turn int, ordered orderedWaiter, rank uint8, offeredAt clock.Instant) clock.Instant {
	var promiseAt clock.Instant
	predecessorCount := min(turn, maxSpacedTurn)
	pathDelay := time.Duration(predecessorCount) * ordered.roundTrip * 3 / 2
	if turn == 1 {
		promiseAt = offeredAt.Add(max(pathDelay, timing.SecondWaiterDelay))
	} else if turn > 1 {
		promiseAt = offeredAt.Add(max(pathDelay, timing.OtherWaitersDelay+time.Duration(predecessorCount-2)*timing.RepeatInterval))
	}
	// The target has just answered another member (S8), so its prepare may only be late here.
	if v.target != 0 && ordered.tier > tierTarget {
		promiseAt = max(promiseAt, v.yieldUntil.Add(timing.SecondWaiterDelay/2-timing.YieldDuration))
	}
	// A rank above 0 implies a better candidate, which may not have registered yet.
	if ordered.tier == tierYielding && (turn > 0 || rank > 0) {
		return max(promiseAt, v.yieldUntil)
	}
	return promiseAt
}

// computeEarliestReview spaces the reviews of a vacancy that queues keep postponing, because they take the CPU time that
// those queues need. After a release, P5 has no time for that.
func (v *vacancy) computeEarliestReview(offeredAt clock.Instant) clock.Instant {
	if v.yieldUntil != 0 {
		return 0
	}
	return v.freeAt.Add(min(4*offeredAt.Sub(v.freeAt), timing.MaxBacklogWait))
}

// recordDeparture notes that the promise of w, whose ID is id, no longer waits in the send queue.
func (v *vacancy) recordDeparture(now clock.Instant, id waiterID, w *waiter) {
	if v.first == id && v.offeredAt == 0 {
		v.offeredAt = now
	}
	w.offer = offerSent
}
