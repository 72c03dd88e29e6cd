package transport

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// MaxCoalescingDelay is the longest time that a renewal-class datagram waits in the socket
// of a sleeping Loop. It adds to the takeover lag, because a record's expiry counts from
// the moment that the acceptor reads the request.
const MaxCoalescingDelay = 10 * time.Millisecond

// coalescedBytesPerSecond is the rate of kernel buffer use that a coalescing window must
// absorb. Where the buffer is small, the window is shorter than MaxCoalescingDelay.
const coalescedBytesPerSecond = 100 << 20

// coalescer decides when the renewal socket may not wake the loop. Renewals have seconds to
// spare, and one wake-up costs as much as 20 datagrams (journal/transport.md).
//
// A node that sends two renewal-class datagrams within one window expects more: it is a
// holder that awaits several replies, or an acceptor with steady traffic. For the next window
// it reads that socket only when it is awake for another reason.
//
// Releases cannot wait. They are the output of renewal-class tasks, so such a task suspends
// coalescing here, and its datagrams are followed by a wake signal to each receiver: an
// empty datagram to the acquisition socket.
type coalescer struct {
	window time.Duration
	// sentCount is the number of renewal-class datagrams sent since countedFrom.
	sentCount   int
	countedFrom clock.Instant
	ignoreUntil clock.Instant
	urgentUntil clock.Instant
}

func newCoalescer(receiveBufferSize int) coalescer {
	return coalescer{window: min(MaxCoalescingDelay, time.Duration(receiveBufferSize)*time.Second/coalescedBytesPerSecond)}
}

// recordIteration returns how long the renewal socket may be ignored from now, or 0.
// sentCount is the iteration's number of renewal-class datagrams.
func (c *coalescer) recordIteration(now clock.Instant, sentCount int, isUrgent bool) time.Duration {
	if isUrgent {
		c.ignoreUntil, c.urgentUntil = 0, now.Add(c.window)
	}
	if sentCount > 0 && now >= c.urgentUntil {
		if now.Sub(c.countedFrom) >= c.window {
			c.sentCount, c.countedFrom = 0, now
		}
		if c.sentCount += sentCount; c.sentCount >= 2 && now >= c.ignoreUntil {
			c.ignoreUntil = now.Add(c.window)
		}
	}
	return max(0, c.ignoreUntil.Sub(now))
}
