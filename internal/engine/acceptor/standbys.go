package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// standbyReporter tells holders whether their volumes have a standby (S8).
type standbyReporter struct {
	store   *store
	waiters *waiterTable
	lane    *channel.Lane
	changes burstDetector
}

func (r *standbyReporter) hasStandby(c *cursor) bool {
	return slices.ContainsFunc(r.waiters.list(c.slot), func(id waiterID) bool { return r.waiters.isStandby(c, id) })
}

// observeChange must follow each change of the waiters of c.
func (r *standbyReporter) observeChange(now clock.Instant, c *cursor, hadStandby bool) {
	holder := r.store.getSession(c.slot)
	if !c.IsLive(now) || !holder.isOpen() || r.hasStandby(c) == hadStandby {
		return
	}
	holder.unreportedRecords = append(holder.unreportedRecords, c.id)
	// A burst waits for the holder's heartbeat, so that it takes nothing from the drain or the restart that causes it.
	if !r.changes.observeEvent(now, r.store.sessions.heartbeatTimeout) {
		r.report(holder)
	}
}

// report sends holder its changes. It is called at least with each heartbeat.
func (r *standbyReporter) report(holder *session) {
	for _, id := range holder.unreportedRecords {
		r.lane.Mark(holder.peer, uint32(id))
	}
	holder.unreportedRecords = nil
}

// encodePush implements channel.Encoder for a recordID.
func (r *standbyReporter) encodePush(now clock.Instant, peer *channel.Peer, handle uint32, batch *wire.Batch) {
	var c cursor
	if r.store.loadByID(recordID(handle), &c) && c.IsLive(now) && r.store.getSession(c.slot).peer == peer {
		batch.Append(&wire.Entry{Kind: wire.KindStandbyState, Key: c.key, Flags: wire.FlagStandby.If(r.hasStandby(&c))})
	}
}
