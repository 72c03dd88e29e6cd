package monitor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// OwnerCounts counts the lapses that owners have had (F2), and the suspensions of their terms (F6).
type OwnerCounts struct{ Lapses, Suspensions uint64 }

func readOwnerCounts(beacon *wire.Entry) OwnerCounts {
	return OwnerCounts{uint64(beacon.Handle), beacon.Counter}
}

// updateCounts ignores the lower counts of a delayed beacon.
func (m *Monitor) updateCounts(o *owner, stated OwnerCounts) {
	next := OwnerCounts{max(o.counts.Lapses, stated.Lapses), max(o.counts.Suspensions, stated.Suspensions)}
	m.counters.Lapses += next.Lapses - o.counts.Lapses
	m.counters.Suspensions += next.Suspensions - o.counts.Suspensions
	o.counts = next
}

// OwnerView describes one owner of a monitor. The counts are since the owner's start.
type OwnerView struct {
	Server    string
	SilentFor time.Duration
	OwnerCounts
}

// ListOwners returns the owners that the monitor has not forgotten.
func (m *Monitor) ListOwners(now clock.Instant) []OwnerView {
	views := make([]OwnerView, len(m.owners))
	for index, o := range m.owners {
		views[index] = OwnerView{o.name, now.Sub(o.receivedAt), o.counts}
	}
	return views
}

// Counters counts a monitor's work since it started.
type Counters struct {
	// OwnerCounts has what the owners have counted since their first beacon to this monitor.
	OwnerCounts
	Beacons uint64
	// LateBeacons can delay reports (F13).
	LateBeacons uint64
	// RefusedBeacons came from further owners at MaxOwners.
	RefusedBeacons uint64
	// Reports counts the lapses that this monitor has reported, and ReportDatagrams what their delivery took.
	Reports, ReportDatagrams uint64
	HoldDowns                uint64
}

// Status is a snapshot of a monitor.
type Status struct {
	// OwnerCount counts the owners whose beacons arrive on time, and OverdueCount the others that are registered.
	OwnerCount, OverdueCount int
	// IsHoldingDown tells that the monitor reports nobody (F9), or only failed racks (F13).
	IsHoldingDown bool
	Counters      Counters
}

// GetStatus returns a snapshot of the monitor.
func (m *Monitor) GetStatus(now clock.Instant) Status {
	var counts conditionCounts
	for _, o := range m.owners {
		counts.add(now, o)
	}
	status := Status{
		OwnerCount: counts.total - counts.overdue, OverdueCount: counts.overdue,
		IsHoldingDown: m.isHoldingDown(now), Counters: m.counters,
	}
	status.Counters.ReportDatagrams = m.reporter.datagramCount
	return status
}
