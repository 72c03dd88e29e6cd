package proposer_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

type grantCounter int

func (c *grantCounter) OnGranted(clock.Instant, *proposer.Claim)                   { *c++ }
func (c *grantCounter) OnEnded(clock.Instant, *proposer.Claim, proposer.EndReason) {}
func (c *grantCounter) OnReleaseComplete(clock.Instant, *proposer.Claim)           {}

// BenchmarkAcquire measures the holder and five acceptors, with authentication but without sockets,
// from the claim until the term is settled in a group. Each server acquires 500 volumes.
func BenchmarkAcquire(b *testing.B) {
	const volumesPerServer = 500
	bed := testbed.New(b, 5, placement.Timing{})
	bed.Intercept = nil
	var grantCount grantCounter
	var servers []*testbed.Server
	b.ReportAllocs()
	b.ResetTimer()
	for first := 0; first < b.N; first += volumesPerServer {
		server := bed.AddServer(fmt.Sprint("server-", first), func(config *clientengine.Config) { config.OnDeadline = nil })
		servers = append(servers, server)
		server.Submit(func(now clock.Instant) {
			for index := first; index < min(first+volumesPerServer, b.N); index++ {
				volume := testbed.MakeVolume(index)
				key := sha256.Sum256(volume.Key[:])
				copy(volume.Key[:], key[:])
				server.Engine.Acquire(now, &proposer.Claim{Volume: volume, Listener: &grantCount})
			}
		})
		bed.RunFor(time.Millisecond)
	}
	bed.RunFor(4 * time.Second)
	if int(grantCount) != b.N {
		b.Fatalf("%d of %d leases were granted", grantCount, b.N)
	}
	var datagramCount int64
	for _, server := range servers {
		datagramCount += server.GetStats().SentDatagrams
	}
	b.ReportMetric(float64(datagramCount)/float64(b.N), "requests/op")
}
