package replica

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/node/platform"
	nodetransport "github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// suspensionDelay is a failover timeout so long that only the test's partition causes a lapse.
const suspensionDelay = time.Second

// partitionFilter cuts a client off from all acceptors.
type partitionFilter struct {
	link          nodetransport.Link
	isPartitioned atomic.Bool
	// dropsIncoming fails one direction only.
	dropsIncoming atomic.Bool
}

func (f *partitionFilter) Attach(link nodetransport.Link)    { f.link = link }
func (f *partitionFilter) ReleaseDue() (time.Duration, bool) { return 0, false }

func (f *partitionFilter) FilterOutgoing(class nodetransport.Class, to netip.AddrPort, payload []byte) {
	if !f.isPartitioned.Load() {
		f.link.Transmit(class, to, payload)
	}
}

func (f *partitionFilter) FilterIncoming(class nodetransport.Class, from netip.AddrPort, payload []byte) {
	if !f.isPartitioned.Load() && !f.dropsIncoming.Load() {
		f.link.Deliver(class, from, payload)
	}
}

// suspendableTerm is a term of a with fast failover, which has written 1 to block 0. b does not compete.
type suspendableTerm struct {
	*testTerm
	filter       partitionFilter
	a, b         *testServer
	stopsMonitor bool
}

func startSuspendableTerm(t *testing.T) *suspendableTerm {
	t.Helper()
	v := newTestVolume(t, modeLog, 8*time.Second)
	s := &suspendableTerm{a: v.servers[0], b: v.servers[1]}
	config := v.cluster.NewConfig(s.a.name)
	config.FailoverTimeout, config.Harness = suspensionDelay, &volease.Harness{Platform: platform.Platform{Filter: &s.filter}}
	var err error
	s.a.hostConfig.Client, err = volease.Open(config)
	requireError(t, err, nil)
	s.a.hostConfig.DiskTimeout = 500 * time.Millisecond
	v.createCopies(2)
	s.testTerm = s.a.waitForCompleteTerm()
	s.requireWrite(0, 1)
	s.waitUntilMonitored()
	return s
}

// waitUntilMonitored returns just after a full renewal with monitored requests at all members. The first full renewal can omit
// the reserve (R12), without which the term cannot resume once the monitor has stopped. The load of other tests can cause
// fallbacks and hold-downs (F14), which postpone a suspension, so the timeout outlasts those tests.
func (s *suspendableTerm) waitUntilMonitored() {
	s.a.t.Helper()
	unsuitableCount := uint64(1)
	testenv.WaitUntil(s.a.t, 4*testTimeout, "all members have renewed the term, and it depends on the monitor", func() bool {
		stats := s.a.hostConfig.Client.Stats()
		if stats.Failover.State != liveness.StateMonitored {
			unsuitableCount = max(1, stats.Counters.Renewals)
		}
		return stats.Counters.Renewals > unsuitableCount && s.lease.Expiry().Sub(s.lease.Deadline()) > s.a.cluster.LeaseDuration()*3/4
	})
}

// startResumableTerm returns a term whose partition also stops its monitor, which would otherwise make the cell expire it.
func startResumableTerm(t *testing.T) *suspendableTerm {
	t.Helper()
	s := startSuspendableTerm(t)
	s.stopsMonitor = true
	return s
}

func (s *suspendableTerm) startPartition() {
	name := s.a.hostConfig.Client.Stats().Failover.Monitor
	if s.filter.isPartitioned.Store(true); s.stopsMonitor {
		s.a.cluster.StopAcceptor(int(name[len(name)-1] - '0'))
	}
}

func (s *suspendableTerm) suspend() {
	s.a.t.Helper()
	s.startPartition()
	s.a.waitUntil("the term is suspended", func() bool { return s.owner.GetStatus().IsSuspended })
}

// requireWaitUntilResumption requires that no call returns within more than the disk timeout, and that all then succeed.
func (s *suspendableTerm) requireWaitUntilResumption(calls ...func() error) {
	s.a.t.Helper()
	var group errgroup.Group
	var finishedCount atomic.Int32
	for _, call := range calls {
		group.Go(func() error {
			defer finishedCount.Add(1)
			return call()
		})
	}
	s.a.waitUntil("the term is suspended", func() bool { return s.owner.GetStatus().IsSuspended })
	time.Sleep(s.a.hostConfig.DiskTimeout * 3 / 2)
	requireEqual(s.a.t, "the number of calls that have returned during the suspension", finishedCount.Load(), 0)
	s.filter.isPartitioned.Store(false)
	requireError(s.a.t, group.Wait(), nil)
}

func TestRequestsWaitDuringSuspension(t *testing.T) {
	s := startResumableTerm(t)
	s.suspend()
	expiredContext, cancel := context.WithCancel(t.Context())
	cancel()
	requireError(t, s.Read(expiredContext, Extent{}, doNothing), context.Canceled)
	s.requireWaitUntilResumption(
		func() error { return s.writeBlock(0, 2) },
		func() error { return s.Read(t.Context(), Extent{}, doNothing) },
		func() error { return s.WaitForPeers(t.Context()) })
	s.a.requireMembers(s.a, s.b)
	requireEqual(t, "block 0 of b", s.b.blocks[0].Load(), 2)
}

func TestRequestsInProgressAreAnsweredOnlyAfterSuspension(t *testing.T) {
	s := startResumableTerm(t)
	s.a.getCopy().slowDiskCount.Store(maxDiskTimeoutShift) // The accesses below must cause no handover.
	var accessCount atomic.Int32
	accessDisk := func() {
		if accessCount.Add(1) == 2 {
			s.startPartition()
		}
		for s.lease.IsValid() {
			time.Sleep(time.Millisecond)
		}
	}
	s.requireWaitUntilResumption(
		func() error { return s.writeBlockWith(0, 2, func() error { accessDisk(); return nil }) },
		func() error { return s.Read(t.Context(), Extent{}, func() error { accessDisk(); return nil }) })
}

// The suspension begins while the update waits for the state's lock.
func TestSuspendedTermChangesNoState(t *testing.T) {
	s := startResumableTerm(t)
	s.a.getCopy().slowDiskCount.Store(maxDiskTimeoutShift)
	expected, result := s.a.getState().Generation, make(chan error, 1)
	s.owner.state.mutex.Lock()
	go func() { result <- s.advanceUnless(t.Context(), func() bool { return false }) }()
	s.suspend()
	s.owner.state.mutex.Unlock()
	time.Sleep(200 * time.Millisecond)
	generation, err := s.owner.GetGeneration(t.Context()) // It needs the lock too.
	requireError(t, err, nil)
	requireEqual(t, "the generation during the suspension", generation, expected)
	s.filter.isPartitioned.Store(false)
	requireError(t, <-result, nil)
	requireEqual(t, "the generation after the suspension", s.a.getState().Generation, expected.Next(s.lease.Token()))
}

func TestSuccessorEndsSuspendedTermAndKeepsItsCopyCurrent(t *testing.T) {
	s := startSuspendableTerm(t)
	s.suspend()
	expiry, result := s.lease.Expiry(), make(chan error, 1)
	go func() { result <- s.writeBlock(0, 2) }()
	successor := s.b.waitForTerm()
	requireError(t, <-result, ErrNotPrimary)
	if timeLeft := expiry.Sub(s.a.hostConfig.Client.Now()); timeLeft <= 0 {
		t.Errorf("the write failed %s after the end of the lease, expected it to fail before", -timeLeft)
	}
	successor.requireBlock(0, 1)
	successor.requireWrite(0, 3)
	s.b.requireMembers(s.a, s.b)
	requireEqual(t, "block 0 of a", s.a.blocks[0].Load(), 3)
}
