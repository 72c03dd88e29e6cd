// Package mapfetch decides when a client fetches the cluster map, and from which acceptors. It
// has no I/O, clock or goroutines: volease.Client and the simulator carry out its decisions.
package mapfetch

import (
	"net/netip"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// Timeout ends a fetch that receives no data.
	Timeout = 5 * time.Second
	// MinInterval separates fetches, however often they are requested.
	MinInterval = 100 * time.Millisecond
	// SilentCellInterval separates the fetches that silent cells cause. Every reply of an acceptor
	// would announce a newer map, so informedSilentCellInterval applies while some acceptor answers:
	// a partition must not add TCP load to the whole fleet.
	SilentCellInterval         = 5 * time.Second
	informedSilentCellInterval = time.Minute
	// VersionReportInterval separates a server's version reports to each seed that its map lacks. A recovery listens
	// for SilentCellInterval, which also leaves a server the time to notice new seeds.
	VersionReportInterval = 3 * time.Second
	// MaxSilentCellReachedCount bounds the running acceptors that a search for a silent cell asks: a nearby one, an early
	// seed and a remote one. The cell may only be overloaded, and a connection costs an acceptor as much as dozens of renewals.
	MaxSilentCellReachedCount = 3
	// MaxDirectFetchCount bounds the concurrent direct fetches.
	MaxDirectFetchCount = 16
)

// Policy admits two kinds of fetch. A search tries the result of ListAddresses, and one runs at a
// time. A direct fetch asks one acceptor that has announced a newer map. Renewals are refused until
// it succeeds, so it does not wait for a search, which may be waiting for unreachable acceptors.
//
// The zero value is ready for use. A Policy is not safe for concurrent use.
type Policy struct {
	isSearching, isSearchPending bool
	// silentCellAt is when a silent cell last caused a search, if hasSilentCell is set.
	hasSilentCell bool
	silentCellAt  clock.Instant

	// directFetches holds the acceptors that are being asked.
	directFetches     []netip.AddrPort
	nextDirectFetchAt clock.Instant
}

// RequestSearch reports whether the caller must start a search now. Otherwise one is in progress,
// and FinishSearch will ask for the next.
func (p *Policy) RequestSearch() bool {
	if p.isSearching {
		p.isSearchPending = true
		return false
	}
	p.isSearching = true
	return true
}

// ObserveSilentCell is RequestSearch, at a limited rate, for a cell in which no member answers. All
// its members may have been replaced. isInformed tells that acceptors outside the cell do answer.
func (p *Policy) ObserveSilentCell(now clock.Instant, isInformed bool) bool {
	interval := SilentCellInterval
	if isInformed {
		interval = informedSilentCellInterval
	}
	if p.hasSilentCell && now.Sub(p.silentCellAt) < interval {
		return false
	}
	p.hasSilentCell, p.silentCellAt = true, now
	return p.RequestSearch()
}

// FinishSearch is called MinInterval after the end of a search. It reports whether the caller must
// start another one now.
func (p *Policy) FinishSearch() bool {
	p.isSearching, p.isSearchPending = p.isSearchPending, false
	return p.isSearching
}

// ObserveAnnouncement reports whether the caller must start a direct fetch from an acceptor that
// has just announced a newer map. Each acceptor gets one fetch at a time, so one that can send but
// not receive does not delay the fetch from another.
func (p *Policy) ObserveAnnouncement(now clock.Instant, acceptor netip.AddrPort) bool {
	if now < p.nextDirectFetchAt || len(p.directFetches) >= MaxDirectFetchCount || slices.Contains(p.directFetches, acceptor) {
		return false
	}
	p.nextDirectFetchAt = now.Add(MinInterval)
	p.directFetches = append(p.directFetches, acceptor)
	return true
}

// FinishDirectFetch is called at the end of the direct fetch from acceptor. After a success the next one may start
// at once: the maps of one change follow each other within MinInterval, and an announcement is not repeated.
func (p *Policy) FinishDirectFetch(acceptor netip.AddrPort, hasNewerMap bool) {
	if hasNewerMap {
		p.nextDirectFetchAt = 0
	}
	p.directFetches = slices.DeleteFunc(p.directFetches, func(other netip.AddrPort) bool { return other == acceptor })
}
