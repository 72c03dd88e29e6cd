package handover

import (
	"strings"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// NonceLifetime bounds the delay after which a request can still start an action.
	NonceLifetime = 5 * time.Second
	// maxErrorTextSize keeps a reply within wire.SmallDatagramSize.
	maxErrorTextSize = 160
)

// Call is a request as the holder's application gets it.
type Call struct {
	Claim *proposer.Claim
	// Action is wire.FlagHandOver or wire.FlagRemoveCopy.
	Action wire.Flags
	Server string

	nonce     uint64
	state     wire.ActionState
	errorText string
}

// Finish must be called once, on the engine's goroutine, when the application has returned err.
func (c *Call) Finish(err error) {
	c.state = wire.ActionDone
	if c.Action == wire.FlagHandOver {
		c.Claim.ForgetSuccessor()
		c.state = wire.ActionRefused // Nobody reads the state once the term has ended.
	}
	if err != nil {
		text := err.Error()
		c.state, c.errorText = wire.ActionRefused, strings.ToValidUTF8(text[:min(len(text), maxErrorTextSize)], "")
	}
}

type callKey struct {
	volume placement.VolumeKey
	action wire.Flags
}

// Responder is the holder's side.
type Responder struct {
	proposer *proposer.Proposer
	// startCall must not block. A handover gets there only after its standby has confirmed.
	startCall func(clock.Instant, *Call)
	// calls has the latest call of each action for each held term.
	calls map[callKey]*Call
}

// NewResponder returns a Responder for the terms of holder.
func NewResponder(holder *proposer.Proposer, startCall func(clock.Instant, *Call)) *Responder {
	return &Responder{proposer: holder, startCall: startCall, calls: map[callKey]*Call{}}
}

// OnTermEnded must be called when the term for key ends.
func (r *Responder) OnTermEnded(key placement.VolumeKey) {
	if len(r.calls) > 0 {
		delete(r.calls, callKey{key, wire.FlagHandOver})
		delete(r.calls, callKey{key, wire.FlagRemoveCopy})
	}
}

// AnswerRequest returns the wire.KindActionState for a wire.KindRequestAction.
func (r *Responder) AnswerRequest(now clock.Instant, request *wire.Entry) wire.Entry {
	answer := wire.Entry{Kind: wire.KindActionState, Key: request.Key, Handle: request.Handle, Counter: request.Counter}
	claim, key := r.proposer.FindHeldClaim(request.Key), callKey{request.Key, request.Flags}
	latest := r.calls[key]
	if latest == nil {
		latest = &Call{}
	}
	var state wire.ActionState
	switch {
	case claim == nil || claim.Token() != request.Value:
		state = wire.ActionTermEnded
	case (key.action != wire.FlagHandOver && key.action != wire.FlagRemoveCopy) || !claim.Actions.Has(key.action):
		state = wire.ActionUnsupported
	case latest.state == wire.ActionConfirming || latest.state == wire.ActionRunning:
		state = latest.state
	case latest.Claim != nil && latest.nonce == request.Counter && latest.Server == string(request.Data):
		state, answer.Data = latest.state, []byte(latest.errorText)
	case request.Counter <= max(latest.nonce, convertToNonce(now.Add(-NonceLifetime))):
		state, answer.Value = wire.ActionNeedsNonce, max(latest.nonce, convertToNonce(now))+1
	default:
		call := &Call{Claim: claim, Action: key.action, Server: string(request.Data), nonce: request.Counter}
		r.calls[key] = call
		r.beginCall(now, call)
		state = min(call.state, wire.ActionRunning) // The next poll gets an outcome, or finds that the term has ended.
	}
	answer.Position = uint8(state)
	return answer
}

func convertToNonce(instant clock.Instant) uint64 {
	return uint64(max(0, time.Duration(instant).Microseconds()))
}

// beginCall stops no application for a standby that cannot take over.
func (r *Responder) beginCall(now clock.Instant, call *Call) {
	start := func(now clock.Instant, err error) {
		if err != nil {
			call.state = wire.ActionNoStandby
			return
		}
		call.state = wire.ActionRunning
		r.startCall(now, call)
	}
	if call.Action != wire.FlagHandOver {
		start(now, nil)
		return
	}
	call.state = wire.ActionConfirming
	r.proposer.ChooseSuccessor(now, call.Claim, call.Server, start)
}
