package lookup

import (
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// clientID names a client. The holder of a credential cannot act for a node with another.
type clientID struct {
	node               wire.NodeID
	readerID, serverID uint64
}

func getClientID(header *wire.Header) clientID {
	return clientID{wire.GetNodeID(header.Sender), header.ReaderID, header.ServerID}
}

// waitingClient has at least one wait in a waitTable.
type waitingClient struct {
	peer      *channel.Peer
	owner     paxoslease.Owner
	waitCount int
	// aliveAt is the time of the latest request for a wait, or the send time of the latest acknowledged push.
	aliveAt clock.Instant
	// probedAt is the start of the latest probe. It is unanswered while it exceeds aliveAt.
	probedAt clock.Instant
	// priorEvictionCount is waitTable.evictionCount at the creation, or at the latest loss of a wait during a probe.
	priorEvictionCount uint64
	// isEvicted tells that all its waits have ended, and that it is no longer in waitTable.clients.
	isEvicted bool
}

func (c *waitingClient) getID() clientID {
	return clientID{c.peer.Node, c.peer.ReaderID, c.peer.ServerID}
}

// findOrAddClient returns the sender of header, or nil if it has no wait and there is no room for one.
func (t *waitTable) findOrAddClient(now clock.Instant, from netip.AddrPort, header *wire.Header) *waitingClient {
	id := getClientID(header)
	client := t.clients[id]
	if client == nil {
		if t.waitCount == maxWaits || len(t.clients) == maxWaitingClients {
			return nil
		}
		client = &waitingClient{owner: header.Sender, priorEvictionCount: t.evictionCount}
		client.peer = t.channel.NewPeer(wire.Contact{Node: id.node, Address: from, ServerID: id.serverID})
		client.peer.ReaderID, client.peer.Context = id.readerID, client
		t.clients[id] = client
	}
	if client.peer.ObserveSource(from, header.SentAt) {
		client.aliveAt = now
		t.channel.ObserveAlive(client.peer)
	}
	return client
}

// getIncarnation returns the answer to a registration from the sender of header. It changes with a restart of the acceptor
// and with an eviction of that client or of one of its waits. The client then registers all its waits again.
func (t *waitTable) getIncarnation(header *wire.Header) uint64 {
	incarnation := t.config.Incarnation
	if client := t.clients[getClientID(header)]; client != nil {
		incarnation += client.priorEvictionCount
	}
	return incarnation % paxoslease.MaxCounter
}

func (t *waitTable) observeAck(now clock.Instant, header *wire.Header) {
	if header.Ack.Packet == 0 {
		return
	}
	if client := t.clients[getClientID(header)]; client != nil {
		client.aliveAt = max(client.aliveAt, min(header.Ack.SentAt, now))
		t.channel.ObserveAck(now, client.peer, header.Ack)
	}
}

// probeSilentClients is for a limit that is half used. A standing wait would outlast its process by standingWaitLifetime.
func (t *waitTable) probeSilentClients(now clock.Instant, v *awaitedVolume) {
	for _, w := range v.waits {
		if client := w.client; client.hasUnansweredProbe() {
			t.evictIfCrowded(now, client)
		} else if now.Sub(client.aliveAt) > t.lifetime {
			client.probedAt = now
			t.probeQueue.Mark(client.peer, 0)
		}
	}
}

func (c *waitingClient) hasUnansweredProbe() bool { return c.probedAt > c.aliveAt }

// hasProbeTimedOut reports whether the latest probe of client has been lost for as long as a push is retransmitted.
func (t *waitTable) hasProbeTimedOut(now clock.Instant, client *waitingClient) bool {
	return client.hasUnansweredProbe() && !client.peer.IsResponsive() && now.Sub(client.probedAt) > t.lifetime
}

// encodeProbe appends a push that names no term, which a client only acknowledges.
func (t *waitTable) encodeProbe(now clock.Instant, peer *channel.Peer, _ uint32, batch *wire.Batch) {
	client := peer.Context.(*waitingClient)
	if !client.isEvicted && client.hasUnansweredProbe() && !t.hasProbeTimedOut(now, client) {
		batch.Append(&wire.Entry{Kind: wire.KindEnded})
	}
	t.evictIfCrowded(now, client)
}

// evictIfCrowded ends all waits of client if its probe has timed out. A crowded volume alone is no reason, because the
// client may be paused, and would then miss the pushes for its other volumes.
func (t *waitTable) evictIfCrowded(now clock.Instant, client *waitingClient) {
	if !client.isEvicted && t.isCrowded() && t.hasProbeTimedOut(now, client) {
		t.evictionCount++
		t.evictedWaitCount += client.waitCount
		client.isEvicted = true
		delete(t.clients, client.getID())
	}
}

func (t *waitTable) releaseClient(client *waitingClient) {
	t.waitCount--
	client.waitCount--
	if client.waitCount == 0 {
		t.channel.Cancel(client.peer)
	}
	if client.isEvicted {
		t.evictedWaitCount--
	} else if client.waitCount == 0 {
		delete(t.clients, client.getID())
	}
}
