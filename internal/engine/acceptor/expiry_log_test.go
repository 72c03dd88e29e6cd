package acceptor

import (
	"encoding/binary"
	"strconv"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func makeLoggedKey(index int) (key placement.VolumeKey) {
	binary.LittleEndian.PutUint64(key[:], uint64(index))
	return key
}

func makeLoggedTerm(index int, token uint64) wire.Term {
	return wire.Term{Key: makeLoggedKey(index), Token: token}
}

func TestExpiryLogKeepsLaterExpiryOfVolume(t *testing.T) {
	log := expiryLog{retention: time.Hour}
	log.add(0, &group{session: &session{name: "a"}}, makeLoggedTerm(1, 1), agreementUnconfirmed)
	log.add(0, &group{session: &session{name: "a"}}, makeLoggedTerm(2, 1), agreementUnconfirmed)
	log.suspendVacancy(makeLoggedKey(1))
	if batch := log.findBatch(makeLoggedKey(2)); batch.expiredCount != 2 || batch.vacantCount != 1 {
		t.Fatalf("%d of %d volumes are vacant, expected 1 of 2", batch.vacantCount, batch.expiredCount)
	}
	log.add(clock.Instant(time.Minute), &group{session: &session{name: "b"}}, makeLoggedTerm(1, 2), agreementUnconfirmed)
	log.advance(clock.Instant(time.Hour))
	if batch := log.findBatch(makeLoggedKey(1)); len(log.lastEntries) != 1 || batch == nil || batch.source.server != "b" {
		t.Errorf("lastEntries = %v, expected only the volume of b", log.lastEntries)
	}
}

func TestExpiryLogIsBoundedAndShrinksInSteps(t *testing.T) {
	log := expiryLog{retention: time.Hour}
	g := &group{session: &session{name: "a"}}
	for index := range maxLoggedKeys + 5 {
		log.add(0, g, makeLoggedTerm(index, 1), agreementUnconfirmed)
	}
	if len(log.lastEntries) != maxLoggedKeys || log.droppedCount != 5 {
		t.Fatalf("%d keys are logged and %d dropped, expected %d and 5", len(log.lastEntries), log.droppedCount, maxLoggedKeys)
	}
	for next := clock.Instant(time.Hour); next != clock.Never; {
		previousCount := len(log.lastEntries)
		next = log.advance(next)
		if removedCount := previousCount - len(log.lastEntries); removedCount != maxExpiryBatchSize {
			t.Fatalf("one step removed %d keys, expected %d", removedCount, maxExpiryBatchSize)
		}
	}
	if log.lastEntries != nil || log.keyCount+log.batches.Len()+len(log.latest) != 0 {
		t.Errorf("%d keys and %d batches remain after the retention", log.keyCount, log.batches.Len())
	}
}

func TestDecidedEntriesAreFreedAndStillCounted(t *testing.T) {
	e := &Engine{}
	log := &e.store.expiryLog
	log.retention = time.Hour
	term := makeLoggedTerm(1, 1)
	log.add(0, &group{session: &session{name: "a"}}, term, agreementUnconfirmed)
	batch := log.findBatch(term.Key)
	log.suspendVacancy(term.Key)
	checks, _ := e.AppendDueExpiryChecks(batch.checkAt, 0, nil)
	for range 2 {
		checks[0].AddEvidence(wire.EvidenceExpired)
	}
	e.ApplyExpiryCheck(checks[0], 3)
	for _, expectedKeyCount := range []int{1, 0} {
		if checks, _ := e.AppendDueExpiryChecks(batch.checkAt, 0, nil); len(checks) != 0 || log.keyCount != expectedKeyCount {
			t.Fatalf("%d checks are due and keyCount = %d, expected 0 and %d", len(checks), log.keyCount, expectedKeyCount)
		}
	}
	if log.lastEntries != nil || batch.expiredCount != 1 {
		t.Errorf("lastEntries = %v and expiredCount = %d, expected nil and 1", log.lastEntries, batch.expiredCount)
	}
}

// BenchmarkExpiryLog measures what the log adds to 100,000 takeovers at one acceptor.
func BenchmarkExpiryLog(b *testing.B) {
	const volumeCount = 100_000
	g := &group{session: &session{name: "server-1"}}
	for b.Loop() {
		log := expiryLog{retention: time.Hour}
		for index := range volumeCount {
			log.add(0, g, makeLoggedTerm(index, 1), agreementUnconfirmed)
		}
		for index := range volumeCount {
			log.suspendVacancy(makeLoggedKey(index))
		}
	}
}

// BenchmarkCensusPage measures the longest task that a census gives the event loop.
func BenchmarkCensusPage(b *testing.B) {
	e := &Engine{sessions: &sessionTable{heartbeatTimeout: time.Second}}
	e.store.expiryLog.retention = time.Hour
	for index := range censusPageSize {
		owner := &session{name: "server-" + strconv.Itoa(index)}
		e.sessions.all.Add(owner)
		g := e.store.groups.add(owner, 1, 1)
		g.records = make([]recordID, 1)
		e.store.expiryLog.add(0, g, makeLoggedTerm(index, 1), agreementUnconfirmed)
	}
	rows := make([]CensusRow, 0, MaxCensusPageRows)
	for b.Loop() {
		e.AppendCensusPage(0, 0, rows)
	}
}
