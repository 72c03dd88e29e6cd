package proposer

import (
	"errors"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// ErrInvalidGeneration is an error of Proposer.PublishGeneration.
var ErrInvalidGeneration = errors.New("the generation must have the lease's token, and must not be below the previous one")

// Replica makes a Claim follow the rules G1 to G5. The caller sets the exported fields.
type Replica struct {
	paxoslease.Candidate
	// AskPeer, if set, is called when an attempt has won without proof that the replica is current. The caller
	// asks the other replica for its generation and, outside this call, passes it to Proposer.ObservePeerGeneration (G4).
	AskPeer func(now clock.Instant, question PeerQuestion)

	// hasAskedPeer is set from the first question.
	hasAskedPeer bool
	// knowing holds the members that have accepted the attempt while knowing a generation, and current those at
	// which that is no lower than the replica's.
	knowing, current paxoslease.MemberSet
	question         PeerQuestion
	peerAnswer       paxoslease.Generation
	// onPublished holds the callbacks that wait until a majority is current.
	onPublished []func(clock.Instant, error)

	// A forced claim proposes once all running members have answered a prepare sent after forceAt (G5).
	forceAt  clock.Instant
	surveyed paxoslease.MemberSet
}

// PeerQuestion identifies the attempt for which Replica.AskPeer was called.
type PeerQuestion struct {
	Counter uint64
	// Deadline is when another server may win, so that the answer proves nothing.
	Deadline clock.Instant
}

// beginCandidacy discards what the last attempt of v has learned about generations.
func (p *Proposer) beginCandidacy(now clock.Instant, v *volume) {
	r := v.claim.Replica
	if r == nil {
		return
	}
	v.forgetGenerations(allIndexes)
	r.question = PeerQuestion{}
	r.peerAnswer = paxoslease.Generation{}
	if !r.IsForced {
		return
	}
	v.needsReserves = true
	if r.forceAt == 0 {
		r.forceAt = now.Add(paxoslease.MultiplyByDrift(p.sessions.Map().Timing.MaxLeaseDuration))
	}
	p.timers.Set(&v.timer, max(r.forceAt, v.cell.computeReviewTime(now)))
}

func (v *volume) forgetGenerations(members paxoslease.MemberSet) {
	if v.claim != nil && v.claim.Replica != nil {
		v.claim.Replica.knowing &^= members
		v.claim.Replica.current &^= members
		v.claim.Replica.surveyed &^= members
	}
}

// stateGeneration completes a prepare, a propose or a renewal of v (G2, G3).
func (v *volume) stateGeneration(request *wire.Entry) {
	r := v.claim.Replica
	if r == nil {
		return
	}
	request.Generation = r.Generation
	request.Flags |= wire.FlagForced.If(r.IsForced)
	if v.state == stateHolding {
		request.Kind = wire.KindRenew
	}
}

// observeGeneration handles the generation in an acceptance.
func (p *Proposer) observeGeneration(now clock.Instant, a answer) {
	v := a.volume
	r := v.claim.Replica
	if r == nil {
		return
	}
	// G2: what is known in one configuration may be unknown in the next.
	if a.Generation.IsSet && a.Epoch == v.cell.Epoch {
		r.knowing.Add(a.member)
		if !r.Generation.Exceeds(a.Generation) {
			r.current.Add(a.member)
		}
	}
	if v.state == stateHolding {
		p.sendGeneration(now, v, 1<<a.member)
	}
}

// sendGeneration sends a held term's renewal to those of members that are unknown or behind (G2).
func (p *Proposer) sendGeneration(now clock.Instant, v *volume, members paxoslease.MemberSet) {
	if v.state != stateHolding || v.claim.Replica == nil || !v.claim.Replica.Generation.IsSet {
		return
	}
	r := v.claim.Replica
	p.requester.send(v, members&^r.current)
	// G1: a member that no longer supports the term may have restarted, and recovered a lower generation (G6).
	if now < v.ballot.ComputeSupport(r.current) && now < v.claim.Deadline() {
		r.finishPublication(now, nil)
	} else if len(r.onPublished) > 0 {
		p.timers.SetNoLaterThan(&v.timer, v.cell.computeReviewTime(now))
	}
}

// finishPublication calls the waiting callbacks of r, which may be nil.
func (r *Replica) finishPublication(now clock.Instant, err error) {
	if r == nil {
		return
	}
	callbacks := r.onPublished
	r.onPublished = nil
	for _, onDone := range callbacks {
		onDone(now, err)
	}
}

// PublishGeneration makes the renewals of claim carry generation, which the replica has stored. It calls onDone
// once, with nil when a majority of each member set has accepted it (G1). onDone must not call the proposer.
func (p *Proposer) PublishGeneration(now clock.Instant, claim *Claim, generation paxoslease.Generation, onDone func(clock.Instant, error)) {
	r := claim.Replica
	switch {
	case r == nil || generation.Token != claim.Token() || r.Generation.Exceeds(generation):
		onDone(now, ErrInvalidGeneration)
	case !claim.IsHeld(now):
		onDone(now, ErrNotHeld)
	default:
		if generation != r.Generation {
			r.Generation = generation
			r.current = 0
		}
		r.onPublished = append(r.onPublished, onDone)
		p.continuePublication(now, claim.volume)
	}
}

// RepublishGeneration is PublishGeneration for the generation that claim already states. Earlier acceptances do not count.
func (p *Proposer) RepublishGeneration(now clock.Instant, claim *Claim, onDone func(clock.Instant, error)) {
	switch r := claim.Replica; {
	case r == nil:
		onDone(now, ErrInvalidGeneration)
	case !claim.IsHeld(now):
		onDone(now, ErrNotHeld)
	default:
		r.current, r.onPublished = 0, append(r.onPublished, onDone)
		p.continuePublication(now, claim.volume)
	}
}

// continuePublication sends the generation of v to the members that lack it, if a callback waits for that.
func (p *Proposer) continuePublication(now clock.Instant, v *volume) {
	if v.state == stateHolding && v.claim.Replica != nil && len(v.claim.Replica.onPublished) > 0 {
		p.renewer.CheckGroup(now, &v.ballot)
		p.sendGeneration(now, v, allIndexes)
	}
}

// grantIfEligible grants the lease of a grantable attempt, unless the replica may be stale. It then asks the
// other replica, while the remaining members' acceptances may still decide (G3, G4).
func (p *Proposer) grantIfEligible(now clock.Instant, v *volume) {
	r := v.claim.Replica
	if r == nil {
		p.becomeHolding(now, v)
		return
	}
	if now >= r.question.Deadline || r.question.Counter != v.counter {
		r.peerAnswer = paxoslease.Generation{}
	}
	switch {
	case r.MayReportGrant(now < v.ballot.ComputeOldSetSupport(r.knowing), r.peerAnswer):
		p.becomeHolding(now, v)
		p.sendGeneration(now, v, v.accepted)
	case r.question.Counter != v.counter:
		r.question = PeerQuestion{Counter: v.counter, Deadline: v.ballot.SupportedUntil()}
		v.giveUpAt = r.question.Deadline
		if !r.hasAskedPeer {
			r.hasAskedPeer = true
			p.freeAttemptSlot(v)
		}
		p.requester.useReserves(v)
		if r.AskPeer != nil {
			r.AskPeer(now, r.question)
		}
	}
}

// ObservePeerGeneration handles the other replica's answer to question (G4).
func (p *Proposer) ObservePeerGeneration(now clock.Instant, claim *Claim, question PeerQuestion, generation paxoslease.Generation) {
	if claim.volume != nil {
		p.passes.updateVolume(now, claim.volume)
	}
	v := claim.volume
	if v == nil || v.state != stateProposing || v.counter != question.Counter {
		return
	}
	claim.Replica.peerAnswer = generation
	switch {
	case generation.Exceeds(claim.Replica.Generation):
		p.failClaim(now, v, EndStale)
	case v.ballot.IsGrantable(now):
		p.grantIfEligible(now, v)
	default:
		p.requester.send(v, v.ballot.Attached())
	}
}

// handleStaleRefusal handles a member that knows a higher generation (G3).
func (p *Proposer) handleStaleRefusal(now clock.Instant, a answer) {
	v := a.volume
	v.answered.Add(a.member)
	v.refused.Add(a.member)
	v.promised.Remove(a.member)
	if v.state != stateWaiting {
		p.requester.useReserves(v)
	} else if v.cell.Quorum.IsBlockedBy(v.refused) {
		p.failClaim(now, v, EndStale)
	}
}

func (v *volume) isForced() bool { return v.claim.Replica != nil && v.claim.Replica.IsForced }

// observeSurvey handles the answer to a forced prepare (G5).
func (p *Proposer) observeSurvey(a answer) {
	if v := a.volume; v.isForced() && a.header.SentAt >= v.claim.Replica.forceAt {
		v.claim.Replica.surveyed.Add(a.member)
		p.counters.observe(v, a.Generation.Token)
	}
}

// awaitsSurvey reports whether v is forced, and lacks the generation of a running member (G5).
func (v *volume) awaitsSurvey() bool {
	if !v.isForced() {
		return false
	}
	surveyed := v.claim.Replica.surveyed
	return !v.cell.Quorum.HasMajority(surveyed) || surveyed|v.cell.FindSilentMembers() != v.cell.AllMembers()
}

// reevaluateSurvey is reevaluateWait for a forced claim.
func (p *Proposer) reevaluateSurvey(now clock.Instant, v *volume) {
	r := v.claim.Replica
	p.requester.send(v, ^(r.surveyed & v.promised))
	p.timers.Set(&v.timer, max(r.forceAt, v.cell.computeReviewTime(now)))
	p.proposeIfPromised(now, v)
}
