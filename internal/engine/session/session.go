package session

import (
	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// condition orders the members of a cell by their use for acquisitions.
type condition uint8

const (
	conditionGood    condition = iota
	conditionDistant           // relative to the other members
	conditionRecovering
	conditionSilent
)

// Session is a server's state for one acceptor.
type Session struct {
	Peer *channel.Peer
	// id is the acceptor's name for the session, or 0 before its first reply. While it stays the same, the
	// acceptor has every waiter that it has acknowledged.
	id uint64
	// repliedSentAt is the latest send time that a reply has echoed.
	repliedSentAt clock.Instant
	// votingVersion is the MapVersion of that reply, or 0 if it had IsAbstaining.
	votingVersion uint64
	// repliedSentAtByClass is repliedSentAt for each UDP port, and includes port probes, last sent at portsProbedAt.
	repliedSentAtByClass [transport.ClassCount]clock.Instant
	portsProbedAt        clock.Instant
	// renewalTimeoutAt is when the oldest unanswered request to the renewal port causes LacksRenewalReply, or 0.
	renewalTimeoutAt clock.Instant
	// renewalReplyID is the last value of id that a reply from the renewal port has named, or 0.
	renewalReplyID uint64
	// latestClock is the highest reading of the acceptor's clock in the session's datagrams.
	latestClock clock.Instant
	isOvertaken bool
	isEnding    bool
	condition   condition
	sample      paxoslease.Sample
}

// FromPeer returns the session whose Peer is peer.
func FromPeer(peer *channel.Peer) *Session { return peer.Context.(*Session) }

// IsEstablished reports whether the acceptor handles requests other than releases.
func (s *Session) IsEstablished() bool { return s.id != 0 }

// VotesInAllCells reports whether the acceptor, at its latest reply, had the map with mapVersion and voted in all its cells.
func (s *Session) VotesInAllCells(mapVersion uint64) bool { return s.votingVersion == mapVersion }

// IsOvertaken reports whether a datagram that the acceptor sent after the one in progress may have arrived before it.
func (s *Session) IsOvertaken() bool { return s.isOvertaken }

// End makes the acceptor drop the session's waiters and groups with the next request that reaches it. It is
// for state that the server can no longer withdraw one volume at a time.
func (s *Session) End() { s.isEnding = true }

// observePortReply records that the port of header.Class works in both directions.
func (s *Session) observePortReply(header *wire.Header) {
	s.repliedSentAtByClass[header.Class] = max(s.repliedSentAtByClass[header.Class], header.SentAt)
	if header.Class == transport.ClassRenewal {
		s.renewalTimeoutAt = 0
	}
}

// observeReply reports whether header begins a new session.
func (s *Session) observeReply(now clock.Instant, header *wire.Header) bool {
	s.observePortReply(header)
	s.sample.Observe(header.Stamp, header.SentAt, now)
	isNew := header.Session != s.id && header.SentAt >= s.repliedSentAt
	s.repliedSentAt = max(s.repliedSentAt, header.SentAt)
	if header.SentAt == s.repliedSentAt {
		s.votingVersion = header.MapVersion
		if header.IsAbstaining {
			s.votingVersion = 0
		}
	}
	if isNew {
		s.id = header.Session
		s.latestClock = 0
		s.isEnding = false
		s.Peer.ForgetPushes()
	}
	if header.Class == transport.ClassRenewal && header.Session == s.id {
		s.renewalReplyID = s.id
	}
	return isNew
}
