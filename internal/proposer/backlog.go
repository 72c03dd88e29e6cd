package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/flowcontrol"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
)

const (
	// maxBacklogSilence is the longest gap between the replies of an acceptor whose queue is draining.
	maxBacklogSilence = 90 * time.Millisecond
	// maxStreamGap is the longest gap between datagrams on a saturated link: two full ones at 1 Mbit/s.
	maxStreamGap = 20 * time.Millisecond
	// minStreamLength is more replies than a few operations cause.
	minStreamLength = 16

	// A member is congested if its peak delay exceeds twice a majority's by minCongestedDelay.
	minCongestedDelay = 40 * time.Millisecond
	// A queue counts peakDelayFactor times in that peak, because it is short only while most servers avoid it.
	peakDelayFactor = 6
)

// replyStream describes the latest replies from all peers. They arrive back to back and in the order of
// their requests while a queue on this host's own link drains.
type replyStream struct {
	arrivedAt, sentAt clock.Instant
	length            int
	shortestRoundTrip time.Duration
}

// observeReply records the reply to a request from sentAt. Its sender has answered those up to answeredUntil.
func (s *replyStream) observeReply(now, sentAt, answeredUntil clock.Instant) {
	// An acceptor on this host does not use the link, and a replayed reply tells nothing about its queue.
	if roundTrip := now.Sub(sentAt); roundTrip <= flowcontrol.MaxWideRoundTrip || roundTrip > 2*flowcontrol.MaxWait || sentAt < answeredUntil {
		return
	}
	if s.length++; now.Sub(s.arrivedAt) > maxBacklogSilence {
		s.length, s.shortestRoundTrip = 1, now.Sub(sentAt)
	}
	s.arrivedAt, s.sentAt, s.shortestRoundTrip = now, sentAt, min(s.shortestRoundTrip, now.Sub(sentAt))
}

// isDraining reports whether the replies that are arriving now answer requests from sentAt or earlier.
func (s *replyStream) isDraining(now, sentAt clock.Instant) bool {
	hasQueue := s.arrivedAt.Sub(s.sentAt) > s.shortestRoundTrip+targetQueueDelay
	return hasQueue && s.length >= minStreamLength && now.Sub(s.arrivedAt) <= maxStreamGap && s.sentAt <= sentAt
}

// isBacklogged reports whether a request that was sent at sentAt is probably still queued on its way
// to enough members for a majority with those that have answered: older requests are being answered.
// A retransmission would only lengthen those queues.
func (c *cell) isBacklogged(now, sentAt clock.Instant, answered paxoslease.MemberSet) bool {
	isDraining := c.replies.isDraining(now, sentAt) || c.uplink.IsBusy(now)
	hopeful := answered | c.findMembers(func(p *peer) bool {
		if c.burst.isActive(now) && now.Sub(sentAt) < p.getPacingInterval(now)*3/2 && p.acceptor.answeredUntil <= sentAt {
			return true
		}
		if isDraining {
			return p.acceptor.answeredUntil <= sentAt && !p.isUnresponsive(now)
		}
		return p.acceptor.answeredUntil < sentAt && now.Sub(p.acceptor.repliedAt) < maxBacklogSilence
	})
	return hopeful != answered && c.quorum.HasMajority(hopeful)
}

// mayBeQueued reports whether the answers to an attempt whose phase has timed out are still worth waiting for.
// On a narrow link a queue can grow faster than rtt follows, and a new attempt would add a release to it.
func (e *Engine) mayBeQueued(now clock.Instant, v *volume) bool {
	age := now.Sub(v.round.startedAt)
	return age < min(phaseTimeout+2*maxRoundTrip, e.durations.Lease/2) && (v.cell.isBacklogged(now, v.round.sentAt, v.round.voted) ||
		(e.uplink.IsNarrow(now) && age < phaseTimeout+4*v.cell.estimateRoundTrip(now)))
}

// selectWideMembers returns the members for the first transmissions of a handover. A drain floods a narrow
// link before any reply can tell of it, so the latest round trip must be enough to leave a member out.
func (e *Engine) selectWideMembers(now clock.Instant, c *cell) paxoslease.MemberSet {
	if !e.isLeaseLong() {
		return allMembers
	}
	roundTrip := c.findMajorityDelay(now, func(a *acceptorState) time.Duration { return a.remoteRoundTrips.getLatest(now) })
	limit := min(roundTrip, maxRoundTrip) + c.getMajorityRoundTrip(now) + maxExtraRoundTrip
	wide := c.findMembers(func(p *peer) bool { return p.acceptor.remoteRoundTrips.getLatest(now) <= limit })
	return c.requireMajority(now, wide&c.selectFastMembers(now))
}

// findCongestedMembers returns the members that an operation of the given age leaves out, in retransmissions
// too. They are behind queues that are longer than that age, and the others, without those that have refused,
// are a majority. The link of such a member also carries the renewals of the server on its host.
func (e *Engine) findCongestedMembers(now clock.Instant, c *cell, age time.Duration, refused paxoslease.MemberSet) paxoslease.MemberSet {
	findSlowerMembers := func(limit time.Duration) paxoslease.MemberSet {
		return c.findMembers(func(p *peer) bool { return p.getPeakDelay(now) > max(limit, age) })
	}
	if findSlowerMembers(minCongestedDelay) == 0 || !e.isLeaseLong() {
		return 0
	}
	majority, _ := c.findQueueDelays(now, refused|c.findUnavailableMembers(now), (*peer).getPeakDelay)
	return findSlowerMembers(2*majority + minCongestedDelay)
}

func (p *peer) getPeakDelay(now clock.Instant) time.Duration { return p.acceptor.peakDelay.Get(now) }
