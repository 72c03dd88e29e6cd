package volease_test

import (
	"context"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/voleasetest"
)

func TestCloseCompletesStartedReleases(t *testing.T) {
	f := newFixture(t)
	client := f.openClient("closing", func(*volease.Config) {})
	leases := make([]*volease.Lease, 500)
	for index, id := range f.generateIDs(len(leases)) {
		lease, err := client.Acquire(t.Context(), id)
		f.requireError("Acquire", err, nil)
		leases[index] = lease
	}
	for _, lease := range leases {
		lease.StartRelease()
	}
	f.requireError("Close", client.Close(), nil)
	for _, lease := range leases { // The result is ErrClosed unless a majority has acknowledged.
		f.requireError("Release after Close", lease.Release(t.Context()), nil)
	}
}

// releaseProgressTimeout is the documented timeout of Close.
const releaseProgressTimeout = 2 * time.Second

func (f *fixture) acquireAndStopMajority() *volease.Lease {
	lease := f.acquire(f.a)
	f.StopAcceptor(0)
	f.StopAcceptor(1)
	return lease
}

// newLongLeaseFixture has leases that do not expire within two periods of releaseProgressTimeout.
func newLongLeaseFixture(t *testing.T) *fixture {
	t.Helper()
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3), voleasetest.WithLeaseDuration(3*releaseProgressTimeout))
	return &fixture{Cluster: cluster, t: t, ctx: t.Context(), a: cluster.NewClient("a"), id: cluster.GenerateVolumeID("vol-1")}
}

func TestCloseDoesNotRepeatReleaseTimeout(t *testing.T) {
	f := newLongLeaseFixture(t)
	lease := f.acquireAndStopMajority()
	ctx, cancel := context.WithTimeout(f.ctx, releaseProgressTimeout)
	defer cancel()
	f.requireError("Release", lease.Release(ctx), context.DeadlineExceeded)
	startedAt := time.Now()
	f.requireError("Close", f.a.Close(), nil)
	if duration := time.Since(startedAt); duration >= releaseProgressTimeout {
		t.Errorf("Close took %v, expected less than %v", duration, releaseProgressTimeout)
	}
}

func TestCloseContextEndsWaitForReleases(t *testing.T) {
	f := newLongLeaseFixture(t)
	lease := f.acquireAndStopMajority()
	startedAt := time.Now()
	lease.StartRelease()
	f.requireError("CloseContext", f.a.CloseContext(newCancelledContext(t)), nil)
	if duration := time.Since(startedAt); duration >= releaseProgressTimeout {
		t.Errorf("CloseContext took %v, expected less than %v", duration, releaseProgressTimeout)
	}
	f.requireError("Release after CloseContext", lease.Release(f.ctx), volease.ErrClosed)
}
