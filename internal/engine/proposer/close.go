package proposer

import "github.com/jinhae-cloud/volease/internal/node/clock"

// BeginClose ends every ungranted or later claim with EndStopped, so that none wins a lease that Stop would leave to expire.
// It has done so once HasUnfinishedPass is false.
func (p *Proposer) BeginClose(now clock.Instant) {
	p.isClosing = true
	p.beginPass(now, func(now clock.Instant, v *volume) {
		for v.claim != nil && v.claim.next != nil {
			p.removeClaim(now, v.claim.next, EndStopped)
		}
		if v.claim != nil && v.state != stateHolding {
			p.failClaim(now, v, EndStopped)
		}
	})
}

// CountPendingReleases returns the number of volumes whose release lacks a majority. It excludes withdrawals of standbys.
func (p *Proposer) CountPendingReleases() int { return p.releaser.pendingCount }

// GetReleaseProgressTime returns when a release that CountPendingReleases counts last began or completed.
func (p *Proposer) GetReleaseProgressTime() clock.Instant { return p.releaser.progressAt }
