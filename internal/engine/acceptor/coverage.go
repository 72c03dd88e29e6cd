package acceptor

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// coverage is what an owner's requests in all its sessions tell about its lapses. Instants are on its clock.
type coverage struct {
	// coveredUntil is the latest lapse that leaves the owner's records in force.
	coveredUntil clock.Instant
	// sentAt and kind describe the latest request.
	sentAt clock.Instant
	kind   wire.Coverage
}

// observeRequest implements F4, F11 and F12. It must precede the request's votes.
func (c *coverage) observeRequest(header *wire.Header, maxLeaseDuration time.Duration) {
	isLatest := header.SentAt > c.sentAt
	// F12: a delayed revocation would also end the coverage of the plain requests after it.
	if header.Coverage == wire.CoverageRevoking && isLatest {
		c.coveredUntil = 0
	}
	c.coveredUntil = max(c.coveredUntil, header.ComputeCoverage(maxLeaseDuration))
	if isLatest {
		c.sentAt, c.kind = header.SentAt, header.Coverage
	}
}

// expireOwner implements F5. The records are free at once; endDueGroups tells their waiters, within its budget.
func (e *Engine) expireOwner(now clock.Instant, owner paxoslease.Owner, lapsedAt clock.Instant) {
	s := e.sessions.open[owner]
	if s == nil || lapsedAt <= s.coverage.coveredUntil {
		return
	}
	// Until its next request, the owner's waiters delay no other standby (S3).
	e.channel.Suspect(s.peer)
	if len(s.groups) == 0 {
		return
	}
	s.expiredEarlyAt = now
	e.counters.EarlyExpiries++
	for _, id := range slices.Sorted(maps.Keys(s.groups)) {
		e.counters.EarlyExpiredRecords += uint64(len(s.groups[id].records))
		e.store.groups.expireEarly(now, s.groups[id])
	}
}
