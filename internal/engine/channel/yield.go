package channel

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// yieldFactor is the time for which a channel yields after a backlog, over the backlog's duration. A long backlog
// is one step of a mass change, whose further steps need the network too.
const yieldFactor = 20

// yieldPeriod is the time in which a node's lookup channel leaves the network to its lease channel.
type yieldPeriod struct {
	backlogStartedAt clock.Instant
	// endsAt is clock.Never during a backlog, and minEndsAt then has its earlier value.
	endsAt, minEndsAt clock.Instant
}

// NeedsCapacity reports whether the node's lookups should yield to this channel. That does not help a minority of slow peers.
func (c *Channel) NeedsCapacity(now clock.Instant) bool {
	return c.IsOverloaded(now) || c.hasTimelyBacklog(now)
}

// hasTimelyBacklog reports whether a peer that is not late waits for the limiter.
func (c *Channel) hasTimelyBacklog(now clock.Instant) bool {
	return c.HasBacklog(now) && slices.ContainsFunc(c.queues[2*PriorityHigh:probeQueue], func(peers queue[*Peer]) bool {
		return slices.ContainsFunc(peers.list(), func(peer *Peer) bool { return !peer.isLate })
	})
}

// ObserveLeaseBacklog tells a channel of wire.LayerLookup the result of NeedsCapacity for the node's lease channel.
func (c *Channel) ObserveLeaseBacklog(now clock.Instant, hasBacklog bool) {
	switch y := &c.yield; {
	case hasBacklog && y.endsAt != clock.Never:
		*y = yieldPeriod{backlogStartedAt: now, endsAt: clock.Never, minEndsAt: y.endsAt}
	case !hasBacklog && y.endsAt == clock.Never:
		y.endsAt = max(y.minEndsAt, now.Add(min(yieldFactor*now.Sub(y.backlogStartedAt), c.config.MaxYieldTime)))
	}
}

// IsYielding reports whether the node's lease channel has a backlog, or had one recently.
func (c *Channel) IsYielding(now clock.Instant) bool { return now < c.yield.endsAt }

// findYieldEnd returns when yielding allows the next datagram of PriorityLow or lower. It is 0 in wire.LayerLease.
func (c *Channel) findYieldEnd() clock.Instant {
	return min(c.yield.endsAt, c.backgroundSentAt.Add(timing.MinLossTimeout+yieldFactor*c.RoundTrip()))
}
