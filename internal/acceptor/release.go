package acceptor

import (
	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// handleRelease records and acknowledges an owner's own release, also during the restart wait.
func (e *Engine) handleRelease(now clock.Instant, entry *wire.Entry) {
	ballot := paxoslease.Ballot{Counter: entry.Counter, Owner: e.request.Sender}
	answer := wire.Entry{Kind: wire.KindReleased, Handle: entry.Handle, Counter: entry.Counter}
	if e.releaseBallot(now, &entry.Key, ballot) {
		answer.Flags = wire.FlagContended
	}
	e.reply.Append(&answer)
	for index, contact := range entry.Contacts {
		// A standby whose prepare overtook this release needs no notice.
		if e.record.Promised.Counter > ballot.Counter && wire.GetNodeID(e.record.Promised.Owner) == contact.Node {
			continue
		}
		standby := waiter{contact: contact, flags: wire.FlagPositioned, position: wire.ComputePosition(index, entry.Flags)}
		if !e.notifier.addWaiter(entry.Key, standby, now) {
			e.counters.WaitersDropped++
		}
	}
	e.notifier.announce(entry.Key, ballot, now.Add(namedNoticeDelay))
}

// releaseBallot applies R6, and reports whether another server has asked for the lease.
func (e *Engine) releaseBallot(now clock.Instant, key *placement.VolumeKey, ballot paxoslease.Ballot) bool {
	e.counters.Releases++
	e.store.load(key, &e.record)
	if e.record.slot == nil && e.store.table.count >= MaxRecords {
		return false
	}
	isContended := e.record.slot != nil && e.record.slot.state&stateContended != 0
	e.record.Release(ballot, e.config.MaxLeaseDuration, now)
	e.store.save(&e.record, now)
	if !e.notifier.hasWaiters(*key) {
		return isContended
	}
	// The release of a losing attempt frees nothing while another acceptance is live.
	if !e.record.IsLive(now) {
		e.notifier.announce(*key, ballot, now)
	}
	return true
}
