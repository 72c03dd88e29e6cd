package acceptor

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// addToDigest adds entry, which is in batch, to the digest of its cell if delta is 1, and removes it if delta is -1.
func (l *expiryLog) addToDigest(batch *expiryBatch, entry *expiryEntry, delta int) {
	var encoded [len(entry.Key) + 8]byte
	binary.BigEndian.PutUint64(encoded[copy(encoded[:], entry.Key[:]):], entry.Token)
	hash := sha256.Sum256(encoded[:])
	summand := uint64(delta) * binary.BigEndian.Uint64(hash[:])
	digest := l.digests[batch.source.cell]
	if entry.expiry == agreementRefuted {
		summand *= 3 // Equal Vacancies must imply equal evidence about the expiry of each vacant term.
	} else {
		digest.Expiries += summand
	}
	if entry.mayBeVacant() {
		digest.Vacancies += summand
	}
	l.digests[batch.source.cell] = digest
}

// GetExpiryDigest returns the digest of cell without IsComplete, which depends on the node's copy of the log.
func (e *Engine) GetExpiryDigest(cell placement.CellID) wire.ExpiryDigest {
	return e.store.expiryLog.digests[cell]
}

// CellDigests has the digests of the members of one cell that have answered, including this acceptor if it is one.
type CellDigests struct {
	digests     []wire.ExpiryDigest
	memberCount int
	fingerprint uint64
}

// NewCellDigests returns the CellDigests of a cell of memberCount members. digests must be in the order of the members.
func NewCellDigests(digests []wire.ExpiryDigest, memberCount int) CellDigests {
	encoded, _ := binary.Append(nil, binary.BigEndian, digests) // ExpiryDigest has a fixed size.
	hash := sha256.Sum256(encoded)
	return CellDigests{digests, memberCount, binary.BigEndian.Uint64(hash[:])}
}

// CompareDigests reports whether the members must be asked about c.Term. They need not if a majority has the same
// digest as this acceptor, which confirms the entry, or if no digest has changed since the previous check of the batch.
// Digests omit live records, so the latter holds only until the age of the batch has doubled.
func (c *ExpiryCheck) CompareDigests(cell CellDigests) (needsQuery bool) {
	for _, digest := range cell.digests {
		var evidence wire.ExpiryEvidence
		if digest.Expiries == c.digest.Expiries {
			evidence = c.loggedEvidence & wire.EvidenceExpired
		}
		if digest.Vacancies == c.digest.Vacancies && c.loggedEvidence&wire.EvidenceVacant != 0 {
			evidence = c.loggedEvidence
		}
		c.AddEvidence(evidence)
	}
	c.fingerprint = cell.fingerprint + uint64(c.ageExponent)
	if c.IsDecided(cell.memberCount) {
		return false
	}
	c.expiry, c.vacancy = evidenceTally{}, evidenceTally{}
	c.isUnchanged = c.fingerprint == c.previousFingerprint
	return !c.isUnchanged
}

// MarkIncomplete makes the next check query the members again, because one that sent a digest has not answered.
func (c *ExpiryCheck) MarkIncomplete() { c.fingerprint = 0 }
