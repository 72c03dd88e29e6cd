package handover

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

const (
	// locateTimeout outlasts a handover that is already in progress, and two lookups that time out.
	locateTimeout = 2500 * time.Millisecond
	// The interval between polls doubles within these bounds. Faster growth delays the next batch, and slower costs CPU time.
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
)

type phase uint8

const (
	phaseLocating   phase = iota // lookups look for the holder
	phaseQueued                  // the holder is known, and the operation waits for its batch
	phaseRequesting              // the holder is asked
	phaseReleased                // the term has ended, and lookups look for the next
	phaseFinished
)

// operation is a Request in progress.
type operation struct {
	Result
	run    *Run
	handle uint32
	phase  phase
	// startedAt is the start of phaseLocating, and later of phaseRequesting.
	startedAt clock.Instant
	// delaysBatchUntil is when the next batch may begin although this operation has not finished.
	delaysBatchUntil clock.Instant
	contact          wire.Contact
	nonce            uint64
	isLookingUp      bool
	// isAccepted tells that the holder has begun to serve the request.
	isAccepted bool
	timer      timer.Timer[*operation]
}

func (o *operation) finish(now clock.Instant, outcome Outcome) {
	o.Outcome = outcome
	o.run.removeOperation(now, o)
	o.run.job.OnResult(o.Result)
}

func (o *operation) schedulePoll(now clock.Instant) {
	o.run.coordinator.timers.Set(&o.timer, now.Add(min(minPollInterval+now.Sub(o.startedAt), maxPollInterval)))
}

// poll also looks the volume up while the holder is asked, because that may fail at any time.
func (o *operation) poll(now clock.Instant) {
	isLate := now.Sub(max(o.startedAt, o.run.succeededAt)) >= o.run.job.Timeout
	switch {
	case o.phase == phaseLocating:
		o.locateHolder(now)
	case isLate && o.phase == phaseReleased:
		o.finish(now, OutcomeNoSuccessor)
	case isLate:
		o.finish(now, OutcomeTimeout)
	default:
		o.schedulePoll(now)
		o.startLookup(now)
		if o.phase == phaseRequesting {
			o.run.coordinator.sendRequest(now, o)
		}
	}
}

func (o *operation) locateHolder(now clock.Instant) {
	switch own := o.run.coordinator.findOwnTerm(o.Volume.Key); {
	case own.Holder != "" && o.Goal != GoalDeleted:
		o.handleFirstHolder(now, own)
	case o.Goal == GoalDrain:
		o.finish(now, OutcomeNoPrimary)
	default:
		o.run.coordinator.prepareRemoteRequests()
		o.startLookup(now)
	}
}

func (o *operation) startLookup(now clock.Instant) {
	if !o.isLookingUp {
		o.isLookingUp = true
		o.run.coordinator.lookups.Lookup(now, o.Volume, 0, o)
	}
}

// OnAnswer implements lookup.Listener.
func (o *operation) OnAnswer(now clock.Instant, answer lookup.Answer) {
	o.isLookingUp, o.run.coordinator.hasNewAnswers = false, true
	switch {
	case o.phase == phaseFinished:
	case answer.IsDeleted && o.Goal != GoalTransfer:
		o.finish(now, OutcomeDeleted)
	case o.Goal == GoalDeleted:
		o.finish(now, OutcomeRefused)
	case o.phase == phaseLocating:
		o.handleFirstHolder(now, answer)
	case answer.Token > o.Token:
		o.handleSuccessor(now, answer)
	}
}

func (o *operation) handleFirstHolder(now clock.Instant, answer lookup.Answer) {
	o.Holder, o.Token = answer.Holder, answer.Token
	switch {
	case answer.Description == nil && now.Sub(o.startedAt) < locateTimeout:
		o.schedulePoll(now)
	case answer.Description == nil:
		o.finish(now, OutcomeNoPrimary)
	case o.isSatisfiedBy(answer):
		o.finish(now, OutcomeUnchanged)
	case !answer.Description.Actions.Has(o.getAction()):
		o.finish(now, OutcomeNotOptedIn)
	case o.run.job.IsDryRun:
		if o.Goal != GoalRemoveCopy {
			o.Successor = o.getTarget()
		}
		o.finish(now, OutcomePlanned)
	default:
		o.contact = answer.Description.Contact
		o.phase = phaseQueued
		o.run.locatingCount--
		o.run.page = append(o.run.page, o) // The run may have passed its position.
	}
}

func (o *operation) handleSuccessor(now clock.Instant, answer lookup.Answer) {
	o.Successor, o.Token = answer.Holder, answer.Token
	isExpected := o.getTarget() == "" || o.getTarget() == o.Successor
	if isExpected && o.Successor != o.Holder && o.Goal != GoalRemoveCopy {
		o.finish(now, OutcomeMoved)
	} else {
		o.finish(now, OutcomeOtherSuccessor)
	}
}

func (o *operation) buildRequest() wire.Entry {
	return wire.Entry{
		Kind: wire.KindRequestAction, Flags: o.getAction(), Key: o.Volume.Key, Handle: o.handle, Counter: o.nonce, Value: o.Token, Data: []byte(o.getTarget()),
	}
}

func (o *operation) handleState(now clock.Instant, reply *wire.Entry) {
	switch wire.ActionState(reply.Position) {
	case wire.ActionNeedsNonce:
		o.nonce = reply.Value
		o.run.coordinator.sendRequest(now, o)
	case wire.ActionConfirming:
		o.isAccepted, o.delaysBatchUntil = true, o.startedAt.Add(clusterWait)
	case wire.ActionRunning:
		o.isAccepted, o.delaysBatchUntil = true, min(o.delaysBatchUntil, now.Add(stopWait))
	case wire.ActionTermEnded:
		o.phase, o.delaysBatchUntil = phaseReleased, now
		if o.isAccepted { // A term that has ended for another reason may get no successor, and says nothing about the load.
			o.delaysBatchUntil = now.Add(clusterWait)
		}
	case wire.ActionDone:
		if o.Goal == GoalRemoveCopy { // Only a lookup proves a handover.
			o.finish(now, OutcomeRemoved)
		}
	case wire.ActionUnsupported:
		o.finish(now, OutcomeNotOptedIn)
	case wire.ActionNoStandby:
		o.finish(now, OutcomeNoStandby)
	case wire.ActionRefused:
		o.ErrorText = string(reply.Data)
		o.finish(now, OutcomeRefused)
	}
}
