package proposer

import (
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// endedTerm is a term of this server that may be its volume's last one. Prepares carry its token, because a member
// that restarts no longer knows whose term was the last (S3). It also keeps a volume that has no claim.
type endedTerm struct {
	token  uint64
	reason EndReason
	// hasFailed is set if the claim was marked as failed.
	hasFailed bool
	// timer schedules reevaluateEndedTerm.
	timer timer.Timer[*volume]
}

// rememberEndedTerm must be called while v.counter is the term's token.
func (p *Proposer) rememberEndedTerm(now clock.Instant, v *volume, reason EndReason) {
	v.endedTerm = &endedTerm{token: v.counter, reason: reason, hasFailed: v.claim.hasFailed.Load()}
	v.endedTerm.timer.Value = v
	p.scheduleEndedTermReview(now, v)
}

func (p *Proposer) scheduleEndedTermReview(now clock.Instant, v *volume) {
	p.endedTerms.Set(&v.endedTerm.timer, now.Add(paxoslease.MultiplyByDrift(p.sessions.Map().Timing.MaxLeaseDuration)))
}

// reevaluateEndedTerm runs after the term's records have expired. If a majority votes, each standby has had its turn,
// and the last term may be another server's.
func (p *Proposer) reevaluateEndedTerm(now clock.Instant, v *volume) {
	if !p.hasVotingMajority(v.cell) {
		p.scheduleEndedTermReview(now, v)
		return
	}
	p.forgetEndedTerm(v)
	p.freeVolumeIfUnused(v)
}

// handleFinishedRelease forgets a released term if a standby can win at once, because no member reports the next term.
// A server that has failed and competes again keeps the token until reevaluateEndedTerm, at the cost of its rank.
func (p *Proposer) handleFinishedRelease(v *volume) {
	term := v.endedTerm
	if term != nil && term.reason == EndReleased && (v.claim == nil || !term.hasFailed) && p.hasVotingMajority(v.cell) {
		p.forgetEndedTerm(v)
	}
	p.freeVolumeIfUnused(v)
}

func (p *Proposer) hasVotingMajority(c *cell) bool {
	var voting paxoslease.MemberSet
	for member, s := range c.Members {
		if s.Peer.IsResponsive() && s.VotesInAllCells(p.sessions.Map().Version) {
			voting.Add(member)
		}
	}
	return c.Quorum.HasMajority(voting)
}

func (p *Proposer) forgetEndedTerm(v *volume) {
	if v.endedTerm != nil {
		p.endedTerms.Stop(&v.endedTerm.timer)
		v.endedTerm = nil
	}
}
