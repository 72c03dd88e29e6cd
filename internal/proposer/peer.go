package proposer

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/flowcontrol"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	maxRoundTrip = flowcontrol.MaxRoundTrip
	// A peer that has left at least minUnansweredCount transmissions unanswered for unresponsiveAfter is only probed.
	minUnansweredCount = 3
	unresponsiveAfter  = 400 * time.Millisecond

	maxServerPeers  = 1 << 16
	peerIdleTimeout = time.Minute
)

// peer is another node, and the output that is batched for it.
type peer struct {
	contact wire.Contact
	// readerID is set if the peer has a read-only credential.
	readerID uint64
	name     string
	batches  [transport.ClassCount]*wire.Batch

	lastUsedAt clock.Instant
	// askedSince is the send time of the first request since the last reply, or 0.
	askedSince clock.Instant
	// unansweredCount counts the transmissions since the last reply.
	unansweredCount int
	// pausedUntil honours RetryAfter.
	pausedUntil [transport.ClassCount]clock.Instant
	lookupPeer

	// acceptor is nil unless the peer is one.
	acceptor *acceptorState
}

type acceptorState struct {
	sample paxoslease.Sample
	// votesFrom is no later than the end of the acceptor's restart wait.
	votesFrom  clock.Instant
	roundTrips flowcontrol.RoundTrips
	// repliedAt is when the last reply arrived, and answeredUntil the latest send time that a reply echoed.
	repliedAt, answeredUntil clock.Instant
	// lossyUntil is when the acceptor is relied on again, after it missed or refused a request.
	lossyUntil clock.Instant
	// isSkipped is set if the first transmissions of this tick's group renewals leave the acceptor out.
	isSkipped bool

	pacers        [transport.ClassCount]flowcontrol.Pacer
	baseRoundTrip flowcontrol.BaseRoundTrip
	peakDelay     flowcontrol.PeakDelay
	// unpacedRoundTrip is that of the last timed vote or release.
	unpacedRoundTrip time.Duration
	// remoteRoundTrips has the part of each that this host's own link does not explain.
	remoteRoundTrips recentMinimum
}

func (a *acceptorState) getMinRoundTrip() time.Duration { return a.roundTrips.Minimum }

func (a *acceptorState) getLatestRoundTrip() time.Duration { return a.roundTrips.Latest }

// observeReply updates what is known of p from the header of a reply.
func (p *peer) observeReply(now clock.Instant, header *wire.Header) {
	if p.acceptor != nil && p.askedSince != 0 && header.SentAt.Sub(p.askedSince) >= minRetransmitInterval {
		p.acceptor.lossyUntil = now.Add(lossyDuration) // It answers a later request than the first.
	}
	p.askedSince, p.unansweredCount, p.lastUsedAt = 0, 0, now
	if header.RetryAfter > 0 {
		p.pausedUntil[header.Class] = now.Add(min(header.RetryAfter, wire.MaxRetryAfter))
	}
	if p.acceptor == nil {
		return
	}
	// A reply that later ones have overtaken tells of a delay that is over, and not of a queue.
	if header.SentAt >= p.acceptor.answeredUntil {
		p.acceptor.roundTrips.Observe(now.Sub(header.SentAt))
		p.acceptor.repliedAt, p.acceptor.answeredUntil = now, header.SentAt
	}
	p.acceptor.sample.Observe(header.Stamp, header.SentAt, now)
	for _, batch := range p.batches {
		if batch != nil {
			batch.Header.Stamp = p.acceptor.sample.Estimate(now)
		}
	}
}

func (p *peer) isUnresponsive(now clock.Instant) bool {
	return p.unansweredCount >= minUnansweredCount && now.Sub(p.askedSince) > unresponsiveAfter
}

// openBatch names a batch that Advance must finish.
type openBatch struct {
	peer   *peer
	class  transport.Class
	jitter time.Duration
}

// sendRequest batches an entry that expects a reply.
func (e *Engine) sendRequest(now clock.Instant, p *peer, class transport.Class, entry *wire.Entry) {
	if p.askedSince == 0 {
		p.askedSince = now
	}
	if p.batches[class] == nil {
		p.unansweredCount++
	}
	e.send(now, p, class, entry)
}

// send batches entry for p. The datagram's send time is that of its first entry, which is never
// later than the real one (R2).
func (e *Engine) send(now clock.Instant, p *peer, class transport.Class, entry *wire.Entry) {
	if p.batches[class] == nil {
		header := wire.Header{Class: class, ReaderID: p.readerID, Receiver: p.contact.Node, SentAt: now, MapVersion: e.clusterMap.Version}
		if header.AcceptsStandbys = true; p.acceptor != nil {
			header.Stamp = p.acceptor.sample.Estimate(now)
		}
		p.batches[class], p.lastUsedAt = e.endpoint.BeginRequest(p.contact.Address, header), now
		e.openBatches = append(e.openBatches, openBatch{p, class, e.drawJitter(now, p)})
	}
	batch := p.batches[class]
	datagramCount := max(batch.DatagramCount, 1)
	if batch.Append(entry); batch.DatagramCount > datagramCount {
		e.uplink.ObserveDatagram(now, transport.MaxDatagramSize)
	}
}

// finishBatches sends the open batches that are due, and returns when the next one is.
func (e *Engine) finishBatches(now clock.Instant) clock.Instant {
	next := clock.Never
	e.openBatches = slices.DeleteFunc(e.openBatches, func(open openBatch) bool {
		if at := e.findFinishInstant(open); at > now {
			next = min(next, at)
			return false
		}
		batch := open.peer.batches[open.class]
		if open.class == transport.ClassLookup {
			open.peer.lookupDatagrams += batch.DatagramCount
		}
		e.uplink.ObserveDatagram(now, batch.EstimateOpenSize())
		if state := open.peer.acceptor; state != nil {
			sent := flowcontrol.Transmission{OpenedAt: batch.Header.SentAt, SentAt: now, LinkDelay: e.uplink.GetQueueDelay(now)}
			if batch.DatagramCount == 1 {
				sent.LinkOffset = e.uplink.SentByteCount
			}
			state.pacers[open.class].ObserveBatch(sent)
		}
		open.peer.batches[open.class] = nil
		batch.Finish()
		return true
	})
	return next
}

// findServer returns the peer for another proposer, and creates it if necessary. A peer that has
// been evicted from the table can still be sent to, but no longer learns of replies.
func (e *Engine) findServer(now clock.Instant, contact wire.Contact) *peer {
	p := e.servers[contact.Node]
	if p == nil {
		if len(e.servers) >= maxServerPeers {
			clear(e.servers)
		}
		p = &peer{}
		e.servers[contact.Node] = p
	}
	p.contact, p.lastUsedAt = contact, now
	return p
}

// findSender returns the peer for the server that sent the datagram in progress.
func (e *Engine) findSender(now clock.Instant) *peer {
	if e.sender != nil {
		return e.sender
	}
	contact := wire.Contact{Node: wire.GetNodeID(e.message.Sender), Address: e.messageFrom}
	if e.endpoint.IsFromReader(&e.message.Header) {
		// A reader can claim any node ID, so it stays out of the table of servers.
		e.sender = &peer{contact: contact, readerID: e.message.ReaderID}
		return e.sender
	}
	e.sender = e.findServer(now, contact)
	if e.sender.name != string(e.message.Name) {
		e.sender.name = string(e.message.Name)
	}
	return e.sender
}

func (e *Engine) evictIdleServers(now clock.Instant) {
	for node, p := range e.servers {
		if now.Sub(p.lastUsedAt) > peerIdleTimeout {
			delete(e.servers, node)
		}
	}
}
