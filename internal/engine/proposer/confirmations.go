package proposer

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/session"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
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

// voteChecks is the state of the KindCheckVote requests for one configuration of a cell.
type voteChecks struct {
	epoch uint64
	// sentAt holds, per member, the send time of the latest request that got a KindCanVote.
	sentAt      paxoslease.MemberInstants
	nextCheckAt clock.Instant
}

// confirmer is the standby's side of a standby check (S8). It confirms only a claim that could win now, and is
// otherwise silent, because the member may be waiting for further standbys.
type confirmer struct {
	volumes  *volumeTable
	sessions *session.Table
	cells    map[placement.CellID]*cell
	// sendQueue carries the confirmations, and voteQueue the KindCheckVote entries.
	sendQueue, voteQueue *channel.SendQueue
	// pingedCells holds the cells that have pings.
	pingedCells []placement.CellID
}

// findCandidate returns the volume of asked if that would propose as soon as it is free, and otherwise nil.
func (c *confirmer) findCandidate(now clock.Instant, asked ping) *volume {
	v := c.volumes.FindByHandle(asked.handle)
	switch {
	case v == nil || v.state != stateWaiting || v.counter != asked.counter || !v.claim.mayConfirm():
	case v.claim.MinToken > max(MaxMinToken, v.ownCounter):
	case v.isForced() && now < v.claim.Replica.forceAt:
	default:
		return v
	}
	return nil
}

// findVotingMembers returns the members of pinged that have shown, shortly before asked or later, that they receive
// this server's requests and vote in its configuration.
func (c *confirmer) findVotingMembers(pinged *cell, asked ping) (members paxoslease.MemberSet) {
	for member, s := range pinged.Members {
		since := asked.receivedAt.Add(-timing.ReviewInterval - s.Peer.RoundTrip())
		hasVoted := pinged.votes.epoch == pinged.Epoch && pinged.votes.sentAt[member] >= max(since, 1)
		if hasVoted || (s.VotesInAllCells(c.sessions.Map().Version) && s.Peer.HasAnsweredSince(since)) {
			members.Add(member)
		}
	}
	return members
}

// encodeVoteCheck implements channel.Encoder for a cell's ID.
func (c *confirmer) encodeVoteCheck(_ clock.Instant, _ *channel.Peer, cellID uint32, batch *wire.Batch) {
	if pinged := c.cells[placement.CellID(cellID)]; len(pinged.pings) > 0 {
		batch.Append(&wire.Entry{Kind: wire.KindCheckVote, Cell: pinged.ID, Epoch: pinged.Epoch, MemberHash: pinged.MemberHash})
	}
}

// handleVote handles a KindCanVote, whose request left at sentAt.
func (c *confirmer) handleVote(sender *session.Session, sentAt clock.Instant, entry *wire.Entry) {
	pinged := c.cells[entry.Cell]
	if pinged == nil || pinged.Epoch != entry.Epoch || pinged.votes.epoch != entry.Epoch {
		return
	}
	if member := pinged.FindMember(sender); member >= 0 {
		pinged.votes.sentAt[member] = max(pinged.votes.sentAt[member], sentAt)
	}
}

func (c *confirmer) handlePing(now clock.Instant, sender *session.Session, entry *wire.Entry) {
	asked := ping{member: sender, questionID: uint32(entry.Value), handle: entry.Handle, counter: entry.Counter, receivedAt: now}
	v := c.findCandidate(now, asked)
	if v == nil {
		return
	}
	if len(v.cell.pings) == 0 {
		c.pingedCells = append(c.pingedCells, v.cell.ID)
	}
	v.cell.pings = append(v.cell.pings, asked)
}

// requestAnswers asks the members that the first ping of pinged lacks, and returns when it must be called again. A mass
// transfer has room only for heartbeats to the active members that have no answer on its way. If those cannot give a
// majority, or are late, all members get a KindCheckVote. Unlike a heartbeat, that is repeated early after a loss (N6).
func (c *confirmer) requestAnswers(now clock.Instant, pinged *cell) clock.Instant {
	asked := &pinged.pings[0]
	reviewInterval := timing.ReviewInterval + pinged.ComputeRoundTrip()
	voting := c.findVotingMembers(pinged, *asked)
	lateAt := asked.receivedAt.Add(reviewInterval)
	for member, s := range pinged.Members {
		switch {
		case now >= lateAt || !pinged.Active.Has(member) || voting.Has(member):
		case !s.VotesInAllCells(c.sessions.Map().Version):
			lateAt = now
		case !asked.requested.Has(member) && !s.Peer.HasRequestInFlight():
			asked.requested.Add(member)
			c.sessions.SendHeartbeat(s)
		}
	}
	if now < lateAt {
		return lateAt
	}
	if pinged.votes.epoch != pinged.Epoch {
		pinged.votes = voteChecks{epoch: pinged.Epoch}
	}
	if now >= pinged.votes.nextCheckAt {
		pinged.votes.nextCheckAt = now.Add(reviewInterval)
		pinged.Mark(c.voteQueue, ^voting&^pinged.FindSilentMembers(), uint32(pinged.ID))
	}
	return pinged.votes.nextCheckAt
}

// advance answers the pings of the cells in which a majority would vote. It returns when it must be called again.
func (c *confirmer) advance(now clock.Instant) clock.Instant {
	next := clock.Never
	c.pingedCells = slices.DeleteFunc(c.pingedCells, func(id placement.CellID) bool {
		pinged := c.cells[id]
		for ; len(pinged.pings) > 0; pinged.pings = pinged.pings[1:] {
			asked := pinged.pings[0]
			if now.Sub(asked.receivedAt) > timing.MaxBacklogWait {
				continue
			}
			if !pinged.Quorum.HasMajority(c.findVotingMembers(pinged, asked)) {
				next = min(next, c.requestAnswers(now, pinged))
				return false
			}
			if v := c.findCandidate(now, asked); v != nil {
				v.claim.confirmedAt.Store(int64(now))
				c.sendQueue.Mark(asked.member.Peer, asked.questionID)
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
	return claim.ConfirmedAt()
}

// AnnounceClose withdraws all candidacies at the acceptors, permanently. It releases no lease. Stop must follow.
func (p *Proposer) AnnounceClose(now clock.Instant) { p.sessions.AnnounceClose(now) }
