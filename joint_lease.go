package volease

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/proposer"
	"github.com/jinhae-cloud/volease/internal/transport"
)

// The two joint IDs of a move take their leases in opposite orders. So a request gives up its guard if the
// second lease is not granted within a timeout, which doubles between these bounds.
const minGuardTimeout, maxGuardTimeout = 100 * time.Millisecond, 2 * time.Second

// jointLease extends the Lease of a joint ID by a guard: the lease of the other part of that ID. The Lease's own
// claim starts once the guard is held, gets a higher token, and is valid only with it.
type jointLease struct {
	lease    *Lease
	guardID  VolumeID
	guardRef placement.VolumeRef
	// guard is nil before the first attempt, and constant from the grant.
	guard atomic.Pointer[Lease]
	// granted and releaseComplete are the events of the Lease's own claim.
	granted, releaseComplete signal

	// These belong to the event loop.
	isCancelled, isYielding bool
	guardEndReason          proposer.EndReason
}

// addGuard makes l a joint lease if its ID is joint.
func (l *Lease) addGuard(ctx context.Context) error {
	guardID, isJoint := placement.FindGuardID(l.id)
	if !isJoint {
		return nil
	}
	guardRef, err := l.client.resolve(ctx, guardID)
	l.joint = &jointLease{lease: l, guardID: guardID, guardRef: guardRef}
	return err
}

// getGuard returns nil if l is not joint, or has not started.
func (l *Lease) getGuard() *Lease {
	if l.joint == nil {
		return nil
	}
	return l.joint.guard.Load()
}

func (l *Lease) getEndReason() proposer.EndReason { return proposer.EndReason(l.endReason.Load()) }

// cancelGuard runs on the event loop, after the own claim of l was cancelled.
func (l *Lease) cancelGuard(now Instant) {
	if l.joint == nil || l.IsValid() {
		return
	}
	l.joint.isCancelled = true
	if guard := l.getGuard(); guard != nil {
		l.client.engine.Release(now, &guard.claim)
	}
}

// run drives the lease from its start to its end.
func (j *jointLease) run() {
	l := j.lease
	for timeout := minGuardTimeout; l.Token() == 0 && l.Err() == nil; timeout = min(2*timeout, maxGuardTimeout) {
		j.attempt(timeout + rand.N(timeout)) //nolint:gosec // It is only jitter.
	}
	guard := l.getGuard()
	if guard == nil {
		return
	}
	select {
	case <-l.Done():
	case <-guard.Done():
		j.runOnLoop(j.endWithGuard)
	}
	err := guard.releaseIfGranted()
	if err == nil && l.Token() != 0 && l.client.waitFor(context.Background(), j.releaseComplete.getChannel()) == nil {
		l.releaseComplete.fire()
	}
}

func (l *Lease) releaseIfGranted() error {
	if l.Token() == 0 {
		return nil
	}
	return l.Release(context.Background())
}

// attempt returns when the lease is granted, has ended, or has given up its guard.
func (j *jointLease) attempt(timeout time.Duration) {
	l := j.lease
	if !j.runOnLoop(j.acquireGuard) {
		return
	}
	guard := l.getGuard()
	<-guard.decided // Client.Close ends the claim.
	j.runOnLoop(j.acquireOwnClaim)
	var timedOut <-chan time.Time
	if !l.claim.Try {
		timedOut = time.After(timeout)
	}
	select {
	case <-j.granted.getChannel():
	case <-l.Done():
	case <-guard.Done():
		j.runOnLoop(j.yield)
	case <-timedOut:
		j.runOnLoop(j.yield)
	}
}

// runOnLoop waits for task. If the client is closed first, it ends the lease and returns false.
func (j *jointLease) runOnLoop(task func(now Instant)) bool {
	c := j.lease.client
	if c.runOnLoop(context.Background(), transport.ClassAcquisition, task) == nil {
		return true
	}
	c.goroutines.Wait() // The engine ends the claims that it has.
	if j.lease.Err() == nil {
		j.endUnstartedClaim(c.Now(), proposer.EndStopped)
	}
	return false
}

func (j *jointLease) endUnstartedClaim(now Instant, reason proposer.EndReason) {
	(*leaseListener)(j.lease).OnEnded(now, &j.lease.claim, reason)
}

func (j *jointLease) acquireGuard(now Instant) {
	l := j.lease
	guard := &Lease{client: l.client, id: j.guardID, decided: make(chan struct{})}
	guard.claim = proposer.Claim{Volume: j.guardRef, Try: l.claim.Try, Rank: l.claim.Rank, Listener: (*leaseListener)(guard), Guarded: &l.claim}
	if l.claim.Replica != nil {
		guard.claim.Replica = proposer.NewGuardReplica()
	}
	if j.isCancelled {
		guard.claim.Invalidate()
	}
	j.guard.Store(guard)
	l.client.engine.Acquire(now, &guard.claim)
}

func (j *jointLease) acquireOwnClaim(now Instant) {
	l := j.lease
	switch guard := l.getGuard(); {
	case j.isCancelled:
		j.endUnstartedClaim(now, proposer.EndCancelled)
	case guard.Token() == 0:
		j.endUnstartedClaim(now, guard.getEndReason())
	default:
		l.claim.MinToken = max(l.claim.MinToken, guard.Token())
		l.client.engine.Acquire(now, &l.claim)
	}
}

// yield withdraws the own claim without ending the lease, and releases the guard, unless the grant came first.
func (j *jointLease) yield(now Instant) {
	l := j.lease
	if l.Token() != 0 {
		return
	}
	j.isYielding = true
	l.client.engine.Release(now, &l.claim)
	j.isYielding = false
	l.client.engine.Release(now, &l.getGuard().claim)
}

func (j *jointLease) endWithGuard(now Instant) {
	j.guardEndReason = j.lease.getGuard().getEndReason()
	j.lease.client.engine.Release(now, &j.lease.claim)
}
