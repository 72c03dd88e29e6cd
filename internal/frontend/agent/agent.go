package agent

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

// Config describes an agent.
type Config struct {
	Client *volease.Client
	// IsLookupOnly refuses every method that concerns leases.
	IsLookupOnly bool
	Logger       *slog.Logger
}

// Agent implements voleasev1.AgentServiceHandler.
type Agent struct {
	config      Config
	leases      *volease.LeaseSet
	table       *table
	processes   processWatcher
	lookupQuota *semaphore.Weighted
	// acquireTurn admits one Acquire at a time to the table. Unlike at the table's mutex, a cancelled call
	// leaves the queue, and a KeepAlive does not wait behind it.
	acquireTurn *semaphore.Weighted
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
}

// New starts an agent. Close stops it.
func New(config Config) *Agent {
	a := &Agent{config: config, leases: config.Client.NewLeaseSet(), lookupQuota: semaphore.NewWeighted(maxLookupCount)}
	a.acquireTurn = semaphore.NewWeighted(1)
	a.table = newTable(a, config.Client, hostclock.Now, sessionTimeout(cmp.Or(config.Client.FailoverTimeout(), maxKeepAliveTimeout)))
	a.processes = processWatcher{onExit: a.table.recordExit, running: map[processKey]*process{}}
	var ctx context.Context
	ctx, a.cancel = context.WithCancel(context.Background())
	a.goroutines.Go(func() { a.processEvents(ctx) })
	a.goroutines.Go(func() { a.runSweeps(ctx) })
	a.goroutines.Go(func() { a.runSessionSweeps(ctx) })
	return a
}

// GetStats counts the agent's claims.
func (a *Agent) GetStats() Stats { return a.table.getStats() }

// Close asks all clients to stop, and releases each lease when its client has confirmed or its
// last deadline has passed. The API must stay available until Close returns.
func (a *Agent) Close() {
	ending := a.table.beginShutdown()
	a.config.Logger.Info("shutting down", "lease_count", len(ending))
	_ = waitForReleases(context.Background(), ending) // It fails only if the context ends.
	a.processes.close()
	a.cancel()
	a.goroutines.Wait()
	a.leases.Close()
}

func (a *Agent) startAcquisition(request acquisition) error {
	add := a.leases.TryAdd
	if request.isStandby {
		add = a.leases.Add
	}
	options := []volease.AcquireOption{volease.WithRank(int(request.rank)), volease.WithMinToken(request.minToken), volease.WithHandover(a.table.handOver)}
	if request.replica != nil {
		options = append(options, a.table.buildReplicaOption(request))
	}
	err := add(request.volume, options...)
	if err != nil {
		a.config.Logger.Warn("acquisition refused", "volume", request.volume, "error", err)
	}
	return err
}

func (a *Agent) cancelAcquisition(volume volease.VolumeID) { a.leases.Cancel(volume) }

func (a *Agent) setConfirming(isConfirming bool) { a.leases.SetConfirming(isConfirming) }

func (a *Agent) processEvents(ctx context.Context) {
	for {
		events, err := a.leases.Next(ctx)
		if err != nil {
			return
		}
		outcomes := make([]outcome, len(events))
		for i, event := range events {
			if event.Err == nil {
				outcomes[i] = outcome{volume: event.ID, lease: event.Lease}
			} else {
				outcomes[i] = outcome{volume: event.ID, reason: a.classifyEnd(event), confirmedAt: event.ConfirmedAt}
			}
		}
		a.table.recordOutcomes(outcomes)
	}
}

func (a *Agent) classifyEnd(event volease.LeaseEvent) voleasev1.Reason {
	switch {
	case errors.Is(event.Err, volease.ErrReleased), errors.Is(event.Err, volease.ErrCancelled):
		return voleasev1.Reason_REASON_RELEASED
	case errors.Is(event.Err, volease.ErrHeld):
		return voleasev1.Reason_REASON_HELD_ELSEWHERE
	case errors.Is(event.Err, volease.ErrUnavailable):
		return voleasev1.Reason_REASON_UNAVAILABLE
	case errors.Is(event.Err, volease.ErrStale):
		return voleasev1.Reason_REASON_STALE
	case errors.Is(event.Err, volease.ErrExpired):
		a.config.Logger.Warn("lease expired", "volume", event.ID)
		return voleasev1.Reason_REASON_EXPIRED
	}
	a.config.Logger.Warn("acquisition refused", "volume", event.ID, "error", event.Err)
	return voleasev1.Reason_REASON_REFUSED
}

func (a *Agent) runSweeps(ctx context.Context) {
	for {
		result := a.table.sweep()
		if result.timeoutCount > 0 {
			a.config.Logger.Warn("released leases after keep-alive timeout", "lease_count", result.timeoutCount)
		}
		if result.stalledCount > 0 {
			a.config.Logger.Warn("released leases because the agent stalled", "lease_count", result.stalledCount)
		}
		if result.suspendedCount > 0 {
			a.config.Logger.Info("suspended the standbys of an absent client", "standby_count", result.suspendedCount)
		}
		time.Sleep(minSweepInterval)
		select {
		case <-time.After(result.delay - minSweepInterval):
		case <-a.table.sweepRequests:
		case <-ctx.Done():
			return
		}
	}
}

// waitForReleases waits until the claims have finished, and then up to releaseTimeout until
// their cells have acknowledged the releases. An unacknowledged release only delays the next
// holder, and is not an error.
func waitForReleases(ctx context.Context, claims []*claim) error {
	for _, c := range claims {
		if err := waitForClose(ctx, c.finished); err != nil {
			return err
		}
	}
	acknowledgementContext, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	for _, c := range claims {
		if c.lease != nil {
			_ = c.lease.Release(acknowledgementContext)
		}
	}
	return nil
}

func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
