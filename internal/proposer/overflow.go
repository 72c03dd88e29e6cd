package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

const (
	// The ratio is 1.04 at a loss of 10% each way. A queue is taken as full from fullQueueRatio, where 36% of the
	// round trips fail, and pauses begin at minOverflowRatio, where half do.
	fullQueueRatio   = 1.15
	minOverflowRatio = 1.33
	maxOverflowRatio = 6
	// overflowBatchGap is the time that a small datagram takes at 1 Mbit/s.
	overflowBatchGap = 2 * time.Millisecond
	// maxOverflowPause leaves time for a handover (P5) if the overflow ends just as the pause begins.
	maxOverflowPause = 600 * time.Millisecond
	// overflowProbeDuration is the least time between two pauses.
	overflowProbeDuration = 300 * time.Millisecond
	// The overflow has ended once minUnqueuedCount acceptors in a row answer without a queue. Fewer may be on
	// this side of the narrow link.
	minUnqueuedCount = 3
)

// overflowBackoff pauses prepares and locates while the queues to most acceptors overflow. The smallest windows
// of a few hundred servers still exceed a narrow link, and renewals would be dropped with the rest (P7).
type overflowBackoff struct {
	// ratio is the moving average of the transmissions per reply. A reply that met no queue counts as 1, and
	// each counts no more than the acceptor's previous one, so the end of an outage does not raise it.
	ratio       float64
	pausedUntil clock.Instant
	// queuedAt is the arrival of the last reply that met a queue, and unqueuedCount counts the acceptors that have answered since.
	queuedAt      clock.Instant
	unqueuedCount int
	// nextBatchAt spaces the batches for acceptors, because a full queue takes only the first datagram of a burst.
	nextBatchAt clock.Instant
}

func (b *overflowBackoff) isQueueFull() bool { return b.ratio > fullQueueRatio }

// observeReply must be called before p.observeReply, for a reply of the acceptor p to a request from sentAt.
func (b *overflowBackoff) observeReply(now, sentAt clock.Instant, p *peer, renewInterval time.Duration) {
	if sentAt <= p.acceptor.answeredUntil {
		return
	}
	pacer, ratio := &p.acceptor.pacer, 1
	if now.Sub(sentAt) > 2*pacer.leastRoundTrip+minCongestedDelay {
		ratio, b.queuedAt, b.unqueuedCount = min(p.unansweredCount, maxOverflowRatio), now, 0
	} else if p.acceptor.repliedAt <= b.queuedAt {
		b.unqueuedCount++
	}
	if b.unqueuedCount >= minUnqueuedCount || now.Sub(b.queuedAt) > 2*renewInterval {
		b.ratio = min(b.ratio, 1)
	}
	ratio, pacer.previousRatio = min(ratio, pacer.previousRatio), ratio
	if b.ratio += (float64(ratio) - b.ratio) / 20; b.ratio <= minOverflowRatio {
		b.pausedUntil = min(b.pausedUntil, now)
	} else if now.Sub(b.pausedUntil) >= overflowProbeDuration {
		b.pausedUntil = now.Add(min(maxOverflowPause, renewInterval))
	}
}
