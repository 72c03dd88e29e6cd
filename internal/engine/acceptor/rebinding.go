package acceptor

import "github.com/jinhae-cloud/volease/internal/membership/placement"

// adoptCells applies the new configurations of next to the generations (G2), and gives the generations and the waiters of
// rebound volumes to their new cells (V5). Records belong to volumes, and need no change.
func (e *Engine) adoptCells(next *placement.Map) {
	t, previous := &e.generations, e.generations.clusterMap
	if previous == nil {
		t.configure(e.config.ID, next)
		return
	}
	rebindings := placement.ListRebindings(previous, next)
	generations, isKnown := make([]storedGeneration, len(rebindings)), make([]bool, len(rebindings))
	for index, rebinding := range rebindings {
		e.rebindWaiters(rebinding)
		if stored := t.byKey.get(rebinding.Key); stored.Highest.IsSet {
			generations[index] = stored
			isKnown[index] = stored.GetKnown(t.cells[stored.cell]).IsSet && isConsecutive(previous, next, rebinding)
			t.set(rebinding.Key, storedGeneration{}) // It leaves the digests while they are those of previous.
		}
	}
	t.configure(e.config.ID, next)
	for index, rebinding := range rebindings {
		if stored := generations[index]; stored.Highest.IsSet {
			stored.cell = rebinding.To
			stored.Rebind(t.cells[rebinding.To], isKnown[index])
			t.set(rebinding.Key, stored)
			if !next.Cells[rebinding.To].HasMember(e.config.ID) {
				t.unsweptPageCount = len(t.byKey.pages)
			}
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
