package sim

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/director"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Primaries write where a wrong check would show: at the grant, just before and after the
// server's earliest deadline, after the end of a term, and after a pause.
const (
	writeLeadTime    = 100 * time.Microsecond
	minWriteInterval = 50 * time.Millisecond
	// suspendedWriteInterval is how often a suspended primary tries to write.
	suspendedWriteInterval = 200 * time.Millisecond
)

// claim is one call of Acquire, the term that follows, and its record in the history.
type claim struct {
	proposer.Claim
	server  *server
	replica *replica
	record  history.TermRecord
	// validity is nil without fast failover.
	validity  *history.ValidityRecord
	grantedAt history.Time
}

func (c *claim) recordDeadline(deadline clock.Instant) {
	if !c.record.IsZero() {
		c.record.SetDeadline(int64(deadline))
		return
	}
	h, volume := c.server.host, c.replica.Volume
	c.grantedAt = h.getTime()
	if liveness := c.server.liveness; liveness == nil {
		c.record = h.recorder.BeginTerm(c.grantedAt, history.HostID(h.index), history.VolumeIndex(volume), c.Token(), int64(deadline))
	} else {
		c.record, c.validity = liveness.BeginTerm(c.grantedAt, history.VolumeIndex(volume), c.Token(), int64(deadline))
	}
}

// OnGranted implements proposer.ClaimListener.
func (c *claim) OnGranted(now clock.Instant, _ *proposer.Claim) {
	s := c.server
	s.heldCount++
	s.changed = append(s.changed, c.replica)
	atomic.StoreInt32(&s.host.sim.holders[c.replica.Volume], s.host.index)
	if deadline, continues := c.tryWrite(now); continues {
		s.writing = append(s.writing, c)
		s.scheduleWrite(now, deadline)
	}
}

// OnEnded implements proposer.ClaimListener.
func (c *claim) OnEnded(_ clock.Instant, _ *proposer.Claim, reason proposer.EndReason) {
	s := c.server
	c.replica.claim = nil
	s.changed = append(s.changed, c.replica)
	switch reason {
	case proposer.EndCancelled:
		return
	case proposer.EndStale:
		s.postponeClaim(c.replica)
		return
	case proposer.EndReleased:
		c.record.EndByRelease(s.host.getTime())
	case proposer.EndExpired:
		c.record.EndByExpiry(s.host.getTime())
	default:
		panic(fmt.Sprintf("sim: %s's waiting claim on volume %d ended with reason %v", s.host.layout.Name, c.replica.Volume, reason))
	}
	if c.validity != nil {
		c.validity.Close()
	}
	s.heldCount--
	atomic.CompareAndSwapInt32(&s.host.sim.holders[c.replica.Volume], s.host.index, director.NoHost)
}

// OnReleaseComplete implements proposer.ClaimListener.
func (*claim) OnReleaseComplete(clock.Instant, *proposer.Claim) {}

// tryWrite checks the lease as a primary does before a write. It returns whether the primary continues, and the deadline
// of its next write. server.lapseWriteAt covers a deadline that depends on the liveness lease, until that is about to lapse.
func (c *claim) tryWrite(now clock.Instant) (deadline clock.Instant, continues bool) {
	if !c.IsValid(now) {
		return now.Add(suspendedWriteInterval), c.validity != nil && c.replica.claim == c
	}
	c.record.RecordPassedCheck(c.server.host.getTime())
	deadline = c.Deadline()
	if liveness := c.server.liveness; liveness != nil && int64(deadline) == liveness.GetDeadline() && deadline.Sub(now) > minWriteInterval {
		return clock.Instant(c.validity.GetLatestEnd()), true
	}
	return deadline, true
}

// writeAll makes one write for each primary, and stops those whose check fails.
func (s *server) writeAll(now clock.Instant) {
	earliestDeadline := clock.Never
	remaining := s.writing[:0]
	for _, c := range s.writing {
		if deadline, continues := c.tryWrite(now); continues {
			remaining = append(remaining, c)
			earliestDeadline = min(earliestDeadline, deadline)
		}
	}
	clear(s.writing[len(remaining):])
	s.writing, s.nextWriteAt = remaining, clock.Never
	if len(remaining) > 0 {
		s.scheduleWrite(now, earliestDeadline)
	}
}

func (s *server) scheduleWrite(now, deadline clock.Instant) {
	s.nextWriteAt = min(s.nextWriteAt, max(deadline.Add(-writeLeadTime), now.Add(minWriteInterval)))
}
