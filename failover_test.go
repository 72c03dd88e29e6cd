package volease_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// withFailover opts in, and passes the client's datagrams through filter.
func withFailover(filter *faultFilter) func(*volease.Config) {
	return func(config *volease.Config) {
		config.FailoverTimeout, config.Harness = volease.DefaultFailoverTimeout, &volease.Harness{}
		config.Harness.Filter = filter
	}
}

// openSuspendableClient has a long failover timeout, so that only the test's partition causes a lapse.
func (f *fixture) openSuspendableClient(filter *faultFilter) *volease.Client {
	f.t.Helper()
	return f.openClient("c", func(config *volease.Config) {
		withFailover(filter)(config)
		config.FailoverTimeout = time.Second
	})
}

func (f *fixture) acquireValid(client *volease.Client) *volease.Lease {
	f.t.Helper()
	lease := f.acquire(client)
	f.requireError("WaitUntilValid", lease.WaitUntilValid(f.ctx), nil)
	return lease
}

func TestOpenValidatesFailoverTimeout(t *testing.T) {
	f := newParallelFixture(t)
	for _, timeout := range []time.Duration{-time.Second, 450, 299 * time.Millisecond, 6 * time.Second} {
		config := f.NewConfig("c")
		config.FailoverTimeout = timeout
		expected := fmt.Sprintf("volease: FailoverTimeout is %s; expected 0, or 300ms to 5s", timeout)
		if _, err := volease.Open(config); err == nil || err.Error() != expected {
			t.Errorf("Open returned error %v, expected %q", err, expected)
		}
	}
}

func TestSuspendedLeaseResumes(t *testing.T) {
	f := newParallelFixture(t)
	filter := &faultFilter{}
	client := f.openSuspendableClient(filter)
	lease := f.acquireValid(client)
	resume := f.suspendLease(filter, client, lease)

	ctx, cancel := context.WithTimeout(f.ctx, 10*time.Millisecond)
	defer cancel()
	f.requireError("WaitUntilValid during the suspension", lease.WaitUntilValid(ctx), context.DeadlineExceeded)
	leases, err := client.ListLeases(f.ctx)
	if !lease.IsHeld() || lease.TimeLeft() != 0 || lease.Deadline() > client.Now() || lease.Expiry() < client.Now() || len(leases) != 1 {
		t.Fatalf("IsHeld() = %t, TimeLeft() = %s, and ListLeases returned %d leases and error %v", lease.IsHeld(), lease.TimeLeft(), len(leases), err)
	}
	before, changed := client.Liveness()
	resume()
	f.requireError("WaitUntilValid", lease.WaitUntilValid(f.ctx), nil)
	<-changed
	f.waitUntil("the lease has the new epoch", func() bool {
		after, _ := client.Liveness()
		return after.Epoch > before.Epoch && after.Revision > before.Revision && lease.Validity().Epoch == after.Epoch
	})
	if counters := client.Stats().Counters; counters.Suspensions == 0 || counters.Resumptions == 0 {
		t.Errorf("got %d suspensions and %d resumptions, expected at least one each", counters.Suspensions, counters.Resumptions)
	}
}

// The event loop stores an extension just after the deadline, with a clock reading from before it.
func TestWaitUntilValidReturnsWithoutResumption(t *testing.T) {
	f := newParallelFixture(t)
	var isArmed atomic.Bool
	isBlocked, isWaiting := make(chan struct{}), make(chan struct{})
	client := f.openClient("c", func(config *volease.Config) {
		config.FailoverTimeout, config.Harness = time.Second, &volease.Harness{}
		config.Harness.OnLiveness = func(volease.Instant) {
			if isArmed.Swap(false) {
				close(isBlocked)
				<-isWaiting
			}
		}
	})
	lease := f.acquireValid(client)
	f.waitUntil("the lease is fully extended", func() bool { return lease.Expiry().Sub(client.Now()) > leaseDuration*9/10 })
	isArmed.Store(true)
	<-isBlocked
	f.waitUntil("the deadline has passed", func() bool { return !lease.IsValid() })
	time.AfterFunc(5*time.Millisecond, func() { close(isWaiting) })
	// In a hold-down, which the load of other tests can cause, the deadline can be the lease's end.
	if err := lease.WaitUntilValid(f.ctx); err != nil && lease.IsHeld() {
		t.Errorf("WaitUntilValid returned error %v, and IsValid() = %t", err, lease.IsValid())
	}
}

// Each beacon's reply would wake all waiting requests of a server.
func TestWaitDuringKnownSuspensionIgnoresLiveness(t *testing.T) {
	f := newParallelFixture(t)
	filter := &faultFilter{}
	client := f.openSuspendableClient(filter)
	lease := f.acquireValid(client)
	f.suspendLease(filter, client, lease)
	f.waitUntil("the engine has noticed the suspension", func() bool { return client.Stats().SuspendedCount == 1 || !lease.IsHeld() })
	volease.TakeLivenessWaiters(client)
	_ = lease.WaitUntilValid(newCancelledContext(t)) // Only its subscriptions matter.
	if volease.TakeLivenessWaiters(client) && lease.IsHeld() {
		t.Error("WaitUntilValid waits for the client's liveness, expected only the lease's resumption")
	}
}

func TestWaitUntilValidReturnsEndOfSuspendedLease(t *testing.T) {
	f := newParallelFixture(t)
	filter := &faultFilter{}
	client := f.openSuspendableClient(filter)
	lease := f.acquireValid(client)
	f.suspendLease(filter, client, lease)
	lease.StartRelease()
	f.requireError("WaitUntilValid", lease.WaitUntilValid(f.ctx), volease.ErrReleased)
}

// suspendLease cuts client off without an early expiry, and returns a function that ends the partition.
func (f *fixture) suspendLease(filter *faultFilter, client *volease.Client, lease *volease.Lease) (resume func()) {
	f.t.Helper()
	// The first full renewal can omit the reserve (R12), without which the term cannot resume once the monitor has stopped.
	// The timeout outlasts hold-downs (F14) because of the other tests' load.
	testenv.WaitUntil(f.t, 3*waitTimeout, "all members have renewed the lease, and it rests on the liveness lease", func() bool {
		stats, now := client.Stats(), client.Now()
		isMonitored := stats.Failover.State == liveness.StateMonitored && lease.Validity().FixedUntil < now
		return isMonitored && stats.Counters.Renewals >= 2 && lease.Expiry().Sub(now) > leaseDuration*9/10
	})
	monitorIndex := slices.IndexFunc(f.listAcceptorNames(), func(name string) bool { return name == client.Stats().Failover.Monitor })
	filter.partition()
	f.StopAcceptor(monitorIndex)
	f.waitUntil("the lease is suspended", func() bool { return !lease.IsValid() })
	return filter.heal
}

func BenchmarkIsValidWithFailoverTimeout(b *testing.B) {
	f := newFixture(b)
	lease := f.acquireValid(f.openClient("c", withFailover(&faultFilter{})))
	for b.Loop() {
		lease.IsValid()
	}
}

func (f *fixture) listAcceptorNames() (names []string) {
	f.t.Helper()
	topology, err := placement.LoadTopology(filepath.Join(filepath.Dir(f.ConfigFile()), "topology.yaml"))
	f.requireError("LoadTopology", err, nil)
	for _, acceptor := range topology.Acceptors {
		names = append(names, acceptor.Name)
	}
	return names
}
