package proposer

import (
	"cmp"
	"errors"
	"math/bits"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/session"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/slab"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// The errors of Proposer.Transfer and Proposer.ConfirmStandby.
var (
	ErrNoStandby = errors.New("no such standby waits for the lease")
	ErrNotHeld   = errors.New("the lease is not held")
)

// standbyCheck has the cell ask a held term's standby whether it can acquire (S8). An acceptor would
// notice only after a missed heartbeat that one has exited.
type standbyCheck struct {
	claim  *Claim
	volume *volume
	// server selects the standby, or any if it is empty.
	server string
	// onDone gets the standby that has confirmed.
	onDone func(now clock.Instant, standby wire.NodeID, err error)

	handle uint32
	// nonce is 0 before the check begins.
	nonce uint64
	// isBroadcast is set once all members ask all standbys. At first one asks the first, so that the order of S3 holds.
	isBroadcast bool
	// fallback is a standby that has confirmed before the first one, or 0. It is selected at the next timer.
	fallback wire.NodeID
	// deniedBy holds the members of cell that know no such standby.
	deniedBy paxoslease.MemberSet
	cell     *cell
	// sentAt is 0 while the first request is queued.
	startedAt, sentAt clock.Instant
	timer             timer.Timer[*standbyCheck]
}

func (c *standbyCheck) isHeld(now clock.Instant) bool {
	return c.claim.volume != nil && c.volume.claim == c.claim && c.volume.isHeld(now)
}

// isDenied reports whether a majority of each member set knows no such standby. One set of a joint cell proves
// nothing, because a standby registers at the joining members only after it has fetched the map.
func (c *standbyCheck) isDenied() bool { return c.volume.cell.Quorum.HasMajority(c.deniedBy) }

// computeTimeout excludes the time for which the request waits for the window. It includes the wait for a probe
// if no member is responsive, because a probe leaves late and may have no room for the request (N5).
func (c *standbyCheck) computeTimeout() clock.Instant {
	cell := c.volume.cell
	timeout := timing.StandbyTimeout + 4*cell.ComputeRoundTrip()
	switch {
	case cell.FindSilentMembers() == cell.AllMembers():
		return c.startedAt.Add(timeout)
	case c.sentAt == 0:
		return c.startedAt.Add(timing.MaxBacklogWait)
	default:
		return c.sentAt.Add(timeout)
	}
}

// isFirstMemberLate also holds for a request that is queued because that member answers no earlier one.
func (c *standbyCheck) isFirstMemberLate(now clock.Instant) bool {
	cell := c.volume.cell
	if c.sentAt != 0 {
		return now >= cell.computeReviewTime(c.sentAt)
	}
	first := cell.Members[bits.TrailingZeros16(uint16(cell.Active))].Peer
	return !first.IsWaitingForWindow() && (first.IsIdle() || !first.HasAnsweredSince(c.startedAt))
}

// standbyChecker runs the standby checks.
type standbyChecker struct {
	sessions  *session.Table
	sendQueue *channel.SendQueue
	checks    slab.Handles[standbyCheck]
	timers    timer.Heap[*standbyCheck]
	lastNonce uint64
}

func (s *standbyChecker) begin(now clock.Instant, c *standbyCheck) {
	c.volume = c.claim.volume
	if !c.isHeld(now) {
		c.onDone(now, 0, ErrNotHeld)
		return
	}
	s.lastNonce++
	c.nonce = s.lastNonce
	c.handle = s.checks.Add(c)
	c.startedAt, c.cell = now, c.volume.cell
	c.timer.Value = c
	s.sendRequests(c)
	s.timers.Set(&c.timer, c.volume.cell.computeReviewTime(now))
}

// sendRequests asks the first active member or, if c is wide, all members that have not denied.
func (s *standbyChecker) sendRequests(c *standbyCheck) {
	cell := c.volume.cell
	members := cell.Active & -cell.Active
	if c.isBroadcast {
		members = ^c.deniedBy
	}
	cell.Mark(s.sendQueue, members, c.handle)
}

func (s *standbyChecker) adoptConfigurations() {
	for c := range s.checks.All {
		s.adoptConfiguration(c)
	}
}

// adoptConfiguration repeats c if its cell has changed, whose members have new indexes. The timeout stays.
func (s *standbyChecker) adoptConfiguration(c *standbyCheck) {
	if c.cell != c.volume.cell {
		c.cell, c.deniedBy = c.volume.cell, 0
		s.sendRequests(c)
	}
}

func (s *standbyChecker) widen(c *standbyCheck) {
	if !c.isBroadcast {
		c.isBroadcast = true
		s.sendRequests(c)
	}
}

// isBroadcast implements channel.SendQueue.IsExpiring for a check's handle. The first member has used a third of its timeout.
func (s *standbyChecker) isBroadcast(handle uint32) bool {
	c := s.checks.Find(handle)
	return c != nil && c.isBroadcast
}

// encode implements channel.Encoder for a check's handle.
func (s *standbyChecker) encode(now clock.Instant, _ *channel.Peer, handle uint32, batch *wire.Batch) {
	c := s.checks.Find(handle)
	if c == nil {
		return
	}
	c.sentAt = cmp.Or(c.sentAt, now)
	batch.Append(&wire.Entry{
		Kind: wire.KindCheckStandby, Flags: wire.FlagAll.If(c.isBroadcast), Key: c.volume.key, Handle: handle, Counter: c.nonce, Data: []byte(c.server),
	})
}

// handleAnswer handles a KindStandby or KindNoStandby.
func (s *standbyChecker) handleAnswer(now clock.Instant, sender *session.Session, entry *wire.Entry) {
	c := s.checks.Find(entry.Handle)
	if c == nil || c.nonce != entry.Counter {
		return
	}
	s.adoptConfiguration(c)
	switch {
	case entry.Kind == wire.KindStandby && entry.Flags.Has(wire.FlagFallback):
		c.fallback = cmp.Or(c.fallback, wire.NodeID(entry.Value))
	case entry.Kind == wire.KindStandby:
		s.finish(now, c, wire.NodeID(entry.Value), nil)
	case c.fallback == 0:
		if member := c.volume.cell.FindMember(sender); member >= 0 {
			c.deniedBy.Add(member)
		}
		s.widen(c)
		if c.isDenied() {
			s.finish(now, c, 0, ErrNoStandby)
		}
	}
}

func (s *standbyChecker) handleTimer(now clock.Instant, c *standbyCheck) {
	switch {
	case c.nonce == 0:
		c.claim.isRecheckDue = false
		if v := c.claim.volume; v != nil && v.needsStandbyRecheck() {
			v.isStandbyDisputed = false
			s.begin(now, c)
		}
	case c.fallback != 0:
		s.finish(now, c, c.fallback, nil)
	case now >= c.computeTimeout() || !c.isHeld(now):
		s.finish(now, c, 0, ErrNoStandby)
	default:
		if c.isFirstMemberLate(now) {
			s.widen(c)
		}
		s.timers.Set(&c.timer, min(c.computeTimeout(), now.Add(timing.RepeatInterval)))
		// The other members, and a standby that lacks the same member, need all of the remaining time.
		if !c.isBroadcast && c.sentAt != 0 {
			s.timers.SetNoLaterThan(&c.timer, c.volume.cell.computeReviewTime(c.sentAt))
		}
	}
}

func (s *standbyChecker) finish(now clock.Instant, c *standbyCheck, standby wire.NodeID, err error) {
	s.timers.Stop(&c.timer)
	s.checks.Remove(c.handle)
	if !c.isHeld(now) {
		c.onDone(now, 0, ErrNotHeld)
		return
	}
	// The acceptors still report a standby that has crashed, and report no change if a silent one recovers.
	if err == nil || c.server == "" {
		c.volume.isStandbySilent = err != nil && c.volume.isStandbyReported()
		c.volume.isStandbyDisputed = c.volume.isStandbyDisputed || (err != nil && c.volume.standbyKnownTo != 0)
		c.volume.publishStandby()
	}
	if err == nil {
		c.claim.hasStandby.Store(true)
	}
	s.scheduleRecheck(c.volume)
	c.onDone(now, standby, err)
}

// scheduleRecheck must follow each change that can make v need a check. The need is evaluated again on the next tick.
func (s *standbyChecker) scheduleRecheck(v *volume) {
	if v.needsStandbyRecheck() && !v.claim.isRecheckDue {
		v.claim.isRecheckDue = true
		recheck := &standbyCheck{claim: v.claim, onDone: func(clock.Instant, wire.NodeID, error) {}}
		recheck.timer.Value = recheck
		s.timers.Set(&recheck.timer, s.sessions.FindNextTick())
	}
}
