package agent

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

// acquisition is a client's request for one volume.
type acquisition struct {
	volume    placement.VolumeID
	isStandby bool
	rank      uint8
	minToken  uint64
	timeout   time.Duration
	// replica is nil unless the volume uses generations.
	replica *replicaRequest
	// writer is nil unless the client has set sole_writer.
	writer *process
	// session is nil unless the client has set session_id. addClaims finds it.
	sessionID uint64
	session   *session
}

// acquirer starts and cancels acquisitions without blocking. Each started acquisition leads
// to at most one call of table.recordGrant and then to one call of table.recordEnd.
type acquirer interface {
	startAcquisition(acquisition) error
	cancelAcquisition(placement.VolumeID)
	// setConfirming sets whether the standbys confirm handovers.
	setConfirming(isConfirming bool)
}

// table holds the claims of all clients, and decides when a lease is released. It has no
// goroutines or timers, and is safe for concurrent use.
type table struct {
	acquirer       acquirer
	liveness       livenessSource
	readClock      func() hostclock.Time
	sessionTimeout sessionTimeout
	// sweepRequests receives a value when a sweep may be due earlier than the last one reported.
	sweepRequests chan struct{}
	// longestRunQueueDelay is the longest pass of a call through the run queue since the last sweep of the sessions.
	longestRunQueueDelay atomic.Int64

	// mutex is what every Heartbeat waits for, so loops over claims use iterateSlice or iterateMap.
	mutex sync.Locker
	// transferEnded is signalled when the transferCount of a claim falls.
	transferEnded sync.Cond
	// byID keeps an ended claim until its client is told, or for one more keep-alive timeout.
	byID map[uint64]*claim
	// endedByID and suspendedByID are the parts of byID that yield to new claims.
	endedByID, suspendedByID map[uint64]*claim
	// byVolume keeps a claim until recordEnd. It has no suspended claims.
	byVolume map[placement.VolumeID]*claim
	sessions map[uint64]*session
	// handovers holds the confirmations of ended acquisitions and, during a drain, also those of running ones and the
	// leases that have ended.
	handovers map[placement.VolumeID]handover
	// drain is nil unless the agent is draining. drainCallCount is the number of running Drain calls.
	drain          *drainState
	drainCallCount int
	isShuttingDown bool
	addedCount     uint64
	finishedCount  uint64
	timeoutCount   uint64
	sweepDueAt     rawTime
	lastStall      stall
	sessionSweep   sessionSweep
}

func newTable(acquirer acquirer, liveness livenessSource, readClock func() hostclock.Time, timeout sessionTimeout) *table {
	t := &table{
		acquirer: acquirer, liveness: liveness, readClock: readClock, sessionTimeout: timeout, sweepRequests: make(chan struct{}, 1),
		byID: map[uint64]*claim{}, byVolume: map[placement.VolumeID]*claim{},
		endedByID: map[uint64]*claim{}, suspendedByID: map[uint64]*claim{}, mutex: &sync.Mutex{},
		sessions: map[uint64]*session{}, handovers: map[placement.VolumeID]handover{},
	}
	t.transferEnded.L = t.mutex
	t.sweepDueAt = t.readRawTime()
	return t
}

func (t *table) readRawTime() rawTime { return getRawTime(t.readClock()) }

func (t *table) requestSweep() {
	select {
	case t.sweepRequests <- struct{}{}:
	default:
	}
}

// addClaims returns one claim per acquisition. A claim that could not start has ended, and
// has the ID 0. Like findClaims, it begins a request. Calls must not overlap.
func (t *table) addClaims(acquisitions []acquisition, from caller) ([]*claim, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.checkCapacity(len(acquisitions)); err != nil {
		return nil, err
	}
	s, err := t.openSession(acquisitions[0].sessionID)
	if err != nil {
		return nil, err
	}
	t.evictClaims(len(acquisitions))
	now := t.readRawTime()
	claims := make([]*claim, len(acquisitions))
	from.connection.callCount++
	for i, request := range iterateSlice(t, acquisitions) {
		request.session = s
		c := newClaim(t.generateID(), request, now+request.timeout)
		if reason := t.startClaim(c); reason != voleasev1.Reason_REASON_UNSPECIFIED {
			c = newEndedClaim(0, reason)
		} else {
			t.addedCount++
			c.sequenceNumber = t.addedCount
			t.byID[c.id] = c
			s.addClaim(c)
		}
		c.recordCall(from)
		claims[i] = c
	}
	return claims, nil
}

// startClaim starts the acquisition of c, or returns the reason why it cannot.
func (t *table) startClaim(c *claim) voleasev1.Reason {
	switch {
	case t.isDraining() && !t.isReliedOn(c.volume), t.isShuttingDown:
		return voleasev1.Reason_REASON_DRAINING
	case c.hasWriterExited():
		return voleasev1.Reason_REASON_RELEASED
	case c.session.hasTimedOut():
		return voleasev1.Reason_REASON_SESSION_TIMEOUT
	case t.byVolume[c.volume] != nil:
		return voleasev1.Reason_REASON_ALREADY_CLAIMED
	case t.acquirer.startAcquisition(c.acquisition) != nil:
		return voleasev1.Reason_REASON_REFUSED
	}
	t.byVolume[c.volume] = c
	return voleasev1.Reason_REASON_UNSPECIFIED
}

var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// newEndedClaim returns a claim that is not in the table.
func newEndedClaim(id uint64, reason voleasev1.Reason) *claim {
	return &claim{id: id, endReason: reason, decided: closedChannel, finished: closedChannel}
}

// generateID uses the runtime's ChaCha8 generator, which the operating system seeds.
func (t *table) generateID() uint64 {
	for {
		if id := rand.Uint64(); id != 0 && t.byID[id] == nil {
			return id
		}
	}
}

// findClaims returns one claim per ID, and counts as a keep-alive for each. It begins a request,
// which buildResponse or recordCancellation ends unless the claims have ended.
func (t *table) findClaims(ids []uint64, from caller) []*claim {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.readRawTime()
	claims := make([]*claim, len(ids))
	from.connection.callCount++
	for i, id := range iterateSlice(t, ids) {
		c := t.byID[id]
		if c == nil {
			c = newEndedClaim(id, voleasev1.Reason_REASON_UNKNOWN_LEASE)
		}
		c.recordKeepAlive(now)
		c.recordCall(from)
		if c.isSuspended {
			c.hasReturned = true
			delete(t.suspendedByID, id)
		}
		t.resumeClaim(c)
		claims[i] = c
	}
	return claims
}

// buildResponse is the only source of deadlines.
func (t *table) buildResponse(claims []*claim, from caller) *voleasev1.LeaseResponse {
	storage := make([]voleasev1.Lease, len(claims))
	response := &voleasev1.LeaseResponse{Leases: make([]*voleasev1.Lease, len(claims))}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.readClock()
	for i, c := range iterateSlice(t, claims) {
		response.Leases[i] = &storage[i]
		c.runningCallCount--
		t.releaseIfClientFailed(c)
		c.fillResponse(&storage[i], now, from)
		if c.hasEnded() {
			t.forgetClaim(c.id)
		}
	}
	return response
}

// suspendTimeouts keeps claims from timing out while their client waits for a call whose duration the agent
// bounds. The returned function counts as a keep-alive.
func (t *table) suspendTimeouts(claims []*claim) (resumeTimeouts func()) {
	addCount := func(count int) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		now := t.readRawTime()
		for _, c := range iterateSlice(t, claims) {
			c.blockedCallCount += count
			c.recordKeepAlive(now)
		}
	}
	addCount(1)
	return func() { addCount(-1) }
}

// releaseClaims ends claims whose client has stopped for good, so no order of requests matters.
func (t *table) releaseClaims(claims []*claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range iterateSlice(t, claims) {
		t.releaseClaim(c, voleasev1.Reason_REASON_RELEASED)
	}
}

// abandonClaims ends and forgets the claims of a cancelled Acquire, whose IDs no client has learned.
func (t *table) abandonClaims(claims []*claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range iterateSlice(t, claims) {
		t.releaseClaim(c, voleasev1.Reason_REASON_RELEASED)
		t.forgetClaim(c.id)
	}
}

// stopClaim gives c no further deadline, and ends it when its client calls Release or the last one has passed.
func (t *table) stopClaim(c *claim) {
	switch {
	case c.hasEnded() || c.isStopping:
	case c.clientStoppedAt <= t.readRawTime():
		t.releaseClaim(c, voleasev1.Reason_REASON_DRAINING)
	default:
		c.isStopping, c.expiresAt = true, c.clientStoppedAt
		c.notifyChange()
	}
}

func (t *table) releaseClaim(c *claim, reason voleasev1.Reason) {
	switch {
	case c.hasEnded():
		return
	case c.isSuspended:
		close(c.decided)
		close(c.finished)
	case c.lease != nil:
		c.lease.StartRelease()
	default:
		t.acquirer.cancelAcquisition(c.volume)
	}
	t.markEnded(c, reason)
}

// releaseFailedClaim is releaseClaim for a client that has exited or is absent.
func (t *table) releaseFailedClaim(c *claim, reason voleasev1.Reason) {
	if !c.hasEnded() {
		c.hasClientFailed = true
		c.markLeaseIfFailed()
	}
	t.releaseClaim(c, reason)
}

// releaseIfClientFailed ends c if its writer has exited or its session has timed out. Those release their claims in batches,
// and no claim may get a deadline in between.
func (t *table) releaseIfClientFailed(c *claim) {
	switch {
	case c.hasWriterExited():
		t.releaseFailedClaim(c, voleasev1.Reason_REASON_RELEASED)
	case c.session.hasTimedOut():
		t.releaseFailedClaim(c, voleasev1.Reason_REASON_SESSION_TIMEOUT)
	}
}

func (t *table) markEnded(c *claim, reason voleasev1.Reason) {
	c.endReason, c.expiresAt = reason, t.readRawTime()+c.timeout
	if t.byID[c.id] == c {
		t.endedByID[c.id] = c
		delete(t.suspendedByID, c.id)
	}
	c.session.removeClaim(c)
	c.notifyChange()
}

// outcome is a grant, or the end of an acquisition if lease is nil.
type outcome struct {
	volume placement.VolumeID
	lease  heldLease
	reason voleasev1.Reason
	// confirmedAt is when the ended acquisition last confirmed a handover, or 0.
	confirmedAt volease.Instant
}

// recordOutcomes locks the table once per batch. Each outcome wakes a KeepAlive, whose response and next request
// hold the lock for a time proportional to their batch.
func (t *table) recordOutcomes(outcomes []outcome) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, o := range iterateSlice(t, outcomes) {
		if o.lease != nil {
			t.recordGrant(o.volume, o.lease)
		} else {
			t.byVolume[o.volume].confirmedAt = o.confirmedAt
			t.recordEnd(o.volume, o.reason)
		}
	}
}

func (t *table) recordGrant(volume placement.VolumeID, lease heldLease) {
	c := t.byVolume[volume]
	c.lease, c.grantedAt = lease, t.readRawTime()
	close(c.decided)
	if c.hasEnded() { // The cancellation came too late.
		c.markLeaseIfFailed()
		c.lease.StartRelease()
	}
	c.notifyChange()
}

func (t *table) recordEnd(volume placement.VolumeID, reason voleasev1.Reason) {
	c := t.byVolume[volume]
	delete(t.byVolume, volume)
	t.finishedCount++
	if !c.hasEnded() {
		if reason != voleasev1.Reason_REASON_RELEASED { // The client has stopped before a Transfer.
			c.session.recordLoss(c)
		}
		t.markEnded(c, reason)
	}
	if c.lease == nil {
		close(c.decided)
	}
	close(c.finished)
	t.recordHandover(c)
	if replacement := t.byID[c.id]; replacement != nil {
		t.resumeClaim(replacement)
	}
	c.session.notifyEndedEpochs()
}

// Stats is a snapshot of an agent's claims.
type Stats struct {
	HeldCount     int
	StoppingCount int
	StandbyCount  int
	// KeepAliveTimeoutCount is the number of claims that ever ended by keep-alive or session timeout, unless the agent had stalled.
	KeepAliveTimeoutCount uint64
	IsDraining            bool
}

func (t *table) getStats() Stats {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stats := Stats{KeepAliveTimeoutCount: t.timeoutCount, IsDraining: t.isDraining() || t.isShuttingDown}
	for _, c := range iterateMap(t, t.byVolume) {
		switch {
		case c.hasEnded():
		case c.lease == nil:
			stats.StandbyCount++
		case c.isStopping:
			stats.StoppingCount++
		default:
			stats.HeldCount++
		}
	}
	return stats
}
