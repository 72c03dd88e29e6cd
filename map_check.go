package volease

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/mapfetch"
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
