package volease

import (
	"context"
	"encoding/hex"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/mapfetch"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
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

// reportVersions tells the seeds that the map lacks which version this server has. They get none of its datagrams, and a
// recovery from an older map could otherwise give them the cells in which it holds leases (M7). No round depends on an
// earlier one, so every interval is complete, whatever has changed on either side.
func (s *mapSource) reportVersions(ctx context.Context) {
	var reports sync.WaitGroup
	defer reports.Wait()
	for ticks := time.Tick(mapfetch.VersionReportInterval); !s.client.keys.Load().IsReadOnly(); {
		for _, seed := range *s.seeds.Load() {
			if !mapfetch.IsListed(s.getMap(), seed) {
				reports.Go(func() { s.reportVersion(ctx, seed) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// reportVersion calls each address of seed that the map lacks, so the host name of a listed acceptor causes no connection.
func (s *mapSource) reportVersion(ctx context.Context, seed string) {
	current := s.getMap()
	client := control.Client{Keyring: s.client.keys.Load(), DialContext: s.client.config.Harness.DialContext}
	unlisted := resolveUnlistedSeed(ctx, current, seed)
	var hexHash string
	if len(unlisted) > 0 && s.hasClaims.Load() {
		hash := current.ComputeHash()
		hexHash = hex.EncodeToString(hash[:])
	}
	control.CallEach(unlisted, func(address string) (struct{}, error) {
		return struct{}{}, client.ReportVersion(ctx, address, current.Version, hexHash) // A retired seed is no fault.
	})
}

// resolveUnlistedSeed returns the addresses of seed that m lacks.
func resolveUnlistedSeed(ctx context.Context, m *placement.Map, seed string) (addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, mapfetch.Timeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(seed) // A malformed seed gives an empty host, which has no address.
	ips, _ := net.DefaultResolver.LookupHost(ctx, host)
	for _, ip := range ips {
		addresses = append(addresses, net.JoinHostPort(ip, port))
	}
	return slices.DeleteFunc(addresses, func(address string) bool { return mapfetch.IsListed(m, address) })
}
