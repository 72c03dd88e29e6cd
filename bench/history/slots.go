package history

import (
	"encoding/binary"
	"time"
)

const slotSize = 64

// maxSpacingError bounds how unevenly the "unknown" answers of one slot are spaced.
const maxSpacingError = 50 * time.Millisecond

// The first word of a slot holds its kind, host and volume.
const (
	slotHeader = 0
	slotToken  = 1

	slotKindTerm     = 1
	slotKindWatch    = 2
	slotKindLiveness = 3
	slotKindValidity = 4
)

// The other words of a term slot. Times that have not occurred are Never.
const (
	termStart           = 2
	termDeadline        = 3 // local clock
	termReleaseCall     = 4
	termEnded           = 5
	termFlags           = 6
	termLastPassedCheck = 7

	flagReleased          = 1
	flagDeadlineDecreased = 2
	flagHasValidity       = 4
)

// The other words of a watch slot.
const (
	watchHolder      = 2
	watchCount       = 3
	watchFirstCall   = 4
	watchFirstReturn = 5
	watchLastCall    = 6
	watchLastReturn  = 7
)

// appendSlot commits a slot with the given words 2 to 7, and returns it with its index in the log.
func (r *Recorder) appendSlot(kind int64, host HostID, volume VolumeIndex, token uint64, values [6]int64) (*words, int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	writer := r.reserve(chunkSlots, slotSize)
	data := writer.data[writer.used:]
	binary.LittleEndian.PutUint64(data[8*slotHeader:], uint64(kind<<56|int64(host)<<32|int64(uint32(volume))))
	binary.LittleEndian.PutUint64(data[8*slotToken:], token)
	for index, value := range values {
		binary.LittleEndian.PutUint64(data[8*(index+2):], uint64(value))
	}
	writer.commit(slotSize)
	r.slotCount++
	return viewWords(data), r.slotCount - 1
}

// TermRecord updates the record of one term. It is one pointer; copy it freely. Different
// methods may run concurrently, but each has one caller at a time.
type TermRecord struct{ slot *words }

// BeginTerm records a grant with its first deadline, which is on the holder's local clock.
func (r *Recorder) BeginTerm(at Time, host HostID, volume VolumeIndex, token uint64, localDeadline int64) TermRecord {
	slot, _ := r.appendTermSlot(at, host, volume, token, localDeadline, 0)
	return TermRecord{slot}
}

func (r *Recorder) appendTermSlot(at Time, host HostID, volume VolumeIndex, token uint64, localDeadline, flags int64) (*words, int64) {
	return r.appendSlot(slotKindTerm, host, volume, token, [6]int64{int64(at), localDeadline, int64(Never), int64(Never), flags, int64(Never)})
}

// IsZero reports whether t is the zero TermRecord, which records no term.
func (t TermRecord) IsZero() bool { return t.slot == nil }

// SetDeadline records a deadline that the holder was given, on its local clock. The latest
// one is kept, and one that moves backwards is flagged.
func (t TermRecord) SetDeadline(localDeadline int64) {
	if localDeadline < t.slot[termDeadline].Load() {
		t.slot[termFlags].Or(flagDeadlineDecreased)
		return
	}
	t.slot[termDeadline].Store(localDeadline)
}

// RecordPassedCheck records that the lease check before a write passed. startedAt is read
// before the check.
func (t TermRecord) RecordPassedCheck(startedAt Time) {
	t.slot[termLastPassedCheck].Store(int64(startedAt))
}

// RecordReleaseCall records that the application is about to call release or transfer.
// Handover time counts from here. Without it, it counts from EndByRelease.
func (t TermRecord) RecordReleaseCall(at Time) { t.slot[termReleaseCall].Store(int64(at)) }

// EndByRelease records that a release ended the term.
func (t TermRecord) EndByRelease(at Time) {
	t.slot[termFlags].Or(flagReleased)
	t.slot[termEnded].Store(int64(at))
}

// EndByExpiry records that the API reported the term as over without a release. at is
// read after that report. A term of a killed process needs no end.
func (t TermRecord) EndByExpiry(at Time) { t.slot[termEnded].Store(int64(at)) }

// Answer is the result of one lookup or one watch observation.
type Answer struct {
	Volume   VolumeIndex
	Observer HostID
	// Holder is NoHost for "unknown" and for a timeout.
	Holder HostID
	Token  uint64
	// Call is, for a watch observation, its AskedAt on the reference clock.
	Call   Time
	Return Time
}

// RecordLookup records one lookup call. Every retry is a call of its own.
func (r *Recorder) RecordLookup(answer Answer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	writer := r.reserve(chunkLookups, 6*binary.MaxVarintLen64)
	record := writer.data[writer.used:writer.used]
	record = binary.AppendVarint(record, int64(answer.Return-writer.lastTime))
	record = binary.AppendVarint(record, int64(answer.Return-answer.Call))
	record = binary.AppendVarint(record, int64(answer.Volume))
	record = binary.AppendVarint(record, int64(answer.Observer))
	record = binary.AppendVarint(record, int64(answer.Holder))
	record = binary.AppendVarint(record, int64(answer.Token))
	writer.lastTime = answer.Return
	writer.commit(len(record))
}

// WatchRecord is the caller's state for one observer's watch of one volume. It is one
// pointer, and its zero value is ready for use. Reset it to zero when the watch is removed.
type WatchRecord struct{ slot *words }

// RecordObservation records one watch observation. Consecutive equal answers share a slot
// that keeps the earliest return and the latest call. A term is an interval, so all of them
// intersect it exactly if those two do. Calls for one watch must not run concurrently.
func (r *Recorder) RecordObservation(watch *WatchRecord, answer Answer) {
	slot := watch.slot
	if slot == nil || slot[watchHolder].Load() != int64(answer.Holder) || slot[slotToken].Load() != int64(answer.Token) ||
		(answer.Holder == NoHost && !keepsSpacing(slot, answer.Return)) {
		call, returned := int64(answer.Call), int64(answer.Return)
		values := [6]int64{int64(answer.Holder), 1, call, returned, call, returned}
		watch.slot, _ = r.appendSlot(slotKindWatch, answer.Observer, answer.Volume, answer.Token, values)
		return
	}
	// The return goes first, so that a kill between the stores leaves a valid interval.
	slot[watchLastReturn].Store(int64(answer.Return))
	if int64(answer.Call) > slot[watchLastCall].Load() {
		slot[watchLastCall].Store(int64(answer.Call))
	}
	slot[watchCount].Add(1)
}

// keepsSpacing reports whether the answers of a watch slot remain evenly spaced with one that is returned
// at returnedAt. The checker interpolates their times, which decide whether an "unknown" counts.
func keepsSpacing(slot *words, returnedAt Time) bool {
	first, last, gapCount := Time(slot[watchFirstReturn].Load()), Time(slot[watchLastReturn].Load()), slot[watchCount].Load()-1
	return gapCount == 0 || (returnedAt.Sub(last)-last.Sub(first)/time.Duration(gapCount)).Abs() <= maxSpacingError
}
