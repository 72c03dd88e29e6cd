package acceptor

import (
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// maxReportedTombstones bounds the tombstones in the answer to one request; the newest go first.
const maxReportedTombstones = 4

func (e *Engine) handlePrepare(now clock.Instant, from netip.AddrPort, entry *wire.Entry) {
	e.counters.Prepares++
	contact := wire.Contact{Node: wire.GetNodeID(e.request.Sender), Address: from}
	e.endNotices(now, entry)
	if !e.loadRecordForVote(now, entry) {
		return
	}
	verdict := e.record.Prepare(paxoslease.Ballot{Counter: entry.Counter, Owner: e.request.Sender}, now)
	e.finishVote(now, entry, verdict)
	// A standby that this acceptor promised may still be blocked elsewhere, and need the notice.
	if entry.Flags&wire.FlagWait != 0 && !e.notifier.addWaiter(entry.Key, waiter{contact: contact, counter: entry.Counter}, now.Add(e.config.MaxLeaseDuration)) {
		e.counters.WaitersDropped++
	}
}

func (e *Engine) handlePropose(now clock.Instant, entry *wire.Entry) {
	isRenewal := entry.Kind == wire.KindRenew
	if isRenewal {
		e.counters.Renewals++
	} else {
		e.counters.Proposes++
		e.endNotices(now, entry)
	}
	if !e.loadRecordForVote(now, entry) {
		return
	}
	expiry, ok := e.computeExpiry(now, entry)
	if !ok {
		return
	}
	previousExpiry := e.record.Expiry
	verdict := e.record.Propose(paxoslease.Ballot{Counter: entry.Counter, Owner: e.request.Sender}, isRenewal, expiry, now)
	if verdict == paxoslease.VerdictAccepted && entry.Kind != wire.KindPropose {
		e.record.groupID = uint32(entry.Value)
	}
	if verdict == paxoslease.VerdictAccepted && isRenewal {
		e.observeMargin(now, entry, previousExpiry)
	}
	e.finishVote(now, entry, verdict)
}

// endNotices takes the request as its sender's answer to the notices, unless it may be a replay.
func (e *Engine) endNotices(now clock.Instant, entry *wire.Entry) {
	if _, isRecent := e.gate.ComputeExpiry(e.request.Stamp, maxAnswerAge, now); isRecent {
		e.notifier.removeWaiter(&entry.Key, wire.GetNodeID(e.request.Sender), entry.Counter)
	}
}

// handleRenewGroup renews all records of a group, or none (R10).
func (e *Engine) handleRenewGroup(now clock.Instant, entry *wire.Entry) {
	e.counters.GroupRenewals++
	if !e.checkMayVote(now, entry) {
		return
	}
	expiry, ok := e.computeExpiry(now, entry)
	if !ok {
		return
	}
	g := e.store.groups.find(groupKey{e.senderIndex, uint32(entry.Counter)})
	if g != nil {
		e.observeMargin(now, entry, g.Expiry)
	}
	if g == nil || !g.Renew(entry.Digest, expiry) {
		e.counters.GroupMismatches++
		e.refuse(entry, wire.RefusalMismatch, 0)
		return
	}
	e.reply.Append(&wire.Entry{Kind: wire.KindGroupAccept, Handle: entry.Handle, Counter: entry.Counter, Duration: min(entry.Duration, g.Expiry.Sub(now))})
}

func (e *Engine) observeMargin(now clock.Instant, renewal *wire.Entry, previousExpiry clock.Instant) {
	// A term that is still growing (R7) has little time left by design. Others may ask for 2% less (R13).
	if renewal.Duration >= paxoslease.DivideByDrift(e.leaseDuration) && previousExpiry > now {
		e.margin.observe(now, previousExpiry.Sub(now))
	}
}

// loadRecordForVote loads the entry's record and reports its tombstones (R6). If the acceptor
// may not vote, it sends the refusal and returns false.
func (e *Engine) loadRecordForVote(now clock.Instant, entry *wire.Entry) bool {
	e.store.load(&entry.Key, &e.record)
	tombstones := e.record.Tombstones
	for index := len(tombstones) - 1; index >= max(0, len(tombstones)-maxReportedTombstones); index-- {
		// The sender knows its own releases, and the one that it has just relayed.
		if ballot := tombstones[index].Ballot; ballot.Owner != e.request.Sender && ballot != e.relayedBallot {
			e.reply.Append(&wire.Entry{Kind: wire.KindTombstone, Handle: entry.Handle, Counter: entry.Counter, Ballot: ballot})
		}
	}
	if e.record.slot == nil && !e.store.table.hasRoom(&entry.Key) {
		e.refuse(entry, wire.RefusalTableFull, 0)
		return false
	}
	return e.checkMayVote(now, entry)
}

// checkMayVote applies C2, R3 and C4. It sends the refusal if it returns false.
func (e *Engine) checkMayVote(now clock.Instant, entry *wire.Entry) bool {
	var cell cellState
	if int(entry.Cell) < len(e.cells) {
		cell = e.cells[entry.Cell]
	}
	switch waitLeft := e.gate.ComputeWaitLeft(now); {
	case entry.Epoch < cell.epoch:
		e.refuse(entry, wire.RefusalSuperseded, 0)
	case waitLeft > 0:
		e.refuse(entry, wire.RefusalRestartWait, waitLeft)
	case !cell.canVote:
		e.refuse(entry, wire.RefusalNotVoting, 0)
	default:
		return true
	}
	return false
}

// computeExpiry applies the duration limit of R3, and R8. It sends the refusal if it returns false.
func (e *Engine) computeExpiry(now clock.Instant, entry *wire.Entry) (clock.Instant, bool) {
	if !e.gate.AllowsDuration(entry.Duration) {
		e.refuse(entry, wire.RefusalDuration, 0)
		return 0, false
	}
	expiry, ok := e.gate.ComputeExpiry(e.request.Stamp, entry.Duration, now)
	if !ok {
		e.refuse(entry, wire.RefusalStaleStamp, 0)
	}
	return expiry, ok
}

func (e *Engine) refuse(entry *wire.Entry, refusal wire.Refusal, duration time.Duration) {
	e.counters.Refusals++
	kind := wire.KindRefuse
	if entry.Kind == wire.KindRenewGroup {
		kind = wire.KindGroupRefuse
	}
	e.reply.Append(&wire.Entry{Kind: kind, Handle: entry.Handle, Counter: entry.Counter, Value: uint64(refusal), Duration: duration})
}

// finishVote saves the record if the verdict is a vote, and sends the verdict.
func (e *Engine) finishVote(now clock.Instant, entry *wire.Entry, verdict paxoslease.Verdict) {
	e.highestCounter = max(e.highestCounter, entry.Counter)
	e.reply.Header.HighestCounter = e.highestCounter
	answer := wire.Entry{Handle: entry.Handle, Counter: entry.Counter, AllowsRepeat: entry.AllowsRepeat}
	switch verdict {
	case paxoslease.VerdictPromised:
		e.store.save(&e.record, now)
		answer.Kind = wire.KindPromise
	case paxoslease.VerdictAccepted:
		e.store.save(&e.record, now)
		answer.Kind, answer.Duration = wire.KindAccept, min(entry.Duration, e.record.Expiry.Sub(now))
	case paxoslease.VerdictBusy:
		e.counters.BusyReplies++
		e.record.slot.state |= stateContended
		answer.Kind = wire.KindBusy
		e.describeAcceptance(now, &answer)
	case paxoslease.VerdictRejected:
		e.counters.Rejections++
		answer.Kind = wire.KindReject
	}
	e.reply.Append(&answer)
}

func (e *Engine) describeAcceptance(now clock.Instant, answer *wire.Entry) {
	answer.Ballot, answer.Duration = e.record.Accepted, e.record.Expiry.Sub(now)
	answer.Address = e.store.getOwner(e.record.slot).address
}

// handleLocate names the accepted owner. The answer is only a hint (R9).
func (e *Engine) handleLocate(now clock.Instant, entry *wire.Entry) {
	e.counters.Locates++
	e.store.load(&entry.Key, &e.record)
	answer := wire.Entry{Kind: wire.KindNoRecord, Handle: entry.Handle, Counter: entry.Counter}
	if e.record.IsLive(now) {
		answer.Kind = wire.KindLocated
		e.describeAcceptance(now, &answer)
	}
	e.reply.Append(&answer)
}
