package proposer

import (
	"math/bits"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// When confirmations fail for many volumes at once, the cause may be overload, which a registered prepare
// to every member would sustain. Such a standby first samples one member, and prepares only once that
// member's record has less time left than a running holder ever leaves it.
const (
	// minSuspicionCount is how many polls within a lease duration start the sampling.
	minSuspicionCount = 16
	sampleTimeout     = 300 * time.Millisecond
	// maxSampleTries is how many members may leave a sample unanswered before all are asked.
	maxSampleTries = 3
)

func (e *Engine) suspectsManyHolders(now clock.Instant) bool {
	return e.suspicion.getCount(now) >= minSuspicionCount
}

// trySample asks one member in place of an attempt, and reports whether it did.
func (e *Engine) trySample(now clock.Instant, v *volume) bool {
	if v.registeredToken == 0 || v.holder == nil || v.contention != nil || !e.isLeaseLong() {
		return false
	}
	suspectsOverload := e.suspicion.add(now, e.durations.Lease) >= minSuspicionCount || e.followWindow.isOverloaded(now)
	if !suspectsOverload || v.failureCount >= maxSampleTries {
		return false
	}
	members := e.selectBareMajority(now, v.cell) & v.cell.getAllMembers()
	for range int(v.failureCount) % bits.OnesCount16(uint16(members)) {
		members &= members - 1
	}
	v.failureCount++
	v.term, v.round = paxoslease.Term{Counter: e.allocateCounter(v, 1)}, round{isSample: true}
	request := wire.Entry{Kind: wire.KindPrepare, Key: v.key, Handle: v.handle, Counter: v.term.Counter, Cell: v.cell.id, Epoch: v.cell.epoch}
	e.sendRequest(now, v.cell.members[bits.TrailingZeros16(uint16(members))], acquisitionClass, &request)
	e.waitUntil(v, e.computeRetryInstant(now.Add(2*v.cell.getPacingInterval(now)), sampleTimeout))
	return true
}

// handleSampleReply schedules the next sample, or an attempt.
func (e *Engine) handleSampleReply(now clock.Instant, v *volume, entry *wire.Entry) {
	if entry.Kind == wire.KindTombstone || v.state != stateWaiting || v.contention != nil {
		return
	}
	v.round, v.failureCount = round{}, 0
	// A member that a tick skips (R13) is renewed with two intervals less than the lease duration left.
	spareTime := entry.Duration - (e.durations.Lease - e.durations.RenewInterval*11/5)
	isSameTerm := v.holder != nil && v.holder.contact.Node == wire.GetNodeID(entry.Ballot.Owner) && entry.Ballot.Counter == v.registeredToken
	if entry.Kind == wire.KindBusy && spareTime > 0 && isSameTerm {
		e.waitUntil(v, e.roundDown(now.Add(spareTime+sampleTimeout), sampleTimeout))
		return
	}
	v.registeredToken, v.hasLostHolder = 0, true
	e.queueAttempt(now, v)
}
