package acceptor

import (
	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// standbyReporter tells holders whether their volumes have a standby (S8).
type standbyReporter struct {
	store     *store
	waiters   *waiterTable
	sendQueue *channel.SendQueue
	changes   burstDetector
	// dueRecords holds the records whose holders are to get a report.
	dueRecords []recordID
}

// checkStandbys reports whether c has a standby that has missed no heartbeat. Without one, the next heartbeat of
// each other standby causes a report.
func (r *standbyReporter) checkStandbys(now clock.Instant, c *cursor) bool {
	for _, id := range r.waiters.list(c.slot) {
		switch w, standby := r.waiters.get(id), r.waiters.getSession(id); {
		case !r.waiters.isStandby(c, id):
		case r.store.sessions.isAlive(now, standby):
			return true
		case !w.flags.Has(flagUnreported):
			w.flags |= flagUnreported
			standby.unreportedRecords = append(standby.unreportedRecords, c.id)
		}
	}
	return false
}

// observeChange must follow each change of the waiters of c.
func (r *standbyReporter) observeChange(now clock.Instant, c *cursor, hadStandby bool) {
	holder := r.store.getSession(c.slot)
	if !c.IsLive(now) || !holder.isOpen() || r.checkStandbys(now, c) == hadStandby {
		return
	}
	holder.unreportedRecords = append(holder.unreportedRecords, c.id)
	// A burst waits for the holder's heartbeat, so that it takes nothing from the drain or the restart that causes it.
	if !r.changes.observeEvent(now, r.store.sessions.heartbeatTimeout) {
		r.scheduleReports(holder)
	}
}

// observeHeartbeat ignores the probes of a server that cannot receive, which would only repeat the same reports.
func (r *standbyReporter) observeHeartbeat(now clock.Instant, s *session) {
	if r.store.sessions.isAlive(now, s) {
		r.scheduleReports(s)
	}
}

func (r *standbyReporter) scheduleReports(s *session) {
	r.dueRecords = append(r.dueRecords, s.unreportedRecords...)
	s.unreportedRecords = nil
}

// advance queues due reports, and returns when it must be called again.
func (r *standbyReporter) advance(now clock.Instant) clock.Instant {
	count := min(len(r.dueRecords), maxRecordsPerIteration)
	for _, id := range r.dueRecords[:count] {
		if stored := r.store.table.get(id); stored != nil {
			r.queueReport(stored, id)
		}
	}
	if r.dueRecords = r.dueRecords[count:]; len(r.dueRecords) > 0 {
		return now
	}
	r.dueRecords = nil
	return clock.Never
}

func (r *standbyReporter) queueReport(stored *slot, id recordID) {
	for _, standby := range r.waiters.list(stored) {
		r.waiters.get(standby).flags &^= flagUnreported
	}
	if holder := r.store.getSession(stored); holder.isOpen() {
		r.sendQueue.Mark(holder.peer, uint32(id))
	}
}

// encodePush implements channel.Encoder for a recordID.
func (r *standbyReporter) encodePush(now clock.Instant, peer *channel.Peer, handle uint32, batch *wire.Batch) {
	var c cursor
	if r.store.loadByID(recordID(handle), &c) && c.IsLive(now) && r.store.getSession(c.slot).peer == peer {
		batch.Append(&wire.Entry{Kind: wire.KindStandbyState, Key: c.key, Flags: wire.FlagStandby.If(r.checkStandbys(now, &c))})
	}
}
