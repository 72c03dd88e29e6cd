package acceptor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/slab"
	"github.com/jinhae-cloud/volease/internal/support/timer"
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
	// These count the statements of entries that the cell has not contradicted. They outlast entries.
	expiredCount, vacantCount                 int
	verifiedExpiredCount, verifiedVacantCount int
	tiedVacantCount                           int
	entries                                   []expiryEntry
	untiedKeySum                              uint64
	// checkAt is the time of the next ExpiryCheck. isDecided is set if no entry needed one at the previous time.
	checkAt      clock.Instant
	isDecided    bool
	removalTimer timer.Timer[*expiryBatch]
	// fingerprint identifies the digests of the cell at the last ExpiryCheck.
	fingerprint uint64
	// isFromEarlierMembership is set once the acceptor has left the cell. The batch is then exported, but not counted.
	isFromEarlierMembership bool
}

type expirySource struct {
	server string
	cell   placement.CellID
	// isHandover is set for terms that were released with wire.FlagHandover. Their entries state only a vacancy.
	isHandover bool
}

// expiryLog remembers the records that ended without a deliberate release or in a handover, also after they are freed.
// It serves monitoring only: no vote depends on it, and only the first renewal of a record touches it.
type expiryLog struct {
	retention time.Duration
	batches   slab.Handles[expiryBatch]
	latest    map[expirySource]*expiryBatch
	// lastEntries has each volume's most recent entry. Only that can be vacant.
	lastEntries  map[placement.VolumeKey]entryID
	removals     timer.Heap[*expiryBatch]
	keyCount     int
	droppedCount uint64
	digests      map[placement.CellID]wire.ExpiryDigest
	// released has the volumes that were deliberately released during an import, and is otherwise nil.
	released      map[placement.VolumeKey]bool
	importCount   int
	releaseBounds releaseBounds
}

// add logs that term, whose record is in g, has expired.
func (l *expiryLog) add(now clock.Instant, g *group, term wire.Term, initial agreement) {
	if l.retention != 0 && !g.isFromEarlierMembership() {
		l.addEntry(expirySource{server: g.session.name, cell: g.cell}, g.session.heardAt, now, term, initial)
	}
}

// addEntry logs term, and suspends the previous entry of its volume.
func (l *expiryLog) addEntry(source expirySource, heardAt, expiredAt clock.Instant, term wire.Term, initial agreement) {
	if l.keyCount >= maxLoggedKeys || l.batches.Len() >= maxExpiryBatches {
		l.droppedCount++
		return
	}
	if l.lastEntries == nil {
		l.lastEntries = map[placement.VolumeKey]entryID{}
	}
	if l.digests == nil {
		l.digests = map[placement.CellID]wire.ExpiryDigest{}
	}
	entry := expiryEntry{Term: term, previous: noEntry, expiry: initial, vacancy: initial}
	if source.isHandover {
		entry.expiry = agreementRefuted
	}
	if _, last := l.findLastEntry(term.Key); last != nil && last.hasVerifiedVacancy() {
		entry.vacancy = last.vacancy // No renewal has interrupted the vacancy.
	}
	if previous, found := l.lastEntries[term.Key]; found {
		entry.previous = previous
		l.suspendVacancy(term.Key)
	}
	batch := l.findOrAddBatch(source, heardAt, expiredAt)
	l.lastEntries[term.Key] = entryID{batch.index, uint32(len(batch.entries))}
	batch.entries = append(batch.entries, entry)
	batch.addToCounts(&entry, 1)
	l.addToDigest(batch, &entry, 1)
	batch.scheduleCheck(batch.computeFirstCheckTime())
	l.keyCount++
}

func (l *expiryLog) findOrAddBatch(source expirySource, heardAt, expiredAt clock.Instant) *expiryBatch {
	batch := l.latest[source]
	if batch != nil && !batch.isFromEarlierMembership && len(batch.entries) < maxExpiryBatchSize && expiredAt.Sub(batch.expiredAt).Abs() < expiryBatchInterval {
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

// findEntry returns the entry of key at id and its batch, or nil.
func (l *expiryLog) findEntry(id entryID, key placement.VolumeKey) (*expiryBatch, *expiryEntry) {
	if int(id.batchIndex) >= len(l.batches.Values) {
		return nil, nil
	}
	batch := l.batches.Values[id.batchIndex]
	if batch == nil || int(id.entryIndex) >= len(batch.entries) || batch.entries[id.entryIndex].Key != key {
		return nil, nil
	}
	return batch, &batch.entries[id.entryIndex]
}

func (l *expiryLog) findLastEntry(key placement.VolumeKey) (*expiryBatch, *expiryEntry) {
	id, found := l.lastEntries[key]
	if !found {
		return nil, nil
	}
	return l.findEntry(id, key)
}

// findPreviousEntry returns only an entry with a lower token, so that a reused entryID cannot form a cycle.
func (l *expiryLog) findPreviousEntry(entry *expiryEntry) *expiryEntry {
	if _, previous := l.findEntry(entry.previous, entry.Key); previous != nil && previous.Token < entry.Token {
		return previous
	}
	return nil
}

// findBatch returns the batch of a vacant volume, or nil.
func (l *expiryLog) findBatch(key placement.VolumeKey) *expiryBatch {
	if batch, entry := l.findLastEntry(key); entry != nil && entry.isVacant() {
		return batch
	}
	return nil
}

// retractExpiry removes the entry of term, if that is its volume's last one, and reports whether it was.
func (l *expiryLog) retractExpiry(term wire.Term) bool {
	batch, entry := l.findLastEntry(term.Key)
	if entry == nil || entry.Token != term.Token {
		return false
	}
	l.updateEntry(batch, entry, func() { entry.expiry, entry.vacancy = agreementRefuted, agreementRefuted })
	if l.findPreviousEntry(entry) != nil {
		l.lastEntries[term.Key] = entry.previous
	} else {
		delete(l.lastEntries, term.Key)
	}
	return true
}

// suspendVacancy stops counting key as vacant, until resumeVacancy.
func (l *expiryLog) suspendVacancy(key placement.VolumeKey) {
	if batch, entry := l.findLastEntry(key); entry != nil {
		l.updateEntry(batch, entry, func() { entry.isSuspended = true })
	}
}

func (l *expiryLog) resumeVacancy(now clock.Instant, key placement.VolumeKey) {
	if batch, entry := l.findLastEntry(key); entry != nil && entry.isSuspended {
		l.updateEntry(batch, entry, func() { entry.isSuspended = false })
		batch.scheduleCheck(min(batch.checkAt, now.Add(expiryBatchInterval)))
	}
}

// endVacancy logs the deliberate release of term, which ends the vacancy after any earlier one.
func (l *expiryLog) endVacancy(term wire.Term) {
	if batch, entry := l.findLastEntry(term.Key); entry != nil && entry.Token < term.Token {
		l.updateEntry(batch, entry, func() { entry.vacancy = agreementRefuted })
	}
	if l.released != nil && len(l.released) < maxLoggedKeys {
		l.released[term.Key] = true
	}
}

// visitBatches calls visit for the batches from startIndex on, until it has read about maxExpiryBatchSize entries.
// It returns the startIndex of the next call, or 0 at the end of the log.
func (l *expiryLog) visitBatches(startIndex uint32, visit func(*expiryBatch) (readCount int)) (nextIndex uint32) {
	readCount := 0
	for index := startIndex; index < uint32(len(l.batches.Values)); index++ {
		if readCount >= maxExpiryBatchSize {
			return index
		}
		readCount++
		if batch := l.batches.Values[index]; batch != nil {
			readCount += visit(batch)
		}
	}
	return 0
}

// advance removes one batch whose retention has ended, and returns when it must be called again.
func (l *expiryLog) advance(now clock.Instant) clock.Instant {
	batch, isDue := l.removals.PopDue(now)
	if isDue {
		l.removeBatch(batch)
	}
	return max(now, l.removals.FindNext())
}

func (l *expiryLog) freeEntries(batch *expiryBatch) {
	for index := range batch.entries {
		l.addToDigest(batch, &batch.entries[index], -1)
		if key := batch.entries[index].Key; l.lastEntries[key] == (entryID{batch.index, uint32(index)}) {
			delete(l.lastEntries, key)
		}
	}
	if len(l.lastEntries) == 0 {
		l.lastEntries = nil
	}
	l.keyCount -= len(batch.entries)
	batch.entries, batch.checkAt = nil, clock.Never
}

func (l *expiryLog) removeBatch(batch *expiryBatch) {
	l.freeEntries(batch)
	if l.latest[batch.source] == batch {
		delete(l.latest, batch.source)
	}
	l.batches.Remove(batch.index)
}

// logRelease must precede the release of ballot in c. A holder also releases a term that has expired.
func (s *store) logRelease(now clock.Instant, c *cursor, ballot paxoslease.Ballot, request *wire.Entry) {
	term := wire.Term{Key: c.key, Token: ballot.Counter}
	g := s.getGroup(c.slot)
	endsRecord := g != nil && ballot.Covers(c.Accepted)
	if s.expiryLog.retention != 0 {
		s.expiryLog.releaseBounds.addRelease(term)
	}
	switch {
	case request.Kind == wire.KindForwardRelease:
		// It does not tell how the ballot ended. The owner's own release or the cell decides that.
		// Without a renewal or wire.FlagTerm, the ballot is treated as a withdrawn attempt.
		if endsRecord && (c.slot.hasRenewal() || request.Flags.Has(wire.FlagTerm)) {
			s.expiryLog.add(now, g, term, agreementDisputed)
		}
	case request.Flags.Has(wire.FlagExpired):
		if endsRecord {
			g.session.leaseExpiredAt = now
			s.expiryLog.add(now, g, term, agreementUnconfirmed)
		}
	case request.Flags.Has(wire.FlagHandover):
		if ballot.Counter >= c.slot.counter {
			s.expiryLog.endVacancy(term)
		}
		if !endsRecord {
			g = nil
		}
		s.expiryLog.addHandover(now, g, term)
	case request.Flags.Has(wire.FlagTerm):
		s.expiryLog.retractExpiry(term)
		if ballot.Counter >= c.slot.counter {
			s.expiryLog.endVacancy(term)
		}
	case ballot.Covers(s.getBallot(c.slot)):
		// The last acceptance was an attempt without a grant. Only its owner can tell: counters are not unique.
		s.expiryLog.retractExpiry(term)
		s.expiryLog.resumeVacancy(now, c.key)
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
