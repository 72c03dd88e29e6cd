package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/examples/replicated-volume/internal/rpc"
	"github.com/jinhae-cloud/volease/replica"
)

const peerPollInterval = time.Second

// getHeartbeatTimeout returns the timeout of a call to another server that sends heartbeats. The first takes a round trip.
func (s *server) getHeartbeatTimeout() time.Duration { return max(rpc.HeartbeatTimeout, s.peerTimeout) }

// pollPeers calls each server that has a secondary of this server's primaries, until ctx ends. A slow one delays no other.
func (s *server) pollPeers(ctx context.Context) {
	var busyServers sync.Map
	for sleep(ctx, peerPollInterval) {
		for address, copies := range s.listPendingExchanges() {
			if _, isBusy := busyServers.LoadOrStore(address, true); !isBusy {
				go func() {
					defer busyServers.Delete(address)
					s.pollPeer(ctx, address, copies)
				}()
			}
		}
	}
}

func (s *server) pollPeer(ctx context.Context, address string, copies []*volumeCopy) {
	if isDown := s.fetchReports(ctx, address) != nil; isDown {
		return
	}
	for _, c := range copies {
		_ = c.runWhileOpen(func() error { return c.exchangePlacement(c.ctx, address) }) // The next poll repeats it.
	}
}

// listPendingExchanges returns, for every peer server, the primaries whose copy or placement it may lack.
func (s *server) listPendingExchanges() map[string][]*volumeCopy {
	pending := map[string][]*volumeCopy{}
	for _, c := range s.listCopies() {
		if c.getHeldTerm() == nil {
			continue
		}
		status := c.getStatus()
		for _, peer := range status.Peers {
			copies := pending[peer.Server]
			mayLackPlacement := peer.State == replica.PeerDisconnected || !c.placement.isConfirmed(peer.Server)
			if mayLackPlacement && slices.Contains(status.Placement.Servers, peer.Server) {
				copies = append(copies, c)
			}
			pending[peer.Server] = copies
		}
	}
	return pending
}
