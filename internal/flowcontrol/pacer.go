package flowcontrol

import (
	"cmp"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

const (
	// MaxWait bounds the time for which a Pacer or a Link holds a batch back.
	MaxWait = time.Second
	// A delay that exceeds twice the previous one by maxDelayStep is put down to a pause, which has ended.
	maxDelayStep = 300 * time.Millisecond
	// heavyLossRate exceeds the 19% of round trips that fail at a loss of 10% each way.
	heavyLossRate = 0.3
	// The interval falls by 1 ms every intervalDecayDivisor ms.
	intervalDecayDivisor = 4
)

// Transmission describes a batch that has been sent.
type Transmission struct {
	// OpenedAt is the time that its replies echo, and SentAt when it left.
	OpenedAt, SentAt clock.Instant
	// LinkOffset is Link.SentByteCount after the batch, or 0 if it had several datagrams.
	LinkOffset int
	// LinkDelay is the queue that it met on this host's link.
	LinkDelay time.Duration
}

// LossRate is the moving average of the share of a sender's timed batches that get no reply.
type LossRate float64

// IsHeavy reports whether the rate is above what the promises allow for.
func (r *LossRate) IsHeavy() bool { return *r > heavyLossRate }

func (r *LossRate) observe(isLost bool) {
	if *r *= 31.0 / 32; isLost {
		*r += 1.0 / 32
	}
}

// Pacer spaces the batches for one receiver while they queue on their way to it (journal/narrow-links.md).
// The more senders there are, the more entries then share a datagram. The interval is twice the queue's delay,
// and doubles per lost batch under heavy loss. After an idle interval two batches are sent at once, so
// the phases of a single attempt are not delayed.
type Pacer struct {
	// pacedUntil is when the interval has fallen to 0.
	pacedUntil clock.Instant
	// scheduledAt is when the next batch may be sent. dueAt bounds its wait, or is 0.
	scheduledAt, dueAt clock.Instant
	// One batch at a time is timed. Its SentAt is 0 if there is none.
	timed Transmission
	// longestWait is the longest that a batch has been held back since the timed one.
	longestWait time.Duration
	// QueueDelay is the latest measurement.
	QueueDelay time.Duration
}

// GetInterval returns the time between two batches, which is 0 without a queue.
func (p *Pacer) GetInterval(now clock.Instant) time.Duration {
	return min(max(0, p.pacedUntil.Sub(now))/intervalDecayDivisor, MaxWait)
}

// RaiseInterval sets the interval, unless it is longer already. An excess over MaxWait postpones the decay.
func (p *Pacer) RaiseInterval(now clock.Instant, interval time.Duration) {
	p.pacedUntil = max(p.pacedUntil, now.Add(intervalDecayDivisor*interval))
}

// ObserveBatch records that the open batch has been sent.
func (p *Pacer) ObserveBatch(batch Transmission) {
	now, interval := batch.SentAt, p.GetInterval(batch.SentAt)
	p.scheduledAt, p.dueAt = min(max(now, p.scheduledAt.Add(interval)), now.Add(interval)), 0
	if p.timed.SentAt == 0 {
		p.timed, p.longestWait = batch, 0
	}
	p.longestWait = max(p.longestWait, now.Sub(batch.OpenedAt))
}

// ObserveReply adjusts the interval, up to maxInterval, for a reply that echoes openedAt. It returns the timed
// batch if the reply answers that.
func (p *Pacer) ObserveReply(now, openedAt clock.Instant, base *BaseRoundTrip, loss *LossRate, maxInterval time.Duration) (timed Transmission, isTimed bool) {
	if timed = p.timed; timed.SentAt == 0 || openedAt < timed.OpenedAt {
		return timed, false
	}
	previousDelay := p.QueueDelay
	if p.timed.SentAt, isTimed = 0, openedAt == timed.OpenedAt; isTimed {
		base.observe(now.Sub(timed.SentAt))
		p.QueueDelay = base.computeQueueDelay(now.Sub(timed.SentAt))
	} else {
		// The timed batch was lost, and this one has waited for between 0 and longestWait.
		roundTrip := now.Sub(openedAt)
		p.QueueDelay = min(max(p.QueueDelay, base.computeQueueDelay(roundTrip-p.longestWait)), base.computeQueueDelay(roundTrip))
	}
	loss.observe(!isTimed)
	switch current := p.GetInterval(now); {
	case p.QueueDelay == 0:
		p.pacedUntil = now.Add(intervalDecayDivisor * current / 4)
	case p.QueueDelay > 2*previousDelay+maxDelayStep:
	case !isTimed && loss.IsHeavy():
		p.RaiseInterval(now, min(2*max(2*p.QueueDelay, current), maxInterval))
		base.steadyCount = 0 // A full queue has a steady delay too.
	default:
		// On a path that is only long, the interval stays within MaxRoundTrip.
		p.RaiseInterval(now, min(2*p.QueueDelay, max(p.QueueDelay, MaxRoundTrip), maxInterval))
	}
	return timed, isTimed
}

// LimitWait lets the open batch wait until dueAt at most.
func (p *Pacer) LimitWait(dueAt clock.Instant) { p.dueAt = min(cmp.Or(p.dueAt, clock.Never), dueAt) }

// FindSendInstant returns when the open batch is to be sent.
func (p *Pacer) FindSendInstant() clock.Instant {
	return min(p.scheduledAt, p.pacedUntil, cmp.Or(p.dueAt, clock.Never))
}
