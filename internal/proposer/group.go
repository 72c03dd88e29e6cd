package proposer

import (
	"math"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// maxGroupSize bounds the renewals that one mismatch causes.
	maxGroupSize = 512
	// A group that no longer takes members is dissolved below minGroupSize, so that churn does not
	// leave many small ones. That costs one entry per term, so it waits until the group's own entries have cost as much.
	minGroupSize = maxGroupSize / 8
	// maxMemberLag is how far below the lease duration a joining member may push the group's D (R7).
	maxMemberLag = time.Second
)

// group renews many terms of one cell with one entry per acceptor (R10). A member is first joining:
// it has its own deadline and timer. Once the group's deadline covers it, it is settled: it shares
// that deadline, and costs nothing per renewal. If no majority has the group, it is
// dissolved, and its terms are renewed one by one, which also puts them into a new group.
type group struct {
	paxoslease.Group
	shared  sharedDeadline
	id      uint32
	handle  uint32
	cell    *cell
	members []*volume
	// settledCount counts the settled members, and keepAliveCount those with a keep-alive timeout.
	settledCount, keepAliveCount int
	// isYoung is set until a group of new terms has reached the full lease duration.
	isYoung bool
	// takesProposes is set while attempts may name the group, and reservedCount counts the undecided ones.
	takesProposes bool
	reservedCount int
	renewalCount  int

	round  round
	timer  timer
	refill refill
}

// membership is the part of a volume that relates it to its group.
type membership struct {
	group      *group
	joined     paxoslease.Membership
	groupIndex int32
	isSettled  bool
}

func (v *volume) computeDigest() paxoslease.Digest {
	return paxoslease.ComputeDigest((*[12]byte)(&v.key), v.term.Counter)
}

// joinGroup puts a term into its cell's newest group. Its next renewal attaches it at the acceptors.
// That renewal would overtake those of a young group, so the term then starts a new one.
func (e *Engine) joinGroup(now clock.Instant, v *volume) {
	if g := v.cell.openGroup; g != nil && !g.isYoung && !g.isFull() {
		g.add(v)
	} else if g = e.openGroup(v.cell, e.findNextTick(now)); g != nil {
		g.add(v)
	}
}

// openGroup returns a new group that is first renewed at renewAt, or nil if the IDs are exhausted.
func (e *Engine) openGroup(c *cell, renewAt clock.Instant) *group {
	if e.lastGroupID == math.MaxUint32 {
		return nil
	}
	e.lastGroupID++
	g := &group{id: e.lastGroupID, cell: c}
	g.handle, g.timer.task, c.openGroup = e.groups.Add(g), (*groupTimeout)(g), g
	g.refill.timer.task = (*refillTimeout)(g)
	e.timers.set(&g.timer, renewAt)
	return g
}

func (g *group) isFull() bool { return len(g.members)+g.reservedCount >= maxGroupSize }

func (g *group) add(v *volume) {
	v.membership = membership{group: g, groupIndex: int32(len(g.members)), joined: g.Join(v.computeDigest())}
	g.members = append(g.members, v)
	if v.claim.KeepAliveTimeout > 0 {
		g.keepAliveCount++
	}
}

// leaveGroup takes a term out of its group, if it has one. The term keeps its deadline, and the
// caller must set its timer or end it.
func (e *Engine) leaveGroup(v *volume) {
	g := v.group
	if g == nil {
		return
	}
	if v.isSettled {
		g.settledCount--
		v.term.Deadline = g.Deadline
		v.claim.unshareDeadline(g.Deadline)
	}
	if v.claim.KeepAliveTimeout > 0 {
		g.keepAliveCount--
	}
	g.Leave(v.computeDigest())
	last := len(g.members) - 1
	g.members[v.groupIndex] = g.members[last]
	g.members[last].groupIndex = v.groupIndex
	g.members[last], g.members = nil, g.members[:last]
	v.membership = membership{}
	if last == 0 {
		e.freeGroup(g)
	}
}

func (e *Engine) freeGroup(g *group) {
	e.timers.stop(&g.timer)
	e.timers.stop(&g.refill.timer)
	e.groups.Remove(g.handle)
	g.takesProposes = false
	if g.cell.openGroup == g {
		g.cell.openGroup = nil
	}
}

// renewIndividually takes a term out of its group, and lets its own timer decide what follows.
func (e *Engine) renewIndividually(now clock.Instant, v *volume) {
	e.leaveGroup(v)
	v.round = round{}
	e.timers.set(&v.timer, now)
}

func (e *Engine) dissolveGroup(now clock.Instant, g *group) {
	if len(g.members) == 0 {
		e.freeGroup(g) // None of its attempts was granted.
		return
	}
	e.counters.GroupsDissolved++
	for len(g.members) > 0 {
		e.renewIndividually(now, g.members[len(g.members)-1])
	}
}

// hasExpired reports whether the settled members have passed their deadline, which is final (R2).
func (g *group) hasExpired(now clock.Instant) bool { return g.settledCount > 0 && now >= g.Deadline }

// groupTimeout is the task of group.timer.
type groupTimeout group

func (t *groupTimeout) run(e *Engine, now clock.Instant) {
	g := (*group)(t)
	if g.reservedCount > 0 {
		e.awaitReservations(now, g)
		return
	}
	acceptors, class := e.selectRenewalMembers(now, g.cell, &g.round), renewalClass
	switch {
	case g.round.startedAt != 0:
		e.counters.RenewalRetransmissions++
	case g.isYoung:
		// In a higher class it could overtake the proposes at the members that have not answered yet.
		g.takesProposes, class = false, acquisitionClass
		acceptors = g.cell.requireMajority(now, ^g.refill.skipped)
	default:
		e.planTick(now)
		acceptors = g.cell.requireMajority(now, g.cell.findPlannedMembers())
	}
	g.round.resent = 0
	e.transmitGroupRenewal(now, g, acceptors, class)
	g.round.sendCount = min(g.round.sendCount+1, math.MaxUint8-1)
	g.round.skipped = g.cell.getAllMembers() &^ acceptors
}

func (e *Engine) transmitGroupRenewal(now clock.Instant, g *group, acceptors paxoslease.MemberSet, class transport.Class) {
	isFragment := !g.isYoung && g.cell.openGroup != g && len(g.members) < min(minGroupSize, g.renewalCount)
	if len(g.members) == 0 || g.hasExpired(now) || isFragment || e.keepAlive.hasLapsed(now, e.config.KeepAliveTimeout) {
		e.dissolveGroup(now, g)
		return
	}
	deadline := e.checkGroupMembers(now, g)
	if len(g.members) == 0 {
		return
	}
	if g.round.startedAt == 0 {
		g.round = round{startedAt: g.cell.findEarliestSendTime(now, class), nextTick: e.findNextTick(now)}
	}
	request := wire.Entry{
		Kind: wire.KindRenewGroup, Handle: g.handle, Counter: uint64(g.id), Cell: g.cell.id, Epoch: g.cell.epoch,
		Duration: e.durations.ComputeRenewal(deadline.Sub(now)), Digest: g.Digest,
	}
	g.RecordRequest(now, request.Duration)
	g.round.recordDuration(request.Duration)
	durations := e.alignDurations(now, g.cell, acceptors, request.Duration)
	for member, p := range g.cell.members {
		if acceptors.Has(member) && now >= p.acceptor.votesFrom {
			request.Duration = durations[member]
			e.sendRequest(now, p, class, &request)
			e.limitRenewalWait(now, p, class, deadline, g.round.sendCount)
		}
	}
	e.timers.setNoLaterThan(&g.timer, e.computeRetransmitInstant(now, g.cell, deadline))
}

// checkGroupMembers removes the members that the group must not renew, and returns the earliest
// deadline of the others, which bounds D (R7).
func (e *Engine) checkGroupMembers(now clock.Instant, g *group) clock.Instant {
	if !g.shared.hasInvalidClaim.Swap(false) && g.keepAliveCount == 0 && g.settledCount == len(g.members) {
		return g.Deadline
	}
	earliest := clock.Never
	for index := len(g.members) - 1; index >= 0; index-- {
		v := g.members[index]
		deadline := v.claim.Deadline()
		isLagging := !g.isYoung && !v.isSettled && e.durations.ComputeRenewal(deadline.Sub(now)) < e.durations.Lease-maxMemberLag
		if isLagging || !e.mayRenew(now, v) {
			e.renewIndividually(now, v)
		} else {
			earliest = min(earliest, deadline)
		}
	}
	return earliest
}

// handleGroupReply handles an acceptor's answer to a group renewal.
func (e *Engine) handleGroupReply(now clock.Instant, entry *wire.Entry) {
	g := e.groups.Find(entry.Handle)
	if g == nil || uint64(g.id) != entry.Counter || g.hasExpired(now) {
		return
	}
	member := g.cell.findMember(e.sender)
	switch {
	case member < 0:
	case entry.Kind == wire.KindGroupAccept:
		e.handleGroupAccept(now, g, member, entry.Duration)
	case e.sender.acceptor.answeredUntil.Sub(e.message.SentAt) >= renewalRetransmitInterval && !g.round.isAnsweredBy(&e.message.Header):
		// The request was delayed or duplicated, so its digest and stamp may be outdated.
	case wire.Refusal(entry.Value) == wire.RefusalMismatch:
		e.handleMismatch(now, g, member)
	case e.observeRefusal(now, entry) && !g.round.resent.Has(member):
		g.round.resent.Add(member)
		e.transmitGroupRenewal(now, g, 1<<member, renewalClass)
	}
}

func (e *Engine) handleGroupAccept(now clock.Instant, g *group, member int, hold time.Duration) {
	sentAt := e.message.SentAt
	if g.Add(g.cell.quorum, member, sentAt, hold) {
		e.publishGroupDeadline(now, g)
	}
	if sentAt > g.refill.sentAt {
		g.refill.sent &^= 1 << member
	}
	if g.round.startedAt == 0 || sentAt < g.round.startedAt {
		return
	}
	if g.round.voted.Add(member); !g.cell.quorum.HasMajority(g.round.voted) {
		return
	}
	e.counters.Renewals += uint64(len(g.members))
	g.renewalCount++
	next, timeLeft, mismatched := g.round.nextTick, g.Deadline.Sub(now), g.round.rejected
	g.isYoung = g.isYoung && g.round.duration < e.durations.Lease
	g.round = round{}
	if g.isYoung || e.durations.ComputeRenewal(timeLeft) < e.durations.Lease {
		next = now // R7: the group grows step by step.
	}
	e.timers.set(&g.timer, min(next, computeLatestRenewal(now, g.Deadline)))
	e.scheduleRefill(now, g, mismatched)
}

// publishGroupDeadline passes the group's new deadline on to the members that it covers.
func (e *Engine) publishGroupDeadline(now clock.Instant, g *group) {
	if e.config.OnDeadline != nil {
		for _, v := range g.members {
			if v.isSettled {
				e.config.OnDeadline(v.claim, g.Deadline)
			}
		}
	}
	g.shared.deadline.Store(int64(g.Deadline))
	if g.settledCount == len(g.members) {
		return
	}
	for _, v := range g.members {
		if !v.isSettled && g.Covers(v.joined) && g.Deadline >= v.term.Deadline && v.claim.IsValid(now) {
			e.settle(v)
		}
	}
}

func (e *Engine) settle(v *volume) {
	v.term.Deadline = v.group.Deadline
	e.publishDeadline(v)
	v.claim.shareDeadline(&v.group.shared)
	v.isSettled, v.round, v.contention = true, round{}, nil
	v.group.settledCount++
	v.ticket.finish()
	e.timers.stop(&v.timer)
}
