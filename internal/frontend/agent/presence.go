package agent

import (
	"math"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

const never rawTime = math.MaxInt64

// connection is one transport connection of a client. The table's mutex protects its fields.
type connection struct {
	// callCount is the number of requests for leases that it has carried.
	callCount int
	closedAt  rawTime // 0 while it is open
}

// presence is the evidence about whether a claim's client still runs. It can be wrong, so it
// only suspends a standby, and never ends a lease whose grant was reported.
type presence struct {
	// runningCallCount is the number of unanswered requests that name the claim.
	runningCallCount int
	// lastCaller describes the latest of these requests, answered or not.
	lastCaller caller
	// cancelledAt is when the client cancelled a request, or 0 if it has sent another since.
	cancelledAt rawTime
	// hasReturned reports that the client named the claim again after a suspension.
	hasReturned bool
}

func (p *presence) recordCall(from caller) {
	p.runningCallCount++
	p.lastCaller, p.cancelledAt = from, 0
}

// getSuspensionTime returns when the claim is suspended unless a request names it before.
func (c *claim) getSuspensionTime() rawTime {
	if !c.isStandby || c.isSuspended || c.isGrantReported || c.hasEnded() || c.runningCallCount > 0 {
		return never
	}
	at, last := never, c.lastCaller
	if c.cancelledAt != 0 {
		at = c.cancelledAt + reconnectTimeout
	}
	// A client such as curl closes its connection after each request. A client that polls, and
	// closes it after several, would never be told of a grant if every close suspended it.
	if last.connection.closedAt != 0 && last.connection.callCount > 1 && (last.isWaiting || !c.hasReturned) {
		at = min(at, last.connection.closedAt+reconnectTimeout)
	}
	// This applies once, so that overloaded clients do not pass a lease around indefinitely.
	if c.lease != nil && last.isWaiting && !c.hasReturned {
		at = min(at, c.grantedAt+unreportedGrantTimeout)
	}
	return at
}

// recordCancellation ends a request that gets no response.
func (t *table) recordCancellation(claims []*claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.readRawTime()
	for _, c := range iterateSlice(t, claims) {
		c.runningCallCount--
		if c.lastCaller.isWaiting {
			c.cancelledAt = now
		}
	}
	t.requestSweep()
}

func (t *table) recordClose(closed *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	closed.closedAt = t.readRawTime()
	if closed.callCount > 1 {
		t.requestSweep()
	}
}

// suspendClaim withdraws a standby, or releases its unreported lease. A claim covers one
// acquisition, so a suspended claim with the same ID replaces it.
func (t *table) suspendClaim(c *claim) {
	replacement := newClaim(c.id, c.acquisition, c.expiresAt)
	// A delayed Transfer may name any version that the ID has had.
	replacement.isSuspended, replacement.version = true, c.version
	replacement.sequenceNumber = c.sequenceNumber
	t.byID[c.id], t.suspendedByID[c.id] = replacement, replacement
	c.session.addClaim(replacement)
	t.releaseFailedClaim(c, voleasev1.Reason_REASON_RELEASED)
}

// resumeClaim starts the acquisition of a suspended claim whose client has returned. If the
// claim that it replaced has not finished, recordEnd calls it again.
func (t *table) resumeClaim(c *claim) {
	if !c.isSuspended || !c.hasReturned || c.hasEnded() {
		return
	}
	if t.isSuspensionPending(c) {
		return
	}
	if reason := t.startClaim(c); reason != voleasev1.Reason_REASON_UNSPECIFIED {
		t.releaseClaim(c, reason)
	} else {
		c.isSuspended = false
	}
}

// isSuspensionPending reports whether c has replaced a claim whose acquisition has not finished.
func (t *table) isSuspensionPending(c *claim) bool {
	previous := t.byVolume[c.volume]
	return previous != nil && previous != c && previous.id == c.id
}
