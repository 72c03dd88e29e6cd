package relay

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// maxMirrors bounds the other relays whose reports one relay forwards.
const maxMirrors = 1024

// mirror is a copy of another relay's feed, with the start of its round on this acceptor's clock.
type mirror struct {
	feed
	peer        *channel.Peer
	remoteClock RemoteClock
	// fetchedAt is when a client last asked for the feed.
	fetchedAt clock.Instant
	// phase is the estimated start of the latest round, without a margin for drift.
	phase clock.Instant
	// isPending is set until the other relay answers while it has no round in progress.
	isPending bool
}

// mirrorSet polls the relays that this relay's clients have asked for.
type mirrorSet struct {
	channel    *channel.Channel
	sendQueue  *channel.SendQueue
	clusterMap *placement.Map
	// nonce tells the replies to this process from those to an earlier one, whose clock may have read the same.
	nonce   uint64
	mirrors []*mirror
}

func newMirrorSet(sender *channel.Channel, incarnation uint64) *mirrorSet {
	s := &mirrorSet{channel: sender, nonce: incarnation % paxoslease.MaxCounter}
	s.sendQueue = sender.AddSendQueue(channel.PriorityHeartbeat, transport.ClassRenewal, s.encodePoll)
	return s
}

func (s *mirrorSet) find(acceptor wire.NodeID) *mirror {
	for _, m := range s.mirrors {
		if m.ref.Acceptor == acceptor {
			return m
		}
	}
	return nil
}

// requestFeed returns the mirror of acceptor's feed, or nil if there can be none.
func (s *mirrorSet) requestFeed(now clock.Instant, acceptor wire.NodeID) *feed {
	m := s.find(acceptor)
	if m == nil {
		described, isKnown := s.clusterMap.FindAcceptor(placement.MemberID(acceptor))
		if !isKnown || len(s.mirrors) == maxMirrors {
			return nil
		}
		m = &mirror{peer: s.channel.NewPeer(wire.Contact{Node: acceptor, Address: described.Address})}
		m.ref.Acceptor = acceptor
		s.mirrors = append(s.mirrors, m)
		s.sendQueue.Mark(m.peer, 0)
	}
	m.fetchedAt = now
	return &m.feed
}

// beginUpdate removes the mirrors that no client has fetched since usedSince, and makes the others pending.
func (s *mirrorSet) beginUpdate(usedSince clock.Instant) {
	for _, m := range s.mirrors {
		m.isPending = m.fetchedAt >= usedSince
		if !m.isPending {
			s.channel.Cancel(m.peer)
		}
	}
	s.mirrors = slices.DeleteFunc(s.mirrors, func(m *mirror) bool { return !m.isPending })
}

func (s *mirrorSet) pollPending() {
	for _, m := range s.mirrors {
		if m.isPending {
			s.sendQueue.Mark(m.peer, 0)
		}
	}
}

func (s *mirrorSet) isUpdating() bool {
	return slices.ContainsFunc(s.mirrors, func(m *mirror) bool { return m.isPending && m.peer.IsResponsive() })
}

// findLeader returns the responsive relay with the lowest ID below own, or nil.
func (s *mirrorSet) findLeader(own wire.NodeID) *mirror {
	var leader *mirror
	lowest := own
	for _, m := range s.mirrors {
		if m.ref.Acceptor < lowest && m.phase != 0 && m.peer.IsResponsive() {
			leader = m
			lowest = m.ref.Acceptor
		}
	}
	return leader
}

func (s *mirrorSet) encodePoll(_ clock.Instant, peer *channel.Peer, _ uint32, batch *wire.Batch) {
	m := s.find(peer.Node)
	batch.Append(&wire.Entry{Kind: wire.KindPoll, Counter: s.nonce})
	batch.Append(&wire.Entry{Kind: wire.KindFetch, Relay: m.ref, Counter: m.endPosition})
}

func (s *mirrorSet) receiveReply(now clock.Instant, message *wire.Message) {
	m := s.find(wire.GetNodeID(message.Sender))
	if m == nil {
		return
	}
	s.channel.ObserveReply(now, m.peer, &message.Header)
	for entry := &message.Entry; message.Next(); {
		switch {
		case entry.Kind == wire.KindSchedule && entry.Counter == s.nonce:
			m.handleSchedule(message)
		case !entry.Relay.IsSameRelay(m.ref):
		case entry.Kind == wire.KindInvalidations:
			m.handlePage(entry)
		case entry.Kind == wire.KindReport && entry.Counter > m.endPosition:
			m.isPending = true
			s.sendQueue.Mark(m.peer, 0)
		case entry.Kind == wire.KindReport:
			m.handleReport(now, message)
		}
	}
}

func (m *mirror) handleSchedule(message *wire.Message) {
	isLatest := m.remoteClock.Observe(message)
	if !isLatest {
		return
	}
	if incarnation := message.Entry.Relay.Incarnation; incarnation != m.ref.Incarnation {
		m.feed = feed{ref: wire.RelayRef{Acceptor: m.ref.Acceptor, Incarnation: incarnation}}
	}
	m.isPending = message.Entry.Flags.Has(wire.FlagCollecting)
}

func (m *mirror) handlePage(page *wire.Entry) {
	invalidations := slices.Collect(page.Invalidations)
	if page.Value <= m.endPosition || page.Value != page.Counter+uint64(len(invalidations)) {
		return
	}
	if page.Counter > m.endPosition {
		if len(invalidations) > 0 {
			return // An earlier page is late or lost.
		}
		m.log = nil // Clients then see the gap too.
		m.endPosition = page.Counter
	}
	m.appendToLog(invalidations[m.endPosition-page.Counter:])
	m.ref.Round = max(m.ref.Round, page.Relay.Round)
}

func (m *mirror) handleReport(now clock.Instant, message *wire.Message) {
	if message.Entry.Relay.Round <= m.report.Relay.Round {
		return
	}
	m.phase = now.Add(clock.Instant(message.Entry.Value).Sub(message.Stamp.Clock))
	m.report = message.Entry
	m.report.Data = slices.Clone(m.report.Data)
	m.report.Value = uint64(m.remoteClock.FindRoundStart(message))
}
