package acceptornode

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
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
	// A copy requests padding until it has a time ratio below conclusiveRatio, or maxPaddedPages measurements.
	// A scheduling delay can make a single one far too high.
	conclusiveRatio = 0.25
	maxPaddedPages  = 3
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
	// estimate is set for the pages of a copy.
	estimate   *bandwidthEstimate
	isLastPage bool
}

// computeTimeRatio returns the transfer time in units of that at fastByteTime, or +Inf if it is unknown.
// The last page of a peer uses the best ratio of the copy: no request to that peer follows, so the pause protects only the local link.
func (r exchangeResult) computeTimeRatio(elapsed time.Duration) float64 {
	ratio := math.Inf(1)
	if r.size >= minMeasuredSize {
		ratio = float64(elapsed-r.latency) / float64(time.Duration(r.size)*fastByteTime)
	}
	if r.estimate != nil {
		if bestRatio := r.estimate.recordRatio(ratio); r.isLastPage {
			return bestRatio
		}
	}
	return ratio
}

// bandwidthEstimate has the lowest time ratio of one copy, which gives a lower bound of the local link's bandwidth.
type bandwidthEstimate struct {
	mutex            sync.Mutex
	bestRatio        float64
	measurementCount int
}

func newBandwidthEstimate() *bandwidthEstimate { return &bandwidthEstimate{bestRatio: math.Inf(1)} }

func (e *bandwidthEstimate) recordRatio(ratio float64) (bestRatio float64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !math.IsInf(ratio, 1) {
		e.bestRatio = min(e.bestRatio, ratio)
		e.measurementCount++
	}
	return e.bestRatio
}

// getMinPageSize returns minMeasuredSize while the estimate needs another measurement, and otherwise 0.
func (e *bandwidthEstimate) getMinPageSize() uint16 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.bestRatio >= conclusiveRatio && e.measurementCount < maxPaddedPages {
		return minMeasuredSize
	}
	return 0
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
		if ratio := result.computeTimeRatio(elapsed); ratio < 1 {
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
