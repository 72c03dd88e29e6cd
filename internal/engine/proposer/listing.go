package proposer

import "github.com/jinhae-cloud/volease/internal/node/clock"

// listingPageSize bounds the volumes that one call of AppendHeldClaims reads.
const listingPageSize = 1024

// AppendHeldClaims appends the held claims of the page pageIndex, and reports whether further pages exist. A
// volume stays on one page while it is claimed.
func (p *Proposer) AppendHeldClaims(now clock.Instant, pageIndex int, claims []*Claim) ([]*Claim, bool) {
	end := min((pageIndex+1)*listingPageSize, p.volumes.CountHandles())
	for handle := pageIndex * listingPageSize; handle < end; handle++ {
		if v := p.volumes.FindByHandle(uint32(handle)); v != nil && v.isHeld(now) {
			claims = append(claims, v.claim)
		}
	}
	return claims, end < p.volumes.CountHandles()
}
