package acceptor

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// VacantBatch is the part of a batch of the expiry log that a peer copies: the volumes without a later renewal.
type VacantBatch struct {
	Server string
	Cell   placement.CellID
	// SilentFor is the time since the last request of Server before the expiry, and VacantFor that since the expiry.
	SilentFor, VacantFor time.Duration
	Terms                []wire.Term
	// IsHandover is set if Terms were released in a handover, and have not expired.
	IsHandover bool
}

// GetWeight returns the encoded size of b in units of one term.
func (b VacantBatch) GetWeight() int { return len(b.Terms) + 2 + len(b.Server)/64 }

// ExportVacancies returns batches of cells, which must be sorted, from startIndex on, up to a total weight of about maxWeight.
// It does a bounded amount of work. nextIndex is the startIndex of the next call, or 0 at the end of the log.
func (e *Engine) ExportVacancies(now clock.Instant, cells []placement.CellID, startIndex uint32, maxWeight int) (batches []VacantBatch, nextIndex uint32) {
	startBatchIndex, remainingWeight := startIndex/maxExpiryBatchSize, maxWeight
	nextBatchIndex := e.store.expiryLog.visitBatches(startBatchIndex, func(batch *expiryBatch) (readCount int) {
		if _, isRequested := slices.BinarySearch(cells, batch.source.cell); !isRequested || batch.vacantCount == 0 {
			return 0
		}
		exported := VacantBatch{
			Server: batch.source.server, Cell: batch.source.cell, SilentFor: now.Sub(batch.heardAt), VacantFor: now.Sub(batch.expiredAt),
			IsHandover: batch.source.isHandover,
		}
		index := 0
		if batch.index == startBatchIndex {
			index = int(startIndex % maxExpiryBatchSize)
		}
		for ; index < len(batch.entries) && len(exported.Terms) < remainingWeight; index++ {
			if entry := &batch.entries[index]; entry.isVacant() {
				exported.Terms = append(exported.Terms, entry.Term)
			}
		}
		if len(exported.Terms) > 0 {
			batches = append(batches, exported)
			remainingWeight -= exported.GetWeight()
		}
		if index < len(batch.entries) {
			nextIndex = batch.index*maxExpiryBatchSize + uint32(index)
			return maxExpiryBatchSize // This ends the visit.
		}
		return len(batch.entries)
	})
	return batches, cmp.Or(nextIndex, nextBatchIndex*maxExpiryBatchSize)
}

// BeginVacancyImport must precede the peers' exports, so that ImportVacancies can omit the volumes released since.
// Imports may overlap.
func (e *Engine) BeginVacancyImport() {
	log := &e.store.expiryLog
	if log.importCount++; log.importCount == 1 {
		log.released = map[placement.VolumeKey]bool{}
	}
}

// EndVacancyImport frees the state of BeginVacancyImport.
func (e *Engine) EndVacancyImport() {
	log := &e.store.expiryLog
	if log.importCount--; log.importCount == 0 {
		log.released = nil
	}
}

// ImportVacancies logs the volumes of batch with their original time of expiry, except those that this acceptor
// has logged itself, knows as held, or has seen released during the import.
func (e *Engine) ImportVacancies(now clock.Instant, batch VacantBatch) {
	e.importBatch(now, batch, false)
}

// RepairVacancies is ImportVacancies for terms that a majority reports. Those also replace the vacancy after an earlier term.
func (e *Engine) RepairVacancies(now clock.Instant, batch VacantBatch) {
	e.importBatch(now, batch, true)
}

func (e *Engine) importBatch(now clock.Instant, batch VacantBatch, replacesVacancy bool) {
	log := &e.store.expiryLog
	for _, term := range batch.Terms {
		stored, _ := e.store.table.find(&term.Key)
		isHeld := stored.hasRenewal() || e.GetExpiryEvidence(term)&wire.EvidenceTermLive != 0
		_, last := log.findLastEntry(term.Key)
		isLogged := last != nil && ((last.mayBeVacant() && !replacesVacancy) || last.Token >= term.Token)
		if !isHeld && !isLogged && !log.released[term.Key] {
			log.addEntry(expirySource{batch.Server, batch.Cell, batch.IsHandover}, now.Add(-batch.SilentFor), now.Add(-batch.VacantFor), term, agreementUnconfirmed)
		}
	}
}
