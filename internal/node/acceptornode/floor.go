package acceptornode

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/tokenfloor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

const (
	// maxPageAttemptCount keeps one failed connection from ending a read of thousands of pages.
	maxPageAttemptCount = 3
	// floorsPerTask is the size of a recovery page.
	floorsPerTask = 2048
)

// requestFloorReport implements tokenfloor.Config.AskPeer.
func (n *Node) requestFloorReport(peer placement.Acceptor) {
	n.goroutines.Go(func() {
		if err := n.readFloors(peer); err != nil {
			n.logger.Debug("no complete floor report", "peer", peer.Name, "error", err)
		}
	})
}

func (n *Node) readFloors(peer placement.Acceptor) error {
	report, err := n.newClient().GetFloorReport(n.ctx, peer)
	if err != nil {
		return err
	}
	hasVolumeFloors := report.HasVolumeFloors || len(report.VolumeFloors) > 0
	shouldRead := false
	err = n.runOnLoop(n.ctx, func(now clock.Instant) {
		n.voter.keeper.ObserveReport(now, peer.ID, tokenfloor.Report{HighestCounter: report.HighestCounter, WallClock: report.WallClock})
		shouldRead = hasVolumeFloors && n.voter.keeper.BeginVolumeFloors(peer.ID)
	})
	if err != nil || !shouldRead {
		return err
	}
	observePage := func(page wire.RecoveryPage) error {
		return n.runKeeperTask(func(clock.Instant) { n.voter.engine.RaiseVolumeFloors(page.IterateFloors) })
	}
	if report.HasVolumeFloors {
		err = visitFloorPages(func(request wire.RecoveryRequest) (wire.RecoveryPage, error) { return n.readFloorPage(peer, request) }, observePage)
	} else {
		err = splitIntoPages(report.VolumeFloors, observePage)
	}
	return errors.Join(err, n.runKeeperTask(func(now clock.Instant) { n.voter.keeper.EndVolumeFloors(now, peer.ID) }))
}

func (n *Node) readFloorPage(peer placement.Acceptor, request wire.RecoveryRequest) (wire.RecoveryPage, error) {
	for attemptCount := 1; ; attemptCount++ {
		page, err := n.newClient().ReadRecoveryPage(n.ctx, peer, request)
		if err == nil || attemptCount == maxPageAttemptCount {
			return page, err
		}
		time.Sleep(batchWindow)
	}
}

// runKeeperTask is runBulkTask, and waits while the event loop's queue is full.
func (n *Node) runKeeperTask(task func(clock.Instant)) error {
	for {
		err := n.runBulkTask(n.ctx, func(now clock.Instant, _ *acceptor.Engine) { task(now) })
		if !errors.Is(err, transport.ErrQueueFull) {
			return err
		}
		time.Sleep(batchWindow)
	}
}

// visitFloorPages requests no cell, so the pages have an acceptor's volume floors and no generation.
func visitFloorPages(readPage func(wire.RecoveryRequest) (wire.RecoveryPage, error), visit func(wire.RecoveryPage) error) error {
	for pageIndex := uint32(0); ; pageIndex++ {
		page, err := readPage(wire.RecoveryRequest{PageIndex: pageIndex})
		if err != nil {
			return err
		}
		if err := visit(page); err != nil || pageIndex+1 >= page.PageCount {
			return err
		}
	}
}

// splitIntoPages is visitFloorPages for a peer that has sent all its floors in its report.
func splitIntoPages(floors map[placement.VolumeKey]uint64, visit func(wire.RecoveryPage) error) error {
	for keys := range slices.Chunk(slices.Collect(maps.Keys(floors)), floorsPerTask) {
		var page wire.RecoveryPage
		for _, key := range keys {
			page.AppendEntry(wire.RecoveryEntry{Key: key, Floor: floors[key]})
		}
		if err := visit(page); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) readWallClock() int64 { return n.config.Platform.ReadWallClock().UnixMicro() }

func (b backend) GetFloorReport(ctx context.Context, omitsVolumeFloors bool) (control.FloorReport, error) {
	var report control.FloorReport
	err := b.node.runOnLoop(ctx, func(now clock.Instant) {
		if engine := b.node.voter.engine; engine != nil {
			report.HighestCounter, report.HasVolumeFloors = engine.GetStatus(now).HighestCounter, engine.HasVolumeFloors()
		}
	})
	if err == nil && report.HasVolumeFloors && !omitsVolumeFloors {
		report.VolumeFloors, err = b.collectVolumeFloors(ctx)
	}
	if err != nil {
		return control.FloorReport{}, err
	}
	report.WallClock = b.node.readWallClock()
	return report, nil
}

func (b backend) collectVolumeFloors(ctx context.Context) (map[placement.VolumeKey]uint64, error) {
	floors := map[placement.VolumeKey]uint64{}
	return floors, visitFloorPages(
		func(request wire.RecoveryRequest) (wire.RecoveryPage, error) { return b.ReadRecoveryPage(ctx, request) },
		func(page wire.RecoveryPage) error {
			maps.Insert(floors, page.IterateFloors)
			return nil
		})
}

// computeWaitLeft returns the rest of the restart wait, and of the wait for volume floors that can follow it.
func (v *voter) computeWaitLeft(now clock.Instant) time.Duration {
	return max(v.engine.GetStatus(now).RestartWaitLeft, v.keeper.GetReadWaitEnd().Sub(now))
}

// computeRefillLeft includes computeWaitLeft, because holders can renew only after that.
func (v *voter) computeRefillLeft(now clock.Instant) time.Duration {
	refilledAt := v.refilledAt
	if readWaitEnd := v.keeper.GetReadWaitEnd(); readWaitEnd != 0 {
		refilledAt = max(refilledAt, readWaitEnd.Add(v.clusterMap.Timing.RenewInterval+refillSlack))
	}
	return max(v.computeWaitLeft(now), refilledAt.Sub(now))
}
