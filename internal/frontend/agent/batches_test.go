package agent

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const largeClaimCount = 4*lockBatchSize + 1

// observedMutex lets a test act where another goroutine could.
type observedMutex struct {
	unlockCount int
	// onNextUnlock runs once.
	onNextUnlock func()
}

func (*observedMutex) Lock() {}

func (m *observedMutex) Unlock() {
	m.unlockCount++
	if run := m.onNextUnlock; run != nil {
		m.onNextUnlock = nil
		run()
	}
}

func buildVolumeIDs(t *testing.T, count int) []volease.VolumeID {
	t.Helper()
	topology := placement.Topology{CellSize: 3, CellsPerPod: 1}
	for index := range topology.CellSize {
		topology.Acceptors = append(topology.Acceptors, testbed.DescribeAcceptor(index, "rack-"+strconv.Itoa(index)))
	}
	clusterMap, volumes := testbed.NewWithTopology(t, topology).Map, make([]volease.VolumeID, count)
	for index := range volumes {
		var err error
		if volumes[index], err = clusterMap.DeriveVolumeID(strconv.Itoa(index), []string{topology.Acceptors[0].Location}, "key"); err != nil {
			t.Fatal(err)
		}
	}
	return volumes
}

func (f *fixture) addStandbys(t *testing.T, request acquisition, volumes []volease.VolumeID) (claims []*claim) {
	t.Helper()
	for batch := range slices.Chunk(volumes, maxBatchSize) {
		requests := slices.Repeat([]acquisition{request}, len(batch))
		for index, volume := range batch {
			requests[index].volume = volume
		}
		added, err := f.addClaims(requests, f.describeCaller())
		if err != nil {
			t.Fatal(err)
		}
		claims = append(claims, added...)
	}
	return claims
}

// largeClient holds largeClaimCount leases in the session 1.
type largeClient struct {
	*monitoredFixture
	observed *observedMutex
	claims   []*claim
	leases   []*monitoredLease
}

func newLargeClient(t *testing.T) *largeClient {
	t.Helper()
	c := &largeClient{monitoredFixture: newMonitoredFixture(), observed: &observedMutex{}}
	c.mutex = c.observed
	c.claims = c.addStandbys(t, acquisition{timeout: maxKeepAliveTimeout, sessionID: 1, writer: &process{}}, buildVolumeIDs(t, largeClaimCount))
	for _, added := range c.claims {
		l := &monitoredLease{monitoredFixture: c.monitoredFixture, claim: added, expiry: c.Now().Add(time.Second)}
		l.renew(10*time.Second, 0)
		c.recordGrant(added.volume, l)
		c.leases = append(c.leases, l)
	}
	c.buildResponse(c.claims, c.describeCaller())
	return c
}

func (c *largeClient) timeOutSession() {
	c.now = c.now.Add(maxKeepAliveTimeout / 2)
	c.renewLiveness()
	c.sessions[1].answeredAt -= maxKeepAliveTimeout
	for _, l := range c.leases {
		l.renew(10*time.Second, 0)
	}
	ended, _ := c.sweepSessions()
	c.releaseSession(ended[0])
}

func (c *largeClient) recordWriterExit() { c.recordExit(c.claims[0].writer) }

// Bug 725.
func TestLoopsOverClaimsUnlockBetweenBatches(t *testing.T) {
	for name, run := range map[string]func(*largeClient){
		"session timeout": (*largeClient).timeOutSession,
		"exit":            (*largeClient).recordWriterExit,
		"sweep":           func(c *largeClient) { c.advanceClock(maxKeepAliveTimeout) },
		"Release":         func(c *largeClient) { c.releaseClaims(c.claims) },
		"abandonment":     func(c *largeClient) { c.abandonClaims(c.claims) },
		"response":        func(c *largeClient) { c.buildResponse(c.claims, c.describeCaller()) },
		"drain":           func(c *largeClient) { c.advanceDrain(t.Context(), map[*claim]bool{}) },
		"statistics":      func(c *largeClient) { c.getStats() },
		"list":            func(c *largeClient) { c.listClaims() },
		"shutdown":        func(c *largeClient) { c.beginShutdown() },
		"end of an epoch": func(c *largeClient) {
			c.recordOutcomes([]outcome{{volume: c.claims[0].volume, reason: voleasev1.Reason_REASON_EXPIRED}})
		},
		"Heartbeat": func(c *largeClient) { c.sendHeartbeat(1) },
	} {
		c := newLargeClient(t)
		c.observed.unlockCount = 0
		if run(c); c.observed.unlockCount <= largeClaimCount/lockBatchSize {
			t.Errorf("%s: %d critical sections for %d claims, expected one per %d", name, c.observed.unlockCount, largeClaimCount, lockBatchSize)
		}
	}
}

func TestFailedClientGetsNoDeadlineBetweenBatches(t *testing.T) {
	for reason, failClient := range map[voleasev1.Reason]func(*largeClient){
		reasonSessionTimeout: (*largeClient).timeOutSession, reasonReleased: (*largeClient).recordWriterExit,
	} {
		c := newLargeClient(t)
		c.observed.onNextUnlock = func() {
			expectState(t, c.sendKeepAlive(c.claims[slices.IndexFunc(c.claims, func(c *claim) bool { return !c.hasEnded() }):]), stateEnded, reason)
		}
		failClient(c)
		if slices.ContainsFunc(c.leases, (*monitoredLease).IsHeld) {
			t.Errorf("a lease is held after %v, expected none", reason)
		}
	}
}

func TestSessionScanSeesPromiseBetweenBatches(t *testing.T) {
	c := newLargeClient(t)
	s := c.sessions[1]
	for _, l := range c.leases {
		l.claim.promise = promise{}
	}
	visitCounts := map[*claim]int{}
	c.observed.onNextUnlock = func() { c.buildResponse(c.claims, c.describeCaller()) }
	s.scanClaims(func(visited *claim) bool {
		if s.coversClaim(visited, c.Now()) {
			visitCounts[visited]++
		}
		return true
	})
	if len(visitCounts) != largeClaimCount {
		t.Errorf("the scan saw the promises of %d claims, expected %d", len(visitCounts), largeClaimCount)
	}
}

// A loop over a map can skip an entry that is added meanwhile, so the test repeats.
func TestDrainSeesClaimThatFinishesBetweenBatches(t *testing.T) {
	c := newLargeClient(t)
	ctx, checked := c.beginDrainCall(), map[*claim]bool{}
	c.advanceDrain(ctx, checked)
	for _, kept := range c.claims {
		c.handovers[kept.volume] = handover{}
	}
	if !c.advanceDrain(ctx, checked).isComplete {
		t.Fatal("isComplete = false with only kept leases, expected true")
	}
	for _, stopping := range c.claims[:20] {
		c.stopClaim(stopping)
		delete(c.handovers, stopping.volume)
		c.observed.unlockCount = 0
		c.advanceDrain(ctx, checked)
		remainingCount := c.observed.unlockCount - 1 // The last unlock follows the loops.
		var finishClaim func()
		finishClaim = func() {
			if remainingCount--; remainingCount > 0 {
				c.observed.onNextUnlock = finishClaim
			} else {
				c.recordEnd(stopping.volume, reasonReleased)
			}
		}
		c.observed.onNextUnlock = finishClaim
		if c.advanceDrain(ctx, checked).isComplete {
			t.Fatal("isComplete = true although a released volume needs a lookup")
		}
		delete(c.handovers, stopping.volume)
	}
}
