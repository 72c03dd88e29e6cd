package agent

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease"
)

// livenessSource is the part of a volease.Client that sessions use.
type livenessSource interface {
	Now() volease.Instant
	Liveness() (volease.Liveness, <-chan struct{})
}

// session gives one client process one short deadline for all its leases, so that their own deadlines can be long.
//
// Its invariant: if a lease has been given a deadline in an epoch, it is valid until the earlier of that deadline and
// each deadline that the session is given in the same epoch. A suspension therefore ends the epoch, and a lease joins the
// next one only when it is valid again. The table's mutex protects all fields.
type session struct {
	liveness livenessSource
	mutex    sync.Locker
	// scans holds the functions of the running calls of scanClaims.
	scans map[*claimVisitor]struct{}
	// claims holds the claims that have not ended.
	claims map[*claim]struct{}
	epoch  uint64
	// endedEpochs holds the epochs whose claims have yet to be notified.
	endedEpochs []uint64
	// deadline is the latest one that was given in epoch.
	deadline volease.Instant
	// supportingEpoch is an epoch of the agent's liveness lease whose deadlines support all promises, or 0.
	supportingEpoch uint64
	// answeredAt is the time of the latest response, or of the opening. Every deadline has passed one grace period later.
	answeredAt rawTime
	// postponedUntil is the time before which delays of the agent can explain a missing Heartbeat.
	postponedUntil rawTime
	// sender is the connection of the latest Heartbeat, and nil before the first. It had answeredCallCount calls at answeredAt.
	sender            *peer
	answeredCallCount int64
	runningCallCount  int
	isTimedOut        bool
}

// promise is the latest deadline that a lease was given in an epoch.
type promise struct {
	epoch    uint64
	deadline volease.Instant
}

func newSession(liveness livenessSource, mutex sync.Locker, now rawTime) *session {
	s := &session{liveness: liveness, mutex: mutex, scans: map[*claimVisitor]struct{}{}, claims: map[*claim]struct{}{}, answeredAt: now}
	s.beginEpoch()
	return s
}

// hasTimedOut, addClaim and removeClaim accept a nil session.
func (s *session) hasTimedOut() bool { return s != nil && s.isTimedOut }

func (s *session) addClaim(c *claim) {
	if s != nil {
		s.claims[c] = struct{}{}
	}
}

func (s *session) removeClaim(c *claim) {
	if s != nil {
		delete(s.claims, c)
	}
}

// beginEpoch draws a random epoch, so that no other session or agent process can validate a lease of this one.
func (s *session) beginEpoch() {
	if len(s.claims) > 0 {
		s.endedEpochs = append(s.endedEpochs, s.epoch)
	}
	s.epoch, s.deadline = max(rand.Uint64(), 1), 0
}

// notifyEndedEpochs must follow beginEpoch, once the mutex may be unlocked. It accepts a nil session.
func (s *session) notifyEndedEpochs() {
	if s == nil || len(s.endedEpochs) == 0 {
		return
	}
	ended := s.endedEpochs
	s.endedEpochs = nil
	for c := range iterateInBatches(s.mutex, maps.All(s.claims)) {
		if slices.Contains(ended, c.promise.epoch) {
			c.notifyChange()
		}
	}
}

// coversClaim reports whether a new deadline of s could make the client use c.
func (s *session) coversClaim(c *claim, now volease.Instant) bool {
	return c.promise.epoch == s.epoch && c.promise.deadline > now
}

// recordLoss must precede the removal of a claim whose lease has ended although its client may still use it.
func (s *session) recordLoss(c *claim) {
	if s != nil && s.coversClaim(c, s.liveness.Now()) {
		s.beginEpoch()
	}
}

// extendClaim returns the time until the deadline of c in the current epoch, or 0 if its lease is not valid.
func (s *session) extendClaim(c *claim, maxDuration time.Duration) time.Duration {
	now, deadline := s.liveness.Now(), c.lease.Deadline()
	if !c.lease.IsValid() {
		return 0
	}
	if deadline >= s.deadline { // Otherwise the client could already have a session deadline that outlasts the lease.
		deadline = max(deadline, c.lease.Expiry())
	}
	deadline = min(deadline, now.Add(maxDuration))
	if c.promise.epoch != s.epoch {
		c.promise = promise{epoch: s.epoch}
	}
	c.promise.deadline = max(c.promise.deadline, deadline)
	if !c.isPromiseSupported(s.supportingEpoch) {
		s.supportingEpoch = 0
	}
	for visit := range s.scans {
		(*visit)(c)
	}
	return deadline.Sub(now)
}

// extendDeadline returns the time until a new deadline of s, which may belong to a new epoch. It reads the leases only after
// a lapse, or if less than minLiveness of the agent's liveness lease is left.
func (s *session) extendDeadline(maxDuration, minLiveness time.Duration) time.Duration {
	liveness, _ := s.liveness.Liveness()
	now, deadline := s.liveness.Now(), liveness.Deadline
	if deadline < now.Add(minLiveness) || !s.arePromisesSupported(now, liveness.Epoch) {
		deadline = s.findFirstSuspension(now, now.Add(maxDuration))
	}
	if deadline <= now {
		s.beginEpoch()
		deadline = now.Add(maxDuration)
	}
	deadline = min(deadline, now.Add(maxDuration))
	s.deadline = max(s.deadline, deadline)
	return deadline.Sub(now)
}

// isPromiseSupported reports whether the lease is valid until the earlier of its promise and any deadline of livenessEpoch.
func (c *claim) isPromiseSupported(livenessEpoch uint64) bool {
	validity := c.lease.Validity()
	return validity.FixedUntil >= c.promise.deadline || (validity.Epoch == livenessEpoch && validity.Limit >= c.promise.deadline)
}

func (s *session) arePromisesSupported(now volease.Instant, livenessEpoch uint64) bool {
	if livenessEpoch == s.supportingEpoch {
		return true
	}
	isSupported := true
	s.scanClaims(func(c *claim) bool {
		isSupported = isSupported && (!s.coversClaim(c, now) || c.isPromiseSupported(livenessEpoch))
		return isSupported
	})
	if isSupported {
		s.supportingEpoch = livenessEpoch
	}
	return isSupported
}

// findFirstSuspension returns the first instant before limit at which a lease could be invalid despite its promise, or limit.
func (s *session) findFirstSuspension(now, limit volease.Instant) volease.Instant {
	s.scanClaims(func(c *claim) bool {
		if !s.coversClaim(c, now) {
			return true
		}
		if !c.lease.IsValid() {
			limit = min(limit, now)
		} else if deadline := c.lease.Deadline(); deadline < c.promise.deadline {
			limit = min(limit, deadline)
		}
		return limit > now
	})
	return limit
}

// claimVisitor returns false if it needs no further claim.
type claimVisitor func(*claim) bool

// scanClaims unlocks the mutex between batches. It also visits each claim that gets a promise meanwhile, so
// that on its return visit has seen the latest promise of every claim.
func (s *session) scanClaims(visit claimVisitor) {
	s.scans[&visit] = struct{}{}
	defer delete(s.scans, &visit)
	for c := range iterateInBatches(s.mutex, maps.All(s.claims)) {
		if !visit(c) {
			return
		}
	}
}
