package lookup

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/support/slab"
)

// These bound a waitTable. A client that finds no room learns of the next holder from its relay, or its next pass.
const (
	maxWaits          = 1 << 23
	maxWaitsPerVolume = 1024
	maxWaitingClients = 1 << 17
)

const (
	// maxPushesPerStep bounds the time for which queueing pushes keeps the event loop from the leases.
	maxPushesPerStep = 4096
	// A sweep visits minSweptCount volumes, and one in sweptShareDivisor of all.
	minSweptCount     = 2048
	sweptShareDivisor = 256
	// standingWaitLifetime allows for one renewal that does not arrive.
	standingWaitLifetime = 2*timing.WaitRenewInterval + time.Minute
)

// clientID names a client. The holder of a credential cannot act for a node with another.
type clientID struct {
	node               wire.NodeID
	readerID, serverID uint64
}

func getClientID(header *wire.Header) clientID {
	return clientID{wire.GetNodeID(header.Sender), header.ReaderID, header.ServerID}
}

// waitTable pushes the changes of a record to the clients that wait for them at this acceptor (N5).
type waitTable struct {
	config    *ServerConfig
	channel   *channel.Channel
	sendQueue *channel.SendQueue
	// lifetime is how long a push is retransmitted, and how long a query's wait outlasts the record.
	lifetime  time.Duration
	volumes   slab.Keyed[placement.VolumeKey, awaitedVolume]
	clients   map[clientID]*waitingClient
	waitCount int
	// changed holds the volumes whose pushes are queued at pushAt, and postponed those that wait for the following time.
	changed, postponed []*awaitedVolume
	pushAt, sweepAt    clock.Instant
	sweptHandle        int
}

type awaitedVolume struct {
	key    placement.VolumeKey
	handle uint32
	waits  []wait
	// changedAt is the time of the latest reason for a push.
	changedAt clock.Instant
	// releasedCounter is that of the ballot whose release has left the volume without a candidate, or 0.
	releasedCounter uint64
}

type wait struct {
	client    *waitingClient
	expiresAt clock.Instant
	// isDue is set from a change until its push is queued.
	isDue bool
	// isStanding tells that the latest request was a registration, so the client waits at a member of every majority.
	isStanding bool
}

type waitingClient struct {
	peer      *channel.Peer
	owner     paxoslease.Owner
	waitCount int
}

func newWaitTable(sender *channel.Channel, config *ServerConfig) *waitTable {
	t := &waitTable{config: config, channel: sender, clients: map[clientID]*waitingClient{}}
	t.resetVolumes()
	t.sendQueue = sender.AddSendQueue(channel.PriorityLow, transport.ClassLookup, t.encodePush)
	t.sendQueue.IsExpiring = isAlwaysExpiring
	return t
}

// isAlwaysExpiring implements channel.SendQueue.IsExpiring for the steps of a push, whose delay adds to a freeze.
func isAlwaysExpiring(uint32) bool { return true }

func (t *waitTable) resetVolumes() {
	t.volumes = slab.NewKeyed(t.config.Incarnation, func(v *awaitedVolume) placement.VolumeKey { return v.key })
}

func (v *awaitedVolume) findWait(peer *channel.Peer) int {
	return slices.IndexFunc(v.waits, func(w wait) bool { return w.client.peer == peer })
}

// findOrAddClient returns the sender of header, or nil if there is no room for another of its waits.
func (t *waitTable) findOrAddClient(from netip.AddrPort, header *wire.Header) *waitingClient {
	id := getClientID(header)
	client := t.clients[id]
	if t.waitCount == maxWaits || (client == nil && len(t.clients) == maxWaitingClients) {
		return nil
	}
	if client == nil {
		client = &waitingClient{peer: t.channel.NewPeer(wire.Contact{Node: id.node, Address: from, ServerID: id.serverID}), owner: header.Sender}
		client.peer.ReaderID = id.readerID
		t.clients[id] = client
	}
	if client.peer.ObserveSource(from, header.SentAt) {
		t.channel.ObserveAlive(client.peer)
	}
	return client
}

// add makes client wait for key until at least expiresAt. In a full volume, it replaces the wait that expires first.
func (t *waitTable) add(client *waitingClient, key *placement.VolumeKey, expiresAt clock.Instant, isStanding bool) *awaitedVolume {
	v := t.volumes.Find(*key)
	if v == nil {
		v = &awaitedVolume{key: *key}
		v.handle = t.volumes.Add(v)
	}
	if index := v.findWait(client.peer); index >= 0 {
		v.waits[index].expiresAt = max(v.waits[index].expiresAt, expiresAt)
		v.waits[index].isStanding = isStanding
		return v
	}
	if len(v.waits) == maxWaitsPerVolume {
		first := slices.MinFunc(v.waits, func(a, b wait) int { return cmp.Compare(a.expiresAt, b.expiresAt) })
		t.removeWaits(v, func(w wait) bool { return w == first })
	}
	v.waits = append(v.waits, wait{client: client, expiresAt: expiresAt, isStanding: isStanding})
	client.waitCount++
	t.waitCount++
	return v
}

// addStanding adds a standing wait, and pushes the current acceptance if isOutdated.
func (t *waitTable) addStanding(now clock.Instant, client *waitingClient, key *placement.VolumeKey, isOutdated bool) {
	v := t.add(client, key, now.Add(standingWaitLifetime), true)
	if isOutdated {
		v.changedAt = now
		t.sendQueue.Mark(client.peer, v.handle)
	}
}

// observeChange takes a new acceptance of key, or the release of the ballot with releasedCounter. A standing wait
// needs no push for a renewal, because another of its members has accepted the propose.
func (t *waitTable) observeChange(now clock.Instant, key *placement.VolumeKey, releasedCounter uint64, isRenewal bool) {
	if t.waitCount == 0 {
		return
	}
	if v := t.volumes.Find(*key); v != nil {
		v.changedAt = now
		v.releasedCounter = releasedCounter
		t.changed = append(t.changed, v)
		for index := range v.waits {
			if w := &v.waits[index]; !isRenewal || !w.isStanding {
				w.isDue = now < w.expiresAt
			}
		}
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

// encodePush tells no server of its own acceptance, so a standby's watch costs its takeover nothing.
func (t *waitTable) encodePush(now clock.Instant, peer *channel.Peer, handle uint32, batch *wire.Batch) {
	v := t.volumes.FindByHandle(handle)
	if v == nil || now.Sub(v.changedAt) > t.lifetime || v.findWait(peer) < 0 {
		return
	}
	switch acceptance, isLive := t.config.FindAcceptance(now, &v.key); {
	case isLive && wire.GetNodeID(acceptance.Ballot.Owner) != peer.Node:
		ticket := batch.IssueTicket(acceptance.ServerID)
		batch.Append(&wire.Entry{Kind: wire.KindAccepted, Key: v.key, Ballot: acceptance.Ballot, Address: acceptance.Address, Data: ticket})
	case !isLive && v.releasedCounter != 0:
		batch.Append(&wire.Entry{Kind: wire.KindEnded, Key: v.key, Value: v.releasedCounter})
	}
}

func (t *waitTable) advance(now clock.Instant) clock.Instant {
	if len(t.changed) > 0 && now >= t.pushAt {
		t.queuePushes(now)
	}
	if t.waitCount == 0 {
		return clock.Never
	}
	if now >= t.sweepAt {
		t.sweep(now)
	}
	if len(t.changed) > 0 {
		return t.pushAt
	}
	return t.sweepAt
}

// queuePushes lets the changes of one timing.PushInterval share datagrams, and so their confirmations too.
func (t *waitTable) queuePushes(now clock.Instant) {
	for pushCount := 0; len(t.changed) > 0 && pushCount < maxPushesPerStep; t.changed = t.changed[1:] {
		v := t.changed[0]
		pushCount += len(v.waits)
		if isComplete := t.queueVolume(now, v); !isComplete {
			t.postponed = append(t.postponed, v)
		}
	}
	t.pushAt = now.Add(timing.LocalRoundTrip)
	if len(t.changed) == 0 {
		t.changed, t.postponed = t.postponed, nil
		t.pushAt = now.Add(timing.PushInterval)
	}
}

// queueVolume reports whether it has queued all due pushes of v. A push and its confirmation would delay the lease
// requests of a backlogged owner or watcher, so they wait for up to timing.DrainDelay.
func (t *waitTable) queueVolume(now clock.Instant, v *awaitedVolume) (isComplete bool) {
	acceptance, _ := t.config.FindAcceptance(now, &v.key)
	mustWaitFor := func(server paxoslease.Owner) bool {
		return now.Sub(v.changedAt) < timing.DrainDelay && t.config.IsBacklogged(now, server)
	}
	if mustWaitFor(acceptance.Ballot.Owner) {
		return false
	}
	for index := range v.waits {
		switch w := &v.waits[index]; {
		case w.client.owner == acceptance.Ballot.Owner:
			w.expiresAt = min(w.expiresAt, now.Add(t.lifetime)) // It needs the wait only if its attempt fails.
			w.isDue = false
		case w.isDue && !mustWaitFor(w.client.owner):
			t.sendQueue.Mark(w.client.peer, v.handle)
			w.isDue = false
		}
	}
	return !slices.ContainsFunc(v.waits, func(w wait) bool { return w.isDue })
}

// sweep removes the expired waits of the next volumes.
func (t *waitTable) sweep(now clock.Instant) {
	t.sweepAt = now.Add(timing.SweepInterval)
	handleCount := t.volumes.CountHandles()
	for range min(handleCount, minSweptCount+handleCount/sweptShareDivisor) {
		t.sweptHandle = (t.sweptHandle + 1) % handleCount
		if v := t.volumes.FindByHandle(uint32(t.sweptHandle)); v != nil {
			t.removeWaits(v, func(w wait) bool { return now >= w.expiresAt })
			if len(v.waits) == 0 {
				t.volumes.Remove(v)
			}
		}
	}
	if t.waitCount == 0 {
		t.resetVolumes() // This frees the memory of the index.
	}
}

func (t *waitTable) removeWaits(v *awaitedVolume, shouldRemove func(wait) bool) {
	for _, w := range v.waits {
		if shouldRemove(w) {
			t.releaseClient(w.client)
		}
	}
	v.waits = slices.DeleteFunc(v.waits, shouldRemove)
}

func (t *waitTable) releaseClient(client *waitingClient) {
	t.waitCount--
	client.waitCount--
	if client.waitCount == 0 {
		t.channel.Cancel(client.peer)
		delete(t.clients, clientID{client.peer.Node, client.peer.ReaderID, client.peer.ServerID})
	}
}
