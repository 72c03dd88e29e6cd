package volease

import (
	"context"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
)

// DefaultFailoverTimeout is the recommended Config.FailoverTimeout. No lease ends in a pause or partition of up to 300 ms.
const DefaultFailoverTimeout = timing.DefaultFailoverTimeout

// FailoverTimeout returns Config.FailoverTimeout.
func (c *Client) FailoverTimeout() time.Duration { return c.config.FailoverTimeout }

// WaitUntilValid returns nil at once if IsValid is true, and otherwise when the suspended lease has resumed. If the
// lease ends first, it returns Err, and if ctx ends first, its error. Only IsValid permits a write, so check it again.
func (l *Lease) WaitUntilValid(ctx context.Context) error {
	for !l.IsValid() {
		resumed := l.resumed.getChannel()
		// A deadline can pass while the event loop extends it. The engine then sees no suspension, and so no resumption.
		var changed <-chan struct{}
		if !l.isSuspended.Load() {
			changed = l.client.livenessChanged.getChannel()
		}
		if l.IsValid() {
			break
		}
		select {
		case <-resumed:
		case <-changed:
		case <-l.Done():
			return l.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// IsHeld reports whether the lease is valid or suspended. Unlike Done it is never late, and once false it stays so.
// It permits no write.
func (l *Lease) IsHeld() bool { return l.claim.IsHeld(l.client.peekClock()) }

// Expiry returns the instant, on the clock of Client.Now, at which the lease ends unless it is renewed. It never
// decreases. With Config.FailoverTimeout it permits no write, because a suspension can begin earlier; see Deadline.
func (l *Lease) Expiry() Instant { return l.claim.Expiry() }

// Liveness is the part of a client's deadlines that all its leases share. It is for programs that pass deadlines on to
// another process, and cannot send one per lease ten times a second.
type Liveness struct {
	// Epoch rises after each lapse of the client's liveness lease. It is 0 before the first lease.
	Epoch uint64
	// Deadline is when the next lapse begins, unless the liveness lease is renewed.
	Deadline Instant
	// Revision rises whenever a lease resumes, or its Validity changes other than by a later Limit.
	Revision uint64
}

// Liveness returns the current value, and a channel that is closed when that has changed. It takes no lock. Without
// Config.FailoverTimeout, the value is always zero.
func (c *Client) Liveness() (Liveness, <-chan struct{}) {
	changed := c.livenessChanged.getChannel()
	return Liveness(c.engine.GetLiveness()), changed
}

// Validity is a lease's own part of its deadline. Unless the lease has been released, it is valid before FixedUntil, and
// also before the earlier of Limit and any Liveness.Deadline of Epoch.
type Validity struct {
	FixedUntil Instant
	Epoch      uint64
	Limit      Instant
}

// Validity returns the lease's own part of Deadline. It takes no lock.
func (l *Lease) Validity() Validity {
	validity := l.claim.GetValidity()
	return Validity{FixedUntil: validity.FixedUntil, Epoch: validity.Lease.GetEpoch(), Limit: validity.Limit}
}

func (c *Client) configureFailover(config *clientengine.Config) {
	if c.config.FailoverTimeout == 0 {
		return
	}
	config.FailoverTimeout, config.OnLiveness = c.config.FailoverTimeout, c.config.Harness.OnLiveness
	config.OnLivenessChanged = func() { c.wakeWaiters(&c.livenessChanged) }
	config.OnSuspended = func(claim *proposer.Claim) { getLease(claim).isSuspended.Store(true) }
	config.OnResumed = func(_ Instant, claim *proposer.Claim) {
		lease := getLease(claim)
		lease.isSuspended.Store(false)
		c.wakeWaiters(&lease.resumed)
	}
	if onValidity := c.config.Harness.OnValidity; onValidity != nil {
		config.OnValidity = func(claim *proposer.Claim, fixedUntil, limit Instant) { onValidity(getLease(claim), fixedUntil, limit) }
	}
}

// wakeWaiters is wakeCaller for a broadcast.
func (c *Client) wakeWaiters(event *broadcast) {
	if event.fire() {
		c.loop.EnablePreemption()
	}
}
