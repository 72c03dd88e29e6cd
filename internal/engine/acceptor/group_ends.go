package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/slab"
)

// maxRecordsPerIteration bounds the records that one kind of background work handles between two calls of Advance,
// to a few milliseconds. The renewals of other servers are handled in between (P7).
const maxRecordsPerIteration = 1024

// scheduleRelease makes endDueGroups release all records of g with flags, ahead of the groups that expire later.
func (t *groupTable) scheduleRelease(now clock.Instant, g *group, flags wire.Flags) {
	g.releaseFlags = flags
	t.scheduleEnd(now, g)
}

// expireEarly ends g and its records at now, without a tombstone (F5).
func (t *groupTable) expireEarly(now clock.Instant, g *group) {
	g.Expiry, g.hasExpiredEarly = min(g.Expiry, now), true
	t.scheduleEnd(now, g)
}

func (t *groupTable) scheduleEnd(now clock.Instant, g *group) {
	delete(g.session.groups, g.id)
	t.expiries.SetNoLaterThan(&g.expiryTimer, now.Add(-timing.ExpiryDelay))
}

// findNextEnd returns when endDueGroups must be called. The groups of one tick slot are handled together.
func (t *groupTable) findNextEnd() clock.Instant {
	next := t.expiries.FindNext()
	if next == clock.Never {
		return next
	}
	return next.Add(timing.ExpiryDelay)
}

// endDueGroups removes groups that have expired or been released, until the iteration has used its budget. The rest
// can wait: an expired record is free anyway, and a release that comes later only delays the next term.
func (e *Engine) endDueGroups(now clock.Instant) {
	groups := &e.store.groups
	if now < groups.findNextEnd() {
		return
	}
	for e.endedRecordCount < maxRecordsPerIteration {
		g, isDue := groups.expiries.PopDue(now)
		if !isDue {
			return
		}
		e.endedRecordCount += 1 + len(g.records)
		e.endRecords(now, g)
		groups.remove(g)
	}
}

func (e *Engine) endRecords(now clock.Instant, g *group) {
	for _, id := range g.records {
		slab.Prefetch(e.store.table.getSlot(id))
	}
	e.prefetchWaiters(g.records)
	for _, id := range slices.Backward(g.records) {
		stored := e.store.table.get(id)
		if g.releaseFlags != 0 {
			e.handleRelease(now, &wire.Entry{Key: stored.key, Flags: g.releaseFlags}, e.store.getBallot(stored))
		} else {
			e.store.saveExpiry(stored)
			e.promiser.reevaluateByID(now, id)
		}
	}
}
