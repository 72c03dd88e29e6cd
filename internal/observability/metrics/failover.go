package metrics

import (
	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func (w sampleWriter) writeAcceptorFailover(status acceptor.Status) {
	monitor := status.Monitor
	for state, count := range map[string]int{"live": monitor.OwnerCount, "overdue": monitor.OverdueCount} {
		w.writeGauge("monitor_servers", "Server processes that this acceptor monitors.", float64(count), "state", state)
	}
	w.writeGauge("monitor_holding_down", "1 while it reports nobody, because of a mass silence, an overload or its own stall.", encodeBool(monitor.IsHoldingDown))
	w.writeCounters("monitor_events_total", "Events of the monitor and of its servers.", "event", map[string]uint64{
		"beacon":         monitor.Counters.Beacons,
		"refused_beacon": monitor.Counters.RefusedBeacons,
		"late_beacon":    monitor.Counters.LateBeacons,
		"lapse":          monitor.Counters.Lapses,
		"suspension":     monitor.Counters.Suspensions,
		"report":         monitor.Counters.Reports,
		"hold_down":      monitor.Counters.HoldDowns,
	})
	w.writeCounter("monitor_report_datagrams_total", "Datagrams that the delivery of its reports took.", monitor.Counters.ReportDatagrams)
	w.writeCounter("acceptor_early_expiries_total", "Reports that have expired a server's records.", status.Counters.EarlyExpiries)
	w.writeCounter("acceptor_early_expired_records_total", "Records that reports have expired.", status.Counters.EarlyExpiredRecords)
}

// writeFailoverModes counts the servers that renew leases here and have a failover timeout.
func (w sampleWriter) writeFailoverModes(census control.Census) {
	counts := map[control.FailoverMode]int{control.FailoverFast: 0, control.FailoverFallback: 0, control.FailoverIsolated: 0}
	for _, server := range census {
		if server.Failover.Mode != "" && len(server.Cells) > 0 {
			counts[server.Failover.Mode]++
		}
	}
	for mode, count := range counts {
		w.writeGauge("acceptor_failover_servers", "Servers with a failover timeout and leases in the acceptor's cells.", float64(count), "mode", string(mode))
	}
}

func (w sampleWriter) writeAgentFailover(stats volease.Stats) {
	failover := stats.Failover
	for state := range liveness.StateHoldDown + 1 {
		w.writeGauge("agent_failover_state", "1 for the current state of fast failover.", encodeBool(state == failover.State), "state", state.String())
	}
	w.writeGauge("agent_suspended_leases", "Leases that are invalid because of a lapse, and may resume.", float64(stats.SuspendedCount))
	w.writeCounters("agent_failover_events_total", "Events of the liveness lease, and of the leases that depend on it.", "event", map[string]uint64{
		"lapse":          failover.Lapses,
		"fallback":       failover.Fallbacks,
		"hold_down":      failover.HoldDowns,
		"monitor_change": failover.MonitorChanges,
		"suspension":     stats.Counters.Suspensions,
		"resumption":     stats.Counters.Resumptions,
	})
}
