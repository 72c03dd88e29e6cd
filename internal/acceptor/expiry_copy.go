package acceptor

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/placement"
)

// VacantBatch is the part of a batch of the expiry log that a peer copies: the volumes without a later acceptance.
type VacantBatch struct {
	Server string
	Cell   placement.CellID
	// SilentFor is the time since the last request of Server before the expiry, and VacantFor that since the expiry.
	SilentFor, VacantFor time.Duration
	Keys                 []placement.VolumeKey
}

// ExportVacancies returns the batches of cells, which must be sorted, from startIndex on. It does a bounded amount
// of work. nextIndex is the startIndex of the next call, or 0 at the end of the log.
func (e *Engine) ExportVacancies(now clock.Instant, cells []placement.CellID, startIndex uint32) (batches []VacantBatch, nextIndex uint32) {
	log := &e.store.expiryLog
	readCount := 0
	for index := startIndex; index < uint32(len(log.batches.Values)); index++ {
		if readCount >= maxExpiryBatchSize {
			return batches, index
		}
		readCount++
		batch := log.batches.Values[index]
		if batch == nil || batch.vacantCount == 0 {
			continue
		}
		if _, isRequested := slices.BinarySearch(cells, batch.source.cell); !isRequested {
			continue
		}
		readCount += len(batch.keys)
		batches = append(batches, VacantBatch{
			Server: batch.source.server, Cell: batch.source.cell, SilentFor: now.Sub(batch.heardAt), VacantFor: now.Sub(batch.expiredAt),
			Keys: slices.DeleteFunc(slices.Clone(batch.keys), func(key placement.VolumeKey) bool { return log.findBatch(key) != batch }),
		})
	}
	return batches, 0
}

// BeginVacancyImport must precede the peers' exports, so that ImportVacancies can omit the volumes released since.
func (e *Engine) BeginVacancyImport() {
	e.store.expiryLog.released = map[placement.VolumeKey]bool{}
}

// EndVacancyImport frees the state of BeginVacancyImport.
func (e *Engine) EndVacancyImport() { e.store.expiryLog.released = nil }

// ImportVacancies logs the volumes of batch with their original time of expiry, except those that this acceptor
// has logged itself, knows as held, or has seen released during the import.
func (e *Engine) ImportVacancies(now clock.Instant, batch VacantBatch) {
	log := &e.store.expiryLog
	for index, key := range batch.Keys {
		stored, _ := e.store.table.find(&batch.Keys[index])
		isHeld := stored != nil && e.store.getGroup(stored) != nil
		if !isHeld && !log.released[key] && log.findBatch(key) == nil {
			log.addKey(expirySource{batch.Server, batch.Cell}, now.Add(-batch.SilentFor), now.Add(-batch.VacantFor), key)
		}
	}
}
