package volease

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// observeFork implements clientengine.Config.OnForkedMap.
func (s *mapSource) observeFork(acceptor placement.Acceptor) {
	select {
	case s.forks <- acceptor:
	default:
	}
}

// resolveForks lets the next start of the process join the acceptors' chain, after a recovery has abandoned the client's (C1).
// The running engine cannot follow, because its terms, cells and volume IDs refer to its own chain. On an unresponsive
// file system it outlasts ctx.
func (s *mapSource) resolveForks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case acceptor := <-s.forks:
			s.resolveFork(ctx, []string{acceptor.Address.String()})
		case <-s.seedChecks:
			unlisted := control.CallEach(*s.seeds.Load(), func(seed string) ([]string, error) { return resolveUnlistedSeed(ctx, s.getMap(), seed), nil })
			var addresses []string
			for _, result := range unlisted {
				addresses = append(addresses, result.Value...)
			}
			if len(addresses) == 0 {
				continue
			}
			s.resolveFork(ctx, addresses)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(recheckInterval):
		}
	}
}

// resolveFork replaces map_file by the map of an acceptor at one of addresses if only that map is in use. One stray acceptor changes nothing.
func (s *mapSource) resolveFork(ctx context.Context, addresses []string) {
	config, own := &s.client.config, s.getMap()
	client := control.Client{Keyring: s.client.keys.Load(), PublicKey: s.publicKey, DialContext: config.Harness.DialContext}
	var candidates []string
	for index, result := range control.CallEach(addresses, func(address string) (control.Status, error) { return client.GetStatusAt(ctx, address) }) {
		if status := result.Value; result.Err == nil && (status.MapVersion > own.Version || control.ContradictsHash(own, status.MapVersion, status.MapHash)) {
			candidates = append(candidates, addresses[index])
		}
	}
	if len(candidates) == 0 {
		return
	}
	offered, err := client.GetMap(ctx, candidates[rand.N(len(candidates))], 0) //nolint:gosec // It only spreads load.
	if err != nil || placement.CheckSameChain(own, offered.Map) == nil || !client.IsMapInUse(ctx, offered.Map) || client.IsMapInUse(ctx, own) || ctx.Err() != nil {
		return
	}
	if config.MapFile != "" {
		if err := client.ReplaceForkedMapFile(config.MapFile, offered); err != nil {
			config.Logger.Error("the acceptors use a map of another chain and grant this process no lease; delete map_file and restart the process", "error", err)
			return
		}
	}
	config.Logger.Error("the acceptors use a map of another chain and grant this process no lease; restart the process",
		"version", own.Version, "acceptor_version", offered.Map.Version)
}
