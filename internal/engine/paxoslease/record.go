package paxoslease

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// MaxTombstones bounds the tombstones of one record. Evicting the oldest cannot break P1: a
// delayed propose then only blocks the volume until its own expires_at (R8).
const MaxTombstones = 16

// Verdict is an acceptor's answer to a propose.
type Verdict uint8

// The verdicts.
const (
	VerdictAccepted Verdict = iota + 1
	VerdictBusy             // another owner's acceptance is live
	VerdictRejected         // the ballot is too low, or released
)

// Tombstone blocks one owner's ballots up to a released one.
type Tombstone struct {
	Ballot Ballot
	Expiry clock.Instant
}

// Record is one acceptor's state for one volume. For a volume without state, use a Record
// whose Promised counter is the acceptor's floor.
type Record struct {
	Promised Ballot
	// Accepted is meaningful only before Expiry.
	Accepted Ballot
	Expiry   clock.Instant
	// Tombstones has at most one element per owner, oldest first.
	Tombstones []Tombstone
}

// IsLive reports whether the record holds an unexpired acceptance.
func (r *Record) IsLive(now clock.Instant) bool { return now < r.Expiry }

// Propose runs the second phase (R4), or a renewal (R5). expiry comes from Gate.ComputeExpiry.
func (r *Record) Propose(ballot Ballot, isRenewal bool, expiry, now clock.Instant) Verdict {
	if r.IsLive(now) {
		// R1: no ballot replaces another owner's live acceptance.
		if r.Accepted.Owner != ballot.Owner {
			return VerdictBusy
		}
		// R1: the accepted ballot never decreases, or an old release could end a newer term.
		if ballot.Counter < r.Accepted.Counter {
			return VerdictRejected
		}
	}
	if r.IsReleased(ballot, now) {
		return VerdictRejected
	}
	// R5: a renewal ignores the promise.
	if !isRenewal && !r.allowsBallot(ballot) {
		return VerdictRejected
	}
	r.Accepted = ballot
	r.Expiry = max(r.Expiry, expiry) // R1: the expiry never moves earlier.
	// With an equal counter too, or the other owner could still win with the same token.
	if ballot.Counter >= r.Promised.Counter {
		r.Promised = ballot
	}
	return VerdictAccepted
}

// Release ends an acceptance that ballot covers, keeps the promise, and leaves a tombstone (R6).
func (r *Record) Release(ballot Ballot, maxLeaseDuration time.Duration, now clock.Instant) {
	if ballot.Covers(r.Accepted) {
		r.Accepted, r.Expiry = Ballot{}, 0
	}
	r.DropExpiredTombstones(now)
	if r.IsReleased(ballot, now) {
		return
	}
	r.Tombstones = slices.DeleteFunc(r.Tombstones, func(t Tombstone) bool { return ballot.Covers(t.Ballot) })
	if len(r.Tombstones) == MaxTombstones {
		r.Tombstones = slices.Delete(r.Tombstones, 0, 1)
	}
	r.Tombstones = append(r.Tombstones, Tombstone{Ballot: ballot, Expiry: now.Add(MultiplyByDrift(maxLeaseDuration))})
}

// DropExpiredTombstones removes the tombstones that no longer block anything.
func (r *Record) DropExpiredTombstones(now clock.Instant) {
	r.Tombstones = slices.DeleteFunc(r.Tombstones, func(t Tombstone) bool { return t.Expiry <= now })
}

// allowsBallot requires a strictly higher counter, so that successive terms have different tokens.
func (r *Record) allowsBallot(ballot Ballot) bool {
	return ballot.Counter > r.Promised.Counter || ballot == r.Promised
}

// IsReleased reports whether a tombstone blocks ballot.
func (r *Record) IsReleased(ballot Ballot, now clock.Instant) bool {
	for _, tombstone := range r.Tombstones {
		if now < tombstone.Expiry && tombstone.Ballot.Covers(ballot) {
			return true
		}
	}
	return false
}
