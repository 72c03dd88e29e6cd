package proposer

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/channel"
	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/session"
	"github.com/jinhae-cloud/volease/internal/timing"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// ping is a member's question whether this server can take over one volume.
type ping struct {
	member     *session.Session
	questionID uint32
	// handle and counter identify the volume's prepare.
	handle     uint32
	counter    uint64
	receivedAt clock.Instant
	// requested holds the members that have been sent a heartbeat for it.
	requested paxoslease.MemberSet
}

// confirmer is the standby's side of a standby check (S8). It confirms only a claim that could win now, and is
// otherwise silent, because the member may be waiting for further standbys.
type confirmer struct {
	volumes  *volumeTable
	sessions *session.Table
	lane     *channel.Lane
	// pingedCells holds the cells that have pings.
	pingedCells []*cell
}

// findCandidate returns the volume of asked if that would propose as soon as it is free, and otherwise nil.
func (c *confirmer) findCandidate(now clock.Instant, asked ping) *volume {
	v := c.volumes.FindByHandle(asked.handle)
	switch {
	case v == nil || v.state != stateWaiting || v.counter != asked.counter || v.claim.isWithdrawing:
	case v.claim.MinToken > max(MaxMinToken, v.ownCounter):
	case v.isForced() && now < v.claim.Replica.forceAt:
	default:
		return v
	}
	return nil
}

// findReachableMembers returns the members that have answered shortly before asked, or later.
func (c *cell) findReachableMembers(asked ping) (members paxoslease.MemberSet) {
	for member, s := range c.Members {
		if s.IsEstablished() && s.Peer.HasAnsweredSince(asked.receivedAt.Add(-timing.ReviewInterval-s.Peer.RoundTrip())) {
			members.Add(member)
		}
	}
	return members
}

func (c *confirmer) handlePing(now clock.Instant, sender *session.Session, entry *wire.Entry) {
	asked := ping{member: sender, questionID: uint32(entry.Value), handle: entry.Handle, counter: entry.Counter, receivedAt: now}
	v := c.findCandidate(now, asked)
	if v == nil {
		return
	}
	if len(v.cell.pings) == 0 {
		c.pingedCells = append(c.pingedCells, v.cell)
	}
	v.cell.pings = append(v.cell.pings, asked)
}

// requestAnswers sends heartbeats for the first ping of pinged, and returns when it must be called again. A mass
// transfer has no room for those to the reserves, or to a member whose answer is on its way, unless they are needed.
func (c *confirmer) requestAnswers(now clock.Instant, pinged *cell) clock.Instant {
	asked := &pinged.pings[0]
	lateAt := asked.receivedAt.Add(timing.ReviewInterval + pinged.ComputeRoundTrip())
	excluded := pinged.findReachableMembers(*asked) | asked.requested
	for member, s := range pinged.Members {
		if !excluded.Has(member) && (now >= lateAt || (pinged.Active.Has(member) && !s.Peer.HasRequestInFlight())) {
			asked.requested.Add(member)
			c.sessions.SendHeartbeat(s)
		}
	}
	if now >= lateAt {
		return clock.Never
	}
	return lateAt
}

// advance answers the pings of the cells in which a majority is reachable. It returns when it must be called again.
func (c *confirmer) advance(now clock.Instant) clock.Instant {
	next := clock.Never
	c.pingedCells = slices.DeleteFunc(c.pingedCells, func(pinged *cell) bool {
		for ; len(pinged.pings) > 0; pinged.pings = pinged.pings[1:] {
			asked := pinged.pings[0]
			if now.Sub(asked.receivedAt) > timing.MaxBacklogWait {
				continue
			}
			if !pinged.Quorum.HasMajority(pinged.findReachableMembers(asked)) {
				next = min(next, c.requestAnswers(now, pinged))
				return false
			}
			if v := c.findCandidate(now, asked); v != nil {
				v.claim.confirmedAt = now
				c.lane.Mark(asked.member.Peer, asked.questionID)
			}
		}
		pinged.pings = nil
		return true
	})
	return next
}

// encodeConfirmation implements channel.Encoder for a question's ID.
func encodeConfirmation(_ clock.Instant, _ *channel.Peer, questionID uint32, batch *wire.Batch) {
	batch.Append(&wire.Entry{Kind: wire.KindCanAcquire, Handle: questionID})
}

// StopConfirming makes claim confirm no further standby check. It returns when it last confirmed one, or 0.
func (p *Proposer) StopConfirming(claim *Claim) clock.Instant {
	claim.isWithdrawing = true
	return claim.confirmedAt
}
