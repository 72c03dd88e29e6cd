package acceptornode

import (
	"context"
	"errors"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// runOnEngine is runOnLoop for a task that needs the engine.
func (n *Node) runOnEngine(ctx context.Context, task func(clock.Instant, *acceptor.Engine) error) error {
	taskErr := errNoMap
	err := n.runOnLoop(ctx, func(now clock.Instant) {
		if n.voter.engine != nil {
			taskErr = task(now, n.voter.engine)
		}
	})
	if err != nil {
		return err
	}
	return taskErr
}

// scanRecords calls visit for each value that scanPage adds. As for GetCensus, the event loop only copies one page per task.
func scanRecords[T any](ctx context.Context, n *Node, visit func(T), scanPage func(clock.Instant, *acceptor.Engine, uint32, func(T)) uint32) error {
	release, err := n.acquireCensusSlot(ctx)
	if err != nil {
		return err
	}
	defer release()
	page := make([]T, 0, acceptor.ScanPageSize)
	for position := uint32(0); ; page = page[:0] {
		err := n.runOnEngine(ctx, func(now clock.Instant, engine *acceptor.Engine) error {
			position = scanPage(now, engine, position, func(value T) { page = append(page, value) })
			return nil
		})
		if err != nil {
			return err
		}
		for _, value := range page {
			visit(value)
		}
		if position == 0 {
			return nil
		}
	}
}

// scanVolumes calls visit for each volume that is not idle.
func (n *Node) scanVolumes(ctx context.Context, visit func(placement.VolumeRef, acceptor.VolumeState)) error {
	type record struct {
		volume placement.VolumeRef
		state  acceptor.VolumeState
	}
	scanPage := func(now clock.Instant, engine *acceptor.Engine, position uint32, add func(record)) uint32 {
		return engine.ScanVolumes(now, position, func(volume placement.VolumeRef, state acceptor.VolumeState) { add(record{volume, state}) })
	}
	return scanRecords(ctx, n, func(r record) { visit(r.volume, r.state) }, scanPage)
}

func (b backend) ListCandidates(ctx context.Context, server string) (control.Candidates, error) {
	var list control.Candidates
	scanPage := func(now clock.Instant, engine *acceptor.Engine, position uint32, add func(acceptor.Candidate)) uint32 {
		return engine.ScanCandidates(now, position, server, add)
	}
	err := scanRecords(ctx, b.node, func(found acceptor.Candidate) { list = list.AppendCandidate(control.Candidate(found)) }, scanPage)
	return list, err
}

// CountAwaitedVolumes returns, for each cell, the number of volumes that have a standby but no live record.
func (n *Node) CountAwaitedVolumes(ctx context.Context) (map[placement.CellID]int, error) {
	counts := map[placement.CellID]int{}
	err := n.scanVolumes(ctx, func(volume placement.VolumeRef, state acceptor.VolumeState) {
		if state == acceptor.VolumeAwaited {
			counts[volume.Cell]++
		}
	})
	if errors.Is(err, errNoMap) {
		return counts, nil
	}
	return counts, err
}

// ListLiveKeys orders the keys by their first byte, which keeps the receiver's accesses to its index in the CPU's cache.
func (b backend) ListLiveKeys(ctx context.Context) (control.LiveKeys, error) {
	recordStates := [...]control.RecordState{acceptor.VolumeLive: control.RecordLive, acceptor.VolumeRenewed: control.RecordRenewed, acceptor.VolumeOverdue: control.RecordOverdue}
	var buckets [256]control.LiveKeys
	err := b.node.scanVolumes(ctx, func(volume placement.VolumeRef, state acceptor.VolumeState) {
		if state != acceptor.VolumeAwaited {
			buckets[volume.Key[0]] = buckets[volume.Key[0]].AppendKey(volume.Key, recordStates[state])
		}
	})
	return slices.Concat(buckets[:]...), err
}

func (b backend) SelectIdleKeys(ctx context.Context, keys []placement.VolumeKey) ([]placement.VolumeKey, error) {
	idleKeys := make([]placement.VolumeKey, 0, len(keys))
	err := b.node.runInBatches(ctx, keys, func(now clock.Instant, engine *acceptor.Engine, batch []placement.VolumeKey) error {
		for _, key := range batch {
			if !engine.IsVolumeInUse(now, key) {
				idleKeys = append(idleKeys, key)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return idleKeys, nil
}

func (b backend) DeleteVolumes(ctx context.Context, keys []placement.VolumeKey) error {
	return b.node.runInBatches(ctx, keys, func(now clock.Instant, engine *acceptor.Engine, batch []placement.VolumeKey) error {
		return engine.DeleteVolumes(now, batch)
	})
}

func (b backend) CancelDeletions(ctx context.Context, keys []placement.VolumeKey) error {
	return b.node.runInBatches(ctx, keys, func(_ clock.Instant, engine *acceptor.Engine, batch []placement.VolumeKey) error {
		engine.CancelDeletions(batch)
		return nil
	})
}

func (n *Node) runInBatches(ctx context.Context, keys []placement.VolumeKey, task func(clock.Instant, *acceptor.Engine, []placement.VolumeKey) error) error {
	for batch := range slices.Chunk(keys, acceptor.MaxDeletionBatchSize) {
		if err := n.runOnEngine(ctx, func(now clock.Instant, engine *acceptor.Engine) error { return task(now, engine, batch) }); err != nil {
			return err
		}
	}
	return nil
}
