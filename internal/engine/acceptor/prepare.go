package acceptor

import (
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// handlePrepare registers a waiter, also while the acceptor casts no vote (S1).
func (e *Engine) handlePrepare(now clock.Instant, request *wire.Entry) {
	c := &e.record
	e.store.load(&request.Key, c)
	// An older prepare could have outlived the tombstone of its withdrawal.
	_, isCurrent := e.voter.gate.ComputeExpiry(e.request.Stamp, e.config.MaxLeaseDuration, now)
	switch {
	case !isCurrent:
		e.refuse(request, wire.RefusalStaleStamp)
	case e.voter.findRefusal(now, request) == wire.RefusalSuperseded:
		e.refuse(request, wire.RefusalSuperseded)
	case !e.store.reserve(now, c) || !e.registerWaiter(now, request):
		e.refuse(request, wire.RefusalTableFull)
	default:
		e.answerPrepare(now, request)
	}
}

func (e *Engine) answerPrepare(now clock.Instant, request *wire.Entry) {
	answer := wire.Entry{Kind: wire.KindPrepared, Handle: request.Handle, Counter: request.Counter}
	e.describeHighestGeneration(request, &answer)
	if id := e.waiters.find(e.record.slot, e.sender); id != 0 && e.waiters.get(id).counter == request.Counter {
		w := e.waiters.get(id)
		// A delayed prepare must not silence a waiter on which its server relies.
		if !request.Flags.Has(wire.FlagReserve) || e.request.Packet == e.sender.latestPacket {
			w.flags = w.flags&^wire.FlagReserve | request.Flags&wire.FlagReserve
		}
		if w.offer != offerNone && w.getsPushes() {
			e.promiser.sendPromise(now, &e.record, id, &answer)
			e.promiser.appendTombstones(now, &e.record, e.sender, e.reply)
		}
	}
	answer.Flags = answer.Flags&^wire.FlagReserve | request.Flags&wire.FlagReserve
	e.reply.Append(&answer)
}

// registerWaiter makes a prepare, or a propose that is blocked, the sender's waiter for the loaded record,
// unless a later request of that server has arrived. It returns false at a limit.
func (e *Engine) registerWaiter(now clock.Instant, request *wire.Entry) bool {
	c := &e.record
	ballot := paxoslease.Ballot{Counter: request.Counter, Owner: e.sender.owner}
	if c.IsReleased(ballot, now) {
		return true
	}
	if id := e.waiters.find(c.slot, e.sender); id != 0 && e.waiters.get(id).counter >= request.Counter && e.waiters.get(id).kind != waiterStale {
		return true
	}
	added := waiter{counter: request.Counter, handle: request.Handle, cell: request.Cell, rank: request.Position, flags: request.Flags & wire.FlagReserve}
	if request.Kind == wire.KindPrepare {
		added.flags |= request.Flags&wire.FlagLastHolder | flagTry.If(request.Flags.Has(wire.FlagTry))
	}
	switch {
	case request.Kind != wire.KindPrepare:
		added.kind = waiterBlocked
	case e.store.getBallot(c.slot).Covers(ballot):
		return true
	case request.Flags.Has(wire.FlagDemoted) && request.Flags.Has(wire.FlagSoleCopy):
		added.kind = waiterDemotedSoleCopy
	case request.Flags.Has(wire.FlagDemoted):
		added.kind = waiterDemoted
	case request.Flags.Has(wire.FlagSoleCopy):
		added.kind = waiterSoleCopy
	}
	// S3: the order must not depend on whether the sweeper has passed.
	e.promiser.dropFinishedVacancy(now, c)
	e.observeEndedTerm(now, request)
	hadStandby := e.standbys.checkStandbys(now, c)
	id := e.waiters.put(now, c, e.sender, added)
	if id == 0 {
		return false
	}
	e.waiters.setCandidate(id, request)
	// The next term's token then exceeds the counter of every waiter, and so does its holder's next prepare (S3).
	e.store.observeCounter(request.Counter)
	e.standbys.observeChange(now, c, hadStandby)
	e.promiser.reevaluate(now, c, id)
	if added.flags.Has(wire.FlagLastHolder) && c.Accepted.Counter > request.Value {
		e.promiser.reportSuccessor(now, c)
	}
	return true
}

// observeEndedTerm learns the term that a prepare reports for the loaded record, as it would from its release (S3). It
// ends no acceptance. A live one becomes the last term when it ends.
func (e *Engine) observeEndedTerm(now clock.Instant, request *wire.Entry) {
	c, token := &e.record, request.Value
	// The report proves the grant of a ballot that had no renewal. After a failed attempt, it is a repetition.
	if request.Flags&(wire.FlagLastHolder|wire.FlagDemoted) == wire.FlagLastHolder &&
		e.store.getBallot(c.slot) == (paxoslease.Ballot{Counter: token, Owner: e.sender.owner}) {
		e.promiser.endDemotions(c, false, 0)
	}
	if request.Flags.Has(wire.FlagLastHolder) && token < request.Counter && !c.IsLive(now) {
		e.store.observeCounter(token)
		e.store.raiseVolumeFloor(c.key, token)
		e.promiser.endTerm(c, paxoslease.Ballot{Counter: token, Owner: e.sender.owner}, 0, 0)
	}
}

// handleTry answers a prepare that registers only while other candidates compete for a free record (S8).
func (e *Engine) handleTry(now clock.Instant, request *wire.Entry) {
	c := &e.record
	e.store.load(&request.Key, c)
	if refusal := e.voter.findRefusal(now, request); refusal != 0 {
		e.refuse(request, refusal)
		return
	}
	answer := wire.Entry{Kind: wire.KindPrepared, Flags: wire.FlagBusy, Handle: request.Handle, Counter: request.Counter}
	switch {
	case c.IsLive(now) && c.Accepted.Owner != e.sender.owner:
	case request.Flags.Has(wire.FlagRegister):
		e.handlePrepare(now, request)
		return
	case e.promiser.hasPrecedingWaiter(now, c, e.sender):
		answer.Flags |= wire.FlagContested
	default:
		answer.Flags = wire.FlagPromised
		answer.Value = e.store.getUnsharedCounter(c)
		e.promiser.appendTombstones(now, c, e.sender, e.reply)
	}
	e.reply.Append(&answer)
}
