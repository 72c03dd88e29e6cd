package channel

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// minLargeLossCount is the number of consecutive losses of large datagrams that limits a path.
	minLargeLossCount = 2
	// reportedSizeProbeCount unanswered size probes rule out random loss.
	reportedSizeProbeCount = 7
	maxSizeProbeInterval   = time.Minute
)

// pathSize detects a path that drops large datagrams silently, as RFC 8899 does (N8).
type pathSize struct {
	// largeLossCount counts the losses of large datagrams since one was acknowledged, or a small one timed out.
	largeLossCount int
	// isLimited selects datagrams of wire.SmallDatagramSize, until a size probe is answered.
	isLimited bool
	// probePacket is the packet number of the latest size probe, or 0. The next is due at probeAt.
	probePacket uint64
	probeAt     clock.Instant
	probeCount  int
}

// reevaluatePathSize follows each answer. Losses alone limit no path, because the peer may be down or behind a full queue.
func (p *Peer) reevaluatePathSize() {
	if !p.isLate && p.pathSize.largeLossCount >= minLargeLossCount {
		p.pathSize.isLimited = true
	}
}

func (p *pathSize) observeAck(ack wire.Ack) {
	if p.probePacket != 0 && ack.Covers(p.probePacket) {
		*p = pathSize{}
	}
}

// probePathSize sends a limited peer that answers a padded datagram without entries, if one is due.
func (c *Channel) probePathSize(now clock.Instant, peer *Peer, class transport.Class) {
	path := &peer.pathSize
	if !path.isLimited || now < path.probeAt || peer.HasTimedOut() || peer.isLate {
		return
	}
	if path.probeCount == reportedSizeProbeCount && c.config.Endpoint.OnSizeLimit != nil {
		c.config.Endpoint.OnSizeLimit(peer.Address)
	}
	c.sentCount++
	peer.lastPacket++
	path.probePacket = peer.lastPacket
	path.probeAt = now.Add(min(timing.MinLossTimeout<<min(path.probeCount, 2*reportedSizeProbeCount), maxSizeProbeInterval) + peer.RoundTrip())
	path.probeCount++
	batch := c.beginBatch(now, peer, class, path.probePacket)
	batch.Header.IsPadded = true
	c.finishBatch(peer, batch)
}
