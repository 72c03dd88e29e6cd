package proposer

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// The renewals and releases in flight are limited per cell to an equal share of totalWindow,
// within minCellWindow and maxCellWindow. Attempts get half as many.
const (
	totalWindow   = 8192
	minCellWindow = 128
	maxCellWindow = 1024
)

// cell is a cell that this engine uses, in the newest configuration that it knows.
type cell struct {
	id      placement.CellID
	epoch   uint64
	members []*peer
	quorum  paxoslease.Quorum

	renewals limiter
	attempts limiter
	releases limiter
	*flowState
	// openGroup is the group that terms join, or nil.
	openGroup *group
	// youngGroup is the latest group that proposes have named, or nil.
	youngGroup *group
	heldCount  int
	// dependable holds the members that were reliable and fast when the current tick was planned.
	dependable paxoslease.MemberSet
	// minorityAskedAt is when the answering members were last asked although they are no majority.
	minorityAskedAt clock.Instant
}

// findMember returns the index of p in the cell, or -1.
func (c *cell) findMember(p *peer) int { return slices.Index(c.members, p) }

// findMembers returns the members that satisfy predicate.
func (c *cell) findMembers(predicate func(*peer) bool) paxoslease.MemberSet {
	var members paxoslease.MemberSet
	for member, p := range c.members {
		if predicate(p) {
			members.Add(member)
		}
	}
	return members
}

func (c *cell) getAllMembers() paxoslease.MemberSet { return c.quorum.Members | c.quorum.NextMembers }

// getRoundTrip returns rtt for the cell. It is the slowest member's, because any member may be
// needed for a majority; it lengthens timeouts, but nothing waits for that member.
func (c *cell) getRoundTrip() time.Duration {
	var roundTrip time.Duration
	for _, member := range c.members {
		roundTrip = max(roundTrip, member.acceptor.roundTrips.Minimum)
	}
	return roundTrip
}

// getMajorityRoundTrip is getRoundTrip for the fastest majority that answers, if there is one. It
// paces retries, so that a slow minority does not delay them.
func (c *cell) getMajorityRoundTrip(now clock.Instant) time.Duration {
	return min(c.findMajorityDelay(now, (*acceptorState).getMinRoundTrip), c.getRoundTrip())
}

// findMajorityDelay returns the least delay that a majority of the answering members stays within.
// Without such a majority it exceeds maxRoundTrip.
func (c *cell) findMajorityDelay(now clock.Instant, getDelay func(*acceptorState) time.Duration) time.Duration {
	var answersAt paxoslease.MemberInstants
	for member, p := range c.members {
		if answersAt[member] = now.Add(getDelay(p.acceptor)); p.acceptor.roundTrips.IsEmpty() || p.isUnresponsive(now) {
			answersAt[member] = clock.Never
		}
	}
	return c.quorum.FindEarliest(&answersAt).Sub(now)
}

// getUnpacedRoundTrip returns the latest round trip of the fastest majority, without the delay of pacing.
func (c *cell) getUnpacedRoundTrip(now clock.Instant) time.Duration {
	return c.findMajorityDelay(now, func(a *acceptorState) time.Duration { return a.unpacedRoundTrip })
}

// findEarliestSendTime returns the earliest send time that a request in class would carry now: a
// batch that is already open keeps the time of its first entry.
func (c *cell) findEarliestSendTime(now clock.Instant, class transport.Class) clock.Instant {
	for _, p := range c.members {
		if batch := p.batches[class]; batch != nil {
			now = min(now, batch.Header.SentAt)
		}
	}
	return now
}

// isPrompt reports whether a majority has answered recently and quickly. If not, R8 and the network may
// take so much off a first grant that it cannot be renewed in time.
func (c *cell) isPrompt(now clock.Instant) bool {
	const maxSampleAge, maxPromptRoundTrip = 4 * time.Second, 100 * time.Millisecond
	return c.quorum.HasMajority(c.findMembers(func(p *peer) bool {
		return now.Sub(p.acceptor.repliedAt) < maxSampleAge && p.acceptor.getLatestRoundTrip() < maxPromptRoundTrip
	}))
}

// stretchInterval doubles a retransmission interval while a round trip takes more than two of them.
func (c *cell) stretchInterval(now clock.Instant, interval time.Duration) time.Duration {
	if c.getRoundTrip() <= 2*interval {
		return interval
	}
	for roundTrip := c.getMajorityRoundTrip(now); 2*interval < roundTrip; {
		interval *= 2
	}
	return interval
}

// reportSilentCell calls Config.OnSilentCell if no member of c answers.
func (e *Engine) reportSilentCell(now clock.Instant, c *cell) {
	if e.config.OnSilentCell == nil || slices.ContainsFunc(c.members, func(p *peer) bool { return !p.isUnresponsive(now) }) {
		return
	}
	isInformed := e.acceptorRepliedAt != 0 && now.Sub(e.acceptorRepliedAt) < e.durations.RenewInterval+unresponsiveAfter
	e.config.OnSilentCell(isInformed)
}

// findCell returns the cell with id, or nil if the map has none.
func (e *Engine) findCell(id placement.CellID) *cell {
	c := e.cells[id]
	if c != nil || int(id) >= len(e.clusterMap.Cells) {
		return c
	}
	c = &cell{id: id, renewals: limiter{scheduler: &e.renewals}, flowState: &e.flowState}
	c.releases, c.attempts = limiter{scheduler: &e.releaseScheduler, cell: c}, limiter{scheduler: &e.attempts, cell: c}
	if len(e.cells) == 0 || e.attempts.probing != nil {
		e.attempts.probing = append(e.attempts.probing, &c.attempts)
	}
	e.configureCell(c)
	e.cells[id] = c
	e.renewals.window = min(max(totalWindow/len(e.cells), minCellWindow), maxCellWindow)
	e.releaseScheduler.window, e.attempts.window = e.renewals.window, e.renewals.window/2
	return c
}

func (e *Engine) configureCell(c *cell) {
	configuration := &e.clusterMap.Cells[c.id]
	c.epoch, c.members, e.rotation.members = configuration.Epoch, nil, nil
	c.quorum = paxoslease.Quorum{Members: e.addMembers(c, configuration.Members), NextMembers: e.addMembers(c, configuration.NextMembers)}
}

func (e *Engine) addMembers(c *cell, ids []placement.MemberID) paxoslease.MemberSet {
	var members paxoslease.MemberSet
	for _, id := range ids {
		p := e.findAcceptor(id)
		if c.findMember(p) < 0 {
			c.members = append(c.members, p)
		}
		members.Add(c.findMember(p))
	}
	return members
}

// findAcceptor returns the peer for an acceptor of the current map.
func (e *Engine) findAcceptor(id placement.MemberID) *peer {
	p := e.acceptors[wire.NodeID(id)]
	if p == nil {
		description, _ := e.clusterMap.FindAcceptor(id)
		p = &peer{contact: wire.Contact{Node: wire.NodeID(id), Address: description.Address}, acceptor: &acceptorState{}}
		e.acceptors[p.contact.Node] = p
	}
	return p
}

// SetMap adopts clusterMap if it is newer than the current one. In a changed cell, terms keep
// their deadlines and need the new quorum to advance them (R2), and attempts start over.
func (e *Engine) SetMap(now clock.Instant, clusterMap *placement.Map) {
	if clusterMap.Version <= e.clusterMap.Version {
		return
	}
	e.adoptMap(clusterMap)
	for node := range e.acceptors {
		if _, found := clusterMap.FindAcceptor(placement.MemberID(node)); !found {
			delete(e.acceptors, node)
		}
	}
	changed := map[*cell]bool{}
	for id, c := range e.cells {
		if c.epoch != clusterMap.Cells[id].Epoch {
			e.configureCell(c)
			changed[c] = true
		}
	}
	if len(changed) == 0 {
		return
	}
	for v := range e.volumes.All {
		if changed[v.cell] {
			e.restartInChangedCell(now, v)
		}
	}
	for r := range e.releases.All {
		if changed[r.cell] {
			r.acknowledged = 0
		}
	}
	for l := range e.lookups.All {
		if changed[l.cell] {
			l.located = 0
		}
	}
}

func (e *Engine) adoptMap(clusterMap *placement.Map) {
	e.clusterMap = clusterMap
	e.durations = paxoslease.Durations{Lease: clusterMap.Timing.LeaseDuration, RenewInterval: clusterMap.Timing.RenewInterval}
	e.ticks.adoptMap(clusterMap, e.config.Location)
}

func (e *Engine) restartInChangedCell(now clock.Instant, v *volume) {
	v.contention, v.round = nil, round{}
	v.term.ForgetMembers()
	switch v.state {
	case stateAttempting:
		e.endAttempt(now, v)
		e.queueAttempt(now, v)
	case stateHolding:
		e.renewIndividually(now, v)
	case stateWaiting:
		// The standby must register with the new members, but not ahead of its turn.
		e.timers.setNoLaterThan(&v.timer, now.Add(v.computeTurnDelay(now)))
	default:
	}
}
