package acceptor

import (
	"encoding/binary"
	"strconv"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/placement"
)

func makeLoggedKey(index int) (key placement.VolumeKey) {
	binary.LittleEndian.PutUint64(key[:], uint64(index))
	return key
}

func TestExpiryLogKeepsLaterExpiryOfVolume(t *testing.T) {
	log := expiryLog{retention: time.Hour}
	log.add(0, &group{session: &session{name: "a"}}, makeLoggedKey(1))
	log.add(0, &group{session: &session{name: "a"}}, makeLoggedKey(2))
	log.clearVacancy(makeLoggedKey(1))
	if batch := log.findBatch(makeLoggedKey(2)); batch.expiredCount != 2 || batch.vacantCount != 1 {
		t.Fatalf("%d of %d volumes are vacant, expected 1 of 2", batch.vacantCount, batch.expiredCount)
	}
	log.add(clock.Instant(time.Minute), &group{session: &session{name: "b"}}, makeLoggedKey(1))
	log.advance(clock.Instant(time.Hour))
	if batch := log.findBatch(makeLoggedKey(1)); len(log.vacant) != 1 || batch == nil || batch.source.server != "b" {
		t.Errorf("vacant = %v, expected only the volume of b", log.vacant)
	}
}

func TestExpiryLogIsBoundedAndShrinksInSteps(t *testing.T) {
	log := expiryLog{retention: time.Hour}
	g := &group{session: &session{name: "a"}}
	for index := range maxLoggedKeys + 5 {
		log.add(0, g, makeLoggedKey(index))
	}
	if len(log.vacant) != maxLoggedKeys || log.droppedCount != 5 {
		t.Fatalf("%d keys are logged and %d dropped, expected %d and 5", len(log.vacant), log.droppedCount, maxLoggedKeys)
	}
	for next := clock.Instant(time.Hour); next != clock.Never; {
		previousCount := len(log.vacant)
		next = log.advance(next)
		if removedCount := previousCount - len(log.vacant); removedCount != maxExpiryBatchSize {
			t.Fatalf("one step removed %d keys, expected %d", removedCount, maxExpiryBatchSize)
		}
	}
	if log.vacant != nil || log.keyCount+log.batches.Len()+len(log.latest) != 0 {
		t.Errorf("%d keys and %d batches remain after the retention", log.keyCount, log.batches.Len())
	}
}

// BenchmarkExpiryLog measures what the log adds to 100,000 takeovers at one acceptor.
func BenchmarkExpiryLog(b *testing.B) {
	const volumeCount = 100_000
	g := &group{session: &session{name: "server-1"}}
	for b.Loop() {
		log := expiryLog{retention: time.Hour}
		for index := range volumeCount {
			log.add(0, g, makeLoggedKey(index))
		}
		for index := range volumeCount {
			log.clearVacancy(makeLoggedKey(index))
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
		e.store.expiryLog.add(0, g, makeLoggedKey(index))
	}
	rows := make([]CensusRow, 0, MaxCensusPageRows)
	for b.Loop() {
		e.AppendCensusPage(0, 0, rows)
	}
}
