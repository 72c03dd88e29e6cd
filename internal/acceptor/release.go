package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// handleRelease records and acknowledges an owner's own release, also during the restart wait.
func (e *Engine) handleRelease(now clock.Instant, entry *wire.Entry) {
	ballot := paxoslease.Ballot{Counter: entry.Counter, Owner: e.request.Sender}
	answer := wire.Entry{Kind: wire.KindReleased, Handle: entry.Handle, Counter: entry.Counter}
	isContended, wasReleased := e.releaseBallot(now, &entry.Key, ballot)
	if isContended {
		answer.Flags = wire.FlagContended
	}
	e.reply.Append(&answer)
	if entry.Flags&wire.FlagTransfer != 0 && len(entry.Contacts) > 0 {
		e.notifier.positionWaiters(entry.Key, wire.ComputePosition(len(entry.Contacts), entry.Flags))
	}
	for index, contact := range entry.Contacts {
		// A standby whose request relayed this release ahead of it needs no notice. Without the
		// relay, its promise is from a race that it lost.
		if wasReleased && e.record.Promised.Counter > ballot.Counter && wire.GetNodeID(e.record.Promised.Owner) == contact.Node {
			continue
		}
		standby := waiter{contact: contact, flags: wire.FlagPositioned, position: wire.ComputePosition(index, entry.Flags)}
		if !e.notifier.addWaiter(entry.Key, standby, now) {
			e.counters.WaitersDropped++
		}
	}
	e.notifier.announce(entry.Key, ballot, now.Add(namedNoticeDelay))
}

// releaseBallot applies R6. It reports whether another server has asked for the lease, and whether the
// ballot had been released before.
func (e *Engine) releaseBallot(now clock.Instant, key *placement.VolumeKey, ballot paxoslease.Ballot) (isContended, wasReleased bool) {
	e.counters.Releases++
	e.store.load(key, &e.record)
	if e.record.slot == nil && e.store.table.count >= MaxRecords {
		return false, false
	}
	isContended = e.record.slot != nil && e.record.slot.state&stateContended != 0
	wasReleased = slices.ContainsFunc(e.record.Tombstones, func(t paxoslease.Tombstone) bool { return t.Ballot == ballot })
	e.record.Release(ballot, e.config.MaxLeaseDuration, now)
	e.store.save(&e.record, now)
	if !e.notifier.hasWaiters(*key) {
		return isContended, wasReleased
	}
	// The release of a losing attempt frees nothing while another acceptance is live.
	if !e.record.IsLive(now) {
		e.notifier.announce(*key, ballot, now)
	}
	return true, wasReleased
}
