package proposer

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// findFirstMember returns the index of the member that a lookup asks first. It is the same for all of
// this engine's lookups in c, so that they share datagrams.
func (e *Engine) findFirstMember(c *cell) int {
	return (int(e.node%wire.NodeID(len(c.members))) + e.firstMembers[c]) % len(c.members)
}

// selectFirstMember returns the first member, after moving on from one whose lookups wait behind a queue.
func (e *Engine) selectFirstMember(now clock.Instant, c *cell) *peer {
	for range c.members {
		if p := c.members[e.findFirstMember(c)]; !p.defersLookups(now) || p.getCurrentDelay(now) <= targetQueueDelay {
			return p
		}
		e.firstMembers[c]++
	}
	e.firstMembers[c]++ // All members are congested, so they take turns.
	return c.members[e.findFirstMember(c)]
}

// askOneMember asks a member that is likely to answer for a candidate. Each retry moves on to the next member.
// If their congestion windows are full, l waits for room, so that the replies clock the locates.
func (e *Engine) askOneMember(now clock.Instant, l *lookup) {
	members, fast := l.cell.members, l.cell.selectFastMembers(now)
	if l.follower != nil && e.claimCount > 0 {
		fast = e.selectWideMembers(now, l.cell)
	}
	for offset := range members {
		member := (l.firstMember + l.retryCount + offset) % len(members)
		if p := members[member]; fast.Has(member) && !p.isUnresponsive(now) && e.admitsLookup(now, p) {
			e.sendLookupRequest(now, l, p, &wire.Entry{Kind: wire.KindLocate})
			return
		}
	}
	for offset := range members {
		if p := members[(int(l.handle)+l.retryCount+offset)%len(members)]; p.defersLookups(now) {
			e.queueLookup(l, p)
			return
		}
	}
	e.askAllMembers(now, l)
}

func (e *Engine) askAllMembers(now clock.Instant, l *lookup) {
	l.hasAskedAll = true
	members := ^l.located
	if l.follower != nil && l.retryCount == 0 {
		members &= e.selectWideMembers(now, l.cell)
	}
	for member, p := range l.cell.members {
		if members.Has(member) {
			e.sendLookupRequest(now, l, p, &wire.Entry{Kind: wire.KindLocate})
		}
	}
}

func (e *Engine) handleLocateReply(now clock.Instant, entry *wire.Entry) {
	l := e.findLookupForReply(entry)
	if l == nil || entry.Counter < l.roundNonce {
		return
	}
	member := l.cell.findMember(e.sender)
	if member >= 0 {
		l.located.Add(member)
	}
	if entry.Kind == wire.KindLocated {
		l.recordExpiry = now.Add(entry.Duration)
		e.setLookupRetry(now, l, l.retryAt)
		if p := e.addCandidate(now, l, wire.Contact{Node: wire.GetNodeID(entry.Ballot.Owner), Address: entry.Address}); p != nil {
			if e.deferConfirmation(now, l, p) {
				return
			}
			e.confirmLocated(now, l, p, member)
		}
	}
	e.continueWithoutCandidate(now, l)
}

// confirmLocated asks the new candidate p, which member has named.
func (e *Engine) confirmLocated(now clock.Instant, l *lookup, p *peer, member int) {
	// The first member is saturated or has no record, and later lookups would find the same.
	if member != l.firstMember && l.firstMember == e.findFirstMember(l.cell) {
		e.firstMembers[l.cell]++
	}
	isDeferred := p.defersLookups(now)
	if isDeferred {
		e.hints.store(l.key, p) // If the lookup times out, the next need not ask the cell.
	}
	if (l.follower == nil || isDeferred) && !l.isQueuedForCandidate() {
		e.queueLookup(l, p)
	} else {
		e.sendConfirm(now, l, p)
		if l.retryCount == 0 && l.node.list == nil && e.hasLongPaths(now) {
			e.scheduleLookupRetry(now, l, false)
		}
	}
}

func (l *lookup) isQueuedForCandidate() bool {
	return slices.ContainsFunc(l.candidates, func(c candidate) bool { return l.node.list == &c.peer.queuedLookups })
}

// computeSuccessorInstant returns when a standby should have replaced a holder whose records last until recordExpiry.
func (e *Engine) computeSuccessorInstant(recordExpiry clock.Instant) clock.Instant {
	return e.computeRetryInstant(recordExpiry, takeoverAllowance*2/3)
}

func (e *Engine) continueWithoutCandidate(now clock.Instant, l *lookup) {
	switch {
	case l.hasOpenCandidate():
	case l.located == l.cell.getAllMembers():
		e.denyLookup(now, l)
	case !l.hasAskedAll:
		e.askAllMembers(now, l)
	}
}
