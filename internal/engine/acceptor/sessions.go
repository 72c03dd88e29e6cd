package acceptor

import (
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/slab"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// maxSessions bounds the sessions that are open or that a record still names.
const maxSessions = 1 << 20

// session is what all records and waiters of one server incarnation share.
type session struct {
	// id tells the server that the acceptor still has all that it has acknowledged under this ID.
	id    uint64
	index uint32
	owner paxoslease.Owner
	name  string
	// serverID is 0 for a server with the members' keyring.
	serverID uint64
	// address is where lookups reach the server.
	address netip.AddrPort
	// peer is nil once the session has ended.
	peer *channel.Peer
	// groups holds the instances that can be renewed.
	groups map[paxoslease.GroupID]*group
	// latestSentAt is the latest send time of a request. An earlier one may be a replay.
	latestSentAt      clock.Instant
	latestPacket      uint64
	openedAt, aliveAt clock.Instant
	coverage          coverage
	// confirmedVersion is the MapVersion of the latest request, or 0 if it had LacksTargetMajority (C2).
	confirmedVersion uint64
	// readsMapFormat4 is ReadsMapFormat4 of the latest request.
	readsMapFormat4 bool
	// lacksRenewalReply is LacksRenewalReply of the latest request.
	lacksRenewalReply bool
	path              pathEvidence
	// waiterCount counts its waiters.
	waiterCount int
	// hasEvictedWaiter ends the session at the server's next request, so that it registers its waiters again (S1).
	hasEvictedWaiter bool
	// isClosing is set by wire.FlagClosing. The session stays open, so that an exit report finds its groups (R13).
	isClosing bool
	// backloggedAt is when the server last reported requests in its send queue.
	backloggedAt clock.Instant
	// unreportedRecords holds the records whose standbys are reported after the next heartbeat of this session (S8).
	unreportedRecords []recordID
	// referenceCount counts the records and waiters, and one more while the session is open.
	referenceCount int
	timeout        timer.Timer[*session]
}

func (s *session) getNode() wire.NodeID { return wire.GetNodeID(s.owner) }

func (s *session) isOpen() bool { return s.peer != nil }

// canWait reports whether the waiters of s count. The sweeper removes the others.
func (s *session) canWait() bool { return s.isOpen() && !s.isClosing }

// sessionTable holds the sessions, so that a slot or a waiter needs only an index.
type sessionTable struct {
	channel *channel.Channel
	all     slab.Handles[session]
	open    map[paxoslease.Owner]*session
	// nobody is the permanent session of the records that have accepted no ballot.
	nobody *session
	lastID uint64
	// A session is ended after timeout of silence, and has missed a heartbeat after heartbeatTimeout.
	timeout, heartbeatTimeout time.Duration
	timeouts                  timer.Heap[*session]
	maxLeaseDuration          time.Duration
}

func newSessionTable(config Config, pushes *channel.Channel) *sessionTable {
	t := &sessionTable{
		channel: pushes,
		open:    map[paxoslease.Owner]*session{},
		nobody:  &session{referenceCount: 1},
		// The multiplication keeps the IDs of incarnations with close numbers apart.
		lastID:  config.Incarnation * 0x9e3779b97f4a7c15 >> 1,
		timeout: timing.SessionTimeout + 2*paxoslease.ComputeRestartWait(config.MaxLeaseDuration),

		maxLeaseDuration: config.MaxLeaseDuration,
	}
	t.nobody.index = t.all.Add(t.nobody)
	return t
}

// observeRequest returns the sender's session, which may be new, or nil at maxSessions.
func (t *sessionTable) observeRequest(now clock.Instant, from netip.AddrPort, header *wire.Header) *session {
	s := t.open[header.Sender]
	if s == nil || (header.EndsSession && header.Session == s.id) || (s.hasEvictedWaiter && header.SentAt > s.latestSentAt) {
		if t.all.Len() >= maxSessions {
			return nil
		}
		var inherited coverage
		if s != nil {
			inherited = s.coverage // F4: the records outlast the session, and may join a group of the next one.
			t.end(now, s)
		}
		s = t.begin(now, from, header)
		s.coverage = inherited
	}
	s.coverage.observeRequest(header, t.maxLeaseDuration)
	s.latestPacket = max(s.latestPacket, header.Packet)
	if header.SentAt <= s.latestSentAt {
		return s
	}
	s.latestSentAt = header.SentAt
	s.lacksRenewalReply = header.LacksRenewalReply
	s.readsMapFormat4 = header.ReadsMapFormat4
	s.path.observeRequest(now, header, t.heartbeatTimeout)
	if header.Session == s.id && !header.AwaitsFirstRenewalReply {
		s.path.verifiedAt = max(s.path.verifiedAt, s.openedAt)
	}
	s.confirmedVersion = header.MapVersion
	if header.LacksTargetMajority {
		s.confirmedVersion = 0
	}
	// Pushes use the flow that the heartbeats keep open through a firewall or NAT.
	if header.Class == pushClass {
		s.setAddress(from, header.AdvertisedAddress)
	}
	// A server that cannot receive delays no other waiter (S3).
	if !header.IsProbe {
		s.aliveAt = now
		t.channel.ObserveAlive(s.peer)
	}
	if !header.IsProbe && header.HasBacklog {
		s.backloggedAt = now
	}
	t.timeouts.Set(&s.timeout, now.Add(t.timeout))
	return s
}

func (s *session) setAddress(source, advertised netip.AddrPort) {
	s.peer.Address = source
	switch {
	case !advertised.IsValid():
		s.address = source
	case advertised.Addr().IsUnspecified():
		s.address = netip.AddrPortFrom(source.Addr(), advertised.Port())
	default:
		s.address = advertised
	}
}

func (t *sessionTable) begin(now clock.Instant, from netip.AddrPort, header *wire.Header) *session {
	t.lastID++
	s := &session{id: t.lastID, owner: header.Sender, name: string(header.Name), serverID: header.ServerID, latestSentAt: -1, referenceCount: 1}
	s.openedAt = now
	s.index = t.all.Add(s)
	s.timeout.Value = s
	s.peer = t.channel.NewPeer(wire.Contact{Node: s.getNode(), ServerID: s.serverID})
	s.peer.Context = s
	s.setAddress(from, header.AdvertisedAddress)
	t.open[s.owner] = s
	return s
}

// isBacklogged implements lookup.ServerConfig.IsBacklogged.
func (t *sessionTable) isBacklogged(now clock.Instant, server paxoslease.Owner) bool {
	s := t.open[server]
	return s != nil && now.Sub(s.backloggedAt) < 2*s.peer.RoundTrip()
}

// end voids the waiters of s. Its records stay live until they expire (R1), but its groups are not renewed.
func (t *sessionTable) end(_ clock.Instant, s *session) {
	delete(t.open, s.owner)
	t.timeouts.Stop(&s.timeout)
	t.channel.Cancel(s.peer)
	s.peer = nil
	s.groups = nil
	t.dropReference(s)
}

func (t *sessionTable) dropReference(s *session) {
	s.referenceCount--
	if s.referenceCount == 0 {
		t.all.Remove(s.index)
	}
}

// isLive reports whether s sends its heartbeats and acknowledges pushes (S3).
func (t *sessionTable) isLive(now clock.Instant, s *session) bool {
	return s.isOpen() && now.Sub(s.aliveAt) < t.heartbeatTimeout && s.peer.IsResponsive()
}
