package acceptor

import (
	"net/netip"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// censusPageSize bounds the entries of each table that one call of AppendCensusPage reads.
const censusPageSize = 1024

// MaxCensusPageRows bounds the rows of one page.
const MaxCensusPageRows = 3 * censusPageSize

// CensusRow describes one session, group or batch of released leases. A server's rows add up.
type CensusRow struct {
	Server string
	// Process is the same at every acceptor. It is 0 in a row of released leases.
	Process wire.NodeID
	// Address and ServerID complete the wire.Contact of Process.
	Address  netip.AddrPort
	ServerID uint64
	// SilentFor is the time since the session's last request. IsHeard is set unless it has missed a heartbeat.
	SilentFor time.Duration
	IsHeard   bool
	// NeedsLegacyMap is set if the process cannot read map format 4.
	NeedsLegacyMap bool
	// LacksRenewalReply is set if the server is heard, but gets no replies from the renewal port.
	LacksRenewalReply bool
	// UnverifiedFor is the age of the latest evidence that the server gets those replies, or the maximum duration without any.
	UnverifiedFor time.Duration
	// ConfirmedVersion is the session's map version, or 0 if it lacks a majority of a cell's new members (C2).
	ConfirmedVersion uint64
	// IsWaiting is set if the session is heard, has a waiter, and is old enough for a heartbeat to have set ConfirmedVersion.
	IsWaiting bool
	Cell      placement.CellID
	// RenewedCount and OverdueCount are the live records of a session that is heard, and of one that is not.
	RenewedCount, OverdueCount int
	// SettledCount is RenewedCount for a group that is old enough to have reached every member with a heartbeat.
	SettledCount int
	// ProposedCount is the part of RenewedCount that has had no renewal yet, and may never be granted.
	ProposedCount int
	Failover      FailoverView
}

// IsActive reports whether the row is of a process that is heard or still has live records.
func (r CensusRow) IsActive() bool { return r.IsHeard || r.OverdueCount > 0 }

// AppendCensusPage appends the rows of the page pageIndex, and reports whether further pages exist. The engine
// may run between pages, so a record that changes its group meanwhile can be missed or counted twice.
func (e *Engine) AppendCensusPage(now clock.Instant, pageIndex int, rows []CensusRow) ([]CensusRow, bool) {
	sessions := e.sessions.all.Values
	for _, s := range selectPage(sessions, pageIndex) {
		if s != nil && s != e.sessions.nobody {
			rows = append(rows, e.buildSessionRow(now, s))
		}
	}
	groups := e.store.groups.all.Values
	for _, g := range selectPage(groups, pageIndex) {
		if g != nil && len(g.records) > 0 {
			rows = append(rows, e.buildGroupRow(now, g))
		}
	}
	return rows, (pageIndex+1)*censusPageSize < max(len(sessions), len(groups))
}

func selectPage[T any](values []T, pageIndex int) []T {
	start := min(pageIndex*censusPageSize, len(values))
	return values[start:min(start+censusPageSize, len(values))]
}

func (e *Engine) buildSessionRow(now clock.Instant, s *session) CensusRow {
	isAlive := e.sessions.isAlive(now, s)
	return CensusRow{
		Server: s.name, Process: s.getNode(), Address: s.address, ServerID: s.serverID, SilentFor: now.Sub(s.aliveAt), NeedsLegacyMap: !s.readsMapFormat4,
		IsHeard: isAlive, LacksRenewalReply: isAlive && s.lacksRenewalReply, UnverifiedFor: s.path.computeAge(now),
		ConfirmedVersion: s.confirmedVersion, Failover: s.describeFailover(now),
		IsWaiting: isAlive && s.waiterCount > 0 && s.aliveAt.Sub(s.openedAt) >= e.sessions.heartbeatTimeout,
	}
}

func (e *Engine) buildGroupRow(now clock.Instant, g *group) CensusRow {
	row := e.buildSessionRow(now, g.session)
	row.Cell = g.cell
	if !row.IsHeard {
		row.OverdueCount = len(g.records)
		return row
	}
	row.RenewedCount, row.ProposedCount = len(g.records), g.unrenewedCount
	if now.Sub(g.createdAt) >= e.sessions.heartbeatTimeout {
		row.SettledCount = len(g.records)
	}
	return row
}

// isAlive reports whether s has missed no heartbeat.
func (t *sessionTable) isAlive(now clock.Instant, s *session) bool {
	return now.Sub(s.aliveAt) < t.heartbeatTimeout
}

// groupOrigin is what only the census needs to know about a group.
type groupOrigin struct {
	cell      placement.CellID
	createdAt clock.Instant
	// unrenewedCount is the number of records with stateUnrenewed.
	unrenewedCount int
}

// logAcceptance must follow each acceptance of request into stored. wasRenewed is hasRenewal before that acceptance.
func (s *store) logAcceptance(now clock.Instant, stored *slot, request *wire.Entry, wasRenewed bool) {
	g := s.getGroup(stored)
	if g.createdAt == 0 {
		g.groupOrigin = groupOrigin{cell: request.Cell, createdAt: now}
	}
	switch {
	case wasRenewed || request.Kind == wire.KindRenew:
		g.clearUnrenewed(stored)
	case stored.state&stateUnrenewed == 0:
		stored.state |= stateUnrenewed
		g.unrenewedCount++
	}
}

// logGroupRenewal must follow each wire.KindRenewGroup, which shows that all ballots in g were granted (R7).
// It reads no record unless g has received a propose since the previous call.
func (s *store) logGroupRenewal(g *group) {
	for index := len(g.records) - 1; g.unrenewedCount > 0; index-- {
		if stored := s.table.get(g.records[index]); stored.state&stateUnrenewed != 0 {
			g.clearUnrenewed(stored)
		}
	}
}

func (g *group) clearUnrenewed(stored *slot) {
	if stored.state&stateUnrenewed != 0 {
		stored.state &^= stateUnrenewed
		g.unrenewedCount--
	}
}

// hasRenewal reports whether s, which may be nil, is in a group and its ballot has been renewed, which proves a grant.
func (s *slot) hasRenewal() bool {
	return s != nil && s.state&(stateGrouped|stateUnrenewed) == stateGrouped
}

// countFailure counts a term of g that ends without a deliberate release. g is nil if it has expired, which has counted the term.
func (s *store) countFailure(g *group) {
	if g == nil {
		return
	}
	if s.failureCounts == nil {
		s.failureCounts = map[placement.CellID]uint64{}
	}
	s.failureCounts[g.cell]++
}
