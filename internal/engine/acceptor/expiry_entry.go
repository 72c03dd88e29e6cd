package acceptor

import (
	"encoding/binary"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// agreement is how far the cell supports one statement of an expiryEntry.
type agreement uint8

const (
	// agreementUnconfirmed is the initial value. It remains while more of the answering members agree than disagree.
	agreementUnconfirmed agreement = iota
	// agreementPresumed follows a tie with members that have only missed the term. The silent member completes its majority.
	agreementPresumed
	// agreementConfirmed follows the agreement of a majority of the cell.
	agreementConfirmed
	// agreementDisputed is not counted, but a later check may change it.
	agreementDisputed
	// agreementRefuted is final.
	agreementRefuted
)

func (a agreement) isCounted() bool { return a <= agreementConfirmed }

func (a agreement) isVerified() bool { return a == agreementPresumed || a == agreementConfirmed }

// entryID is the location of an entry. It may outlive the entry, so each use compares the key.
type entryID struct{ batchIndex, entryIndex uint32 }

var noEntry = entryID{batchIndex: maxExpiryBatches + 1}

// expiryEntry makes two statements: the term has expired, and its volume has had no primary since.
type expiryEntry struct {
	wire.Term
	// previous is the volume's entry before this one, or noEntry.
	previous        entryID
	expiry, vacancy agreement
	// isSuspended is set by a later ballot's renewal or entry. The withdrawal of that ballot as an attempt clears it.
	isSuspended bool
	// isTied is set if the latest check found the vacancy at one member less than a majority.
	isTied bool
}

// mayBeVacant reports whether nothing that this acceptor has seen rules out the vacancy.
func (e *expiryEntry) mayBeVacant() bool { return !e.isSuspended && e.vacancy != agreementRefuted }

func (e *expiryEntry) isVacant() bool { return !e.isSuspended && e.vacancy.isCounted() }

func (e *expiryEntry) hasVerifiedVacancy() bool { return !e.isSuspended && e.vacancy.isVerified() }

// isExpiryDecided reports whether the statement expiry needs no further check. A vacancy always does,
// because the acceptor can miss its end.
func (e *expiryEntry) isExpiryDecided() bool {
	return e.expiry == agreementConfirmed || e.expiry == agreementRefuted
}

// getEvidence returns the statements of e that are not ruled out.
func (e *expiryEntry) getEvidence() (evidence wire.ExpiryEvidence) {
	if e.expiry != agreementRefuted {
		evidence |= wire.EvidenceExpired
	}
	if e.mayBeVacant() {
		evidence |= wire.EvidenceVacant
	}
	return evidence
}

// updateEntry applies change to entry, which belongs to batch, and adjusts the counts and the digest.
func (l *expiryLog) updateEntry(batch *expiryBatch, entry *expiryEntry, change func()) {
	previous := *entry
	if change(); *entry == previous {
		return
	}
	batch.addToCounts(&previous, -1)
	batch.addToCounts(entry, 1)
	l.addToDigest(batch, &previous, -1)
	l.addToDigest(batch, entry, 1)
}

func (b *expiryBatch) addToCounts(entry *expiryEntry, delta int) {
	if entry.expiry.isCounted() {
		b.expiredCount += delta
	}
	if entry.isVacant() {
		b.vacantCount += delta
	}
	if entry.expiry.isVerified() {
		b.verifiedExpiredCount += delta
	}
	if entry.hasVerifiedVacancy() {
		b.verifiedVacantCount += delta
		if entry.isTied {
			b.tiedVacantCount += delta
		} else {
			b.untiedKeySum += uint64(delta) * binary.BigEndian.Uint64(entry.Key[:])
		}
	}
}
