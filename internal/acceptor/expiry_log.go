package acceptor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/slab"
	"github.com/jinhae-cloud/volease/internal/timer"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// At maxLoggedKeys or maxExpiryBatches, further expirations are only counted.
	maxLoggedKeys    = 1 << 21
	maxExpiryBatches = 1 << 17
	// A batch takes up to maxExpiryBatchSize keys within expiryBatchInterval. One Advance removes one batch.
	maxExpiryBatchSize  = 1024
	expiryBatchInterval = time.Second
)

// expiryBatch holds leases of one server in one cell that expired at about the same time.
type expiryBatch struct {
	source             expirySource
	index              uint32
	heardAt, expiredAt clock.Instant
	// vacantCount is how many of the expiredCount volumes have had no acceptance since. At 0, keys is freed.
	expiredCount, vacantCount int
	keys                      []placement.VolumeKey
	removalTimer              timer.Timer[*expiryBatch]
	// isFromEarlierMembership is set once the acceptor has left the cell. The batch is then exported, but not counted.
	isFromEarlierMembership bool
}

type expirySource struct {
	server string
	cell   placement.CellID
}

// expiryLog remembers the leases that ended without a deliberate release, also after their records are freed.
// It serves monitoring only: no vote depends on it, and the renewal of a group does not touch it.
type expiryLog struct {
	retention time.Duration
	batches   slab.Handles[expiryBatch]
	latest    map[expirySource]*expiryBatch
	// vacant maps each volume without a later acceptance to the index of its batch.
	vacant       map[placement.VolumeKey]uint32
	removals     timer.Heap[*expiryBatch]
	keyCount     int
	droppedCount uint64
	// released has the volumes that were deliberately released during an import, and is otherwise nil.
	released map[placement.VolumeKey]bool
}

// add logs that the lease of key, whose record is in g, has expired.
func (l *expiryLog) add(now clock.Instant, g *group, key placement.VolumeKey) {
	if l.retention != 0 && !g.isFromEarlierMembership() {
		// The acceptance that put the record into g has removed any earlier entry of key.
		l.addKey(expirySource{g.session.name, g.cell}, g.session.heardAt, now, key)
	}
}

// addKey logs key, which must not be vacant.
func (l *expiryLog) addKey(source expirySource, heardAt, expiredAt clock.Instant, key placement.VolumeKey) {
	if l.keyCount >= maxLoggedKeys || l.batches.Len() >= maxExpiryBatches {
		l.droppedCount++
		return
	}
	if l.vacant == nil {
		l.vacant = map[placement.VolumeKey]uint32{}
	}
	batch := l.findOrAddBatch(source, heardAt, expiredAt)
	batch.keys = append(batch.keys, key)
	batch.expiredCount++
	batch.vacantCount++
	l.keyCount++
	l.vacant[key] = batch.index
}

func (l *expiryLog) findOrAddBatch(source expirySource, heardAt, expiredAt clock.Instant) *expiryBatch {
	batch := l.latest[source]
	if batch != nil && !batch.isFromEarlierMembership && len(batch.keys) < maxExpiryBatchSize && expiredAt.Sub(batch.expiredAt).Abs() < expiryBatchInterval {
		return batch
	}
	if l.latest == nil {
		l.latest = map[expirySource]*expiryBatch{}
	}
	batch = &expiryBatch{source: source, heardAt: heardAt, expiredAt: expiredAt}
	batch.index = l.batches.Add(batch)
	batch.removalTimer.Value = batch
	l.removals.Set(&batch.removalTimer, expiredAt.Add(l.retention))
	l.latest[source] = batch
	return batch
}

// findBatch returns the batch of a vacant volume, or nil.
func (l *expiryLog) findBatch(key placement.VolumeKey) *expiryBatch {
	index, isVacant := l.vacant[key]
	if !isVacant {
		return nil
	}
	return l.batches.Values[index]
}

// clearVacancy stops counting key as vacant.
func (l *expiryLog) clearVacancy(key placement.VolumeKey) {
	batch := l.findBatch(key)
	if batch == nil {
		return
	}
	delete(l.vacant, key)
	if len(l.vacant) == 0 {
		l.vacant = nil
	}
	batch.vacantCount--
	if batch.vacantCount == 0 {
		l.keyCount -= len(batch.keys)
		batch.keys = nil
	}
}

// advance removes one batch whose retention has ended, and returns when it must be called again.
func (l *expiryLog) advance(now clock.Instant) clock.Instant {
	batch, isDue := l.removals.PopDue(now)
	if isDue {
		l.removeBatch(batch)
	}
	return max(now, l.removals.FindNext())
}

func (l *expiryLog) removeBatch(batch *expiryBatch) {
	for _, key := range batch.keys {
		if l.findBatch(key) == batch {
			l.clearVacancy(key)
		}
	}
	if l.latest[batch.source] == batch {
		delete(l.latest, batch.source)
	}
	l.batches.Remove(batch.index)
}

// logRelease must precede the release of ballot in c. A holder also releases a term that has expired.
func (s *store) logRelease(now clock.Instant, c *cursor, ballot paxoslease.Ballot, flags wire.Flags) {
	switch g := s.getGroup(c.slot); {
	case flags.Has(wire.FlagExpired) && g != nil && c.Accepted == ballot:
		s.expiryLog.add(now, g, c.key)
	case flags.Has(wire.FlagTerm) && !flags.Has(wire.FlagExpired) && ballot.Counter >= c.slot.counter:
		s.expiryLog.clearVacancy(c.key)
		if released := s.expiryLog.released; released != nil && len(released) < maxLoggedKeys {
			released[c.key] = true
		}
	}
}

// discardLeftCells stops counting and logging in each cell that the acceptor has left, because it sees no further
// release or acceptance there. The cell's batches remain for the new members to copy, until the acceptor joins again.
func (s *store) discardLeftCells(v *voter) {
	for _, g := range s.groups.all.Values {
		if g != nil && v.getCell(g.cell).hasLeft {
			g.expiryAtLeave = g.Expiry
		}
	}
	for _, batch := range s.expiryLog.batches.Values {
		switch {
		case batch == nil:
		case v.getCell(batch.source.cell).hasLeft:
			batch.isFromEarlierMembership = true
		case batch.isFromEarlierMembership:
			s.expiryLog.removals.Set(&batch.removalTimer, batch.expiredAt) // advance bounds the work per call.
		}
	}
}

// isFromEarlierMembership reports whether g has had no renewal since the acceptor left its cell.
func (g *group) isFromEarlierMembership() bool {
	return g.expiryAtLeave != 0 && g.expiryAtLeave == g.Expiry
}
