package connector

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
)

const (
	// slowRequestAge is the age from which a request also waits for the next primary. A healthy volume needs no lookup.
	slowRequestAge = 200 * time.Millisecond
	// The interval between the attempts of a request doubles while the primary stays the same.
	minRetryInterval = 20 * time.Millisecond
	maxRetryInterval = 320 * time.Millisecond
	// A primary that has not responded to a request for minReportDelay is asked to hand over. The delay then doubles up
	// to maxReportDelay, because the fault may be this host's.
	minReportDelay = 2 * time.Second
	maxReportDelay = time.Minute
)

// route is a primary, with a context that ends when the next one is known.
type route struct {
	volease.Holder
	ctx    context.Context
	cancel context.CancelFunc
}

func newRoute(holder volease.Holder) *route {
	ctx, cancel := context.WithCancel(context.Background())
	return &route{holder, ctx, cancel}
}

// router delivers requests to a volume's primary.
type router struct {
	leases    *volease.Client
	transport *rpc.Client
	volume    volease.VolumeID
	route     atomic.Pointer[route]
	// routeMutex serializes the changes of route and placement.
	routeMutex sync.Mutex
	// placement is that of the latest session, or a newer one from any response.
	placement atomic.Pointer[rpc.Placement]
	// searchSemaphore lets the slow requests share one searchPrimary.
	searchSemaphore *semaphore.Weighted
}

func newRouter(leases *volease.Client, transport *rpc.Client, volume volease.VolumeID) *router {
	r := &router{leases: leases, transport: transport, volume: volume, searchSemaphore: semaphore.NewWeighted(1)}
	r.route.Store(newRoute(volease.Holder{}))
	r.placement.Store(&rpc.Placement{})
	return r
}

// followPrimary directs requests to each new primary until ctx ends.
func (r *router) followPrimary(ctx context.Context) error {
	go r.searchPrimary(ctx)
	for {
		holder, err := r.leases.WaitForHolder(ctx, r.volume, r.route.Load().Token)
		if err != nil {
			return err
		}
		r.updateRoute(holder)
	}
}

// updateRoute ignores holder unless its token is the highest so far.
func (r *router) updateRoute(holder volease.Holder) {
	r.routeMutex.Lock()
	defer r.routeMutex.Unlock()
	if holder.Token > r.route.Load().Token {
		r.route.Swap(newRoute(holder)).cancel()
		go slog.Info("following a new primary", "server", holder.Server, "token", holder.Token) // The log may block.
	}
}

// repeatAttempt calls attempt with the current primary until it succeeds or is invalid.
func (r *router) repeatAttempt(ctx context.Context, attempt func(*route) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	followTimer := time.AfterFunc(slowRequestAge, func() { cancel(r.followPrimary(ctx)) })
	defer followTimer.Stop()
	reportDelay := minReportDelay
	for ctx.Err() == nil {
		primary := r.route.Load()
		var reportAt time.Time // It is zero while the primary responds.
		for interval := minRetryInterval; primary.ctx.Err() == nil && ctx.Err() == nil; interval = min(2*interval, maxRetryInterval) {
			err := volease.ErrUnknown
			if primary.Token != 0 {
				err = attempt(primary)
			}
			switch {
			case err == nil || errors.Is(err, rpc.ErrInvalidRequest):
				return err
			case !errors.Is(err, rpc.ErrNoResponse):
				reportAt = time.Time{}
			case reportAt.IsZero():
				reportAt = time.Now().Add(reportDelay)
			case time.Now().After(reportAt) && primary.ctx.Err() == nil:
				go r.reportUnreachable(primary, err)
				reportAt, reportDelay = time.Time{}, min(2*reportDelay, maxReportDelay)
			}
			if followTimer.Stop() { // A failed request need not wait until it is slow.
				followTimer.Reset(0)
			}
			select {
			case <-primary.ctx.Done():
			case <-ctx.Done():
			case <-time.After(interval):
			}
		}
	}
	return context.Cause(ctx)
}

// reportUnreachable asks a primary that still renews its lease to hand over. The report is small, so it passes a link
// that drops large packets. If it does not arrive, the primary fetches it from another copy.
func (r *router) reportUnreachable(primary *route, reason error) {
	if _, err := r.callPrimary(primary, "report-unreachable", rpc.Message{Server: primary.ServiceAddress}); err != nil {
		report := rpc.Message{Volume: r.volume.String(), Token: primary.Token, Server: primary.ServiceAddress}
		for _, server := range r.placement.Load().Servers {
			if server != primary.ServiceAddress {
				_, _ = r.transport.CallWithTimeout(primary.ctx, rpc.HeartbeatTimeout, server, "report-unreachable", report) // The report is repeated.
			}
		}
	}
	slog.Warn("requests do not reach the primary", "server", primary.Server, "error", reason)
}

func (r *router) callPrimary(primary *route, method string, argument rpc.Message) (rpc.Message, error) {
	argument.Volume, argument.Token = r.volume.String(), primary.Token
	result, err := r.transport.CallWithTimeout(primary.ctx, rpc.HeartbeatTimeout, primary.ServiceAddress, method, argument)
	r.updatePlacement(result.Placement)
	return result, err
}
