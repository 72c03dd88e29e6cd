package acceptornode

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/placement"
)

const (
	// pacedByteTime is the inverse of 50 kbit/s, the rate of the exchanges that one acceptor starts, in both directions.
	pacedByteTime = 160 * time.Microsecond
	// fastByteTime is the inverse of 2.7 Mbit/s. A transfer above that rate shows that neither link has the minimum bandwidth.
	fastByteTime = 3 * time.Microsecond
	// exchangeOverhead is the size of the TCP segments and HTTP headers of an exchange without bodies.
	exchangeOverhead = 1400
	// minMeasuredSize is the smallest exchange whose duration indicates a bandwidth. A shaper passes less as one burst.
	minMeasuredSize = 8 << 10
	// basePeerCount is the number of peers in one cell of five members.
	basePeerCount = 4
)

// expiryPacer spaces all exchanges about the expiry log that an acceptor starts, so that they leave its link to leases.
type expiryPacer struct {
	getTime func() clock.Instant
	slot    chan struct{}
}

func newExpiryPacer(getTime func() clock.Instant) expiryPacer {
	return expiryPacer{getTime, make(chan struct{}, 1)}
}

// exchangeResult describes an exchange. size is that of its bodies. latency is the time before the first byte of
// a large response, which does not depend on the bandwidth, or 0.
type exchangeResult struct {
	size    int
	latency time.Duration
}

// runExchange calls exchange when the previous exchange's interval has ended.
// peerCount is the number of acceptors that share the link of the target. expectedSize applies while exchange runs and
// if it fails, so that a silent target delays the others by only that interval.
func (p expiryPacer) runExchange(ctx context.Context, peerCount, expectedSize int, exchange func() (exchangeResult, error)) error {
	select {
	case p.slot <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	startedAt := p.getTime()
	release := time.AfterFunc(computePacedInterval(peerCount, expectedSize), func() { <-p.slot })
	result, err := exchange()
	if err != nil {
		result = exchangeResult{size: expectedSize}
	}
	if release.Stop() {
		elapsed := p.getTime().Sub(startedAt)
		interval := computePacedInterval(peerCount, result.size)
		// On faster links, the rate rises steeply to half of the measured bandwidth, so that a large log is copied before
		// the next restart. The steep curve keeps scheduling delays of a few milliseconds from reducing it.
		if ratio := float64(elapsed-result.latency) / float64(time.Duration(result.size)*fastByteTime); result.size >= minMeasuredSize && ratio < 1 {
			interval = min(interval, 2*elapsed+time.Duration(float64(interval)*math.Pow(ratio, 4)))
		}
		release.Reset(interval - elapsed)
	}
	return err
}

func computePacedInterval(peerCount, size int) time.Duration {
	return time.Duration(exchangeOverhead+size*max(peerCount, basePeerCount)/basePeerCount) * pacedByteTime
}

// countPeers returns the number of acceptors that share a cell with id.
func countPeers(m *placement.Map, id placement.MemberID) int {
	peers := map[placement.MemberID]bool{id: true}
	for index := range m.Cells {
		if members := m.Cells[index].Members; slices.Contains(members, id) {
			for _, member := range members {
				peers[member] = true
			}
		}
	}
	return len(peers) - 1
}
