package acceptor

import (
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Candidate is a server that holds a volume's lease or waits for it, as one acceptor knows it.
type Candidate struct {
	Volume placement.VolumeRef
	Server string
	// Rank is 0 for a holder, whose rank an acceptor does not keep.
	Rank     uint8
	IsHolder bool
}

// ScanCandidates is ScanVolumes for the volumes that server holds or waits for, also if it is unresponsive or its copy is
// stale. If server is empty, it visits the best-ranked responsive standby of each volume that has a responsive holder.
func (e *Engine) ScanCandidates(now clock.Instant, position uint32, server string, visit func(Candidate)) (nextPosition uint32) {
	return e.scanRecords(position, func(stored *slot) {
		var found Candidate
		if server == "" {
			found = e.findBestStandby(now, stored)
		} else {
			found = e.findCandidate(now, stored, server)
		}
		if found.Server != "" {
			visit(found)
		}
	})
}

// findHolderGroup returns the group of the live acceptance in stored, or nil.
func (e *Engine) findHolderGroup(now clock.Instant, stored *slot) *group {
	if g := e.store.getGroup(stored); g != nil && now < e.store.getExpiry(stored) {
		return g
	}
	return nil
}

func (e *Engine) describeWaiter(stored *slot, id waiterID) Candidate {
	w := e.waiters.get(id)
	return Candidate{Volume: placement.VolumeRef{Key: stored.key, Cell: w.cell}, Server: e.waiters.getSession(id).name, Rank: w.rank}
}

func (e *Engine) findBestStandby(now clock.Instant, stored *slot) (best Candidate) {
	holder := e.findHolderGroup(now, stored)
	if holder == nil || !e.sessions.isAlive(now, holder.session) {
		return best
	}
	for _, id := range e.waiters.list(stored) {
		standby := e.waiters.getSession(id)
		isEligible := standby.owner != holder.session.owner && e.sessions.isAlive(now, standby)
		if isEligible && (best.Server == "" || e.waiters.get(id).rank < best.Rank) {
			best = e.describeWaiter(stored, id)
		}
	}
	return best
}

func (e *Engine) findCandidate(now clock.Instant, stored *slot, server string) Candidate {
	if holder := e.findHolderGroup(now, stored); holder != nil && holder.session.name == server {
		return Candidate{Volume: placement.VolumeRef{Key: stored.key, Cell: holder.cell}, Server: server, IsHolder: true}
	}
	for id := stored.firstWaiter; id != 0; id = e.waiters.get(id).next {
		if waiting := e.waiters.getSession(id); waiting.name == server && waiting.canWait() {
			return e.describeWaiter(stored, id)
		}
	}
	return Candidate{}
}
