package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// portProbeRound schedules the probes of those UDP ports of the target members that have no recent reply (C2).
// Heartbeats cannot replace them: they use one port, and their retransmissions another.
type portProbeRound struct {
	isActive bool
	// startedAt is the time of the first transmission, and nextAt that of the next one.
	startedAt, nextAt clock.Instant
	// backoff is 0 before the first transmission, and doubles with each.
	backoff time.Duration
}

// startPortProbes replaces the current round by one that is due at the next sendPortProbes.
func (t *Table) startPortProbes() { t.reach.portProbes = portProbeRound{isActive: true} }

// sendPortProbes sends the probes that are due, and returns when it must be called again.
func (t *Table) sendPortProbes(now clock.Instant) clock.Instant {
	round := &t.reach.portProbes
	if round.isActive && now >= round.nextAt {
		if round.backoff == 0 {
			round.startedAt = now
		}
		round.isActive, round.backoff = false, max(2*round.backoff, timing.RepeatInterval)
		// An older reply would exceed getMaxReplyAge by the next tick, which may be late.
		minSentAt := round.startedAt.Add(t.ticks.interval + timing.MaxRoundTrip/2 - t.getMaxReplyAge())
		for _, c := range t.reach.cells {
			for _, s := range c.targetMembers {
				if c.useCount > 0 && t.probeUnansweredPorts(now, s, minSentAt) {
					round.isActive, round.nextAt = true, max(round.nextAt, now.Add(s.Peer.RoundTrip()+round.backoff))
				}
			}
		}
	}
	if !round.isActive {
		return clock.Never
	}
	return round.nextAt
}

// probeUnansweredPorts probes each port of s that has answered no request since minSentAt, and reports whether there
// was one. A member of several cells is probed once, and an unresponsive one not at all (N5).
func (t *Table) probeUnansweredPorts(now clock.Instant, s *Session, minSentAt clock.Instant) bool {
	if s.portsProbedAt == now || !s.Peer.IsResponsive() || s.hasRepliedOnAllPorts(minSentAt) {
		return false
	}
	s.portsProbedAt = now
	for class := range transport.Class(transport.ClassCount) {
		if !s.hasRepliedOnPort(class, minSentAt) {
			t.config.Channel.SendPortProbe(now, s.Peer, class)
		}
	}
	return true
}

// hasRepliedOnPort reports whether the port of class has answered a request that was sent at minSentAt or later.
func (s *Session) hasRepliedOnPort(class transport.Class, minSentAt clock.Instant) bool {
	return s.repliedSentAtByClass[class] != 0 && s.repliedSentAtByClass[class] >= minSentAt
}

func (s *Session) hasRepliedOnAllPorts(minSentAt clock.Instant) bool {
	for class := range transport.Class(transport.ClassCount) {
		if !s.hasRepliedOnPort(class, minSentAt) {
			return false
		}
	}
	return true
}

// riskProbeCount is the number of acceptors that one ProbeAcceptors asks.
const riskProbeCount = 3

// ProbeAcceptors implements liveness.Listener. Each call asks other members for which isSelected is true, and changes no state of theirs.
func (t *Table) ProbeAcceptors(now clock.Instant, isSelected func(wire.NodeID) bool) {
	var peers []*channel.Peer
	t.VisitUsedMembers(func(peer *channel.Peer) { peers = append(peers, peer) })
	slices.SortFunc(peers, func(a, b *channel.Peer) int { return cmp.Compare(a.Node, b.Node) })
	peers = slices.Compact(peers) // The cells share members.
	peers = slices.DeleteFunc(peers, func(peer *channel.Peer) bool { return !isSelected(peer.Node) })
	for index := range min(riskProbeCount, len(peers)) {
		t.probeIndex++
		class := transport.Class(index % transport.ClassCount) // ECMP may route the ports differently.
		t.config.Channel.SendPortProbe(now, peers[(t.config.Seed>>32+t.probeIndex)%uint64(len(peers))], class)
	}
}

// HasLocalMajority implements liveness.Listener.
func (t *Table) HasLocalMajority() bool {
	return slices.ContainsFunc(t.cells, func(c *Cell) bool {
		var local paxoslease.MemberSet
		for member, s := range c.Members {
			if acceptor, isKnown := t.clusterMap.FindAcceptor(placement.MemberID(s.Peer.Node)); isKnown && acceptor.Location == t.config.Location {
				local.Add(member)
			}
		}
		return c.useCount > 0 && c.Quorum.HasMajority(local)
	})
}

// retryTimedOutPeers retransmits at once, because the terms may need every member before the next timeout.
func (t *Table) retryTimedOutPeers() {
	t.VisitUsedMembers(func(peer *channel.Peer) {
		if peer.HasTimedOut() {
			t.config.Channel.ExpediteProbe(peer)
		}
	})
}
