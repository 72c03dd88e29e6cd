package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// maxRebindingsPerIteration takes a few milliseconds.
const maxRebindingsPerIteration = 1024

// mapChange is a step between two maps whose rebindings are being applied. It holds all that their results depend on, so each
// has the same result at any later time. Records belong to volumes, and need no change.
type mapChange struct {
	previous, next *placement.Map
	// previousCells is generationTable.cells under previous.
	previousCells []paxoslease.CellKnowledge
	rebindings    []placement.Rebinding
	// isApplied is indexed like rebindings, and is true below nextIndex.
	isApplied []bool
	nextIndex int
}

// adoptCells applies the new configurations of next to the generations (G2), and begins to give the generations and the
// waiters of rebound volumes to their new cells (V5).
func (e *Engine) adoptCells(next *placement.Map) {
	t := &e.generations
	if t.clusterMap != nil && t.clusterMap != next {
		if rebindings := placement.ListRebindings(t.clusterMap, next); len(rebindings) > 0 {
			e.mapChanges = append(e.mapChanges, &mapChange{
				previous: t.clusterMap, next: next, previousCells: slices.Clone(t.cells), rebindings: rebindings, isApplied: make([]bool, len(rebindings)),
			})
		}
	}
	t.configure(e.config.ID, next)
	e.advanceRebindings()
}

// isRebinding reports whether a generation or a waiter may still name its previous cell.
func (e *Engine) isRebinding() bool { return len(e.mapChanges) > 0 }

func (e *Engine) advanceRebindings() {
	for count := 0; count < maxRebindingsPerIteration && e.isRebinding(); count++ {
		change := e.mapChanges[0]
		e.applyRebinding(change, change.nextIndex)
		if change.nextIndex++; change.nextIndex == len(change.rebindings) {
			e.mapChanges = slices.Delete(e.mapChanges, 0, 1)
		}
	}
}

// loadGeneration returns the generation of key in its current cell. It must precede each change of that generation.
func (e *Engine) loadGeneration(key placement.VolumeKey) storedGeneration {
	for _, change := range e.mapChanges {
		if index, found := placement.SearchRebindings(change.rebindings, key); found {
			e.applyRebinding(change, index)
		}
	}
	return e.generations.byKey.get(key)
}

func (e *Engine) applyRebinding(change *mapChange, index int) {
	if change.isApplied[index] {
		return
	}
	change.isApplied[index] = true
	previous, next, rebinding := change.previous, change.next, change.rebindings[index]
	e.rebindWaiters(rebinding)
	if stored := e.generations.byKey.get(rebinding.Key); stored.Highest.IsSet {
		isKnown := stored.GetKnown(change.previousCells[stored.cell]).IsSet && isConsecutive(previous, next, rebinding)
		stored.cell = rebinding.To
		stored.Rebind(next.Cells[rebinding.To].Epoch, isKnown)
		e.generations.set(rebinding.Key, stored)
		if !next.Cells[rebinding.To].HasMember(e.config.ID) {
			e.generations.unsweptPageCount = len(e.generations.byKey.pages)
		}
	}
}

// isConsecutive reports whether the volume of rebinding had no configuration between those in previous and in next.
func isConsecutive(previous, next *placement.Map, rebinding placement.Rebinding) bool {
	from := &next.Cells[rebinding.From]
	return from.PreviousEpoch == previous.Cells[rebinding.From].Epoch && from.Epoch == next.Cells[rebinding.To].Epoch
}

// rebindWaiters keeps the standbys of a volume when the acceptor later leaves its previous cell.
func (e *Engine) rebindWaiters(rebinding placement.Rebinding) {
	if record, _ := e.store.table.find(&rebinding.Key); record != nil {
		for _, id := range e.waiters.list(record) {
			e.waiters.get(id).cell = rebinding.To
		}
	}
}
