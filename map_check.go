package volease

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/mapfetch"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// checkVersions keeps the map current in a client that exchanges nothing else with the acceptors. Every change of
// a cell lasts several renewal intervals, so the client learns of the new members before the old ones stop.
// Its ticks also drive probePaths. As tasks, they keep the starvation detector of an idle holder enabled
// (journal/decisions/idle-wake-ups.md).
func (s *mapSource) checkVersions(ctx context.Context) {
	c := s.client
	var checker mapfetch.VersionChecker // It belongs to the event loop.
	checkVersion := func(now Instant) {
		c.probePaths(now)
		shouldAsk, shouldSearch := checker.Check(now, c.engine.GetAnsweredRequestTime())
		if acceptors := s.getMap().Acceptors; shouldAsk {
			c.engine.RequestMapVersion(now, acceptors[rand.N(len(acceptors))].ID) //nolint:gosec // It only spreads load.
		}
		if shouldSearch {
			s.requestRefresh()
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.getMap().Timing.RenewInterval):
			_ = c.submit(transport.ClassLookup, checkVersion) // It fails only after Close.
		}
	}
}

// queryUnlistedSeeds tells the seeds that the map lacks which version this server has. They get none of its datagrams, and a
// recovery from an older map could otherwise give them the cells in which it holds leases (M7).
func (s *mapSource) queryUnlistedSeeds(ctx context.Context) {
	var schedule mapfetch.SeedSchedule
	options := control.FetchOptions{
		MaxReachedCount: mapfetch.MaxUnlistedSeedReachedCount,
		OnReached:       func(seed string) { schedule.ObserveConnection(s.client.Now(), seed) },
	}
	for !s.client.keys.Load().IsReadOnly() {
		nextQuery := time.After(mapfetch.SilentCellInterval) // A fetch that times out must not lengthen the interval.
		if options.Addresses = schedule.ListDueSeeds(s.client.Now(), s.getMap(), *s.seeds.Load(), newRandom()); len(options.Addresses) > 0 {
			if clusterMap, err := s.fetch(ctx, options); err == nil { // A retired seed is no fault.
				_ = s.adoptMap(ctx, clusterMap) // It logs its error.
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-nextQuery:
		}
	}
}
