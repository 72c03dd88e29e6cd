package volease_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
)

func TestLeaseIsRenewedUntilReleased(t *testing.T) {
	f := newParallelFixture(t)
	ctx, cancel := context.WithCancel(f.ctx)
	lease, err := f.a.Acquire(ctx, f.id)
	cancel()
	f.requireError("Acquire", err, nil)
	token, laterDeadline := lease.Token(), f.a.Now().Add(2*leaseDuration)
	f.waitUntil("the deadline has advanced by a lease duration", func() bool { return lease.Deadline() > laterDeadline })
	if timeLeft := lease.TimeLeft(); !lease.IsValid() || timeLeft <= 0 || timeLeft > leaseDuration || lease.Err() != nil {
		t.Fatalf("IsValid() = %t, TimeLeft() = %s, Err() = %v", lease.IsValid(), timeLeft, lease.Err())
	}
	if lease.Token() != token || lease.VolumeID() != f.id || f.a.Stats().HeldCount != 1 {
		t.Fatalf("Token() = %d, VolumeID() = %s, Stats() = %+v", lease.Token(), lease.VolumeID(), f.a.Stats())
	}
	for range 2 {
		f.requireError("Release", lease.Release(f.ctx), nil)
	}
	f.requireEnd(lease, volease.ErrReleased)
	next, err := f.b.TryAcquire(f.ctx, f.id)
	if f.requireError("TryAcquire", err, nil); next.Token() <= token {
		t.Errorf("token %d follows token %d", next.Token(), token)
	}
}

func TestTryAcquireReportsWhyItFailed(t *testing.T) {
	f := newParallelFixture(t)
	lease := f.acquire(f.a)
	for _, client := range []*volease.Client{f.a, f.b} {
		_, err := client.TryAcquire(f.ctx, f.id)
		f.requireError("TryAcquire on "+client.Name(), err, volease.ErrHeld)
	}
	_, err := f.NewReadOnlyClient().TryAcquire(f.ctx, f.id)
	f.requireError("TryAcquire with a read-only credential", err, volease.ErrReadOnly)
	_, err = f.b.TryAcquire(f.ctx, f.id, volease.WithMinToken(math.MaxUint64))
	f.requireError("TryAcquire with the highest minimum token", err, volease.ErrLimit)
	f.StopAcceptor(0)
	f.StopAcceptor(1)
	f.requireEnd(lease, volease.ErrExpired) // Until then the remaining acceptor reports the holder, and ErrHeld is right.
	_, err = f.b.TryAcquire(f.ctx, f.id)
	f.requireError("TryAcquire without a majority", err, volease.ErrUnavailable)
	f.requireError("Release of an expired lease", lease.Release(f.ctx), nil)
}

func TestReleaseEndsLeaseEvenIfContextHasEnded(t *testing.T) {
	f := newParallelFixture(t)
	lease := f.acquire(f.a)
	f.StopAcceptor(0)
	f.StopAcceptor(1)
	f.requireError("Release", lease.Release(newCancelledContext(t)), context.Canceled)
	if lease.IsValid() {
		t.Fatal("the lease is valid after Release")
	}
	f.requireEnd(lease, volease.ErrReleased)
}

// waitForRegistration returns when a majority knows the waiting request of client. HasStandby needs only one member.
func (f *fixture) waitForRegistration(client *volease.Client) {
	f.t.Helper()
	f.waitUntil(client.Name()+" waits", func() bool { return client.Stats().WaitingCount > 0 })
	_, err := client.Acquire(f.ctx, f.GenerateVolumeID("vol-2")) // Prepares leave in order.
	f.requireError("Acquire of another volume", err, nil)
}

func TestStandbysWinByRankAndMinToken(t *testing.T) {
	f := newParallelFixture(t)
	lease := f.acquire(f.a)
	f.startAcquire(f.ctx, f.NewClient("c"), volease.WithRank(1000))
	f.waitUntil("c is a standby", lease.HasStandby)
	waitForGrant := f.startAcquire(f.ctx, f.b, volease.WithRank(-1), volease.WithMinToken(1000))
	f.waitForRegistration(f.b)
	lease.StartRelease()
	next, err := waitForGrant()
	if f.requireError("Acquire", err, nil); next.Token() <= 1000 || lease.IsValid() {
		t.Errorf("the new token is %d, and IsValid() = %t for the old lease", next.Token(), lease.IsValid())
	}
}

func TestTransferNeedsStandby(t *testing.T) {
	f := newParallelFixture(t)
	lease := f.acquire(f.a)
	f.requireError("Transfer without a standby", lease.Transfer(f.ctx, ""), volease.ErrNoStandby)
	waitForGrant := f.startAcquire(f.ctx, f.b)
	f.waitUntil("b is a standby", lease.HasStandby)
	f.waitForRegistration(f.b)
	f.requireError("ConfirmStandby", lease.ConfirmStandby(f.ctx), nil)
	f.requireError("Transfer to an absent server", lease.Transfer(f.ctx, "absent"), volease.ErrNoStandby)
	f.requireError("Transfer with an ended context", lease.Transfer(newCancelledContext(t), "b"), context.Canceled)
	if !lease.IsValid() {
		t.Fatal("a failed Transfer ended the lease")
	}
	f.requireError("Transfer", lease.Transfer(f.ctx, "b"), nil)
	_, err := waitForGrant()
	f.requireError("Acquire", err, nil)
	f.requireError("ConfirmStandby after the transfer", lease.ConfirmStandby(f.ctx), volease.ErrReleased)
	f.requireError("a second Transfer", lease.Transfer(f.ctx, "b"), volease.ErrReleased)
}

func TestCancelledAcquireLeavesNothingBehind(t *testing.T) {
	f := newParallelFixture(t)
	for timeout := time.Duration(0); timeout < 2*time.Millisecond; timeout += 10 * time.Microsecond {
		ctx, cancel := context.WithTimeout(f.ctx, timeout)
		lease, err := f.a.Acquire(ctx, f.GenerateVolumeID("vol-2"))
		cancel()
		if err == nil {
			lease.StartRelease()
		} else {
			f.requireError("Acquire", err, context.DeadlineExceeded)
		}
	}
	lease := f.acquire(f.b)
	ctx, cancel := context.WithCancel(f.ctx)
	waitForGrant := f.startAcquire(ctx, f.a)
	f.waitUntil("a is a standby", lease.HasStandby)
	cancel()
	_, err := waitForGrant()
	f.requireError("Acquire as a standby", err, context.Canceled)
	f.waitUntil("a has no claim", func() bool {
		stats := f.a.Stats()
		return stats.HeldCount+stats.WaitingCount == 0 && !lease.HasStandby()
	})
}

func TestLeaseMovesAfterDeadlineWhenRenewalStops(t *testing.T) {
	t.Parallel()
	cases := map[string]func(*fixture) (*volease.Client, *volease.Lease){
		"Abandon": func(f *fixture) (*volease.Client, *volease.Lease) {
			lease := f.acquire(f.a)
			lease.Abandon()
			return f.a, lease
		},
		"Lease.KeepAlive": func(f *fixture) (*volease.Client, *volease.Lease) {
			lease := f.acquire(f.a, volease.WithKeepAliveTimeout(leaseDuration/2))
			f.keepAlive(f.a, lease, lease.KeepAlive)
			return f.a, lease
		},
		"Client.KeepAlive": func(f *fixture) (*volease.Client, *volease.Lease) {
			client := f.openClient("c", func(config *volease.Config) { config.KeepAliveTimeout = leaseDuration / 2 })
			waitForGrant := f.startAcquire(f.ctx, client)
			f.waitUntil("c holds the lease", func() bool {
				client.KeepAlive() // A client whose keep-alive has lapsed does not compete.
				return client.Stats().HeldCount > 0
			})
			lease, err := waitForGrant()
			f.requireError("Acquire", err, nil)
			f.keepAlive(client, lease, client.KeepAlive)
			return client, lease
		},
	}
	for name, holdAndStop := range cases {
		t.Run(name, func(t *testing.T) {
			f := newParallelFixture(t)
			client, lease := holdAndStop(f)
			f.acquire(f.b)
			if now := client.Now(); now < lease.Deadline() {
				t.Errorf("b won %s before the deadline", lease.Deadline().Sub(now))
			}
			f.requireEnd(lease, volease.ErrExpired)
		})
	}
}

// keepAlive calls prove until the lease has been renewed for longer than a lapse would allow.
func (f *fixture) keepAlive(client *volease.Client, lease *volease.Lease, prove func()) {
	f.t.Helper()
	laterDeadline := client.Now().Add(2 * leaseDuration)
	f.waitUntil("the lease is renewed past the keep-alive timeout", func() bool {
		prove()
		return lease.Deadline() > laterDeadline
	})
}

type blockingWriter <-chan struct{}

func (w blockingWriter) Write(data []byte) (int, error) {
	<-w
	return len(data), nil
}

// The event loop blocks in the middle of a renewal, which stops the network too. The log blocks, and
// nobody reads Done.
func TestLeaseEndsWhileEverythingElseBlocks(t *testing.T) {
	f := newParallelFixture(t)
	var shouldBlock atomic.Bool
	unblocked := make(chan struct{})
	defer close(unblocked)
	client := f.openClient("c", func(config *volease.Config) {
		config.Logger = slog.New(slog.NewTextHandler(blockingWriter(unblocked), &slog.HandlerOptions{Level: slog.LevelDebug}))
		config.Harness = &volease.Harness{OnDeadline: func(*volease.Lease, volease.Instant) {
			if shouldBlock.Load() {
				<-unblocked
			}
		}}
	})
	lease := f.acquire(client)
	shouldBlock.Store(true)
	if f.acquire(f.b); lease.IsValid() || lease.Err() != nil {
		t.Errorf("after b won, IsValid() = %t and Err() = %v, expected false and, from the blocked loop, nil", lease.IsValid(), lease.Err())
	}
}

// notifyingWriter reports each write before it passes it on.
type notifyingWriter struct {
	io.Writer
	hasWritten *atomic.Bool
}

func (w notifyingWriter) Write(data []byte) (int, error) {
	w.hasWritten.Store(true)
	return w.Writer.Write(data)
}

func TestBlockedLoggerDoesNotBlockClose(t *testing.T) {
	f := newParallelFixture(t)
	keyringFile := filepath.Join(t.TempDir(), "keyring.yaml")
	var hasWritten, isClosed atomic.Bool
	client := f.openClient("c", func(config *volease.Config) {
		keys, err := os.ReadFile(config.KeyringFile)
		f.requireError("ReadFile", err, nil)
		f.requireError("WriteFile", os.WriteFile(keyringFile, keys, 0o600), nil)
		config.KeyringFile = keyringFile
		config.Logger = slog.New(slog.NewTextHandler(notifyingWriter{blockingWriter(t.Context().Done()), &hasWritten}, nil))
	})
	f.requireError("WriteFile", os.WriteFile(keyringFile, []byte("malformed"), 0o600), nil)
	f.waitUntil("the client logs the malformed keyring", hasWritten.Load)
	go func() { isClosed.Store(client.Close() == nil) }()
	f.waitUntil("Close has returned", isClosed.Load)
}

func TestContendingClientsNeverOverlap(t *testing.T) {
	f := newParallelFixture(t)
	var latest atomic.Pointer[volease.Lease]
	var workers sync.WaitGroup
	for _, client := range []*volease.Client{f.a, f.a, f.b, f.b, f.NewClient("c")} {
		workers.Go(func() {
			for range 5 {
				lease, err := client.Acquire(f.ctx, f.id)
				if err != nil {
					t.Error(err)
					return
				}
				if previous := latest.Swap(lease); previous != nil && lease.IsValid() && (previous.IsValid() || previous.Token() >= lease.Token()) {
					t.Errorf("token %d was granted after token %d, whose IsValid() = %t", lease.Token(), previous.Token(), previous.IsValid())
				}
				lease.StartRelease()
			}
		})
	}
	workers.Wait()
}

func TestConcurrentCallsOnThousandsOfVolumesAreBatched(t *testing.T) {
	f := newFixture(t)
	ids := f.generateIDs(scaleCount(3000))
	failures := make([]error, len(ids))
	var workers sync.WaitGroup
	for index, id := range ids {
		workers.Go(func() {
			lease, err := f.a.Acquire(f.ctx, id)
			if err == nil {
				err = lease.Release(f.ctx)
			}
			if err != nil {
				failures[index] = fmt.Errorf("%s: %w", id, err)
			}
		})
	}
	workers.Wait()
	f.requireError("Acquire or Release", errors.Join(failures...), nil)
	// Without batching, each volume needs a prepare, a propose and a release for each acceptor.
	if count := f.a.Stats().Counters.DatagramsSent; count >= uint64(3*f.AcceptorCount()*len(ids)/2) {
		t.Errorf("%d datagrams for %d volumes", count, len(ids))
	}
}

func TestIsValidDoesNotAllocate(t *testing.T) {
	f := newFixture(t)
	lease, isValid := f.acquire(f.a), false
	if count := testing.AllocsPerRun(10_000, func() { isValid = lease.IsValid() }); count != 0 || !isValid {
		t.Errorf("IsValid() = %t with %v allocations per call", isValid, count)
	}
}

// BenchmarkIsValid measures a lease in its steady state, in which its group holds the deadline.
func BenchmarkIsValid(b *testing.B) {
	f := newFixture(b)
	lease, laterDeadline := f.acquire(f.a), f.a.Now().Add(2*leaseDuration)
	f.waitUntil("the lease is in its steady state", func() bool { return lease.Deadline() > laterDeadline })
	b.Run("serial", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			lease.IsValid()
		}
	})
	b.Run("parallel", func(b *testing.B) {
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				lease.IsValid()
			}
		})
	})
	if !lease.IsValid() {
		b.Fatal("the lease ended during the benchmark")
	}
}
