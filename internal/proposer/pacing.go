package proposer

import (
	"cmp"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/flowcontrol"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// Round trips up to twice the shortest plus minQueueDelay show no queue.
	minQueueDelay = 10 * time.Millisecond
	// The interval between batches is intervalPerQueueDelay times the queue's delay, and at most
	// maxBatchInterval or a tenth of the renewal interval. It then falls by 1 ms every intervalDecayDivisor ms.
	intervalPerQueueDelay = 2
	maxBatchInterval      = 300 * time.Millisecond
	intervalDecayDivisor  = 4
	// After minSteadyCount round trips within maxSteadyDeviation, the path has become longer: a queue would vary.
	minSteadyCount     = 3
	maxSteadyDeviation = time.Millisecond
	// A timed batch without a reply for timedBatchTimeout is taken as lost.
	timedBatchTimeout = 2 * time.Second
	// Votes and releases wait only long enough to share datagrams.
	maxVoteUplinkWait = 80 * time.Millisecond
)

// pacer spaces the batches for one acceptor while datagrams queue on their way to it. The more servers
// ask, the more entries then share a datagram, and the queue stays short enough for attempts to finish.
// Retransmissions and the releases of failed attempts would otherwise keep it full.
// After an idle interval two batches are sent at once, so the phases of a single attempt are not delayed.
type pacer struct {
	// leastRoundTrip is the minimum of all round trips, and shortestRoundTrip of those since the path became longer.
	leastRoundTrip, shortestRoundTrip time.Duration
	// previousRatio belongs to overflowBackoff.
	previousRatio int
	// steadyCount counts the latest round trips that were close to steadyRoundTrip.
	steadyRoundTrip time.Duration
	steadyCount     int
	// latestRoundTrip is that of the last timed vote or release, without the pacing.
	latestRoundTrip time.Duration
	// remoteRoundTrips has the part of each that this host's own link does not explain.
	remoteRoundTrips recentMinimum
	peakDelay        peakDelay
	// lateReleaseCount counts the complete releases that were sent in the period until lateReleasePeriodEnd.
	lateReleaseCount     int
	lateReleasePeriodEnd clock.Instant
	classes              [transport.ClassCount]pacedClass
}

type pacedClass struct {
	// pacedUntil is when the interval between batches has fallen to 0.
	pacedUntil clock.Instant
	// scheduledAt is when the next batch may be sent.
	scheduledAt clock.Instant
	// dueAt bounds the wait of the open batch, or is 0.
	dueAt clock.Instant
	// One batch at a time is timed from when it was finished, because its send time includes the pacing.
	timedFinishedAt, timedSentAt clock.Instant
	// timedOffset is uplink.SentByteCount after that batch, or 0 if it had several datagrams.
	timedOffset      int
	timedUplinkDelay time.Duration
}

func (c *pacedClass) getInterval(now clock.Instant, renewInterval time.Duration) time.Duration {
	return min(max(0, c.pacedUntil.Sub(now))/intervalDecayDivisor, maxBatchInterval, renewInterval/10)
}

func (c *pacedClass) observeFinish(now clock.Instant, batch *wire.Batch, link *flowcontrol.Link, renewInterval time.Duration) {
	interval := c.getInterval(now, renewInterval)
	c.scheduledAt, c.dueAt = min(max(now, c.scheduledAt.Add(interval)), now.Add(interval)), 0
	if c.timedFinishedAt == 0 || now.Sub(c.timedFinishedAt) > timedBatchTimeout {
		c.timedFinishedAt, c.timedSentAt, c.timedUplinkDelay = now, batch.Header.SentAt, link.GetQueueDelay(now)
		if c.timedOffset = link.SentByteCount; batch.DatagramCount > 1 {
			c.timedOffset = 0
		}
	}
}

func (p *pacer) observeReply(now clock.Instant, class transport.Class, sentAt clock.Instant, link *flowcontrol.Link, isQueueFull bool) {
	c := &p.classes[class]
	if c.timedFinishedAt == 0 || sentAt < c.timedSentAt {
		return
	}
	roundTrip := now.Sub(c.timedFinishedAt)
	if c.timedFinishedAt = 0; sentAt > c.timedSentAt {
		return
	}
	if c.timedOffset != 0 {
		link.ObserveReply(now, now.Add(-roundTrip), c.timedOffset)
	}
	if class != lookupClass {
		p.latestRoundTrip = roundTrip
		p.remoteRoundTrips.observe(now, max(1, roundTrip-c.timedUplinkDelay))
	}
	if p.steadyCount++; (roundTrip - p.steadyRoundTrip).Abs() > maxSteadyDeviation {
		p.steadyRoundTrip, p.steadyCount = roundTrip, 1
	}
	p.leastRoundTrip = min(cmp.Or(p.leastRoundTrip, roundTrip), roundTrip)
	if isQueueFull {
		p.shortestRoundTrip = p.leastRoundTrip // A full queue has a steady delay too.
	} else if p.shortestRoundTrip == 0 || (p.steadyCount >= minSteadyCount && roundTrip > minQueueDelay) || roundTrip < p.shortestRoundTrip {
		p.shortestRoundTrip = roundTrip
	}
	if roundTrip <= flowcontrol.MaxWideRoundTrip {
		p.peakDelay = peakDelay{}
	} else if class != lookupClass {
		p.peakDelay.observe(now, roundTrip-p.shortestRoundTrip)
	}
	// No queue at all: the long round trip may have come from a pause or a partition that has ended.
	if roundTrip <= 2*p.shortestRoundTrip {
		c.pacedUntil = min(c.pacedUntil, now.Add(c.pacedUntil.Sub(now)/4))
	}
	if roundTrip <= 2*p.shortestRoundTrip+minQueueDelay {
		return
	}
	// The excess over maxBatchInterval keeps the interval there until the next sample.
	until := now.Add(intervalDecayDivisor * min(intervalPerQueueDelay*(roundTrip-p.shortestRoundTrip), maxBatchInterval*3/2))
	if isQueueFull {
		until = now.Add(intervalDecayDivisor*maxBatchInterval + timedBatchTimeout) // Samples are rare now.
	}
	for paced := range p.classes {
		// An acceptor serves lookups last, so their delay tells nothing about the other classes.
		if class != lookupClass || transport.Class(paced) == lookupClass {
			p.classes[paced].pacedUntil = max(p.classes[paced].pacedUntil, until)
		}
	}
}

// admitLateRelease reports whether a slow acceptor may be sent a release that a majority has already. One
// datagram of them per period leaves its link usable while a whole rack is drained.
func (p *pacer) admitLateRelease(now clock.Instant) bool {
	if now >= p.lateReleasePeriodEnd {
		p.lateReleaseCount, p.lateReleasePeriodEnd = 0, now.Add(maxReleaseRetransmitInterval)
	}
	p.lateReleaseCount++
	return p.lateReleaseCount <= initialCongestionWindow
}

// limitDelay lets the open batch wait for at most an eighth of the time until deadline, which leaves a
// young term as many tries as without pacing.
func (p *pacer) limitDelay(now clock.Instant, class transport.Class, deadline clock.Instant) {
	c := &p.classes[class]
	c.dueAt = min(cmp.Or(c.dueAt, clock.Never), now.Add(deadline.Sub(now)/8))
}

// expediteHandover reports whether a handover that begins now may overtake the work that waits for a
// narrow link. Those of a drain may not, because they must share datagrams.
func (e *Engine) expediteHandover(now clock.Instant) bool {
	if e.expeditedUntil = 0; e.uplink.IsNarrow(now) && now.Sub(e.handoverAt) > attemptRetransmitInterval {
		e.expeditedUntil = now.Add(yieldDuration / 2)
	}
	e.handoverAt = now
	return e.expeditedUntil != 0
}

// findFinishInstant returns when the open batch is to be sent.
func (e *Engine) findFinishInstant(now clock.Instant, open openBatch) clock.Instant {
	maxWait := flowcontrol.MaxLinkWait
	if open.peer.acceptor != nil && open.class != lookupClass {
		if maxWait = maxVoteUplinkWait; open.class == acquisitionClass && now < e.expeditedUntil {
			maxWait = 0
		}
	}
	at := min(e.uplink.FindSendInstant(), open.peer.batches[open.class].Header.SentAt.Add(min(maxWait, e.durations.Lease/10)))
	if open.peer.acceptor == nil {
		return at
	}
	at = max(at, e.overflow.nextBatchAt)
	c := &open.peer.acceptor.pacer.classes[open.class]
	if c.getInterval(now, e.durations.RenewInterval) == 0 {
		return at
	}
	return max(at, min(c.scheduledAt, cmp.Or(c.dueAt, clock.Never), c.pacedUntil))
}
