package paxoslease

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// Phase is the state of a Term.
type Phase uint8

// The phases, in order. A Term never returns to an earlier one with the same counter.
const (
	PhaseIdle Phase = iota
	PhasePreparing
	PhaseProposing
	PhaseHolding
)

// Support accumulates acceptances into a deadline (R2).
type Support struct {
	// Deadline never decreases.
	Deadline clock.Instant
	until    MemberInstants
}

// Add counts member's acceptance of a request sent at sentAt, with hold = min(D, h). It
// reports whether the deadline advanced.
func (s *Support) Add(quorum Quorum, member int, sentAt clock.Instant, hold time.Duration) bool {
	until := ComputeSupport(sentAt, hold)
	if until <= max(s.until[member], s.Deadline) {
		return false
	}
	s.until[member] = until
	deadline := quorum.FindLatest(&s.until)
	if deadline <= s.Deadline {
		return false
	}
	s.Deadline = deadline
	return true
}

// ForgetMembers discards the acceptances but keeps the deadline. Call it when the cell's
// configuration, and so the meaning of member indexes, changes.
func (s *Support) ForgetMembers() { s.until = MemberInstants{} }

// ForgetBefore discards the acceptances whose support ends before instant, and returns their members.
func (s *Support) ForgetBefore(instant clock.Instant) MemberSet {
	var forgotten MemberSet
	for member, until := range s.until {
		if until != 0 && until < instant {
			s.until[member] = 0
			forgotten.Add(member)
		}
	}
	return forgotten
}

// Term is one owner's attempt on one volume and, once a majority accepts, its tenure.
type Term struct {
	Counter  uint64
	Phase    Phase
	Promised MemberSet
	Support
}

// BeginAttempt returns a Term that is preparing counter.
func BeginAttempt(counter uint64) Term { return Term{Counter: counter, Phase: PhasePreparing} }

// BeginUnprepared returns a Term that proposes counter without promises (R12, R14). Neither P1 nor the order
// of tokens needs them: an acceptor takes the propose only if R1 allows and counter exceeds its promise.
// Promises avoid split votes, so this is for a candidate that expects no rival.
func BeginUnprepared(counter uint64) Term { return Term{Counter: counter, Phase: PhaseProposing} }

// AddPromise counts member's promise, and reports whether it completed the first phase (R4).
func (t *Term) AddPromise(quorum Quorum, member int) bool {
	if t.Phase != PhasePreparing {
		return false
	}
	t.Promised.Add(member)
	if !quorum.HasMajority(t.Promised) {
		return false
	}
	t.Phase = PhaseProposing
	return true
}

// AddAcceptance counts member's acceptance, and reports whether the term is now held with a
// later deadline than before. A term that has passed its deadline is over for good (R2).
func (t *Term) AddAcceptance(quorum Quorum, member int, sentAt clock.Instant, hold time.Duration, now clock.Instant) bool {
	if t.Phase != PhaseProposing && !t.IsHeld(now) {
		return false
	}
	if !t.Add(quorum, member, sentAt, hold) || t.Deadline <= now {
		return false
	}
	t.Phase = PhaseHolding
	return true
}

// IsHeld reports whether the owner may act as primary at now.
func (t *Term) IsHeld(now clock.Instant) bool { return t.Phase == PhaseHolding && now < t.Deadline }

// End stops the attempt or the term, so that later acceptances are ignored. It reports
// whether an acceptor may have accepted the ballot, which must then be released (R6).
func (t *Term) End() bool {
	mustRelease := t.Phase >= PhaseProposing
	t.Phase = PhaseIdle
	return mustRelease
}
