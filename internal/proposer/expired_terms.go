package proposer

import (
	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/timer"
)

// rememberExpiredTerm makes the prepares of v carry wire.FlagLastHolder, because a member that restarts no longer
// knows whose term was the last (S3). It also keeps v while it has no claim.
func (p *Proposer) rememberExpiredTerm(now clock.Instant, v *volume) {
	if v.expiredTerm == nil {
		v.expiredTerm = &timer.Timer[*volume]{Value: v}
	}
	p.expiredTerms.Set(v.expiredTerm, now.Add(paxoslease.MultiplyByDrift(p.sessions.Map().Timing.MaxLeaseDuration)))
}

// reviewExpiredTerm runs after the term's records have expired. If a majority votes, each standby has had its turn,
// and the last term may be another server's.
func (p *Proposer) reviewExpiredTerm(now clock.Instant, v *volume) {
	var voting paxoslease.MemberSet
	for member, s := range v.cell.Members {
		if s.Peer.IsResponsive() && s.VotesInAllCells(p.sessions.Map().Version) {
			voting.Add(member)
		}
	}
	if !v.cell.Quorum.HasMajority(voting) {
		p.rememberExpiredTerm(now, v)
		return
	}
	p.forgetExpiredTerm(v)
	p.freeVolumeIfUnused(v)
}

func (p *Proposer) forgetExpiredTerm(v *volume) {
	if v.expiredTerm != nil {
		p.expiredTerms.Stop(v.expiredTerm)
		v.expiredTerm = nil
	}
}
