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
	// maxCheckDuration is below the checker's tolerance for a check at the end of a suspension.
	maxCheckDuration = 250 * time.Microsecond
	// suspendedWriteInterval is how often a suspended primary tries to write.
	suspendedWriteInterval = 200 * time.Millisecond
)

// term is one lease and its record in the history.
type term struct {
	lease  *volease.Lease
	record history.TermRecord
	// validity is nil without fast failover.
	validity  *history.ValidityRecord
	volume    int32
	grantedAt history.Time
}

// termTable records a server's terms and simulates the writes of its primaries.
//
// A primary writes until its own check fails, whatever events it receives; a suspended one goes on trying. Writes are placed
// where a wrong check would show: just before and after the earliest deadline, after the end
// of a term, and after a pause. A server whose renewals succeed therefore wakes for them less
// than once per renewal.
type termTable struct {
	process *process
	// records repeats those of live for the client's event loop, which renews them without the mutex.
	records map[*volease.Lease]*term
	// liveness and livenessTimer are nil without fast failover. The timer fires just before a lapse.
	liveness      *history.LivenessRecord
	livenessTimer *time.Timer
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
	t.records = map[*volease.Lease]*term{}
	t.timer = time.AfterFunc(time.Duration(clock.Never), t.writeAll)
	if p.spec.FailoverTimeout > 0 {
		t.liveness = p.recorder.BeginLiveness(history.HostID(p.spec.Host))
		t.livenessTimer = time.AfterFunc(time.Duration(clock.Never), t.writeAll)
	}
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
	if renewed := t.records[lease]; renewed != nil {
		renewed.record.SetDeadline(int64(deadline))
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.process
	// A process that is descheduled between the engine's decision and this call finds the deadline
	// already passed. The term is then empty, and must not appear to begin inside a later one.
	grantedAt := min(sharedstate.ReadReferenceClock(), p.host.Clock.ConvertToReference(deadline).Add(-time.Microsecond))
	granted := &term{lease: lease, volume: t.volumes[lease.VolumeID()], grantedAt: grantedAt}
	if volume := history.VolumeIndex(granted.volume); t.liveness == nil {
		granted.record = p.recorder.BeginTerm(grantedAt, history.HostID(p.spec.Host), volume, lease.Token(), int64(deadline))
	} else {
		granted.record, granted.validity = t.liveness.BeginTerm(grantedAt, volume, lease.Token(), int64(deadline))
	}
	t.live[lease], t.records[lease] = granted, granted
	if p.markers != nil {
		p.markers.noteGrant()
	}
	p.host.GrantCount.Add(1)
	p.state.SetToken(granted.volume, lease.Token())
	p.state.SetHolder(granted.volume, p.spec.Host)
	p.host.HeldCount.Store(int32(len(t.live)))
}

func (t *termTable) readClocks() history.Instant {
	return history.Instant{Reference: sharedstate.ReadReferenceClock(), Local: int64(t.process.host.Clock.Now())}
}

// recordLiveness is Harness.OnLiveness.
func (t *termTable) recordLiveness(deadline volease.Instant) {
	now := t.readClocks()
	t.liveness.SetDeadline(now, int64(deadline))
	// After Reset, the runtime would still wake two threads at the earlier expiry.
	t.livenessTimer.Stop()
	t.livenessTimer = time.AfterFunc(t.process.host.Clock.ScaleSleep(deadline.Sub(clock.Instant(now.Local))-writeLeadTime), t.writeAll)
}

// recordValidity is Harness.OnValidity.
func (t *termTable) recordValidity(lease *volease.Lease, fixedUntil, limit volease.Instant) {
	t.records[lease].validity.SetValidity(t.readClocks(), history.Validity{FixedUntil: int64(fixedUntil), Limit: int64(limit)})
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
	if ended.validity != nil {
		ended.validity.Close()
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
	if deadline, continues := t.tryWrite(granted); continues {
		t.writing = append(t.writing, granted)
		t.scheduleWrite(deadline)
	}
}

// writeAll makes one write for each primary, and stops those whose check fails.
func (t *termTable) writeAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	earliestDeadline := clock.Never
	remaining := t.writing[:0]
	for _, current := range t.writing {
		if deadline, continues := t.tryWrite(current); continues {
			remaining = append(remaining, current)
			earliestDeadline = min(earliestDeadline, deadline)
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

// checkLease repeats a passed check that was descheduled, because it may have begun in a suspension that has since ended.
func (t *term) checkLease() (startedAt history.Time, isValid bool) {
	for {
		startedAt, isValid = sharedstate.ReadReferenceClock(), t.lease.IsValid()
		if !isValid || t.validity == nil || sharedstate.ReadReferenceClock().Sub(startedAt) <= maxCheckDuration {
			return startedAt, isValid
		}
	}
}

// tryWrite checks the lease as a primary does before a write. It returns whether the primary continues, and the
// deadline of its next write. livenessTimer covers a deadline that depends on the liveness lease, until that is about to lapse.
func (t *termTable) tryWrite(current *term) (deadline clock.Instant, continues bool) {
	startedAt, isValid := current.checkLease()
	if !isValid {
		return t.process.host.Clock.Now().Add(suspendedWriteInterval), current.validity != nil && current.lease.Err() == nil
	}
	current.record.RecordPassedCheck(startedAt)
	deadline = current.lease.Deadline()
	if t.liveness != nil && int64(deadline) == t.liveness.GetDeadline() && current.lease.TimeLeft() > minWriteInterval {
		return clock.Instant(current.validity.GetLatestEnd()), true
	}
	return deadline, true
}
