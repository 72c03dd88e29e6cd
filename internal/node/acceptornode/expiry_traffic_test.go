package acceptornode

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// maxBurstSize takes 0.13 s at 1 Mbit/s.
const maxBurstSize = 16 << 10

// expiryTraffic records the connections of one node that carry requests about the expiry log.
type expiryTraffic struct {
	digestCount, termQueryCount atomic.Int64
}

type recordedConnection struct {
	net.Conn
	traffic *expiryTraffic
}

func (c recordedConnection) Write(data []byte) (int, error) {
	switch {
	case bytes.HasPrefix(data, []byte("POST /v1/expiry-digests ")):
		c.traffic.digestCount.Add(1)
	case bytes.HasPrefix(data, []byte("POST /v1/expiries ")):
		c.traffic.termQueryCount.Add(1)
	}
	return c.Conn.Write(data)
}

func TestMembersWithEqualLogsExchangeOnlyDigests(t *testing.T) {
	const volumeCount = 5000
	c := startActiveCluster(t)
	var traffic expiryTraffic
	c.configs[0].Platform.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return recordedConnection{connection, &traffic}, err
	}
	node := c.restartNode(0)
	c.waitForExpiryCopies()
	// No entry is due before the clock advances, so no check sees an incomplete log.
	batch := acceptor.VacantBatch{Server: "crashed", VacantFor: -time.Minute, Terms: make([]wire.Term, volumeCount)}
	for index := range batch.Terms {
		batch.Terms[index].Key = placement.VolumeKey{byte(index), byte(index >> 8)}
	}
	for _, node := range c.nodes {
		requireNoError(t, node.runOnLoop(t.Context(), func(now clock.Instant) { node.voter.engine.ImportVacancies(now, batch) }))
	}
	c.clock.advance(time.Minute)
	// A second pass starts only after the first has ended.
	testenv.WaitUntil(t, waitTimeout, "the second pass has started", func() bool {
		c.clock.advance(100 * time.Millisecond)
		return traffic.digestCount.Load() > basePeerCount || traffic.termQueryCount.Load() > 0
	})
	if queryCount, vacantCount := traffic.termQueryCount.Load(), countVacancies(t, node, "crashed"); queryCount != 0 || vacantCount != volumeCount {
		t.Errorf("the node sent %d queries and counts %d vacancies, expected 0 and %d", queryCount, vacantCount, volumeCount)
	}
}

func TestExpiryExchangesAreSmall(t *testing.T) {
	c := startActiveCluster(t)
	waitForCatchUp(t, c.nodes[1], 1)
	addVacancies(t, c.nodes[1:2], "crashed", 5000)
	_, pageSize, err := c.nodes[0].newClient().GetVacancies(t.Context(), c.first.Acceptors[slices.IndexFunc(c.first.Acceptors, func(a placement.Acceptor) bool {
		return a.ID == c.nodes[1].id
	})], control.VacancyQuery{Cells: []placement.CellID{0}})
	requireNoError(t, err)
	for name, size := range map[string]int{
		"page":    pageSize,
		"terms":   control.ExpiryQuery{Terms: make([]wire.Term, control.MaxExpiryQueryTerms)}.ComputeExchangeSize(),
		"digests": control.DigestQuery{Cells: make([]placement.CellID, control.MaxDigestQueryCells)}.ComputeExchangeSize(),
	} {
		if size < minMeasuredSize || size > maxBurstSize {
			t.Errorf("a full exchange of %s has %d bytes, expected %d to %d", name, size, minMeasuredSize, maxBurstSize)
		}
	}
}

func TestExpiryPacerUsesSmallShareOfLink(t *testing.T) {
	const exchangeCount, senderCount = 50, 4
	for _, test := range []struct {
		peerCount, size            int
		latency                    time.Duration
		linkRate, minRate, maxRate float64
	}{
		{peerCount: 4, size: 13_000, linkRate: 1e6, minRate: 40e3, maxRate: 51e3},
		{peerCount: 4, size: 13_000, latency: 100 * time.Millisecond, linkRate: 1e6, minRate: 40e3, maxRate: 51e3},
		{peerCount: 4, size: 13_000, latency: 100 * time.Millisecond, linkRate: 1e8, minRate: 500e3, maxRate: 600e3},
		{peerCount: 40, size: 13_000, linkRate: 1e6, minRate: 4e3, maxRate: 6e3},
		{peerCount: 4, size: 30, linkRate: 1e9, minRate: 40e3, maxRate: 51e3},
		{peerCount: 4, size: 13_000, linkRate: 1e7, minRate: 1e6, maxRate: 5e6},
		{peerCount: 4, size: 13_000, linkRate: 1e8, minRate: 40e6, maxRate: 51e6},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			pacer := newExpiryPacer(func() clock.Instant { return clock.Instant(0).Add(time.Since(startedAt)) })
			bitCount := float64(8 * (test.size + exchangeOverhead))
			var senders sync.WaitGroup
			for range senderCount {
				senders.Go(func() {
					for range exchangeCount {
						_ = pacer.runExchange(t.Context(), test.peerCount, test.size, func() (exchangeResult, error) {
							time.Sleep(test.latency + time.Duration(bitCount/test.linkRate*float64(time.Second)))
							return exchangeResult{size: test.size, latency: test.latency}, nil
						})
					}
				})
			}
			senders.Wait()
			if rate := bitCount * exchangeCount * senderCount / time.Since(startedAt).Seconds(); rate < test.minRate || rate > test.maxRate {
				t.Errorf("%+v: the rate is %.0f bit/s", test, rate)
			}
		})
	}
}

func TestPagesWithBatchesArePaddedUntilMeasured(t *testing.T) {
	c := startActiveCluster(t)
	waitForCatchUp(t, c.nodes[1], 1)
	waitForCatchUp(t, c.nodes[2], 1)
	addVacancies(t, c.nodes[2:3], "crashed", 1)
	estimate := newBandwidthEstimate()
	// Two measurements of a narrow link leave one padded page.
	estimate.recordRatio(3)
	estimate.recordRatio(3)
	for index, request := range []struct {
		nodeIndex int
		isPadded  bool
	}{{1, false}, {2, true}, {2, false}} {
		peer, _ := c.first.FindAcceptor(c.nodes[request.nodeIndex].id)
		page, err := c.nodes[0].requestVacancies(*peer, basePeerCount, control.VacancyQuery{Cells: []placement.CellID{0}}, estimate)
		requireNoError(t, err)
		if isPadded := page.Padding != ""; isPadded != request.isPadded {
			t.Errorf("page %d: isPadded = %t, expected %t", index, isPadded, request.isPadded)
		}
	}
}

func TestLastPagesArePacedByMeasuredBandwidth(t *testing.T) {
	const peerCount, smallPageSize = 16, 7000
	for _, test := range []struct {
		linkRate                 float64
		isLastPage               bool
		minDuration, maxDuration time.Duration
	}{
		{linkRate: 1e8, isLastPage: true, maxDuration: 100 * time.Millisecond},
		{linkRate: 1e8, minDuration: time.Minute, maxDuration: 2 * time.Minute},
		{linkRate: 1e6, isLastPage: true, minDuration: time.Minute, maxDuration: 2 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			pacer := newExpiryPacer(func() clock.Instant { return clock.Instant(0).Add(time.Since(startedAt)) })
			estimate := newBandwidthEstimate()
			for range peerCount {
				size := max(smallPageSize, int(estimate.getMinPageSize()))
				requireNoError(t, pacer.runExchange(t.Context(), peerCount, expectedPageSize, func() (exchangeResult, error) {
					time.Sleep(time.Duration(float64(8*size) / test.linkRate * float64(time.Second)))
					return exchangeResult{size: size, estimate: estimate, isLastPage: test.isLastPage}, nil
				}))
			}
			if duration := time.Since(startedAt); duration < test.minDuration || duration > test.maxDuration {
				t.Errorf("%+v: %d pages took %v", test, peerCount, duration)
			}
		})
	}
}
