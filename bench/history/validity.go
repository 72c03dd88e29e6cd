package history

import (
	"math"
	"sync/atomic"
)

// The words of a liveness slot and of a validity slot. Deadlines are on the local clock, and indexes count the slots of one log.
const (
	livenessDeadline = 2

	validityTermIndex     = 2
	validityLivenessIndex = 3
	validityStart         = 4
	validityFixedUntil    = 5
	validityLimit         = 6
)

// Validity says until when a term with fast failover is valid. Both instants are on the holder's local clock.
type Validity struct {
	// FixedUntil holds without the server's liveness lease, and Limit while that lease lasts.
	FixedUntil, Limit int64
}

func (v Validity) computeEnd(livenessDeadline int64) int64 {
	return max(v.FixedUntil, min(v.Limit, livenessDeadline))
}

// Instant is one moment on the reference clock and on a server's local clock.
type Instant struct {
	Reference Time
	Local     int64
}

// LivenessRecord records when the terms of one server process with fast failover are valid.
//
// Each unbroken period of validity has a slot whose end follows the process's liveness slot. A new
// liveness deadline therefore costs one store, and the slots of a killed process already give the last
// valid instant of each term. Only one goroutine may call its methods and those of its terms, except for the getters.
type LivenessRecord struct {
	recorder  *Recorder
	host      HostID
	slot      *words
	slotIndex int64
	terms     []*ValidityRecord
}

// BeginLiveness returns the record of a new server process, which has no liveness lease yet.
func (r *Recorder) BeginLiveness(host HostID) *LivenessRecord {
	slot, slotIndex := r.appendSlot(slotKindLiveness, host, NoVolume, 0, [6]int64{})
	return &LivenessRecord{recorder: r, host: host, slot: slot, slotIndex: slotIndex}
}

// GetDeadline returns the last recorded liveness deadline.
func (l *LivenessRecord) GetDeadline() int64 { return l.slot[livenessDeadline].Load() }

// SetDeadline records a deadline of the liveness lease.
func (l *LivenessRecord) SetDeadline(now Instant, localDeadline int64) {
	if previous := l.GetDeadline(); now.Local < previous {
		l.slot[livenessDeadline].Store(max(previous, localDeadline))
		return
	}
	for _, term := range l.terms {
		term.detachPeriod()
	}
	l.slot[livenessDeadline].Store(localDeadline)
	for _, term := range l.terms {
		term.SetValidity(now, term.validity)
	}
}

// ValidityRecord records when one term is valid.
type ValidityRecord struct {
	liveness      *LivenessRecord
	term          TermRecord
	termSlotIndex int64
	// termIndex is the index in liveness.terms.
	termIndex int
	validity  Validity
	// period is the slot of the latest period of validity, or nil.
	period *words
	// latestEnd is the end of validity with an endless liveness lease.
	latestEnd atomic.Int64
}

// BeginTerm is Recorder.BeginTerm for a term that is valid only as its ValidityRecord says.
func (l *LivenessRecord) BeginTerm(at Time, volume VolumeIndex, token uint64, localDeadline int64) (TermRecord, *ValidityRecord) {
	slot, slotIndex := l.recorder.appendTermSlot(at, l.host, volume, token, localDeadline, flagHasValidity)
	added := &ValidityRecord{liveness: l, term: TermRecord{slot}, termSlotIndex: slotIndex, termIndex: len(l.terms)}
	l.terms = append(l.terms, added)
	return added.term, added
}

// GetLatestEnd returns when the term's validity ends even if the liveness lease lasts.
func (v *ValidityRecord) GetLatestEnd() int64 { return v.latestEnd.Load() }

// SetValidity records the term's validity from now on. A deadline that was given stays in the record, and one that moves backwards is flagged.
func (v *ValidityRecord) SetValidity(now Instant, validity Validity) {
	l := v.liveness
	v.validity = validity
	v.latestEnd.Store(max(validity.FixedUntil, validity.Limit))
	end, previousEnd := validity.computeEnd(l.GetDeadline()), v.detachPeriod()
	switch {
	case previousEnd > now.Local:
		if end < previousEnd {
			v.term.slot[termFlags].Or(flagDeadlineDecreased)
		}
		v.period[validityFixedUntil].Store(max(validity.FixedUntil, previousEnd))
		v.period[validityLimit].Store(validity.Limit)
	case end > now.Local:
		values := [6]int64{v.termSlotIndex, l.slotIndex, int64(now.Reference), validity.FixedUntil, validity.Limit}
		v.period, _ = l.recorder.appendSlot(slotKindValidity, l.host, NoVolume, 0, values)
	}
}

// detachPeriod fixes and returns the end of the latest period, which later liveness deadlines then do not extend.
func (v *ValidityRecord) detachPeriod() int64 {
	if v.period == nil {
		return math.MinInt64
	}
	end := Validity{v.period[validityFixedUntil].Load(), v.period[validityLimit].Load()}.computeEnd(v.liveness.GetDeadline())
	v.period[validityFixedUntil].Store(end)
	v.period[validityLimit].Store(0)
	return end
}

// Close must follow the end of the term.
func (v *ValidityRecord) Close() {
	v.detachPeriod()
	l := v.liveness
	last := l.terms[len(l.terms)-1]
	l.terms[v.termIndex], last.termIndex = last, v.termIndex
	l.terms[len(l.terms)-1] = nil
	l.terms = l.terms[:len(l.terms)-1]
}
