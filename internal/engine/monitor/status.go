package monitor

import "github.com/jinhae-cloud/volease/internal/node/clock"

// Counters counts a monitor's work since it started.
type Counters struct {
	Beacons uint64
	// RefusedBeacons came from further owners at MaxOwners.
	RefusedBeacons uint64
	// Deregistrations counts those because of overload (F13).
	Deregistrations uint64
	// Reports counts the lapses that this monitor has reported, and ReportDatagrams what their delivery took.
	Reports, ReportDatagrams uint64
	HoldDowns                uint64
}

// Status is a snapshot of a monitor.
type Status struct {
	// OwnerCount counts the owners whose beacons arrive on time, and OverdueCount the others that are registered.
	OwnerCount, OverdueCount int
	// IsHoldingDown tells that the monitor reports nobody (F9, F13).
	IsHoldingDown bool
	Counters      Counters
}

// GetStatus returns a snapshot of the monitor.
func (m *Monitor) GetStatus(now clock.Instant) Status {
	var counts symptomCounts
	for _, o := range m.owners {
		counts.add(now, o)
	}
	status := Status{
		OwnerCount: counts.owners - counts.overdue - counts.overloaded, OverdueCount: counts.overdue,
		IsHoldingDown: now < m.holdDownEnd, Counters: m.counters,
	}
	status.Counters.ReportDatagrams = m.reporter.datagramCount
	return status
}
