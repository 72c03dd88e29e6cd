package agent

import (
	"context"
	"time"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

// heldLease is the part of a volease.Lease that the agent uses.
type heldLease interface {
	Token() uint64
	IsValid() bool
	IsHeld() bool
	TimeLeft() time.Duration
	Deadline() volease.Instant
	Expiry() volease.Instant
	Validity() volease.Validity
	HasStandby() bool
	PublishGeneration(ctx context.Context, generation volease.Generation) error
	MarkFailed()
	ExpectSuccessor()
	StartRelease()
	Release(ctx context.Context) error
	Transfer(ctx context.Context, server string) error
}

// rawTime is a reading of CLOCK_MONOTONIC_RAW. Releases are timed on this clock alone: it is
// never slewed, and it stops during suspend, which can only delay a release.
type rawTime = time.Duration

func getRawTime(now hostclock.Time) rawTime { return rawTime(now.MonotonicRaw) }

// caller describes the request that is being answered.
type caller struct {
	receivedAt rawTime
	// sharesClocks reports that the client is in the agent's time namespace.
	sharesClocks bool
	// isWaiting reports a KeepAlive with wait, which the client repeats at once.
	isWaiting  bool
	connection *connection
}

// claim is one acquisition by one client, from Acquire until its end. The table's mutex
// protects all fields that change.
type claim struct {
	id uint64
	// sequenceNumber identifies the claim in page tokens, which must not reveal id.
	sequenceNumber uint64
	acquisition
	presence
	// isSuspended reports a standby without an acquisition, because its client seems gone.
	isSuspended bool
	// confirmedAt is when the acquisition last confirmed a handover, or 0. It is set at its end.
	confirmedAt volease.Instant
	// expiresAt is when the table ends the claim or, if it has ended, forgets it.
	expiresAt rawTime
	// clientStoppedAt is a time by which every deadline given to the client has passed.
	// Unless the claim has ended, it is not after expiresAt.
	clientStoppedAt rawTime
	// previousStoppedAt is clientStoppedAt before the latest deadline, which the client may not have received.
	previousStoppedAt rawTime
	// promise is used only if the claim has a session.
	promise promise
	// lacksDeadline reports that the latest response had no deadline because the lease was not valid.
	lacksDeadline bool

	lease           heldLease // nil before the grant
	grantedAt       rawTime
	isGrantReported bool
	// hasClientFailed reports that the claim has ended because its client exited or was absent.
	hasClientFailed bool
	// endReason is REASON_UNSPECIFIED until the claim ends.
	endReason voleasev1.Reason
	// isStopping reports that a drain or the shutdown has asked the client to stop.
	isStopping bool
	// version counts the Transfer responses after which the client may have resumed. It never falls for an ID.
	version uint64
	// transferCount is the number of running Transfer calls that may release the lease at any time.
	transferCount int
	// blockedCallCount is the number of running calls that suspend the keep-alive timeout.
	blockedCallCount int

	hasUnreportedChange bool
	// changeReportedAt is when a response first reported the latest change, or 0.
	changeReportedAt rawTime
	// subscriptions holds the KeepAlive calls that wait for a change.
	subscriptions map[*subscription]struct{}
	// decided is closed on the grant or the end of the acquisition, whichever comes first.
	decided chan struct{}
	// finished is closed when the volume can be claimed again.
	finished chan struct{}
}

func newClaim(id uint64, request acquisition, expiresAt rawTime) *claim {
	return &claim{id: id, acquisition: request, expiresAt: expiresAt, decided: make(chan struct{}), finished: make(chan struct{})}
}

func (c *claim) hasEnded() bool { return c.endReason != voleasev1.Reason_REASON_UNSPECIFIED }

// getToken returns 0 before the grant.
func (c *claim) getToken() uint64 {
	if c.lease == nil {
		return 0
	}
	return c.lease.Token()
}

// markLeaseIfFailed marks even an unreported lease of a failed client, because its grant made monitoring count a primary.
func (c *claim) markLeaseIfFailed() {
	if c.hasClientFailed && c.lease != nil {
		c.lease.MarkFailed()
	}
}

func (c *claim) recordKeepAlive(now rawTime) {
	if !c.hasEnded() && !c.isStopping {
		c.expiresAt = max(c.expiresAt, now+c.timeout)
	}
}

// fillResponse writes the claim's state to response, with a new deadline if the lease is held.
// now must have been read before the call.
func (c *claim) fillResponse(response *voleasev1.Lease, now hostclock.Time, from caller) {
	if c.hasUnreportedChange {
		c.changeReportedAt = getRawTime(now)
	}
	c.hasUnreportedChange, c.lacksDeadline, c.isGrantReported = false, false, c.lease != nil
	response.LeaseId, response.Version = c.id, c.version
	switch {
	case c.hasEnded():
		response.State, response.Reason = voleasev1.State_STATE_ENDED, c.endReason
	case c.lease == nil:
		response.State = voleasev1.State_STATE_STANDBY
		response.PeerQuestion = c.replica.getQuestion()
	case c.isStopping:
		response.State, response.Reason = voleasev1.State_STATE_STOPPING, voleasev1.Reason_REASON_DRAINING
	case c.transferCount > 0:
		// STATE_STOPPING would make the client release a lease that the Transfer may still keep.
		response.State, response.Token = voleasev1.State_STATE_HELD, c.lease.Token()
	default:
		c.fillDeadline(response, now, from)
	}
}

func (c *claim) fillDeadline(response *voleasev1.Lease, now hostclock.Time, from caller) {
	timeLeft := c.expiresAt - getRawTime(now)
	if c.session == nil {
		timeLeft = min(timeLeft, c.lease.TimeLeft())
	} else {
		timeLeft = c.session.extendClaim(c, timeLeft)
	}
	if !c.lease.IsHeld() {
		response.State, response.Reason = voleasev1.State_STATE_ENDED, voleasev1.Reason_REASON_EXPIRED
		return
	}
	response.State, response.Token = voleasev1.State_STATE_HELD, c.lease.Token()
	if timeLeft <= 0 { // The term is suspended, or the agent was paused during this request.
		c.lacksDeadline = true
		return
	}
	c.previousStoppedAt = c.clientStoppedAt
	c.clientStoppedAt = max(c.clientStoppedAt, getRawTime(now)+timeLeft)
	// An expired lease is released at once (R6), so the client's deadline has to precede the
	// lease's deadline on every clock.
	deadline := now.Add(hostclock.DeductSlew(timeLeft))
	validForMs := computeValidForMs(getRawTime(deadline), from.receivedAt)
	if c.session != nil {
		response.Epoch, response.ValidInEpochMs = c.promise.epoch, validForMs
		return
	}
	response.ValidForMs = validForMs
	if from.sharesClocks {
		response.DeadlineBoottimeNs, response.DeadlineMonotonicRawNs = deadline.Boottime, deadline.MonotonicRaw
	}
}

// computeValidForMs expresses deadline as a duration on the client's clock. The client sent its request before
// receivedAt, and its clock may be 1% slow while the agent's is 1% fast.
func computeValidForMs(deadline, receivedAt rawTime) uint32 {
	return uint32(((deadline - receivedAt) * 99 / 101).Milliseconds())
}
