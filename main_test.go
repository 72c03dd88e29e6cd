package volease_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

const (
	// leaseDuration lets a new term, whose first grant is 2.8 s, survive a pause of 1 s. No test asserts an upper bound on a duration.
	leaseDuration = 4 * time.Second
	waitTimeout   = 30 * time.Second
	// maxPromptDelay is the largest delay that the promises about time allow for.
	maxPromptDelay = 50 * time.Millisecond
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture is a cluster of three acceptors, the servers a and b, and one volume.
type fixture struct {
	*voleasetest.Cluster
	t    testing.TB
	ctx  context.Context
	a, b *volease.Client
	id   volease.VolumeID
}

func newFixture(t testing.TB) *fixture {
	t.Helper()
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3), voleasetest.WithLeaseDuration(leaseDuration))
	ctx, cancel := context.WithTimeout(t.Context(), 4*waitTimeout)
	t.Cleanup(cancel)
	return &fixture{Cluster: cluster, t: t, ctx: ctx, a: cluster.NewClient("a"), b: cluster.NewClient("b"), id: cluster.GenerateVolumeID("vol-1")}
}

func newParallelFixture(t *testing.T) *fixture {
	t.Helper()
	t.Parallel()
	return newFixture(t)
}

func (f *fixture) requireError(operation string, actual, expected error) {
	f.t.Helper()
	if !errors.Is(actual, expected) {
		f.t.Fatalf("%s returned error %v, expected %v", operation, actual, expected)
	}
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	testenv.WaitUntil(f.t, waitTimeout, description, condition)
}

func (f *fixture) openClient(name string, configure func(*volease.Config)) *volease.Client {
	f.t.Helper()
	config := f.NewConfig(name)
	configure(&config)
	client, err := volease.Open(config)
	f.requireError("Open", err, nil)
	f.t.Cleanup(func() { f.requireError("Close", client.Close(), nil) })
	return client
}

func (f *fixture) acquire(client *volease.Client, options ...volease.AcquireOption) *volease.Lease {
	f.t.Helper()
	lease, err := client.Acquire(f.ctx, f.id, options...)
	f.requireError("Acquire", err, nil)
	return lease
}

// startAcquire calls Acquire in the background. The returned function waits for its result.
func (f *fixture) startAcquire(ctx context.Context, client *volease.Client, options ...volease.AcquireOption) func() (*volease.Lease, error) {
	var lease *volease.Lease
	result := make(chan error, 1)
	go func() {
		var err error
		lease, err = client.Acquire(ctx, f.id, options...)
		result <- err
	}()
	return func() (*volease.Lease, error) {
		err := <-result
		return lease, err
	}
}

func (f *fixture) requireEnd(lease *volease.Lease, expected error) {
	f.t.Helper()
	select {
	case <-lease.Done():
	case <-f.ctx.Done():
		f.t.Fatal("the lease did not end")
	}
	f.requireError("Lease.Err", lease.Err(), expected)
	if lease.IsValid() || lease.TimeLeft() != 0 {
		f.t.Fatalf("after the end, IsValid() = %t and TimeLeft() = %s", lease.IsValid(), lease.TimeLeft())
	}
}

func (f *fixture) generateIDs(count int) []volease.VolumeID {
	ids := make([]volease.VolumeID, count)
	for index := range ids {
		ids[index] = f.GenerateVolumeID(fmt.Sprint("vol-", index))
	}
	return ids
}

// scaleCount returns count, or a tenth with -short. The race detector makes the client and its in-process
// acceptors so slow that, on two busy cores, first grants expire in a bulk acquisition.
func scaleCount(count int) int {
	if testing.Short() {
		return count / 10
	}
	return count
}

func newCancelledContext(t testing.TB) context.Context {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return ctx
}
