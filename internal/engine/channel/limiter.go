package channel

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// limiter bounds the datagrams that a channel sends to all its peers (N4 to N7).
type limiter interface {
	// findSendTime returns when a datagram of priority may leave. It returns clock.Never if a
	// datagram must be acknowledged or lost first.
	findSendTime(now clock.Instant, priority Priority) clock.Instant
	// advance follows the datagrams that findSendTime has admitted. It returns when it must be called again.
	advance(now clock.Instant) clock.Instant
	// getMinPendingCount returns the pending handles that justify a further datagram to a peer that has one in flight (N3).
	getMinPendingCount(now clock.Instant, peer *Peer, priority Priority) int
	// hasOwnQueue reports whether only peer is behind a queue. All nodes then share that queue, and no node's limiter bounds it (N7).
	hasOwnQueue(now clock.Instant, peer *Peer) bool
	// isReduced reports whether late or lost answers have lowered the limit (N4).
	isReduced() bool
	// isMostlyLate reports whether most recent answers were late, which a minority of slow peers does not explain.
	isMostlyLate() bool
	// admitRepeat reports whether f may be repeated, and if so accounts for that.
	admitRepeat(now clock.Instant, peer *Peer, f *sentPacket) bool
	observeSent(now clock.Instant, peer *Peer, f *sentPacket)
	observeAnswer(now clock.Instant, peer *Peer, received answer)
	// observeDelivery is called when f is acknowledged, before its release.
	observeDelivery(now clock.Instant, peer *Peer, f *sentPacket)
	observeTimeout(now clock.Instant, peer *Peer)
	// observeRepeatOutcome is called when a repeated datagram is answered. isSpurious tells that its first transmission was.
	observeRepeatOutcome(now clock.Instant, f *sentPacket, isSpurious bool)
	// release is called, at least once, when f no longer counts as in flight.
	release(f *sentPacket)
	// observeRecovery is called when an unresponsive peer is heard from.
	observeRecovery()
}

// answer describes a peer's latest reply or acknowledgement, which may come after the timeout.
type answer struct {
	roundTrip time.Duration
	// priority is that of the request, or PriorityLow for a push and after a timeout.
	priority Priority
}

// computeQueueDelay allows a path to vary by half its length without any queue.
func (a answer) computeQueueDelay(baseRoundTrip time.Duration) time.Duration {
	return a.roundTrip - baseRoundTrip*3/2
}
