package acceptor

import (
	"math/bits"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// VacancyTally selects, from the exports of peers, the volumes that an acceptor imports. No single peer's log is
// right: one that was cut off has missed acceptances and releases.
type VacancyTally struct {
	sources map[placement.CellID][]placement.MemberID
	// reporters has one bit for each element of the sources of a volume's cell.
	reporters map[wire.Term]uint8
	// batches has each key of reporters once, as its first reporter described it.
	batches    []VacantBatch
	isComplete map[placement.MemberID]bool
	isRepair   bool
}

// NewVacancyTally returns an empty tally. sources has the peers that are asked about each cell.
func NewVacancyTally(sources map[placement.CellID][]placement.MemberID) *VacancyTally {
	return &VacancyTally{sources: sources, reporters: map[wire.Term]uint8{}, isComplete: map[placement.MemberID]bool{}}
}

// NewRepairTally is NewVacancyTally for a member that has lost no log. It selects only the terms that a majority
// of the cell, which consists of the sources and that member, reports with the same token.
func NewRepairTally(sources map[placement.CellID][]placement.MemberID) *VacancyTally {
	tally := NewVacancyTally(sources)
	tally.isRepair = true
	return tally
}

func (t *VacancyTally) getTallyKey(term wire.Term) wire.Term {
	if t.isRepair {
		return term
	}
	return wire.Term{Key: term.Key}
}

// AddBatch counts a batch that peer has exported.
func (t *VacancyTally) AddBatch(peer placement.MemberID, batch VacantBatch) {
	peerIndex := slices.Index(t.sources[batch.Cell], peer)
	if peerIndex < 0 {
		return
	}
	var newTerms []wire.Term
	for _, term := range batch.Terms {
		if t.reporters[t.getTallyKey(term)] == 0 {
			if len(t.reporters) >= maxLoggedKeys {
				continue
			}
			newTerms = append(newTerms, term)
		}
		t.reporters[t.getTallyKey(term)] |= 1 << peerIndex
	}
	if batch.Terms = newTerms; len(newTerms) > 0 {
		t.batches = append(t.batches, batch)
	}
}

// MarkComplete notes that all batches of peer have been added.
func (t *VacancyTally) MarkComplete(peer placement.MemberID) { t.isComplete[peer] = true }

// CountCompleteSources returns the number of sources of cell that are complete.
func (t *VacancyTally) CountCompleteSources(cell placement.CellID) (count int) {
	for _, peer := range t.sources[cell] {
		if t.isComplete[peer] {
			count++
		}
	}
	return count
}

// SelectBatches returns the volumes whose reporters number at least half of the complete sources. That is a majority
// of a cell's members, if a restarted acceptor counts as a reporter: its lost log may have been part of that majority.
// NewRepairTally describes the rule of a repair.
func (t *VacancyTally) SelectBatches() []VacantBatch {
	for index := range t.batches {
		batch := &t.batches[index]
		sourceCount := t.CountCompleteSources(batch.Cell)
		batch.Terms = slices.DeleteFunc(batch.Terms, func(term wire.Term) bool {
			reporterCount := bits.OnesCount8(t.reporters[t.getTallyKey(term)])
			if t.isRepair {
				return 2*reporterCount <= len(t.sources[batch.Cell])+1
			}
			return sourceCount == 0 || 2*reporterCount < sourceCount
		})
	}
	t.batches = slices.DeleteFunc(t.batches, func(batch VacantBatch) bool { return len(batch.Terms) == 0 })
	return t.batches
}
