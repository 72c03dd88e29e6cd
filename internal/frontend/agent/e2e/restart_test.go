//go:build long

package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	// The limits in docs/guides/agent.md.
	agentLeaseLimit   = 200_000
	requestLeaseLimit = 20_000
	// grantTimeout is the bound of P4.
	grantTimeout = 5 * time.Second
)

// bulkClient is a daemon that follows docs/guides/agent.md, with one waiting KeepAlive per batch of volumes.
type bulkClient struct {
	agent                 *agentProcess
	heldCount, endedCount atomic.Int64
}

func startBulkClient(t *testing.T, a *agentProcess, volumes []string) *bulkClient {
	t.Helper()
	client := &bulkClient{agent: a}
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	for batch := range slices.Chunk(volumes, requestLeaseLimit) {
		response, err := a.Acquire(newContext(t), &voleasev1.AcquireRequest{VolumeIds: batch, Standby: true})
		requireNoError(t, err)
		ids := make([]uint64, len(batch))
		for index, lease := range response.Leases {
			ids[index] = lease.LeaseId
		}
		goroutines.Go(func() { client.keepAlive(t.Context(), ids) })
	}
	return client
}

// keepAlive returns when the agent has exited, or has asked the client to stop.
func (c *bulkClient) keepAlive(ctx context.Context, ids []uint64) {
	var previous map[voleasev1.State]int64
	defer func() { c.heldCount.Add(-previous[stateHeld]) }()
	for {
		response, err := c.agent.KeepAlive(ctx, &voleasev1.KeepAliveRequest{LeaseIds: ids, Wait: true})
		if err != nil {
			return
		}
		counts := map[voleasev1.State]int64{}
		for _, lease := range response.Leases {
			counts[lease.State]++
		}
		if counts[stateStopping] > 0 {
			_, _ = c.agent.Release(ctx, &voleasev1.ReleaseRequest{LeaseIds: ids}) // The agent may exit before it responds.
			return
		}
		c.heldCount.Add(counts[stateHeld] - previous[stateHeld])
		c.endedCount.Add(counts[stateEnded] - previous[stateEnded])
		previous = counts
	}
}

// expectAllLeases checks that clients together win every lease within timeout, and that none ends during its ramp.
func expectAllLeases(t *testing.T, since time.Time, timeout time.Duration, clients ...*bulkClient) {
	t.Helper()
	countHeldLeases := func() (count int64) {
		for _, client := range clients {
			if endedCount := client.endedCount.Load(); endedCount != 0 {
				t.Fatalf("%d leases or standbys have ended, expected 0", endedCount)
			}
			count += client.heldCount.Load()
		}
		return count
	}
	testenv.WaitUntil(t, testTimeout, "all leases are granted", func() bool { return countHeldLeases() == agentLeaseLimit })
	delay := time.Since(since)
	t.Logf("%d leases were granted within %v", agentLeaseLimit, delay)
	if maxDelay := timeout + 2*grantTimeout; delay > maxDelay {
		t.Errorf("the last grant came after %v, expected at most %v despite known bug 125", delay, maxDelay)
	} else if delay > timeout {
		testenv.ExpectIntermittentFailure(t, 125, fmt.Errorf("the last grant came after %v, expected at most %v", delay, timeout))
	}
	time.Sleep(defaultLeaseDuration)
	if count := countHeldLeases(); count != agentLeaseLimit {
		t.Errorf("%d leases are held, expected %d", count, agentLeaseLimit)
	}
}

func TestFullAgentRestarts(t *testing.T) {
	var cpus sync.Mutex // Only the clusters' restart waits overlap.
	for _, test := range []struct {
		name       string
		signal     syscall.Signal
		hasStandby bool
		timeout    time.Duration
	}{
		{"SIGKILL", syscall.SIGKILL, false, defaultLeaseDuration + grantTimeout},
		{"SIGKILL with a standby", syscall.SIGKILL, true, defaultLeaseDuration + grantTimeout},
		{"SIGTERM", syscall.SIGTERM, false, grantTimeout},
		{"SIGTERM with a standby", syscall.SIGTERM, true, grantTimeout},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, defaultLeaseDuration)
			cpus.Lock()
			t.Cleanup(cpus.Unlock)
			volumes := c.createVolumes(t, agentLeaseLimit)
			first := c.startAgent(t, "a")
			startedAt := time.Now()
			expectAllLeases(t, startedAt, grantTimeout, startBulkClient(t, first, volumes))
			var clients []*bulkClient
			if test.hasStandby {
				clients = append(clients, startBulkClient(t, c.startAgent(t, "b"), volumes))
				time.Sleep(grantTimeout)
			}
			signalledAt := time.Now()
			first.Signal(test.signal)
			first.WaitForExit(testTimeout)
			clients = append(clients, startBulkClient(t, c.startAgentAt(t, first.socket, "a"), volumes))
			expectAllLeases(t, signalledAt, test.timeout, clients...)
		})
	}
}
