package voleasetest_test

import (
	"context"
	"errors"
	"os/exec"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/voleasetest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func acquireLease(t *testing.T, client *volease.Client, id volease.VolumeID) *volease.Lease {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	lease, err := client.Acquire(ctx, id)
	if err != nil {
		t.Fatal(err)
	}
	return lease
}

func TestStandbyTakesOverFromAClosedClient(t *testing.T) {
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithLeaseDuration(2*time.Second))
	primary, standby, reader := cluster.NewClient("server-1"), cluster.NewClient("server-2"), cluster.NewReadOnlyClient()
	id := cluster.GenerateVolumeID("vol-1")
	first := acquireLease(t, primary, id)
	if _, err := standby.TryAcquire(t.Context(), id); !errors.Is(err, volease.ErrHeld) {
		t.Fatalf("TryAcquire returned %v, expected ErrHeld", err)
	}
	if _, err := reader.TryAcquire(t.Context(), id); !errors.Is(err, volease.ErrReadOnly) {
		t.Errorf("the reader's TryAcquire returned %v, expected ErrReadOnly", err)
	}
	if err := primary.Close(); err != nil {
		t.Fatal(err)
	}
	second := acquireLease(t, standby, id)
	expected := volease.Holder{Server: "server-2", Token: second.Token()}
	if holder, err := reader.Lookup(t.Context(), id); err != nil || holder != expected || second.Token() <= first.Token() {
		t.Errorf("Lookup = %v, %v; expected %v with a token above %d", holder, err, expected, first.Token())
	}
}

func TestLeaseSurvivesRestartingEveryAcceptorInTurn(t *testing.T) {
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3), voleasetest.WithLeaseDuration(2*time.Second))
	lease := acquireLease(t, cluster.NewClient("server-1"), cluster.GenerateVolumeID("vol-1"))
	for index := range cluster.AcceptorCount() {
		cluster.RestartAcceptor(index)
		cluster.WaitUntilReady()
		if !lease.IsValid() {
			t.Fatalf("the lease ended after the restart of acceptor %d: %v", index, lease.Err())
		}
	}
}

func TestLeaseExpiresWithoutAMajorityAndCanBeWonAfterTheRestart(t *testing.T) {
	t.Parallel()
	cluster := voleasetest.NewCluster(t)
	client, id := cluster.NewClient("server-1"), cluster.GenerateVolumeID("vol-1")
	lease := acquireLease(t, client, id)
	for index := range 3 {
		cluster.StopAcceptor(index)
	}
	select {
	case <-lease.Done():
	case <-time.After(30 * time.Second):
	}
	if !errors.Is(lease.Err(), volease.ErrExpired) {
		t.Fatalf("the lease's error is %v, expected ErrExpired", lease.Err())
	}
	restartedAt := time.Now()
	cluster.StartAcceptor(0)
	acquireLease(t, client, id)
	if elapsed := time.Since(restartedAt); elapsed < cluster.LeaseDuration() {
		t.Errorf("the lease was won %v after the restart, inside the restart wait", elapsed)
	}
}

// A child process has a copy of each socket from its fork to its exec.
func TestAcceptorRestartsWhileOtherGoroutinesStartProcesses(t *testing.T) {
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3))
	var starters sync.WaitGroup
	t.Cleanup(starters.Wait)
	for range 2 {
		starters.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command("true").Run() // Only the fork matters.
			}
		})
	}
	for range 100 {
		cluster.RestartAcceptor(0)
	}
}
