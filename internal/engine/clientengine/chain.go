package clientengine

import (
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// chainChecker compares the maps that acceptors name with the client's chain (C1).
type chainChecker struct {
	onForkedMap func(acceptor placement.Acceptor)
	clusterMap  *placement.Map
	chain       placement.Chain
	// announcedAt is when the client adopted its map, or when an acceptor last named that version or a later one.
	announcedAt clock.Instant
}

func (c *chainChecker) setMap(now clock.Instant, clusterMap *placement.Map) {
	c.clusterMap, c.chain, c.announcedAt = clusterMap, placement.NewChain(clusterMap), now
}

// checkHeader returns false if the acceptor that has sent header has a map of another chain, so that its votes do not count.
func (c *chainChecker) checkHeader(now clock.Instant, header *wire.Header) bool {
	if header.MapVersion >= c.clusterMap.Version {
		c.announcedAt = now
	}
	isForked := c.chain.Contradicts(header.MapVersion, header.MapHash)
	// The replies to lookups have no hash. They show a fork only as a version that no acceptor reaches.
	isUnannounced := header.MapHash == 0 && header.MapVersion != 0 && now.Sub(c.announcedAt) > c.clusterMap.Timing.LeaseDuration
	if (isForked || isUnannounced) && c.onForkedMap != nil {
		if acceptor, found := c.clusterMap.FindAcceptor(placement.MemberID(wire.GetNodeID(header.Sender))); found {
			c.onForkedMap(*acceptor)
		}
	}
	return !isForked
}
