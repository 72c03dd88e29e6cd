package agent

import (
	"context"
	"slices"
	"time"
)

// subscription is a KeepAlive call that waits.
type subscription struct {
	wakeup chan struct{}
	// coalescesGrants means that the response is already scheduled for earlier grants.
	coalescesGrants bool
	// suspendedLeases holds the leases for which the client waits for a deadline.
	suspendedLeases []heldLease
}

// waitForChange returns when a claim has changed, a lease has resumed, delay has passed or ctx has ended.
func (s *subscription) waitForChange(ctx context.Context, delay time.Duration) {
	var polls <-chan time.Time
	if len(s.suspendedLeases) > 0 {
		polls = time.Tick(resumptionPollInterval)
	}
	for timeout := time.After(delay); ; {
		select {
		case <-polls:
			if !slices.ContainsFunc(s.suspendedLeases, heldLease.IsValid) {
				continue
			}
		case <-s.wakeup:
		case <-timeout:
		case <-ctx.Done():
		}
		return
	}
}

// subscribe returns the delay until a KeepAlive response is due, and a subscription that is woken
// if one of the claims changes earlier. The caller must call unsubscribe.
func (t *table) subscribe(claims []*claim) (time.Duration, *subscription) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.readRawTime()
	delay := maxKeepAliveTimeout
	s := &subscription{wakeup: make(chan struct{}, 1)}
	standbyCount := 0
	for _, c := range iterateSlice(t, claims) {
		if c.subscriptions == nil {
			c.subscriptions = map[*subscription]struct{}{}
		}
		c.subscriptions[s] = struct{}{}
		if c.lease == nil {
			standbyCount++
		}
		if c.lacksDeadline {
			s.suspendedLeases = append(s.suspendedLeases, c.lease)
		}
		if c.hasUnreportedGrant() {
			s.coalescesGrants = true
		} else {
			delay = min(delay, c.getKeepAliveDelay(now))
		}
	}
	if s.coalescesGrants {
		delay = min(delay, time.Duration(standbyCount)*grantDelayPerStandby, time.Duration(len(t.byID))*grantDelayPerClaim)
	}
	return delay, s
}

func (t *table) unsubscribe(claims []*claim, s *subscription) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range iterateSlice(t, claims) {
		delete(c.subscriptions, s)
	}
}

func (c *claim) notifyChange() {
	c.hasUnreportedChange = true
	for s := range c.subscriptions {
		if s.coalescesGrants && c.hasUnreportedGrant() {
			continue
		}
		select {
		case s.wakeup <- struct{}{}:
		default:
		}
	}
}

func (c *claim) hasUnreportedGrant() bool {
	return c.lease != nil && !c.isGrantReported && !c.hasEnded()
}

// getKeepAliveDelay returns how long a response may be delayed, so that the client has time for another request
// before its deadline. No request tells whether the client received the last response. So the delay is based on
// the deadline before that one, and a change is repeated at growing intervals.
func (c *claim) getKeepAliveDelay(now rawTime) time.Duration {
	if c.hasUnreportedChange || c.hasEnded() {
		return 0
	}
	delay := min(c.timeout/3, max(minRepeatDelay, (now-c.changeReportedAt)/2))
	if c.lease == nil || c.isStopping || c.lacksDeadline {
		return delay
	}
	stoppedAt := c.clientStoppedAt
	if c.previousStoppedAt > now {
		stoppedAt = c.previousStoppedAt
	}
	return min(delay, max(minKeepAliveDelay, (stoppedAt-now)/3))
}
