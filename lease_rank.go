package volease

import (
	"math"

	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// SetRank replaces the rank from WithRank, which a rebalance compares with those of the standbys.
func (l *Lease) SetRank(rank int) {
	_ = l.client.submit(transport.ClassRenewal, func(Instant) { l.claim.Rank = uint8(min(max(rank, 0), math.MaxUint8)) }) // Close ends the lease.
}
