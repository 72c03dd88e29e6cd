package transport

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// MaxCoalescingDelay is the longest time that a renewal-class datagram waits in the socket
// of a sleeping Loop. It must stay near a round trip: if a holder dies before it has read
// the replies to a renewal, its records outlive its deadline by a whole renewal interval
// (journal/transport.md).
const MaxCoalescingDelay = time.Millisecond

// coalescer decides when the renewal socket may not wake the loop. A node that has just sent
// several renewal-class datagrams is about to receive several, and one wake-up costs as much
// as 20 datagrams. Until the window ends, it reads that socket only when it is awake anyway.
type coalescer struct {
	ignoreUntil clock.Instant
}

// recordIteration returns how long the renewal socket may be ignored from now, or 0.
// sentCount is the iteration's number of renewal-class datagrams. isUrgent tells that it ran a
// renewal-class task, such as a release, whose caller waits for the replies.
func (c *coalescer) recordIteration(now clock.Instant, sentCount uint64, isUrgent bool) time.Duration {
	switch {
	case isUrgent:
		c.ignoreUntil = 0
	case sentCount >= 2 && now >= c.ignoreUntil:
		c.ignoreUntil = now.Add(MaxCoalescingDelay)
	}
	return max(0, c.ignoreUntil.Sub(now))
}
