package acceptornode

import (
	"context"
	"errors"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// readPeer implements acceptor.Config.ReadPeer.
func (n *Node) readPeer(peer placement.Acceptor, request wire.RecoveryRequest) {
	n.goroutines.Go(func() {
		page, readErr := n.newClient().ReadRecoveryPage(n.ctx, peer, request)
		if readErr != nil {
			n.logger.Debug("no recovery page", "peer", peer.Name, "error", readErr)
		}
		observe := func(now clock.Instant, engine *acceptor.Engine) {
			if readErr != nil {
				engine.ObserveRecoveryFailure(now, peer.ID)
			} else {
				engine.ObserveRecoveryPage(now, peer.ID, page)
			}
		}
		// The engine sends peer no further request before it has this answer.
		for errors.Is(n.runBulkTask(n.ctx, observe), transport.ErrQueueFull) {
			time.Sleep(batchWindow)
		}
	})
}

func (b backend) ReadRecoveryPage(ctx context.Context, request wire.RecoveryRequest) (wire.RecoveryPage, error) {
	var page wire.RecoveryPage
	if err := b.node.runBulkTask(ctx, func(_ clock.Instant, engine *acceptor.Engine) { page = engine.ReadRecoveryPage(request) }); err != nil {
		return wire.RecoveryPage{}, err
	}
	return page, nil
}

func (b backend) RequestRecovery(ctx context.Context, members []placement.MemberID) error {
	return b.node.runBulkTask(ctx, func(_ clock.Instant, engine *acceptor.Engine) { engine.RequestRecovery(members) })
}

// runBulkTask runs task on the event loop. Concurrent calls take turns, so that an iteration of the loop has at most one.
func (n *Node) runBulkTask(ctx context.Context, task func(clock.Instant, *acceptor.Engine)) error {
	if n.GetMap() == nil {
		return errNoMap
	}
	n.bulkTaskMutex.Lock()
	defer n.bulkTaskMutex.Unlock()
	return n.runOnLoop(ctx, func(now clock.Instant) { task(now, n.voter.engine) })
}
