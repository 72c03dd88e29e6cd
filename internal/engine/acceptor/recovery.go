package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// ReadRecoveryPage answers a peer's Config.ReadPeer. It changes nothing.
func (e *Engine) ReadRecoveryPage(request wire.RecoveryRequest) wire.RecoveryPage {
	generations, floors := &e.generations, &e.store.volumeFloors
	page := wire.RecoveryPage{Incarnation: e.config.Incarnation, PageCount: uint32(len(floors.pages)), HighestCounter: e.store.highestCounter}
	isDifferent := make([]bool, len(generations.cells))
	for index, requested := range request.Cells {
		// G6: what a member knows in another epoch says nothing about the advances in the reader's.
		if int(requested.Cell) >= len(generations.cells) || requested.Epoch != generations.cells[requested.Cell].Epoch {
			continue
		}
		if e.isRebinding() { // V5: a generation would be listed under its previous cell. The reader asks again.
			continue
		}
		page.Cells = append(page.Cells, requested)
		if request.Digests[index] != generations.cells[requested.Cell].KnownDigest && generations.byKey.countEntries() > 0 {
			isDifferent[requested.Cell] = true
			page.PageCount = max(page.PageCount, uint32(len(generations.byKey.pages)))
			page.ReserveEntries(min(mapPageSize, generations.byKey.countEntries()))
		}
	}
	for key, stored := range generations.byKey.iteratePage(int(request.PageIndex)) {
		if known := stored.GetKnown(generations.cells[stored.cell]); known.IsSet && isDifferent[stored.cell] && !stored.isDeleted {
			page.AppendEntry(wire.RecoveryEntry{Key: key, Cell: stored.cell, Generation: known, Floor: floors.get(key)})
		}
	}
	for key, floor := range floors.iteratePage(int(request.PageIndex)) {
		page.AppendEntry(wire.RecoveryEntry{Key: key, Floor: floor})
	}
	return page
}

// RequestRecovery begins another pass in each cell that has one of members. Status.UnreadPeers shows its progress.
func (e *Engine) RequestRecovery(members []placement.MemberID) {
	for _, pass := range e.recovery.passes {
		if slices.ContainsFunc(members, pass.cell.HasMember) {
			e.recovery.requestReads(pass, 0)
		}
	}
	e.recovery.resetBackoffs()
}

// ObserveRecoveryFailure reports that a Config.ReadPeer has got no page.
func (e *Engine) ObserveRecoveryFailure(now clock.Instant, peer placement.MemberID) {
	e.recovery.observeFailure(now, e.recovery.findPeer(peer))
}

// ObserveRecoveryPage takes the answer to a Config.ReadPeer (G6).
func (e *Engine) ObserveRecoveryPage(now clock.Instant, peer placement.MemberID, page wire.RecoveryPage) {
	passes := map[placement.CellID]*recoveryPass{}
	for _, served := range page.Cells {
		passes[served.Cell] = e.recovery.findPass(served)
	}
	for entry := range page.IterateEntries {
		e.store.raiseVolumeFloor(entry.Key, entry.Floor)
		pass := passes[entry.Cell]
		if pass == nil || !entry.Generation.IsSet {
			continue
		}
		if stored := e.loadGeneration(entry.Key); stored.NeedsRecovery(e.generations.cells[entry.Cell]) {
			// G6: the tokens of generations rise only if a member that knows one has its sources' floors.
			e.store.raiseFloor(page.HighestCounter)
			e.store.raiseFloor(min(entry.Floor, e.store.highestCounter))
			e.addRecoverySource(now, pass, peer, entry, stored)
		}
	}
	// Proposers and peers learn this counter. Unlike the floor, it rejects no propose that is in flight.
	e.store.highestCounter = max(e.store.highestCounter, page.HighestCounter)
	e.recovery.observePage(now, e.recovery.findPeer(peer), page)
}

// addRecoverySource counts peer as knowing the generation of entry, and recovers it once a majority does.
func (e *Engine) addRecoverySource(now clock.Instant, pass *recoveryPass, peer placement.MemberID, entry wire.RecoveryEntry, stored storedGeneration) {
	knowledge, tally := e.generations.cells[entry.Cell], pass.tallies[entry.Key]
	tally.Add(pass.selectMember(peer), entry.Generation)
	tally.Add(pass.selectMember(e.config.ID), stored.GetKnown(knowledge))
	if !stored.Recover(tally, pass.getOldSet(), knowledge) {
		if pass.tallies == nil {
			pass.tallies = map[placement.VolumeKey]paxoslease.RecoveryTally{}
		}
		pass.tallies[entry.Key] = tally
		return
	}
	delete(pass.tallies, entry.Key)
	stored.cell = entry.Cell
	e.store.load(&entry.Key, &e.record)
	e.saveGeneration(now, entry.Key, stored)
}
