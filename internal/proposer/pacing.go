package proposer

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/flowcontrol"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/transport"
)

const (
	// Votes and releases wait for a narrow link only long enough to share datagrams.
	maxVoteLinkWait = 80 * time.Millisecond
	// A server is in a burst once it has attempted minBurstSize volumes within a renewal interval.
	minBurstSize = 16
	// A round trip below maxJitterRoundTrip, for which P5 is promised, starts the pacing of votes only with another sign of a queue.
	maxJitterRoundTrip = 100 * time.Millisecond
)

// flowState is the flow control that an engine's cells share (docs/timing.md).
type flowState struct {
	uplink   flowcontrol.Link
	lossRate flowcontrol.LossRate
	replies  replyStream
	burst    burst
	// nextProbeAt is when an overloaded cell may get the next attempt.
	nextProbeAt clock.Instant
}

// burst tells whether this server has enough work to be a cause of congestion. Otherwise delay and loss are
// more likely due to a fault, and yielding would only make its few operations late.
type burst struct {
	// handles has the volumes that were attempted in the period until periodEnd.
	handles          []uint32
	periodEnd, until clock.Instant
}

func (b *burst) observeAttempt(now clock.Instant, handle uint32, period time.Duration) {
	if now >= b.periodEnd {
		b.handles, b.periodEnd = b.handles[:0], now.Add(period)
	}
	if len(b.handles) == minBurstSize {
		b.until = b.periodEnd.Add(period)
	} else if !slices.Contains(b.handles, handle) {
		b.handles = append(b.handles, handle)
	}
}

func (b *burst) isActive(now clock.Instant) bool { return now < b.until }

// observePacedReply passes the datagram in progress, a reply from a, to its pacer.
func (e *Engine) observePacedReply(now clock.Instant, a *acceptorState) {
	class, maxInterval := e.message.Class, min(3*flowcontrol.MaxWait, e.durations.RenewInterval)/2
	if !e.isLeaseLong() || (class != lookupClass && !e.burst.isActive(now)) {
		maxInterval /= 5
	}
	// Jitter looks like a short queue, and pacing would then make handovers late (P5).
	mayBeJitter := now.Sub(e.message.SentAt) < maxJitterRoundTrip && !e.uplink.IsNarrow(now) && !e.lossRate.IsHeavy()
	if mayBeJitter && class != lookupClass && !e.suspectsManyHolders(now) {
		maxInterval = 0
	}
	timed, isTimed := a.pacers[class].ObserveReply(now, e.message.SentAt, &a.baseRoundTrip, &e.lossRate, maxInterval)
	if isTimed && timed.LinkOffset != 0 {
		e.uplink.ObserveReply(now, timed.SentAt, timed.LinkOffset)
	}
	// An acceptor serves lookups last, so their delay tells nothing about the other classes.
	if class == lookupClass {
		return
	}
	a.peakDelay.Observe(now, peakDelayFactor*a.pacers[class].QueueDelay)
	for other := range a.pacers {
		a.pacers[other].RaiseInterval(now, a.pacers[class].GetInterval(now))
	}
	if isTimed {
		a.unpacedRoundTrip = now.Sub(timed.SentAt)
		a.remoteRoundTrips.observe(now, max(1, a.unpacedRoundTrip-timed.LinkDelay))
	}
}

// getPacingInterval returns the time between the batches of votes for the acceptor p. It is 0 without a queue.
func (p *peer) getPacingInterval(now clock.Instant) time.Duration {
	return p.acceptor.pacers[acquisitionClass].GetInterval(now)
}

// getPacingInterval returns that of the fastest majority during a burst, and otherwise 0.
func (c *cell) getPacingInterval(now clock.Instant) time.Duration {
	if !c.burst.isActive(now) {
		return 0
	}
	majority, longest := c.findQueueDelays(now, 0, (*peer).getPacingInterval)
	return min(majority, longest)
}

// findQueueDelays returns the least delay that a majority without the excluded members stays within, and the
// longest of all members. A silent member counts only if a queue explains its silence.
func (c *cell) findQueueDelays(now clock.Instant, excluded paxoslease.MemberSet, getDelay func(*peer, clock.Instant) time.Duration) (majority, longest time.Duration) {
	var answersAt paxoslease.MemberInstants
	for member, p := range c.members {
		delay := getDelay(p, now)
		if longest = max(longest, delay); excluded.Has(member) || (delay == 0 && !p.isVoting(now)) {
			delay = flowcontrol.MaxWait
		}
		answersAt[member] = now.Add(delay)
	}
	return c.quorum.FindEarliest(&answersAt).Sub(now), longest
}

// isOverloadInterval reports whether only loss in a queue, or a very long one, explains a pacing interval.
func isOverloadInterval(interval time.Duration) bool { return interval > maxRoundTrip }

// admitAttempt reports whether an attempt may start. The smallest windows of a few hundred servers still
// exceed a narrow link, which would drop renewals with the rest (P7). Under heavy loss, overloaded cells
// therefore get only handovers, and together one probe per renewal interval.
func (e *Engine) admitAttempt(now clock.Instant, v *volume) bool {
	switch e.burst.observeAttempt(now, v.handle, e.durations.RenewInterval); {
	case !e.lossRate.IsHeavy() || !isOverloadInterval(v.cell.getPacingInterval(now)) || v.followsRelease(now):
	case now < e.nextProbeAt:
		return false
	default:
		e.nextProbeAt = now.Add(e.durations.RenewInterval)
	}
	return true
}

// limitRenewalWait lets the open batch wait for at most an eighth of the time until deadline. Under heavy loss
// that halves with each of the renewal's retryCount unanswered transmissions.
func (e *Engine) limitRenewalWait(now clock.Instant, p *peer, class transport.Class, deadline clock.Instant, retryCount uint8) {
	if !e.lossRate.IsHeavy() {
		retryCount = 0
	}
	p.acceptor.pacers[class].LimitWait(now.Add(deadline.Sub(now) / 8 >> retryCount))
}

// drawJitter returns a delay that separates paced batches, because a full queue takes only the first datagram of a burst.
func (e *Engine) drawJitter(now clock.Instant, p *peer) time.Duration {
	if p.acceptor == nil || !e.burst.isActive(now) || p.getPacingInterval(now) == 0 {
		return 0
	}
	return time.Duration(e.random.Int64N(int64(p.getPacingInterval(now)))) / 32
}

// findFinishInstant returns when the open batch is to be sent.
func (e *Engine) findFinishInstant(open openBatch) clock.Instant {
	openedAt, a := open.peer.batches[open.class].Header.SentAt, open.peer.acceptor
	at := min(e.uplink.FindSendInstant(), openedAt.Add(min(flowcontrol.MaxWait, e.durations.Lease/10)))
	if a == nil {
		return at
	}
	if open.class != lookupClass {
		at = min(at, openedAt.Add(maxVoteLinkWait))
	}
	return max(at, openedAt, a.pacers[open.class].FindSendInstant()).Add(open.jitter)
}
