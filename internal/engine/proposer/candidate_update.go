package proposer

import (
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// UpdateCandidate makes the later requests of claim state generation, which its replica has stored (G3). It returns
// false, without effect, if claim has no Replica, has been granted, has ended, or states a higher generation.
func (p *Proposer) UpdateCandidate(now clock.Instant, claim *Claim, generation paxoslease.Generation, isSoleCopy bool) bool {
	v, r := claim.volume, claim.Replica
	if v == nil || r == nil || claim.Token() != 0 || r.Generation.Exceeds(generation) {
		return false
	}
	r.Generation, r.IsSoleCopy = generation, isSoleCopy
	claim.MinToken = max(claim.MinToken, r.GetMinToken())
	switch {
	case v.claim != claim:
	case v.state == stateProposing:
		// G4: the answers to this attempt are from the previous replica set.
		p.withdraw(now, v)
		p.beginClaim(now, v)
	case v.counter != 0:
		// A prepare with a higher counter replaces the waiter, so the volume never lacks this standby.
		p.becomeWaiting(now, v, v.isDemoted)
		v.counter = p.counters.draw(v)
	}
	return true
}
