package proposer

import (
	"errors"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// The errors of Engine.Transfer and Engine.ConfirmStandby.
var (
	ErrNoStandby = errors.New("no such standby waits for the lease")
	ErrNotHeld   = errors.New("the lease is not held")
)

const (
	// probeCounter marks the confirmation that a holder sends to its standby. No lookup has this nonce.
	probeCounter = 0
	// probeTimeout, plus the round trip to the cell, is how long a standby has to answer. It leaves the time
	// for an ordinary release within the second of P5.
	probeTimeout            = 300 * time.Millisecond
	probeRetransmitInterval = 50 * time.Millisecond
)

// probe asks a held term's standbys whether they still wait. A standby whose confirmations are relayed
// sends the holder nothing, so the holder cannot know otherwise that it has exited.
type probe struct {
	volume *volume
	claim  *Claim
	// server selects the standby, or any if it is empty.
	server     string
	isTransfer bool
	onDone     func(now clock.Instant, err error)

	// sentAt is the send time of the first question, or 0. Earlier answers prove nothing.
	sentAt    clock.Instant
	timeoutAt clock.Instant
	timer     timer
}

// Transfer releases claim's lease so that the standby named server, or the first standby that answers if
// server is empty, takes it. Behind a named one, the other standbys wait 300 ms longer than usual. The lease
// is held until the standby has confirmed that it waits, and on error nothing changes. onDone is called once.
func (e *Engine) Transfer(now clock.Instant, claim *Claim, server string, onDone func(clock.Instant, error)) {
	e.beginProbe(now, &probe{claim: claim, server: server, isTransfer: true, onDone: onDone})
}

// ConfirmStandby calls onDone once, with nil if a standby has confirmed that it waits for claim's lease.
func (e *Engine) ConfirmStandby(now clock.Instant, claim *Claim, onDone func(clock.Instant, error)) {
	e.beginProbe(now, &probe{claim: claim, onDone: onDone})
}

func (e *Engine) beginProbe(now clock.Instant, p *probe) {
	if p.volume = p.claim.volume; !p.isHeld(now) {
		p.onDone(now, ErrNotHeld)
		return
	}
	p.timeoutAt = now.Add(probeTimeout + p.volume.cell.getMajorityRoundTrip(now))
	p.timer.task = (*probeTransmission)(p)
	e.probes[p.volume.handle] = append(e.probes[p.volume.handle], p)
	p.timer.task.run(e, now)
}

func (p *probe) isHeld(now clock.Instant) bool {
	return p.volume != nil && p.volume.claim == p.claim && p.volume.isHeld(now)
}

func (p *probe) selects(f follower) bool {
	return f.isStandby() && (p.server == "" || f.peer.name == p.server)
}

// probeTransmission is the task of probe.timer.
type probeTransmission probe

func (t *probeTransmission) run(e *Engine, now clock.Instant) {
	p, v := (*probe)(t), t.volume
	if !p.isHeld(now) {
		e.finishProbe(now, p, ErrNotHeld)
		return
	}
	if p.sentAt != 0 && e.replies.isDraining(now, p.sentAt) {
		e.timers.set(&p.timer, e.computeRetryInstant(now, probeRetransmitInterval))
		return
	}
	if now >= p.timeoutAt || !slices.ContainsFunc(v.followers, p.selects) {
		for index, f := range v.followers {
			v.followers[index].isSilent = f.isSilent || p.selects(f)
		}
		if e.sortFollowers(now, v); p.sentAt != 0 {
			e.voucher.retract(v) // A standby that was only cut off then confirms directly, which ends its silence.
		}
		e.finishProbe(now, p, ErrNoStandby)
		return
	}
	// The first transmission goes to the first standby alone, so that the order of the ranks holds.
	for _, f := range v.followers {
		if !p.selects(f) {
			continue
		}
		standby := e.findServer(now, f.peer.contact)
		e.sendRequest(now, standby, acquisitionClass, &wire.Entry{Kind: wire.KindConfirm, Key: v.key, Handle: v.handle, Counter: probeCounter})
		if p.sentAt == 0 {
			p.sentAt = standby.batches[acquisitionClass].Header.SentAt
			break
		}
	}
	e.timers.set(&p.timer, min(p.timeoutAt, e.computeRetryInstant(now, probeRetransmitInterval)))
}

// handleProbeReply handles a standby's answer. A process that answers without FlagUnclaimed still waits.
func (e *Engine) handleProbeReply(now clock.Instant, entry *wire.Entry) {
	for _, p := range slices.Clone(e.probes[entry.Handle]) {
		v := p.volume
		index := v.findFollower(e.sender)
		switch {
		case !p.isHeld(now):
			e.finishProbe(now, p, ErrNotHeld)
		case index < 0 || !p.selects(v.followers[index]) || e.message.SentAt < p.sentAt:
		case entry.Flags&wire.FlagUnclaimed == 0:
			e.completeProbe(now, p, e.markFollowerSeen(now, v, index))
		case e.message.SentAt >= v.followers[index].seenAt: // Otherwise it may have registered again since.
			v.followers[index].order = orderWatcher
			e.sortFollowers(now, v)
			e.timers.set(&p.timer, now)
		}
	}
}

// completeProbe ends p, which the standby at index has answered.
func (e *Engine) completeProbe(now clock.Instant, p *probe, index int) {
	if v := p.volume; p.isTransfer {
		var flags wire.Flags
		if p.server != "" {
			flags = wire.FlagTransfer
		}
		v.followers[index].order = -1
		e.sortFollowers(now, v)
		e.releaseTerm(now, v, flags)
	}
	e.finishProbe(now, p, nil)
}

func (e *Engine) finishProbe(now clock.Instant, p *probe, err error) {
	e.timers.stop(&p.timer)
	handle := p.volume.handle
	if e.probes[handle] = slices.DeleteFunc(e.probes[handle], func(other *probe) bool { return other == p }); len(e.probes[handle]) == 0 {
		delete(e.probes, handle)
	}
	p.onDone(now, err)
}
