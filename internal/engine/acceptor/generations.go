package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// maxIdleGenerations is by how many the generations may outnumber the records before some are freed.
	maxIdleGenerations = 1 << 20
	// evictionProbeCount is the number of generations that each insertion then tries to free.
	evictionProbeCount = 16
)

type storedGeneration struct {
	paxoslease.GenerationRecord
	// keepUntil is when every delayed renewal with a lower generation has expired (R8).
	keepUntil clock.Instant
	// token and cell are those of the last renewal with a generation.
	token uint64
	cell  placement.CellID
}

// generationTable holds the generations of the volumes that use them (G2). They outlive the records.
type generationTable struct {
	byKey map[placement.VolumeKey]storedGeneration
	// epochs is indexed by cell, and describes clusterMap.
	epochs     []paxoslease.EpochRange
	clusterMap *placement.Map
	// forgottenKeys holds the volumes whose generation a cell change has made unknown. awaitsGenerations removes them.
	forgottenKeys []placement.VolumeKey
	// importVersion is the map version of the last ImportGenerations, or 0.
	importVersion uint64
	releases      generationReleaseLog
}

func (t *generationTable) configure(id placement.MemberID, next *placement.Map) {
	hasForgotten := false
	for index, cell := range next.Cells {
		if index == len(t.epochs) {
			t.epochs = append(t.epochs, paxoslease.EpochRange{First: cell.Epoch, Last: cell.Epoch})
		} else if cell.Epoch != t.epochs[index].Last {
			previousMembers := t.clusterMap.Cells[index].Members
			hasCompletedChange := next.History.ChangeVersion > t.clusterMap.Version && !next.History.IsChangeAborted
			t.epochs[index].Extend(paxoslease.CellChange{
				Epoch:          cell.Epoch,
				IsConsecutive:  cell.Epoch == t.clusterMap.Version+1,
				HasSameMembers: slices.Equal(cell.Members, previousMembers) && !hasCompletedChange,
				WasMember:      slices.Contains(previousMembers, id),
				IsSmaller:      len(cell.Members) < len(previousMembers),
			})
			hasForgotten = hasForgotten || t.epochs[index].First == cell.Epoch && cell.HasMember(id)
		}
	}
	t.clusterMap = next
	if !hasForgotten {
		return
	}
	t.forgottenKeys = nil
	for key, stored := range t.byKey {
		if t.isForgotten(stored) && next.Cells[stored.cell].HasMember(id) {
			t.forgottenKeys = append(t.forgottenKeys, key)
		}
	}
}

// isForgotten reports whether stored has a generation that is unknown in the current configuration of its cell.
func (t *generationTable) isForgotten(stored storedGeneration) bool {
	epochs := t.epochs[stored.cell]
	return stored.GetKnown(epochs, epochs.Last) != stored.Highest
}

// awaitsGenerations reports whether a term with a live record has yet to restore a generation that a cell change has made unknown (G2).
func (e *Engine) awaitsGenerations(now clock.Instant) bool {
	t := &e.generations
	var record cursor
	for ; len(t.forgottenKeys) > 0; t.forgottenKeys = t.forgottenKeys[1:] {
		key := &t.forgottenKeys[0]
		if stored := t.byKey[*key]; t.isForgotten(stored) {
			if e.store.load(key, &record); record.IsLive(now) && record.Accepted.Counter == stored.token {
				return true
			}
		}
	}
	t.forgottenKeys = nil
	return false
}

// evictIdle frees some generations of volumes without a record, if they outnumber the records by more than maxIdleCount.
func (t *generationTable) evictIdle(now clock.Instant, records *table, maxIdleCount int) {
	if t.isImporting() {
		return // G6: an import could set a lower generation than the freed one.
	}
	probeCount := 0
	for key, stored := range t.byKey {
		if len(t.byKey) <= records.count+maxIdleCount || probeCount == evictionProbeCount {
			return
		}
		probeCount++
		if record, _ := records.find(&key); record == nil && now >= stored.keepUntil {
			delete(t.byKey, key)
		}
	}
}

// refuseIfStale refuses a prepare or a propose whose generation is too low, and reports whether it did (G3).
func (e *Engine) refuseIfStale(now clock.Instant, request *wire.Entry) bool {
	if request.Kind != wire.KindPrepare && request.Kind != wire.KindPropose {
		return false
	}
	if !e.generations.byKey[request.Key].Refuses(request.Generation, request.Flags.Has(wire.FlagForced)) {
		e.staleCandidates.remove(request.Key, e.sender.name)
		return false
	}
	e.staleCandidates.add(request.Key, StaleCandidate{Server: e.sender.name, Generation: request.Generation, RefusedAt: now})
	e.refuse(request, wire.RefusalStaleGeneration)
	return true
}

// describeHighestGeneration tells a forced prepare which token it must exceed (G5).
func (e *Engine) describeHighestGeneration(request, answer *wire.Entry) {
	if request.Flags.Has(wire.FlagForced) {
		answer.Generation = e.generations.byKey[request.Key].Highest
	}
}

// acceptGeneration applies G2 to a request that the loaded record has accepted, and completes answer.
func (e *Engine) acceptGeneration(now clock.Instant, request, answer *wire.Entry) {
	if !request.Generation.IsSet {
		return
	}
	t := &e.generations
	stored := t.byKey[request.Key]
	if stored.ObserveAcceptance(request.Generation, t.getRenewalEpoch(request), request.Kind == wire.KindRenew) {
		stored.token, stored.cell = request.Counter, request.Cell
		e.saveGeneration(now, request.Key, stored)
	}
	answer.Generation = stored.GetKnown(t.epochs[request.Cell], request.Epoch)
	answer.Cell = request.Cell
	answer.Epoch = request.Epoch
}

// saveGeneration stores the generation of the loaded record's volume.
func (e *Engine) saveGeneration(now clock.Instant, key placement.VolumeKey, stored storedGeneration) {
	t := &e.generations
	if t.byKey == nil {
		t.byKey = map[placement.VolumeKey]storedGeneration{}
	}
	stored.keepUntil = now.Add(paxoslease.ComputeRestartWait(e.config.MaxLeaseDuration))
	t.byKey[key] = stored
	t.evictIdle(now, &e.store.table, maxIdleGenerations)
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
			w.offer = offerNone
			e.promiser.lane.Mark(t.getSession(id).peer, uint32(id))
		}
	}
}
