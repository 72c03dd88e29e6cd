package proposer

import (
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// endedTerm is a term of this server that may be its volume's last one. Prepares carry its token, because a member
// that restarts no longer knows whose term was the last (S3). It also keeps a volume that has no claim.
type endedTerm struct {
	token  uint64
	reason EndReason
	// succeededAt holds the members that have since accepted another owner's ballot.
	succeededAt paxoslease.MemberSet
	// timer schedules reevaluateEndedTerm.
	timer timer.Timer[*volume]
}

// rememberEndedTerm must be called while v.counter is the term's token.
func (p *Proposer) rememberEndedTerm(now clock.Instant, v *volume, reason EndReason) {
	v.endedTerm = &endedTerm{token: v.counter, reason: reason}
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

// observeSuccessor forgets the ended term once a majority has accepted another owner's ballot, which restores the rank.
func (p *Proposer) observeSuccessor(a answer) {
	if term := a.volume.endedTerm; term != nil && a.Flags.Has(wire.FlagSucceeded) {
		if term.succeededAt.Add(a.member); a.volume.cell.Quorum.HasMajority(term.succeededAt) {
			p.forgetEndedTerm(a.volume)
			if release := a.volume.release; release != nil {
				release.flags, release.target = 0, 0 // Its repetition must not name the last term to a restarted member.
			}
		}
	}
}

// handleFinishedRelease forgets the released term of a volume without a claim, to which no member reports the next term.
func (p *Proposer) handleFinishedRelease(v *volume) {
	term := v.endedTerm
	if term != nil && term.reason == EndReleased && v.claim == nil && p.hasVotingMajority(v.cell) {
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
