package lookup

import (
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/support/slab"
)

// These bound a waitTable. A client that finds no room learns of the next holder from its next pass.
const (
	maxWaits          = 1 << 20
	maxWaitsPerVolume = 1024
	maxWaitingClients = 1 << 17
)

// maxPushesPerStep bounds the time for which queueing pushes keeps the event loop from the leases.
const maxPushesPerStep = 4096

// maxPromptPushes is the number of acceptances per timing.PushInterval above which they are a burst.
const maxPromptPushes = 2

// clientID names a client. The holder of a credential cannot act for a node with another.
type clientID struct {
	node               wire.NodeID
	readerID, serverID uint64
}

func getClientID(header *wire.Header) clientID {
	return clientID{wire.GetNodeID(header.Sender), header.ReaderID, header.ServerID}
}

// waitTable pushes new acceptances to the clients that wait for them at this acceptor (N5).
type waitTable struct {
	config    *ServerConfig
	channel   *channel.Channel
	lane      *channel.Lane
	lifetime  time.Duration
	volumes   slab.Keyed[placement.VolumeKey, awaitedVolume]
	clients   map[clientID]*waitingClient
	waitCount int
	// accepted holds the volumes whose acceptances have not been pushed. There were postponedCount at the last review.
	accepted                          []*awaitedVolume
	postponedCount                    int
	reviewAt, postponedSince, sweepAt clock.Instant
	// due holds the volumes whose pushes are no longer postponed, and have not been queued.
	due []*awaitedVolume
}

type awaitedVolume struct {
	key    placement.VolumeKey
	handle uint32
	waits  []wait
}

type wait struct {
	client    *waitingClient
	expiresAt clock.Instant
}

type waitingClient struct {
	peer      *channel.Peer
	waitCount int
}

func newWaitTable(sender *channel.Channel, config *ServerConfig) *waitTable {
	t := &waitTable{config: config, channel: sender, clients: map[clientID]*waitingClient{}}
	t.resetVolumes()
	t.lane = sender.AddLane(channel.PriorityLow, transport.ClassLookup, t.encodeAcceptance)
	return t
}

func (t *waitTable) resetVolumes() {
	t.volumes = slab.NewKeyed(t.config.Incarnation, func(v *awaitedVolume) placement.VolumeKey { return v.key })
}

func (v *awaitedVolume) findWait(peer *channel.Peer) int {
	return slices.IndexFunc(v.waits, func(w wait) bool { return w.client.peer == peer })
}

// add starts or prolongs the wait of the sender of header, and reports whether there was room. The wait
// lasts for lifetime after the current record's expiry at vacantAt.
func (t *waitTable) add(vacantAt clock.Instant, key *placement.VolumeKey, from netip.AddrPort, header *wire.Header) bool {
	v := t.volumes.Find(*key)
	id := getClientID(header)
	client := t.clients[id]
	if t.waitCount == maxWaits || (client == nil && len(t.clients) == maxWaitingClients) || (v != nil && len(v.waits) == maxWaitsPerVolume) {
		return false
	}
	if v == nil {
		v = &awaitedVolume{key: *key}
		v.handle = t.volumes.Add(v)
	}
	if client == nil {
		client = &waitingClient{peer: t.channel.NewPeer(wire.Contact{Node: id.node, Address: from, ServerID: id.serverID})}
		client.peer.ReaderID = id.readerID
		t.clients[id] = client
	}
	client.peer.ObserveSource(from, header.SentAt)
	if index := v.findWait(client.peer); index >= 0 {
		v.waits[index].expiresAt = vacantAt.Add(t.lifetime)
		return true
	}
	v.waits = append(v.waits, wait{client, vacantAt.Add(t.lifetime)})
	client.waitCount++
	t.waitCount++
	return true
}

func (t *waitTable) observeAcceptance(key *placement.VolumeKey) {
	if t.waitCount == 0 {
		return
	}
	if v := t.volumes.Find(*key); v != nil {
		t.accepted = append(t.accepted, v)
	}
}

func (t *waitTable) observeAck(now clock.Instant, header *wire.Header) {
	if header.Ack.Packet == 0 {
		return
	}
	if client := t.clients[getClientID(header)]; client != nil {
		t.channel.ObserveAck(now, client.peer, header.Ack)
	}
}

// encodeAcceptance tells no server of its own acceptance, so a standby's watch costs its takeover nothing.
func (t *waitTable) encodeAcceptance(now clock.Instant, peer *channel.Peer, handle uint32, batch *wire.Batch) {
	v := t.volumes.FindByHandle(handle)
	if v == nil || v.findWait(peer) < 0 {
		return
	}
	acceptance, isLive := t.config.FindAcceptance(now, &v.key)
	if isLive && wire.GetNodeID(acceptance.Ballot.Owner) != peer.Node {
		ticket := batch.IssueTicket(acceptance.ServerID)
		batch.Append(&wire.Entry{Kind: wire.KindAccepted, Key: v.key, Ballot: acceptance.Ballot, Address: acceptance.Address, Data: ticket})
	}
}

func (t *waitTable) advance(now clock.Instant) clock.Instant {
	if t.waitCount == 0 {
		return clock.Never
	}
	if len(t.accepted) > 0 && now >= t.reviewAt {
		t.reviewAccepted(now)
	}
	t.queueDuePushes()
	if now >= t.sweepAt {
		t.sweep(now)
	}
	if len(t.due) > 0 {
		return now.Add(timing.LocalRoundTrip)
	}
	if len(t.accepted) > 0 {
		return t.reviewAt
	}
	return t.sweepAt
}

// reviewAccepted postpones the pushes until the end of a burst of acceptances, because each causes a confirmation.
func (t *waitTable) reviewAccepted(now clock.Instant) {
	t.reviewAt = now.Add(timing.PushInterval)
	if t.postponedCount == 0 {
		t.postponedSince = now
	}
	if len(t.accepted)-t.postponedCount > maxPromptPushes && now.Sub(t.postponedSince) < timing.DrainDelay {
		t.postponedCount = len(t.accepted)
		return
	}
	t.due = append(t.due, t.accepted...)
	t.accepted = nil
	t.postponedCount = 0
}

func (t *waitTable) queueDuePushes() {
	for pushCount := 0; len(t.due) > 0 && pushCount < maxPushesPerStep; t.due = t.due[1:] {
		for _, w := range t.due[0].waits {
			t.lane.Mark(w.client.peer, t.due[0].handle)
			pushCount++
		}
	}
	if len(t.due) == 0 {
		t.due = nil
	}
}

func (t *waitTable) sweep(now clock.Instant) {
	t.sweepAt = now.Add(timing.SweepInterval)
	isExpired := func(w wait) bool { return now >= w.expiresAt }
	for v := range t.volumes.All {
		for _, w := range v.waits {
			if isExpired(w) {
				t.releaseClient(w.client)
			}
		}
		v.waits = slices.DeleteFunc(v.waits, isExpired)
		if len(v.waits) == 0 {
			t.volumes.Remove(v)
		}
	}
	if t.waitCount == 0 {
		t.resetVolumes() // This frees the memory of a mass takeover.
	}
}

func (t *waitTable) releaseClient(client *waitingClient) {
	t.waitCount--
	client.waitCount--
	if client.waitCount == 0 {
		t.channel.Cancel(client.peer)
		delete(t.clients, clientID{client.peer.Node, client.peer.ReaderID, client.peer.ServerID})
	}
}
