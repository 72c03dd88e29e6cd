package connector

import (
	"context"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
)

// PlacementPollInterval is an interval for Connector.FollowPlacement.
const PlacementPollInterval = 10 * time.Second

// updatePlacement ignores placement unless it is newer.
func (r *router) updatePlacement(placement rpc.Placement) {
	r.routeMutex.Lock()
	defer r.routeMutex.Unlock()
	if placement.Version.Compare(r.placement.Load().Version) > 0 {
		r.placement.Store(&placement)
	}
}

// searchPrimary asks the volume's servers for the primary until ctx ends, because this host's lookups miss one that it cannot reach.
func (r *router) searchPrimary(ctx context.Context) {
	if r.searchSemaphore.Acquire(ctx, 1) != nil {
		return
	}
	defer r.searchSemaphore.Release(1)
	r.pollServers(ctx, minReportDelay, "look-up-primary", func(result rpc.Message) {
		r.updateRoute(volease.Holder{Server: result.ServerName, Token: result.Token, ServiceAddress: result.Server})
	})
}

// pollServers calls method on all servers of the placement after each interval, until ctx ends. It passes each success to handleResult.
func (r *router) pollServers(ctx context.Context, interval time.Duration, method string, handleResult func(rpc.Message)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		var calls sync.WaitGroup
		for _, server := range r.placement.Load().Servers {
			calls.Go(func() {
				if result, err := r.transport.CallWithTimeout(ctx, rpc.HeartbeatTimeout, server, method, rpc.Message{Volume: r.volume.String()}); err == nil {
					handleResult(result)
				}
			})
		}
		calls.Wait()
	}
}
