package acceptor

import (
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// ExportGenerations returns the known generations of the joint cells whose old set has this acceptor (G6).
// It fails unless the acceptor enforces the map with version.
func (e *Engine) ExportGenerations(version uint64) ([]wire.VolumeGeneration, error) {
	if err := e.checkMapVersion(version); err != nil {
		return nil, err
	}
	t := &e.generations
	exported := make([]wire.VolumeGeneration, 0, len(t.byKey))
	for key, stored := range t.byKey {
		if cell := &t.clusterMap.Cells[stored.cell]; cell.IsJoint() && slices.Contains(cell.Members, e.config.ID) && !t.isForgotten(stored) {
			exported = append(exported, wire.VolumeGeneration{Key: key, Cell: stored.cell, Generation: stored.Highest})
		}
	}
	return exported, nil
}

// ImportGenerations makes generations, and those of later renewals in joint cells, known in the version that follows
// version (G6). The first call of an incarnation must follow the barrier, and precede the exports that later calls pass on.
func (e *Engine) ImportGenerations(now clock.Instant, incarnation, version uint64, generations []wire.VolumeGeneration) error {
	if err := e.checkMapVersion(version); err != nil {
		return err
	}
	// G6: an advance that an earlier incarnation has accepted can complete until the restart wait ends, and so after an export.
	if incarnation != e.config.Incarnation || e.voter.gate.ComputeWaitLeft(now) > 0 {
		return fmt.Errorf("incarnation %d has ended or is in its restart wait", incarnation)
	}
	t := &e.generations
	t.importVersion = version
	for _, imported := range generations {
		if int(imported.Cell) >= len(t.clusterMap.Cells) || !slices.Contains(t.clusterMap.Cells[imported.Cell].NextMembers, e.config.ID) {
			return fmt.Errorf("the acceptor is not in the new member set of cell %d", imported.Cell)
		}
		e.importGeneration(now, imported, version+1)
	}
	return nil
}

// ImportJointGenerations makes generations known in the joint cells of version that this acceptor is joining, and in
// no later configuration (G6). It ignores those of other cells. version must have been the newest after incarnation started.
func (e *Engine) ImportJointGenerations(now clock.Instant, incarnation, version uint64, generations []wire.VolumeGeneration) error {
	if err := e.checkMapVersion(version); err != nil {
		return err
	}
	if incarnation != e.config.Incarnation {
		return fmt.Errorf("incarnation %d has ended", incarnation)
	}
	cells := e.generations.clusterMap.Cells
	for _, imported := range generations {
		if int(imported.Cell) < len(cells) && cells[imported.Cell].IsJoining(e.config.ID) {
			e.importGeneration(now, imported, cells[imported.Cell].Epoch)
		}
	}
	return nil
}

// importGeneration has the effect of a renewal that names epoch.
func (e *Engine) importGeneration(now clock.Instant, imported wire.VolumeGeneration, epoch uint64) {
	stored := e.generations.byKey[imported.Key]
	if stored.ObserveAcceptance(imported.Generation, epoch, true) {
		stored.cell = imported.Cell
		e.store.load(&imported.Key, &e.record)
		e.saveGeneration(now, imported.Key, stored)
	}
}

func (e *Engine) checkMapVersion(version uint64) error {
	if version != e.mapVersion {
		return fmt.Errorf("the acceptor has map version %d, expected %d", e.mapVersion, version)
	}
	return nil
}

func (t *generationTable) isImporting() bool {
	return t.clusterMap != nil && t.importVersion == t.clusterMap.Version
}

// getRenewalEpoch returns the newest configuration in which the generation of an accepted renewal is known (G2, G6).
func (t *generationTable) getRenewalEpoch(request *wire.Entry) uint64 {
	if t.isImporting() && t.clusterMap.Cells[request.Cell].IsJoint() {
		return t.importVersion + 1
	}
	return request.Epoch
}
