package proposer

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
)

// isLeaseLong reports whether requests may skip members. A record that missed a tick must still have a
// renewal interval and a second left, and a retransmission must cost little of a term.
func (e *Engine) isLeaseLong() bool {
	return e.durations.Lease >= 3*e.durations.RenewInterval+time.Second
}

// rotation chooses the acceptors that a tick's group renewals skip (R13). A deadline needs only a
// majority, and the cost of holding leases is that of the datagrams.
type rotation struct {
	// members are the acceptors of the cells in use, in the order in which they are offered a skip.
	// It is nil after the cells have changed.
	members     []rotationMember
	plannedTick clock.Instant
}

type rotationMember struct {
	peer  *peer
	cells []*cell
	// isRemote is set for an acceptor outside this server's pod.
	isRemote   bool
	wasSkipped bool
}

// planTick sets acceptorState.isSkipped for the current tick, unless it has done so before.
func (e *Engine) planTick(now clock.Instant) {
	r, tick := &e.rotation, e.findNextTick(now)
	if tick == r.plannedTick || !e.isLeaseLong() {
		return
	}
	if r.plannedTick = tick; r.members == nil {
		r.members = e.listRotationMembers()
	}
	for _, c := range e.cells {
		// A slow member may lack the records.
		c.dependable = c.findReliableMembers(now) & c.selectFastMembers(now)
	}
	for index := range r.members {
		m := &r.members[index]
		m.wasSkipped, m.peer.acceptor.isSkipped = m.peer.acceptor.isSkipped, false
	}
	for index := range r.members {
		m := &r.members[index]
		// An acceptor is not skipped while it is unreliable, so that its recovery is noticed, or needs refilling.
		hasRestarted := m.peer.acceptor.votesFrom != 0 && now.Sub(m.peer.acceptor.votesFrom) < 2*e.durations.RenewInterval
		if m.peer.isReliable(now) && !hasRestarted && (!m.wasSkipped || m.mayLapse()) {
			m.peer.acceptor.isSkipped = true
			m.peer.acceptor.isSkipped = !slices.ContainsFunc(m.cells, (*cell).needsMoreMembers)
		}
	}
}

// alignDurations returns, for each of members, the D of at most duration that makes their records expire
// together. R8 takes more off a member that was skipped; the deadline follows that one, and a takeover
// may have to wait for the others.
func (e *Engine) alignDurations(now clock.Instant, c *cell, members paxoslease.MemberSet, duration time.Duration) (durations [paxoslease.MaxMembers]time.Duration) {
	limit := 2*e.durations.RenewInterval - paxoslease.DivideByDrift(2*e.durations.RenewInterval)
	var largest time.Duration
	for member, p := range c.members {
		if durations[member] = min(p.acceptor.sample.ComputeAllowance(now), limit); members.Has(member) && p.isReliable(now) {
			largest = max(largest, durations[member])
		}
	}
	for member, allowance := range durations {
		durations[member] = duration - max(0, largest-allowance)
	}
	return durations
}

// mayLapse reports whether the member may be skipped on every tick, so that its records expire. This keeps
// the acceptors that a server uses from growing with the number of pods, and few terms need refilling.
func (m *rotationMember) mayLapse() bool {
	heldCount := 0
	for _, c := range m.cells {
		heldCount += c.heldCount
	}
	return m.isRemote && heldCount < minGroupSize
}

// needsMoreMembers reports whether the members that are not skipped may fail to renew the cell's terms.
func (c *cell) needsMoreMembers() bool {
	return c.heldCount > 0 && !c.quorum.HasMajority(c.findPlannedMembers()&c.dependable)
}

func (c *cell) findPlannedMembers() paxoslease.MemberSet {
	return c.findMembers(func(p *peer) bool { return !p.acceptor.isSkipped })
}

// listRotationMembers puts the remote acceptors first, and of those the least shared. The order of
// the others differs between servers, which spreads the load.
func (e *Engine) listRotationMembers() []rotationMember {
	cellsByPeer := map[*peer][]*cell{}
	for _, c := range e.cells {
		for _, p := range c.members {
			cellsByPeer[p] = append(cellsByPeer[p], c)
		}
	}
	nearby := e.clusterMap.ListNearbyAcceptors(e.config.Location)
	var members []rotationMember
	for p, cells := range cellsByPeer {
		members = append(members, rotationMember{peer: p, cells: cells, isRemote: !slices.Contains(nearby, placement.MemberID(p.contact.Node))})
	}
	getPriority := func(m rotationMember) int {
		if m.isRemote {
			return len(m.cells)
		}
		return len(e.cells) + 1
	}
	slices.SortFunc(members, func(a, b rotationMember) int {
		return cmp.Or(cmp.Compare(getPriority(a), getPriority(b)), cmp.Compare(a.peer.contact.Node*(e.node|1), b.peer.contact.Node*(e.node|1)))
	})
	return members
}
