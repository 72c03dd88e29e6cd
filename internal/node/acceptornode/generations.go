package acceptornode

import (
	"context"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func (b backend) ExportGenerations(ctx context.Context, version uint64) ([]wire.VolumeGeneration, error) {
	release, err := b.node.acquireCensusSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	var generations []wire.VolumeGeneration
	err = b.runOnEngine(ctx, func(clock.Instant) (err error) {
		generations, err = b.node.voter.engine.ExportGenerations(version)
		return err
	})
	if err != nil {
		return nil, err
	}
	return generations, nil
}

func (b backend) ImportGenerations(ctx context.Context, incarnation, version uint64, generations []wire.VolumeGeneration) error {
	return b.runOnEngine(ctx, func(now clock.Instant) error {
		return b.node.voter.engine.ImportGenerations(now, incarnation, version, generations)
	})
}

func (b backend) ImportJointGenerations(ctx context.Context, incarnation, version uint64, generations []wire.VolumeGeneration) error {
	return b.runOnEngine(ctx, func(now clock.Instant) error {
		return b.node.voter.engine.ImportJointGenerations(now, incarnation, version, generations)
	})
}

// runOnEngine runs task on the event loop, or returns errNoMap if the engine does not exist yet.
func (b backend) runOnEngine(ctx context.Context, task func(clock.Instant) error) error {
	if b.node.GetMap() == nil {
		return errNoMap
	}
	var taskErr error
	if err := b.node.runOnLoop(ctx, func(now clock.Instant) { taskErr = task(now) }); err != nil {
		return err
	}
	return taskErr
}
