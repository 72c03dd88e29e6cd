package e2e

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// BenchmarkSessionBesideBusyClient counts the leases that a healthy session loses while another client saturates the agent.
func BenchmarkSessionBesideBusyClient(b *testing.B) {
	const duration = 8 * time.Second
	cBinary, c := compileC(b, "testdata/recorder.c"), startCluster(b, 10*time.Second)
	volumes := c.createVolumes(b, 160_000)
	batches := slices.Collect(slices.Chunk(volumes, 20_000))
	invalidVolumes := []string{strings.Repeat("x", 17_000_000)}
	// The errors of the busy client do not matter.
	loads := map[string]struct {
		callerCount int
		call        func(ctx context.Context, client voleasev1.AgentServiceClient, index int)
	}{
		"acquisitions": {len(batches), func(ctx context.Context, client voleasev1.AgentServiceClient, index int) {
			response, _ := client.Acquire(ctx, &voleasev1.AcquireRequest{VolumeIds: batches[index]})
			_, _ = client.ListLeases(ctx, &voleasev1.ListLeasesRequest{})
			request := &voleasev1.ReleaseRequest{}
			for _, lease := range response.GetLeases() {
				request.LeaseIds = append(request.LeaseIds, lease.LeaseId)
			}
			_, _ = client.Release(ctx, request)
		}},
		"small lookups": {10_000, func(ctx context.Context, client voleasev1.AgentServiceClient, index int) {
			_, _ = client.Lookup(ctx, &voleasev1.LookupRequest{VolumeIds: volumes[index : index+1]})
		}},
		"large lookups": {64, func(ctx context.Context, client voleasev1.AgentServiceClient, _ int) {
			_, _ = client.Lookup(ctx, &voleasev1.LookupRequest{VolumeIds: batches[0]})
		}},
		"invalid requests": {32, func(ctx context.Context, client voleasev1.AgentServiceClient, _ int) {
			_, _ = client.Lookup(ctx, &voleasev1.LookupRequest{VolumeIds: invalidVolumes})
		}},
	}
	for _, name := range slices.Sorted(maps.Keys(loads)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				a, load := c.startAgent(b, fmt.Sprint("server-", serverCount.Add(1)), failoverFlag), loads[name]
				healthy := startRecorder(b, cBinary, clientGRPC, a.socket, c.createVolumes(b, 500))
				healthy.waitUntilValid(b)
				time.Sleep(settlingTime)
				ctx, cancel := context.WithTimeout(b.Context(), duration)
				var callers sync.WaitGroup
				var callCount atomic.Int64
				clients := make([]voleasev1.AgentServiceClient, 64)
				for index := range clients {
					clients[index] = newGRPCClient(a.socket)
				}
				for index := range load.callerCount {
					callers.Go(func() {
						for ctx.Err() == nil {
							load.call(ctx, clients[index%len(clients)], index)
							callCount.Add(1)
						}
					})
				}
				callers.Wait()
				cancel()
				time.Sleep(time.Second)
				if count := healthy.countRecords(hasEnded); count > 0 {
					b.Errorf("%d leases have ended, expected 0", count)
				}
				var pauseError error
				interruptedCount := healthy.countRecords(func(record *leaseRecord) bool { return record.resumedAt.Load() != 0 })
				if interruptedCount > 0 {
					pauseError = fmt.Errorf("%d leases were without a deadline, expected 0", interruptedCount)
				}
				testenv.ExpectIntermittentFailure(b, 536, pauseError)
				b.ReportMetric(float64(callCount.Load())/duration.Seconds(), "calls/s")
				b.ReportMetric(float64(healthy.countRecords(hasEnded)), "ended-leases")
				b.ReportMetric(float64(interruptedCount), "interrupted-leases")
				b.ReportMetric(float64(strings.Count(a.GetOutput(), "session timeout")), "session-timeouts")
			}
		})
	}
}
