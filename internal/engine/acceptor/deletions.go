package acceptor

import (
	"fmt"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// MaxDeletionBatchSize bounds the keys of one call of DeleteVolumes, and so the work of one iteration.
	MaxDeletionBatchSize = 512
	// maxDeletionBatchCount admits 16 million deletions per restart wait.
	maxDeletionBatchCount = 1 << 15
)

// deletionBatch has deleted volumes whose generations are to be freed at dueAt.
type deletionBatch struct {
	keys  []placement.VolumeKey
	dueAt clock.Instant
}

// DeleteVolumes frees the generations of keys after one restart wait, when no delayed renewal can restore an older one (R8).
// That equals a restart for these volumes, so it is safe even if one is used again. Records are freed once they are idle,
// and token floors stay, so that the tokens of such a volume still rise. The engine keeps keys. Lookups report the deletion.
func (e *Engine) DeleteVolumes(now clock.Instant, keys []placement.VolumeKey) error {
	if len(e.deletions) >= maxDeletionBatchCount {
		return fmt.Errorf("%d batches of deletions are pending; try again later", len(e.deletions))
	}
	for _, key := range keys {
		if e.GetVolumeState(now, key) == VolumeIdle {
			e.lookups.OnDeleted(key)
			e.generations.setDeleted(key, true)
		}
	}
	e.queueDeletions(now, keys)
	return nil
}

// CancelDeletions undoes the calls of DeleteVolumes so far for those of keys whose generations are not freed yet.
func (e *Engine) CancelDeletions(keys []placement.VolumeKey) {
	for _, key := range keys {
		e.lookups.OnDeletionCanceled(key)
		e.generations.setDeleted(key, false)
		if count := len(e.deletions); count > 0 {
			if e.canceledDeletions == nil {
				e.canceledDeletions = map[placement.VolumeKey]clock.Instant{}
			}
			e.canceledDeletions[key] = e.deletions[count-1].dueAt
		}
	}
}

func (e *Engine) queueDeletions(now clock.Instant, keys []placement.VolumeKey) {
	if len(keys) > 0 {
		e.deletions = append(e.deletions, deletionBatch{keys, now.Add(paxoslease.ComputeRestartWait(e.config.MaxLeaseDuration))})
	}
}

// advanceDeletions handles at most one batch, and returns when the next is due.
func (e *Engine) advanceDeletions(now clock.Instant) clock.Instant {
	if len(e.deletions) == 0 {
		e.canceledDeletions = nil
		return clock.Never
	}
	batch := e.deletions[0]
	if now < batch.dueAt {
		return batch.dueAt
	}
	e.deletions[0], e.deletions = deletionBatch{}, e.deletions[1:]
	var postponed []placement.VolumeKey
	for _, key := range batch.keys {
		switch stored := e.generations.byKey.get(key); {
		case batch.dueAt <= e.canceledDeletions[key]:
		case !stored.Highest.IsSet || e.GetVolumeState(now, key) == VolumeRenewed:
			e.generations.setDeleted(key, false)
		case e.mayFreeGeneration(now, stored):
			e.freeGeneration(key)
		default:
			postponed = append(postponed, key)
		}
	}
	e.queueDeletions(now, postponed)
	return now
}
