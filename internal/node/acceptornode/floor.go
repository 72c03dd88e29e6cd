package acceptornode

import (
	"context"

	"github.com/jinhae-cloud/volease/internal/engine/tokenfloor"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// requestFloorReport implements tokenfloor.Config.AskPeer.
func (n *Node) requestFloorReport(peer placement.Acceptor) {
	n.goroutines.Go(func() {
		report, err := n.newClient().GetFloorReport(n.ctx, peer)
		if err == nil {
			err = n.runOnLoop(n.ctx, func(now clock.Instant) { n.voter.keeper.ObserveReport(now, peer.ID, tokenfloor.Report(report)) })
		}
		if err != nil {
			n.logger.Debug("no floor report", "peer", peer.Name, "error", err)
		}
	})
}

func (n *Node) readWallClock() int64 { return n.config.Platform.ReadWallClock().UnixMicro() }

func (b backend) GetFloorReport(ctx context.Context) (control.FloorReport, error) {
	var report control.FloorReport
	err := b.node.runOnLoop(ctx, func(now clock.Instant) {
		if engine := b.node.voter.engine; engine != nil {
			report.HighestCounter = engine.GetStatus(now).HighestCounter
			report.VolumeFloors = engine.CopyVolumeFloors()
		}
	})
	if err != nil {
		return control.FloorReport{}, err
	}
	report.WallClock = b.node.readWallClock()
	return report, nil
}
