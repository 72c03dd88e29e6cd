package acceptor

import (
	"math/bits"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// The interval between two checks of a batch is three times its age, up to
	// baseCheckInterval plus checkIntervalPerEntry for each entry of the log. That bounds the CPU time for a large log.
	baseCheckInterval     = 2 * time.Second
	checkIntervalPerEntry = 250 * time.Microsecond
	// decidedRetention is how long a batch that needs no check keeps its entries, for the checks of the other members.
	decidedRetention = 5 * time.Minute
)

// ExpiryCheck compares one entry of the log with the logs of the cell. An acceptor that receives no renewals
// cannot tell on its own whether a term has expired, was released, or lives on with the other members.
type ExpiryCheck struct {
	Term            wire.Term
	Cell            placement.CellID
	id              entryID
	expiry, vacancy evidenceTally
	// digest is this acceptor's, and loggedEvidence is the entry's part in it.
	digest         wire.ExpiryDigest
	loggedEvidence wire.ExpiryEvidence
	// ageExponent is the binary logarithm of the batch's age in seconds.
	ageExponent                      uint8
	isExpiryDecided, isUnchanged     bool
	fingerprint, previousFingerprint uint64
}

// evidenceTally counts the members that share a statement, have a live record instead, or have neither.
// unseenCount is the part of absentCount with wire.EvidenceUnseen.
type evidenceTally struct{ agreeCount, liveCount, absentCount, unseenCount uint8 }

// AddEvidence counts the answer of one member of the cell. That includes this acceptor, if it is one.
func (c *ExpiryCheck) AddEvidence(evidence wire.ExpiryEvidence) {
	c.expiry.add(evidence, wire.EvidenceExpired, wire.EvidenceTermLive)
	c.vacancy.add(evidence, wire.EvidenceVacant, wire.EvidenceHeld)
}

// IsDecided reports whether no further evidence can change the result in a cell of memberCount members.
func (c *ExpiryCheck) IsDecided(memberCount int) bool {
	return (c.isExpiryDecided || c.expiry.hasMajority(memberCount)) &&
		(c.loggedEvidence&wire.EvidenceVacant == 0 || c.vacancy.hasMajority(memberCount))
}

func (t evidenceTally) hasMajority(memberCount int) bool {
	return int(max(t.agreeCount, t.liveCount, t.absentCount)) > memberCount/2
}

func (t *evidenceTally) add(evidence, agreeBit, liveBit wire.ExpiryEvidence) {
	switch {
	case evidence&agreeBit != 0:
		t.agreeCount++
	case evidence&liveBit != 0:
		t.liveCount++
	case evidence&wire.EvidenceComplete != 0:
		t.absentCount++
		if evidence&wire.EvidenceUnseen != 0 {
			t.unseenCount++
		}
	}
}

// computeAgreement returns the successor of current in a cell of memberCount members. A live record refutes
// nothing, because it may be about to expire.
func (t evidenceTally) computeAgreement(current agreement, memberCount int) agreement {
	switch disagreeCount := t.liveCount + t.absentCount; {
	case current == agreementRefuted || int(t.absentCount) > memberCount/2:
		return agreementRefuted
	case int(t.agreeCount) > memberCount/2:
		return agreementConfirmed
	case current == agreementConfirmed && t.agreeCount >= disagreeCount:
		return agreementConfirmed // A silent or restarted member may have been part of the majority.
	case int(t.agreeCount) == memberCount/2 && t.unseenCount == disagreeCount && disagreeCount > 0:
		return agreementPresumed // A release or a later term would have reached one member of this majority.
	case t.agreeCount > disagreeCount:
		return agreementUnconfirmed
	case int(t.agreeCount+min(t.liveCount, t.absentCount)) > memberCount/2:
		return agreementUnconfirmed // The live records cannot be a majority, and their expiry would complete one.
	default:
		return agreementDisputed
	}
}

// AppendDueExpiryChecks appends the checks that are due in the batches from startIndex on. It does a bounded
// amount of work. nextIndex is the startIndex of the next call, or 0 at the end of the log.
func (e *Engine) AppendDueExpiryChecks(now clock.Instant, startIndex uint32, checks []ExpiryCheck) (_ []ExpiryCheck, nextIndex uint32) {
	log := &e.store.expiryLog
	nextIndex = log.visitBatches(startIndex, func(batch *expiryBatch) (readCount int) {
		if now < batch.checkAt || batch.isFromEarlierMembership {
			return 0
		}
		readCount, previousCount := len(batch.entries), len(checks)
		template := ExpiryCheck{
			Cell: batch.source.cell, digest: log.digests[batch.source.cell], previousFingerprint: batch.fingerprint,
			ageExponent: uint8(bits.Len64(uint64(now.Sub(batch.expiredAt) / time.Second))),
		}
		for index := range batch.entries {
			if entry := &batch.entries[index]; entry.mayBeVacant() || !entry.isExpiryDecided() {
				check := template
				check.Term, check.id = entry.Term, entryID{batch.index, uint32(index)}
				check.loggedEvidence, check.isExpiryDecided = entry.getEvidence(), entry.isExpiryDecided()
				checks = append(checks, check)
			}
		}
		switch {
		case len(checks) > previousCount:
			maxInterval := baseCheckInterval + time.Duration(log.keyCount)*checkIntervalPerEntry
			batch.scheduleCheck(now.Add(min(3*now.Sub(batch.expiredAt), maxInterval)))
		case !batch.isDecided:
			batch.isDecided, batch.checkAt = true, now.Add(decidedRetention)
		case batch.expiredCount == 0:
			log.removals.Set(&batch.removalTimer, now)
		default:
			log.freeEntries(batch)
		}
		return readCount
	})
	return checks, nextIndex
}

func (b *expiryBatch) scheduleCheck(at clock.Instant) { b.isDecided, b.checkAt = false, at }

// GetExpiryEvidence returns all bits but wire.EvidenceComplete, which depends on the node's copy of the log.
func (e *Engine) GetExpiryEvidence(term wire.Term) (evidence wire.ExpiryEvidence) {
	// A record stays in its group until its expiry is logged.
	if stored, _ := e.store.table.find(&term.Key); stored != nil && e.store.getGroup(stored) != nil {
		evidence |= wire.EvidenceHeld
		if stored.counter == term.Token {
			evidence |= wire.EvidenceTermLive
		}
	}
	log := &e.store.expiryLog
	_, entry := log.findLastEntry(term.Key)
	if evidence == 0 && (entry == nil || entry.Token < term.Token && !entry.mayBeVacant()) && !log.releaseBounds.mayCover(term) {
		return wire.EvidenceUnseen
	}
	if entry != nil && entry.mayBeVacant() {
		evidence |= wire.EvidenceVacant
	}
	for entry != nil && entry.Token > term.Token {
		entry = log.findPreviousEntry(entry)
	}
	if entry != nil && entry.Token == term.Token && entry.expiry != agreementRefuted {
		evidence |= wire.EvidenceExpired
	}
	return evidence
}

// ApplyExpiryCheck updates the entry of check, whose cell has memberCount members.
func (e *Engine) ApplyExpiryCheck(check ExpiryCheck, memberCount int) {
	batch, entry := e.store.expiryLog.findEntry(check.id, check.Term.Key)
	if entry == nil || entry.Token != check.Term.Token || check.isUnchanged {
		return
	}
	batch.fingerprint = check.fingerprint
	e.store.expiryLog.updateEntry(batch, entry, func() {
		if !entry.isExpiryDecided() {
			entry.expiry = check.expiry.computeAgreement(entry.expiry, memberCount)
		}
		// A check has not collected the evidence for a vacancy that was suspended at its start.
		if !entry.isSuspended && check.loggedEvidence&wire.EvidenceVacant != 0 {
			entry.vacancy = check.vacancy.computeAgreement(entry.vacancy, memberCount)
			entry.isTied = int(check.vacancy.agreeCount) == memberCount/2
		}
	})
}
