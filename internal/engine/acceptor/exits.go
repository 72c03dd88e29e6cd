package acceptor

import (
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// isExitReport does not consume the entry that it inspects.
func isExitReport(request *wire.Message) bool {
	if request.Session != 0 {
		return false
	}
	copied := *request
	return copied.Next() && copied.Entry.Kind == wire.KindOwnerExited
}

// receiveExitReport opens no session, because a report goes to every acceptor of the cluster (R13).
func (e *Engine) receiveExitReport(now clock.Instant, datagram transport.Datagram) {
	request := &e.request
	for request.Next() {
		if request.Entry.Kind != wire.KindOwnerExited || !request.MayActFor(request.Entry.Ballot.Owner) {
			e.endpoint.Counters.DroppedForbidden++
			continue
		}
		e.releaseOwner(now, request.Entry.Ballot.Owner)
	}
	reply := e.endpoint.BeginReply(datagram, &request.Header)
	reply.Header.MapVersion = e.mapVersion
	reply.Finish()
}

// releaseOwner also ends the session, which voids the delayed requests of owner (R13).
func (e *Engine) releaseOwner(now clock.Instant, owner paxoslease.Owner) {
	s := e.sessions.open[owner]
	if s == nil {
		return
	}
	groups := s.groups
	e.sessions.end(now, s)
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		e.store.groups.scheduleRelease(now, groups[id], wire.FlagTerm|wire.FlagExpired) // The holder has failed.
	}
}
