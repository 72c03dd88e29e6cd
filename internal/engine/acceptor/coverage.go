package acceptor

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/monitor"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// coverage is what an owner's requests in all its sessions tell about its lapses. It outlasts each session.
type coverage struct {
	// coveredUntil is the latest lapse that leaves the owner's records in force. It is on the owner's clock, like sentAt.
	coveredUntil clock.Instant
	// sentAt and kind describe the latest request.
	sentAt clock.Instant
	kind   wire.Coverage
	// expiredEarlyAt is when a report last expired the owner's records (F5), or 0.
	expiredEarlyAt clock.Instant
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

// isUninterrupted reports whether no report has expired a record on which the owner may still count (F7).
func (c *coverage) isUninterrupted(now clock.Instant, maxLeaseDuration time.Duration) bool {
	return c.expiredEarlyAt == 0 || now.Sub(c.expiredEarlyAt) > maxLeaseDuration
}

// expireOwner implements F5. The records are free at once; endDueGroups tells their waiters, within its budget.
func (e *Engine) expireOwner(now clock.Instant, owner paxoslease.Owner, lapsedAt clock.Instant) {
	s := e.sessions.open[owner]
	if s == nil || lapsedAt <= s.coverage.coveredUntil {
		return
	}
	// Until its next request, the owner's waiters delay no other standby (S3), and its pushes no promise (N4).
	e.channel.DeclareFailed(s.peer)
	recordCount := 0
	for _, id := range slices.Sorted(maps.Keys(s.groups)) {
		recordCount += len(s.groups[id].records)
		e.store.groups.expireEarly(now, s.groups[id])
	}
	if recordCount == 0 {
		return
	}
	s.coverage.expiredEarlyAt = now
	e.counters.EarlyExpiries++
	e.counters.EarlyExpiredRecords += uint64(recordCount)
	if e.config.OnEarlyExpiry != nil {
		e.config.OnEarlyExpiry(s.name, recordCount)
	}
}

// hasExpiredEarly reports whether a report has ended the last acceptance of the free record c.
func (s *store) hasExpiredEarly(c *cursor) bool {
	return c.Expiry != 0 && c.Expiry == s.getSession(c.slot).coverage.expiredEarlyAt
}

// FailoverView is what a session tells about its owner's use of fast failover.
type FailoverView struct {
	// Coverage is that of the latest request.
	Coverage wire.Coverage
	// ExpiredEarlyAgo is the time since a report last expired its records, or 0.
	ExpiredEarlyAgo time.Duration
}

func (s *session) describeFailover(now clock.Instant) FailoverView {
	view := FailoverView{Coverage: s.coverage.kind}
	if s.coverage.expiredEarlyAt != 0 {
		view.ExpiredEarlyAgo = max(now.Sub(s.coverage.expiredEarlyAt), 1)
	}
	return view
}

// ListMonitoredOwners returns the owners of which this acceptor is, or has recently been, the monitor.
func (e *Engine) ListMonitoredOwners(now clock.Instant) []monitor.OwnerView {
	return e.monitor.ListOwners(now)
}
