package acceptor

import (
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/slab"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// group is one instance of a set of a server's records that are renewed together (R10). It exists until it expires or is released.
type group struct {
	paxoslease.GroupRecord
	groupOrigin
	id      paxoslease.GroupID
	index   uint32
	session *session
	records []recordID
	// releaseFlags is 0 unless the records are to be released.
	releaseFlags wire.Flags
	// hasExpiredEarly tells that Expiry also ends the records whose own expiry is later (F5).
	hasExpiredEarly bool
	// hasFullDuration tells that the last renewal asked for the whole lease duration, and hadFullDuration that any did.
	hasFullDuration, hadFullDuration bool
	expiryTimer                      timer.Timer[*group]
}

// computeRecordExpiry returns when a record of g ends, whose own expiry is ownExpiry.
func (g *group) computeRecordExpiry(ownExpiry clock.Instant) clock.Instant {
	if g.hasExpiredEarly {
		return g.Expiry
	}
	return max(ownExpiry, g.Expiry)
}

// groupTable holds the groups, so that a slot needs only an index.
type groupTable struct {
	all          slab.Handles[group]
	lastInstance uint64
	expiries     timer.Heap[*group]
}

// renew extends the instance of id in owner until expiry. It returns nil if none is live.
func (t *groupTable) renew(now clock.Instant, owner *session, id paxoslease.GroupID, expiry clock.Instant) *group {
	g := owner.groups[id]
	if g == nil || !g.Renew(expiry, now) {
		return nil
	}
	t.expiries.Set(&g.expiryTimer, g.Expiry)
	return g
}

// add returns a new instance of id in owner.
func (t *groupTable) add(owner *session, id paxoslease.GroupID, expiry clock.Instant) *group {
	t.lastInstance++
	g := &group{GroupRecord: paxoslease.GroupRecord{Instance: t.lastInstance, Expiry: expiry}, id: id, session: owner}
	g.index = t.all.Add(g)
	g.expiryTimer.Value = g
	t.expiries.Set(&g.expiryTimer, expiry)
	if owner.groups == nil {
		owner.groups = map[paxoslease.GroupID]*group{}
	}
	owner.groups[id] = g
	return g
}

// remove frees a group without records.
func (t *groupTable) remove(g *group) {
	if g.session.groups[g.id] == g {
		delete(g.session.groups, g.id)
	}
	t.all.Remove(g.index)
}
