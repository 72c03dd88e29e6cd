package node

import (
	"errors"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// writeLeadTime is how long before the earliest deadline the primary writes.
	writeLeadTime = 2 * time.Millisecond
	// minWriteInterval bounds the rate of write passes when deadlines are close together.
	minWriteInterval = 50 * time.Millisecond
)

// term is one lease and its record in the history.
type term struct {
	lease     *volease.Lease
	record    history.TermRecord
	volume    int32
	grantedAt history.Time
}

// termTable records a server's terms and simulates the writes of its primaries.
//
// A primary writes until its own check fails, whatever events it receives. Writes are placed
// where a wrong check would show: just before and after the earliest deadline, after the end
// of a term, and after a pause. A server whose renewals succeed therefore wakes for them less
// than once per renewal.
type termTable struct {
	process *process
	// records repeats those of live for the client's event loop, which renews them without the mutex.
	records map[*volease.Lease]history.TermRecord
	// mutex is never held during a blocking call, because the client's event loop takes it.
	mutex   sync.Mutex
	volumes map[volease.VolumeID]int32
	live    map[*volease.Lease]*term
	writing []*term
	timer   *time.Timer
	// nextWriteAt is when timer fires, on the local clock.
	nextWriteAt clock.Instant
}

func newTermTable(p *process) *termTable {
	t := &termTable{process: p, volumes: map[volease.VolumeID]int32{}, live: map[*volease.Lease]*term{}, nextWriteAt: clock.Never}
	t.records = map[*volease.Lease]history.TermRecord{}
	t.timer = time.AfterFunc(time.Duration(clock.Never), t.writeAll)
	return t
}

func (t *termTable) addVolume(id volease.VolumeID, volume int32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.volumes[id] = volume
}

func (t *termTable) removeVolume(id volease.VolumeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.volumes, id)
}

// findTerm returns the term of lease, or nil if it has ended.
func (t *termTable) findTerm(lease *volease.Lease) *term {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.live[lease]
}

// recordDeadline is Harness.OnDeadline.
func (t *termTable) recordDeadline(lease *volease.Lease, deadline volease.Instant) {
	if record, isFound := t.records[lease]; isFound {
		record.SetDeadline(int64(deadline))
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.process
	// A process that is descheduled between the engine's decision and this call finds the deadline
	// already passed. The term is then empty, and must not appear to begin inside a later one.
	grantedAt := min(sharedstate.ReadReferenceClock(), p.host.Clock.ConvertToReference(deadline).Add(-time.Microsecond))
	granted := &term{lease: lease, volume: t.volumes[lease.VolumeID()], grantedAt: grantedAt}
	granted.record = p.recorder.BeginTerm(granted.grantedAt, history.HostID(p.spec.Host), history.VolumeIndex(granted.volume), lease.Token(), int64(deadline))
	t.live[lease], t.records[lease] = granted, granted.record
	if p.markers != nil {
		p.markers.noteGrant()
	}
	p.host.GrantCount.Add(1)
	p.state.SetHolder(granted.volume, p.spec.Host)
	p.host.HeldCount.Store(int32(len(t.live)))
}

// recordEnd is Harness.OnEnded.
func (t *termTable) recordEnd(lease *volease.Lease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ended := t.live[lease]
	if errors.Is(lease.Err(), volease.ErrReleased) {
		ended.record.EndByRelease(sharedstate.ReadReferenceClock())
		if t.process.markers != nil {
			t.process.markers.noteRelease()
		}
	} else {
		ended.record.EndByExpiry(sharedstate.ReadReferenceClock())
	}
	delete(t.live, lease)
	delete(t.records, lease)
	t.process.state.ClearHolder(ended.volume, t.process.spec.Host)
	t.process.host.HeldCount.Store(int32(len(t.live)))
}

// startWriting makes the first write of a term and schedules the others.
func (t *termTable) startWriting(granted *term) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if granted.tryWrite(sharedstate.ReadReferenceClock()) {
		t.writing = append(t.writing, granted)
		t.scheduleWrite(granted.lease.Deadline())
	}
}

// writeAll makes one write for each primary, and stops those whose check fails.
func (t *termTable) writeAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	earliestDeadline := clock.Never
	remaining := t.writing[:0]
	for _, current := range t.writing {
		if current.tryWrite(sharedstate.ReadReferenceClock()) {
			remaining = append(remaining, current)
			earliestDeadline = min(earliestDeadline, current.lease.Deadline())
		}
	}
	clear(t.writing[len(remaining):])
	t.writing, t.nextWriteAt = remaining, clock.Never
	if len(remaining) > 0 {
		t.scheduleWrite(earliestDeadline)
	}
}

// scheduleWrite makes sure of a write pass shortly before deadline. The caller holds the mutex.
func (t *termTable) scheduleWrite(deadline clock.Instant) {
	if deadline.Add(-writeLeadTime) >= t.nextWriteAt {
		return
	}
	hostClock := &t.process.host.Clock
	now := hostClock.Now()
	if at := max(deadline.Add(-writeLeadTime), now.Add(minWriteInterval)); at < t.nextWriteAt {
		t.nextWriteAt = at
		t.timer.Reset(hostClock.ScaleSleep(at.Sub(now)))
	}
}

// tryWrite checks the lease as a primary does before a write. startedAt is read before the call.
func (t *term) tryWrite(startedAt history.Time) bool {
	isValid := t.lease.IsValid()
	if isValid {
		t.record.RecordPassedCheck(startedAt)
	}
	return isValid
}
