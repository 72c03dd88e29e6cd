package lookup

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// peerSweepIntervalCount is the number of renewal intervals between removals of idle peers.
const peerSweepIntervalCount = 10

// remoteServer is another process that may hold leases. Hints and watches keep it after its peer is removed.
type remoteServer struct {
	contact      wire.Contact
	contactNonce uint64
	// name and serviceAddress are empty until the server has answered.
	name, serviceAddress string
	peer                 *channel.Peer
	// wasSilent tells that its removed peer had timed out.
	wasSilent bool
}

// serverKey includes the credential, because a server chooses its own NodeID.
type serverKey struct {
	node     wire.NodeID
	serverID uint64
}

func getServerKey(contact wire.Contact) serverKey { return serverKey{contact.Node, contact.ServerID} }

// cell is a client's view of one cell.
type cell struct {
	members []*channel.Peer
	quorum  paxoslease.Quorum
	// preferred members learn of a new holder first (R12), unless they are starting.
	preferred, starting paxoslease.MemberSet
	// firstMember is asked first by all queries, so that they share datagrams.
	firstMember int
}

func (c *cell) getAllMembers() paxoslease.MemberSet { return 1<<len(c.members) - 1 }

func (c *cell) findResponsiveMembers() (responsive paxoslease.MemberSet) {
	for member, peer := range c.members {
		if peer.IsResponsive() {
			responsive.Add(member)
		}
	}
	return responsive
}

// computeRoundTrip returns the round trip of the nearest member that has answered, or 0.
func (c *cell) computeRoundTrip() (shortest time.Duration) {
	for _, peer := range c.members {
		if roundTrip := peer.RoundTrip(); roundTrip != 0 && (shortest == 0 || roundTrip < shortest) {
			shortest = roundTrip
		}
	}
	return shortest
}

// selectMember returns the member at index in the cycle of the eligible ones, which begins at firstMember.
func (c *cell) selectMember(eligible paxoslease.MemberSet, index int) int {
	skipCount := index % bits.OnesCount16(uint16(eligible))
	for member := c.firstMember; ; member = (member + 1) % len(c.members) {
		if !eligible.Has(member) {
			continue
		}
		if skipCount == 0 {
			return member
		}
		skipCount--
	}
}

// peerTable holds the channel's peers.
type peerTable struct {
	channel    *channel.Channel
	clusterMap *placement.Map
	// seed spreads the clients over the members of a cell.
	seed      uint64
	acceptors map[wire.NodeID]*channel.Peer
	// cells has a key for each cell that the client has used. A change of the map sets the values to nil.
	cells map[placement.CellID]*cell
	// servers has the servers that have a peer.
	servers map[serverKey]*remoteServer
	sweepAt clock.Instant
}

func newPeerTable(sender *channel.Channel, seed uint64) *peerTable {
	return &peerTable{
		channel: sender, seed: seed, acceptors: map[wire.NodeID]*channel.Peer{}, cells: map[placement.CellID]*cell{}, servers: map[serverKey]*remoteServer{},
	}
}

func (t *peerTable) setMap(clusterMap *placement.Map) {
	t.clusterMap = clusterMap
	for id := range t.cells {
		t.cells[id] = nil
	}
}

func (t *peerTable) getRenewInterval() time.Duration { return t.clusterMap.Timing.RenewInterval }

// hasTimelyAnswers reports whether queues and slow peers add little to the round trip.
func (t *peerTable) hasTimelyAnswers() bool {
	return t.channel.RoundTrip() == t.channel.TimelyRoundTrip()
}

func (t *peerTable) hasCell(id placement.CellID) bool { return int(id) < len(t.clusterMap.Cells) }

// getAcceptor returns the peer of an acceptor in the map.
func (t *peerTable) getAcceptor(id placement.MemberID) *channel.Peer {
	peer := t.acceptors[wire.NodeID(id)]
	if peer == nil {
		described, _ := t.clusterMap.FindAcceptor(id)
		peer = t.channel.NewPeer(wire.Contact{Node: wire.NodeID(id), Address: described.Address})
		t.acceptors[peer.Node] = peer
	}
	return peer
}

func (t *peerTable) getCell(id placement.CellID) *cell {
	c := t.cells[id]
	if c == nil {
		c = &cell{}
		c.quorum.Members = t.addMembers(c, t.clusterMap.ListPreferredMembers(id))
		majority := len(c.members)/2 + 1
		c.preferred = 1<<majority - 1
		c.firstMember = slices.Index(c.members, slices.MinFunc(c.members[:majority], t.compareMembers))
		c.quorum.NextMembers = t.addMembers(c, t.clusterMap.Cells[id].NextMembers)
		t.cells[id] = c
	}
	return c
}

// selectWaitMembers returns members of a cell that intersect each of its majorities. Two are preferred members, in different racks
// if possible, so one of them gets the first propose (R12) after the failure of any rack. The others are reserves, which rarely push.
func (t *peerTable) selectWaitMembers(id placement.CellID) []*channel.Peer {
	c := t.getCell(id)
	memberCount, majority := bits.OnesCount16(uint16(c.quorum.Members)), bits.OnesCount16(uint16(c.preferred))
	selected := slices.SortedFunc(slices.Values(c.members[:majority]), t.compareMembers)
	if majority == 1 {
		return selected
	}
	second := slices.IndexFunc(selected, func(other *channel.Peer) bool { return t.getLocation(other) != t.getLocation(selected[0]) })
	reserves := slices.SortedFunc(slices.Values(c.members[majority:memberCount]), t.compareMembers)
	return append([]*channel.Peer{selected[0], selected[max(1, second)]}, reserves[min(1, len(reserves)):]...)
}

func (t *peerTable) getLocation(acceptor *channel.Peer) string {
	described, _ := t.clusterMap.FindAcceptor(placement.MemberID(acceptor.Node))
	return described.Location
}

// compareMembers is one order of the acceptors for all cells, so that a client asks few of them.
func (t *peerTable) compareMembers(a, b *channel.Peer) int {
	computeRank := func(peer *channel.Peer) uint64 { return (uint64(peer.Node) ^ t.seed) * 0x9e3779b97f4a7c15 }
	return cmp.Compare(computeRank(a), computeRank(b))
}

func (t *peerTable) addMembers(c *cell, ids []placement.MemberID) (added paxoslease.MemberSet) {
	for _, id := range ids {
		peer := t.getAcceptor(id)
		if !slices.Contains(c.members, peer) {
			c.members = append(c.members, peer)
		}
		added.Add(slices.Index(c.members, peer))
	}
	return added
}

// getServer returns the server at contact, with a peer. nonce is that of the reply with contact, or 0 for a push.
// Only the latest replies change a known address, because the others may be replays.
func (t *peerTable) getServer(contact wire.Contact, nonce uint64) *remoteServer {
	server := t.servers[getServerKey(contact)]
	if server == nil {
		return t.connect(&remoteServer{contact: contact, contactNonce: nonce})
	}
	if nonce != 0 && nonce >= server.contactNonce {
		server.contact = contact
		server.contactNonce = nonce
		server.peer.Contact = contact
	}
	return server
}

// connect returns server, or its equivalent, with a peer.
func (t *peerTable) connect(server *remoteServer) *remoteServer {
	if server.peer != nil {
		return server
	}
	if connected := t.servers[getServerKey(server.contact)]; connected != nil {
		return connected
	}
	server.peer = t.channel.NewPeer(server.contact)
	if server.wasSilent {
		t.channel.Suspect(server.peer)
	}
	t.servers[getServerKey(server.contact)] = server
	return server
}

// sweep removes the idle peers of servers from time to time. It needs no wake-up of its own.
func (t *peerTable) sweep(now clock.Instant) {
	if now < t.sweepAt {
		return
	}
	t.sweepAt = now.Add(peerSweepIntervalCount * t.getRenewInterval())
	for key, server := range t.servers {
		if server.peer.IsIdle() {
			server.wasSilent = server.peer.HasTimedOut()
			server.peer = nil
			delete(t.servers, key)
		}
	}
}

// VisitLookupMembers calls visit for each current member of each cell in which the client has looked a volume up.
func (c *Client) VisitLookupMembers(visit func(*channel.Peer)) {
	for _, id := range slices.Sorted(maps.Keys(c.peers.cells)) {
		configuration := &c.peers.clusterMap.Cells[id]
		for _, members := range [...][]placement.MemberID{configuration.Members, configuration.NextMembers} {
			for _, member := range members {
				visit(c.peers.getAcceptor(member))
			}
		}
	}
}
