package acceptor

import (
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// The table is swept in steps of shardsPerSweep shards. After a step that passed over more than
// quietSweepRatio plain live records per other record, the next waits quietSweepFactor intervals.
const (
	shardsPerSweep   = 4
	quietSweepRatio  = 256
	quietSweepFactor = 8
)

// sweeper frees what has outlived its use, and reviews all records when the acceptor begins to vote.
type sweeper struct {
	promiser *promiser
	standbys *standbyReporter

	nextAt    clock.Instant
	nextShard int
	// nextIndex is the progress in nextShard.
	nextIndex uint32
	// From urgentAt, urgentShardCount shards are swept without pauses.
	urgentAt         clock.Instant
	urgentShardCount int
	// expeditedShardCount shards are swept in steps that are timing.ReviewInterval apart.
	expeditedShardCount int
	// These count the records of the current step.
	plainCount, otherCount int
}

// sweepAllAt schedules a pass over all records.
func (s *sweeper) sweepAllAt(at clock.Instant) {
	s.urgentAt = at
	s.urgentShardCount = s.countShardsOfPass()
}

// withdrawWaiters voids the waiters of owner, and expedites the pass that reports that to the holders.
func (s *sweeper) withdrawWaiters(now clock.Instant, owner *session) {
	if owner.canWait() && owner.waiterCount > 0 {
		s.expeditedShardCount = s.countShardsOfPass()
		s.nextAt = min(s.nextAt, now.Add(timing.ReviewInterval))
	}
	owner.isClosing = true
}

func (s *sweeper) findNextStep() clock.Instant {
	switch {
	case s.isInStep():
		return 0
	case s.promiser.store.table.count == 0:
		return clock.Never
	case s.urgentShardCount > 0:
		return min(s.nextAt, s.urgentAt)
	default:
		return s.nextAt
	}
}

func (s *sweeper) advance(now clock.Instant) clock.Instant {
	if now >= s.findNextStep() {
		s.runStep(now)
	}
	return max(now, s.findNextStep())
}

func (s *sweeper) isInStep() bool { return s.nextShard%shardsPerSweep != 0 || s.nextIndex != 0 }

// runStep begins or continues a step. It returns after about maxRecordsPerIteration records.
func (s *sweeper) runStep(now clock.Instant) {
	p := s.promiser
	if !s.isInStep() {
		s.plainCount = 0
		s.otherCount = 0
	}
	for slotCount := uint32(0); ; {
		slotCount += min(sweepPageSize, p.store.table.shards[s.nextShard].count-s.nextIndex)
		s.nextIndex = p.store.table.sweepPage(s.nextShard, s.nextIndex, func(stored *slot, id recordID) bool { return s.sweepRecord(now, stored, id) })
		if s.nextIndex == 0 {
			s.finishShard(now)
		}
		if !s.isInStep() {
			break
		}
		if slotCount >= maxRecordsPerIteration {
			return
		}
	}
	if s.nextShard == 0 || p.store.table.count == 0 {
		p.store.extensions.compact()
		p.vacancies.compact()
		p.waiters.compact()
	}
	s.nextAt = now.Add(timing.SweepInterval)
	if s.expeditedShardCount > 0 {
		s.nextAt = now.Add(timing.ReviewInterval)
	} else if s.plainCount > quietSweepRatio*(s.otherCount+1) {
		s.nextAt = now.Add(quietSweepFactor * timing.SweepInterval)
	}
}

func (s *sweeper) finishShard(now clock.Instant) {
	s.nextShard = (s.nextShard + 1) % shardCount
	s.expeditedShardCount = max(0, s.expeditedShardCount-1)
	if now >= s.urgentAt {
		s.urgentShardCount = max(0, s.urgentShardCount-1)
	}
}

// countShardsOfPass includes the shard in progress twice, because some of its records have been passed.
func (s *sweeper) countShardsOfPass() int { return shardCount + int(min(s.nextIndex, 1)) }

// sweepRecord reports whether to keep the record.
func (s *sweeper) sweepRecord(now clock.Instant, stored *slot, id recordID) bool {
	p := s.promiser
	hasLostWaiter := p.waiters.removeIf(stored, s.isVoid)
	if !hasLostWaiter && stored.state&(stateGrouped|stateExtended|stateVacancy) == stateGrouped {
		s.plainCount++
		return true
	}
	s.otherCount++
	var c cursor
	p.store.unpack(stored, id, &c)
	if hasLostWaiter {
		s.standbys.observeChange(now, &c, true)
	}
	p.reevaluate(now, &c, 0)
	p.dropFinishedVacancy(now, &c)
	return !p.store.freeIfIdle(now, &c)
}

func (s *sweeper) isVoid(w *waiter) bool {
	return !s.promiser.sessions.all.Values[w.session].canWait() || s.promiser.voter.getCell(w.cell).hasLeft
}
