package volease

import (
	"context"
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
			s.resolveFork(ctx, acceptor)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(recheckInterval):
		}
	}
}

// resolveFork replaces map_file by the map of acceptor if only that map is in use. One stray acceptor changes nothing.
func (s *mapSource) resolveFork(ctx context.Context, acceptor placement.Acceptor) {
	config, own := &s.client.config, s.getMap()
	client := control.Client{Keyring: s.client.keys.Load(), PublicKey: s.publicKey, DialContext: config.Harness.DialContext}
	status, err := client.GetStatus(ctx, acceptor)
	if err != nil || status.MapVersion <= own.Version && !control.ContradictsHash(own, status.MapVersion, status.MapHash) {
		return
	}
	offered, err := client.GetMap(ctx, acceptor.Address.String(), 0)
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
