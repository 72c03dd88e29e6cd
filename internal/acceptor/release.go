package acceptor

import (
	"net/netip"
	"slices"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// handleRelease records and acknowledges an owner's own release, also during the restart wait.
func (e *Engine) handleRelease(now clock.Instant, from netip.AddrPort, entry *wire.Entry) {
	ballot := paxoslease.Ballot{Counter: entry.Counter, Owner: e.request.Sender}
	isContended, wasReleased := e.releaseBallot(now, &entry.Key, ballot)
	standbys := entry.Contacts
	sender := releaser{wire.Contact{Node: wire.GetNodeID(ballot.Owner), Address: from}, ballot, now.Add(releaserLifetime)}
	if entry.Flags&wire.FlagTerm != 0 {
		predecessor, isRecent := e.notifier.findPredecessor(now, entry.Key, sender)
		if isRecent && !slices.ContainsFunc(standbys, func(c wire.Contact) bool { return c.Node == predecessor.Node }) {
			standbys = append(slices.Clip(standbys), predecessor)
		}
		if isContended = isContended || len(standbys) > 0; isContended {
			e.notifier.recordReleaser(now, entry.Key, sender)
		}
	}
	answer := wire.Entry{Kind: wire.KindReleased, Handle: entry.Handle, Counter: entry.Counter}
	if isContended {
		answer.Flags = wire.FlagContended
	}
	e.reply.Append(&answer)
	// A delayed release must not replace the notices of a later one, and its sender may still be yielding.
	if later, isSuperseded := e.notifier.findLaterRelease(now, entry.Key, ballot.Counter); isSuperseded {
		if entry.Flags&wire.FlagTerm != 0 && later.Owner != ballot.Owner && !e.notifier.hasWaiters(entry.Key) {
			e.notifier.addWaiter(entry.Key, waiter{contact: sender.contact, counter: later.Counter}, now)
			e.notifier.announce(entry.Key, later, wire.FlagTerm, now.Add(wire.NoticeRepeatDelay))
		}
		return
	}
	if entry.Flags&wire.FlagTransfer != 0 && len(standbys) > 0 {
		e.notifier.positionWaiters(entry.Key, wire.ComputePosition(len(standbys), entry.Flags))
	}
	for index, contact := range standbys {
		// A standby whose request relayed this release ahead of it needs no notice. Without the
		// relay, its promise is from a race that it lost.
		if wasReleased && e.record.Promised.Counter > ballot.Counter && wire.GetNodeID(e.record.Promised.Owner) == contact.Node {
			continue
		}
		standby := waiter{contact: contact, counter: ballot.Counter, flags: wire.FlagPositioned, position: wire.ComputePosition(index, entry.Flags)}
		if !e.notifier.addWaiter(entry.Key, standby, now) {
			e.counters.WaitersDropped++
		}
	}
	// A proposer that does not set FlagTerm yet lists contacts only for a term.
	if entry.Flags&wire.FlagTerm != 0 || len(standbys) > 0 {
		e.notifier.announce(entry.Key, ballot, wire.FlagTerm, now.Add(wire.NoticeRepeatDelay))
	}
}

// releaseBallot applies R6. It reports whether another server has asked for the lease, and whether the
// ballot had been released before.
func (e *Engine) releaseBallot(now clock.Instant, key *placement.VolumeKey, ballot paxoslease.Ballot) (isContended, wasReleased bool) {
	e.counters.Releases++
	e.store.load(key, &e.record)
	if e.record.slot == nil && !e.store.table.hasRoom(key) {
		return false, false
	}
	isContended = e.record.slot != nil && e.record.slot.state&stateContended != 0
	// A server that has just released may be yielding, and then sends no request.
	recentExpiry := now.Add(paxoslease.MultiplyByDrift(e.config.MaxLeaseDuration) - releaserLifetime)
	isContended = isContended || slices.ContainsFunc(e.record.Tombstones, func(t paxoslease.Tombstone) bool {
		return t.Ballot.Owner != ballot.Owner && t.Expiry > recentExpiry
	})
	wasReleased = slices.ContainsFunc(e.record.Tombstones, func(t paxoslease.Tombstone) bool { return t.Ballot == ballot })
	wasLive := e.record.IsLive(now)
	e.record.Release(ballot, e.config.MaxLeaseDuration, now)
	e.store.save(&e.record, now)
	if !e.notifier.hasWaiters(*key) {
		return isContended, wasReleased
	}
	if wasLive && !e.record.IsLive(now) {
		e.notifier.announce(*key, ballot, 0, now)
	}
	return true, wasReleased
}

func (e *Engine) hasLiveRecord(now clock.Instant, key *placement.VolumeKey) bool {
	e.store.load(key, &e.record)
	return e.record.IsLive(now)
}
