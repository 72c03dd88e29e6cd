package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
)

// maxMinorityInterval bounds the interval between requests to the answering minority of a cell.
const maxMinorityInterval = time.Second

// selectUsefulMembers returns those of members to which a request should go now. While the members
// that answer are no majority, only the silent ones can change the outcome. In a pod that is cut off,
// every server would otherwise retransmit to the same few acceptors, which also serve the pod's own cells.
// The minority is still asked now and then, which keeps its acceptances young and tells of a newer map.
func (e *Engine) selectUsefulMembers(now clock.Instant, c *cell, members paxoslease.MemberSet) paxoslease.MemberSet {
	silent := c.findMembers(func(p *peer) bool { return p.isUnresponsive(now) })
	if !c.quorum.IsBlockedBy(silent) || members&c.getAllMembers()&^silent == 0 {
		return members
	}
	if now.Sub(c.minorityAskedAt) >= min(e.durations.RenewInterval/3, maxMinorityInterval) {
		c.minorityAskedAt = now
	}
	if now == c.minorityAskedAt {
		return members
	}
	return members & silent
}
