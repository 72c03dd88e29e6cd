package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/slab"
)

const (
	// maxIdleGenerations is by how many the generations may outnumber the records before some are freed.
	maxIdleGenerations = 1 << 20
	// evictionProbeCount is the number of generations that each insertion then tries to free.
	evictionProbeCount = 16
	// digestSeed is the same at all acceptors.
	digestSeed = 0x6a09e667f3bcc908
)

type storedGeneration struct {
	paxoslease.GenerationRecord
	// keepUntil is when every delayed renewal with a lower generation has expired (R8).
	keepUntil clock.Instant
	cell      placement.CellID
	// isDeleted is set while a deletion is pending. Recovery pages then omit the generation, because their reader may never learn of the deletion.
	isDeleted bool
}

// generationTable holds the generations of the volumes that use them (G2). They outlive the records.
type generationTable struct {
	byKey pagedMap[storedGeneration]
	// cells is indexed by cell, and describes clusterMap.
	cells      []paxoslease.CellKnowledge
	clusterMap *placement.Map
	// evictionPosition is the last position in byKey that evictIdleGenerations has tried.
	evictionPosition uint32
	// unsweptPageCount is the number of leading pages of byKey that freeGenerationsOfOtherCells has yet to read.
	unsweptPageCount int
}

func (t *generationTable) configure(id placement.MemberID, next *placement.Map) {
	describeChange := func(from, to []placement.MemberID) paxoslease.SetChange {
		return paxoslease.SetChange{WasMember: slices.Contains(from, id), IsSmaller: len(to) < len(from)}
	}
	for index, cell := range next.Cells {
		if index == len(t.cells) {
			t.cells = append(t.cells, paxoslease.CellKnowledge{Epoch: cell.Epoch, MinProvenance: paxoslease.UnknownProvenance + 1})
		} else if cell.Epoch != t.cells[index].Epoch {
			previous := &t.clusterMap.Cells[index]
			if previous.HasMember(id) && !cell.HasMember(id) {
				t.unsweptPageCount = len(t.byKey.pages)
			}
			t.cells[index].Apply(paxoslease.CellChange{
				Epoch:          cell.Epoch,
				IsConsecutive:  cell.Epoch == t.clusterMap.Version+1 || cell.PreviousEpoch == previous.Epoch,
				WasJoint:       previous.IsJoint(),
				HasSameMembers: slices.Equal(cell.Members, previous.Members),
				SetChange:      describeChange(previous.Members, cell.Members),
			})
		}
		t.cells[index].ForgetsRenewals = slices.Contains(cell.NextMembers, id) && describeChange(cell.Members, cell.NextMembers).ForgetsRenewals()
	}
	t.clusterMap = next
}

// set keeps the digests of the cells current.
func (t *generationTable) set(key placement.VolumeKey, stored storedGeneration) {
	previous, keyHash := t.byKey.get(key), slab.HashKey(digestSeed, (*[12]byte)(&key))
	t.cells[previous.cell].AddToDigests(previous.GenerationRecord, -keyHash)
	t.cells[stored.cell].AddToDigests(stored.GenerationRecord, keyHash)
	t.byKey.set(key, stored)
}

func (t *generationTable) setDeleted(key placement.VolumeKey, isDeleted bool) {
	if stored := t.byKey.get(key); stored.Highest.IsSet {
		stored.isDeleted = isDeleted
		t.byKey.set(key, stored)
	}
}

func (t *generationTable) remove(key placement.VolumeKey) {
	t.set(key, storedGeneration{})
	t.byKey.remove(key)
}

// evictIdleGenerations frees some generations of volumes without a record, if they outnumber the records by more than maxIdleCount.
func (e *Engine) evictIdleGenerations(now clock.Instant, maxIdleCount int) {
	t, records := &e.generations, &e.store.table
	for range evictionProbeCount {
		if t.byKey.countEntries() <= records.count+maxIdleCount {
			return
		}
		t.evictionPosition = (t.evictionPosition + 1) % t.byKey.countPositions()
		if entry := t.byKey.getEntry(t.evictionPosition); entry.isUsed && e.mayFreeGeneration(now, entry.value) {
			if record, _ := records.find(&entry.key); record == nil {
				e.freeGeneration(entry.key)
			}
		}
	}
}

// freeGenerationsOfOtherCells reads at most one page, and returns when the next is due. Only members learn of a deletion, so a
// former member that returned would apply the generation to a new volume with the same ID. It accepts no delayed renewal (C2),
// and then equals an acceptor that has never been a member.
func (e *Engine) freeGenerationsOfOtherCells(now clock.Instant) clock.Instant {
	t := &e.generations
	if t.unsweptPageCount == 0 {
		return clock.Never
	}
	t.unsweptPageCount--
	for key, stored := range t.byKey.iteratePage(t.unsweptPageCount) {
		if !e.voter.getCell(stored.cell).isMember {
			t.remove(key)
		}
	}
	return now
}

// mayFreeGeneration reports whether no delayed renewal (R8) or recovery page (G6) can set a lower generation than stored.
func (e *Engine) mayFreeGeneration(now clock.Instant, stored storedGeneration) bool {
	return now >= stored.keepUntil && e.recovery.findOldestRequest() >= stored.keepUntil
}

// freeGeneration has the effect of a restart on the generation of key, which must satisfy mayFreeGeneration.
func (e *Engine) freeGeneration(key placement.VolumeKey) {
	cell := e.loadGeneration(key).cell
	if pass := e.recovery.findPass(wire.CellEpoch{Cell: cell, Epoch: e.voter.getCell(cell).epoch}); pass != nil {
		delete(pass.tallies, key)
	}
	e.generations.remove(key)
}

// refuseIfStale refuses a prepare or a propose whose generation is too low, and reports whether it did (G3).
func (e *Engine) refuseIfStale(now clock.Instant, request *wire.Entry) bool {
	if request.Kind != wire.KindPrepare && request.Kind != wire.KindPropose {
		return false
	}
	if !e.generations.byKey.get(request.Key).Refuses(request.Generation, request.Flags.Has(wire.FlagForced)) {
		e.staleCandidates.remove(request.Key, e.sender.name)
		return false
	}
	// A renewal with a new generation can overtake the earlier requests of its own term.
	ballot := paxoslease.Ballot{Counter: request.Counter, Owner: e.sender.owner}
	if e.store.load(&request.Key, &e.record); !e.record.Accepted.Covers(ballot) && !e.record.IsReleased(ballot, now) {
		e.staleCandidates.add(request.Key, StaleCandidate{Server: e.sender.name, Generation: request.Generation, RefusedAt: now})
	}
	e.refuse(request, wire.RefusalStaleGeneration)
	return true
}

// describeHighestGeneration tells a forced prepare which token it must exceed (G5).
func (e *Engine) describeHighestGeneration(request, answer *wire.Entry) {
	if request.Flags.Has(wire.FlagForced) {
		answer.Generation = e.generations.byKey.get(request.Key).Highest
	}
}

// acceptGeneration applies G2 to a request that the loaded record has accepted, and completes answer.
func (e *Engine) acceptGeneration(now clock.Instant, request, answer *wire.Entry) {
	if !request.Generation.IsSet {
		return
	}
	stored, knowledge := e.loadGeneration(request.Key), e.generations.cells[request.Cell]
	if stored.ObserveAcceptance(request.Generation, knowledge, request.Kind == wire.KindRenew) {
		stored.cell = request.Cell
		e.saveGeneration(now, request.Key, stored)
		// G6: the last pass may precede the volume's first renewal, which the other members are receiving too.
		if stored.NeedsRecovery(knowledge) {
			e.recovery.requestReads(e.recovery.findPass(wire.CellEpoch{Cell: request.Cell, Epoch: knowledge.Epoch}), now.Add(minRecoveryBackoff))
		}
	}
	answer.Generation = stored.GetKnown(knowledge)
	answer.Cell = request.Cell
	answer.Epoch = request.Epoch
}

// saveGeneration stores the generation of the loaded record's volume.
func (e *Engine) saveGeneration(now clock.Instant, key placement.VolumeKey, stored storedGeneration) {
	stored.keepUntil = now.Add(paxoslease.ComputeRestartWait(e.config.MaxLeaseDuration))
	e.generations.set(key, stored)
	e.evictIdleGenerations(now, maxIdleGenerations)
	e.refuseStaleWaiters(now, key, stored.GenerationRecord)
}

// waiterKey identifies a waiter by its record and its session's index.
type waiterKey struct {
	record  recordID
	session uint32
}

// setCandidate stores what request states about the replica of the waiter with id.
func (t *waiterTable) setCandidate(id waiterID, request *wire.Entry) {
	w := t.get(id)
	t.forgetCandidate(w)
	if !request.Generation.IsSet && !request.Flags.Has(wire.FlagForced) {
		return
	}
	if t.candidates == nil {
		t.candidates = map[waiterKey]paxoslease.Candidate{}
	}
	t.candidates[waiterKey{w.record, w.session}] = paxoslease.Candidate{Generation: request.Generation, IsForced: request.Flags.Has(wire.FlagForced)}
}

func (t *waiterTable) forgetCandidate(w *waiter) {
	delete(t.candidates, waiterKey{w.record, w.session})
}

// refuseStaleWaiters tells the waiters of the loaded record whose prepares known refuses. They then delay nobody
// and are no standbys (G3).
func (e *Engine) refuseStaleWaiters(now clock.Instant, key placement.VolumeKey, known paxoslease.GenerationRecord) {
	t := &e.waiters
	for _, id := range t.list(e.record.slot) {
		w := t.get(id)
		candidate := t.candidates[waiterKey{w.record, w.session}]
		if w.kind != waiterBlocked && known.Refuses(candidate.Generation, candidate.IsForced) {
			e.staleCandidates.add(key, StaleCandidate{Server: t.getSession(id).name, Generation: candidate.Generation, RefusedAt: now})
			w.kind = waiterStale
			w.flags &^= flagTry // The push must report the generation, not a holder.
			w.offer = offerNone
			e.promiser.sendQueue.Mark(t.getSession(id).peer, uint32(id))
		}
	}
}
