package control

import (
	"cmp"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// FailoverMode tells how soon a server's leases would move if it failed. It is empty without a failover timeout.
type FailoverMode string

// The modes of a server that has a failover timeout.
const (
	// FailoverFast means that a monitor would report its failure.
	FailoverFast FailoverMode = "fast"
	// FailoverFallback means that its leases would have to expire (F8, F13).
	FailoverFallback FailoverMode = "fallback"
	// FailoverIsolated means that it gets no replies from its monitor or from another rack (F11).
	FailoverIsolated FailoverMode = "isolated"
)

// ClassifyCoverage returns the mode of a server whose latest request had coverage.
func ClassifyCoverage(coverage wire.Coverage) FailoverMode {
	switch coverage {
	case wire.CoveragePlain:
		return ""
	case wire.CoverageFallback:
		return FailoverFallback
	case wire.CoverageIsolated:
		return FailoverIsolated
	default:
		return FailoverFast
	}
}

// ServerFailover describes the fast failover of all processes with one name.
type ServerFailover struct {
	// Mode is that of the latest request, which is ModeAge old.
	Mode    FailoverMode  `json:"mode,omitempty"`
	ModeAge time.Duration `json:"mode_age_ns,omitempty"`
	// LapseCount and SuspensionCount are what the server has told its monitor. They start with its process.
	LapseCount      uint64 `json:"lapse_count,omitempty"`
	SuspensionCount uint64 `json:"suspension_count,omitempty"`
	// ExpiredEarlyAgo is the time since a report last expired its records at some acceptor, or 0 (F5).
	ExpiredEarlyAgo time.Duration `json:"expired_early_ago_ns,omitempty"`
}

// Merge adds what another session or acceptor knows.
func (f *ServerFailover) Merge(other ServerFailover) {
	if f.Mode == "" || (other.Mode != "" && other.ModeAge < f.ModeAge) {
		f.Mode, f.ModeAge = other.Mode, other.ModeAge
	}
	f.LapseCount, f.SuspensionCount = max(f.LapseCount, other.LapseCount), max(f.SuspensionCount, other.SuspensionCount)
	f.ExpiredEarlyAgo = min(cmp.Or(f.ExpiredEarlyAgo, other.ExpiredEarlyAgo), cmp.Or(other.ExpiredEarlyAgo, f.ExpiredEarlyAgo))
}

// FleetFailover sums up the fast failover of a Fleet.
type FleetFailover struct {
	// ServerCount counts the servers with a failover timeout, and FallbackCount those that satisfy Server.HasFallenBack.
	ServerCount   int `json:"server_count"`
	FallbackCount int `json:"fallback_count"`
	// LapseCount and SuspensionCount are the sums over those servers.
	LapseCount      uint64 `json:"lapse_count"`
	SuspensionCount uint64 `json:"suspension_count"`
	// ReportCount and EarlyExpiryCount are the sums over the acceptors, and HoldDownCount those that report nobody.
	ReportCount      uint64 `json:"report_count"`
	EarlyExpiryCount uint64 `json:"early_expiry_count"`
	HoldDownCount    int    `json:"hold_down_count"`
}

func (f *FleetFailover) addServer(server Server) {
	if server.Failover.Mode == "" {
		return
	}
	f.ServerCount++
	if server.HasFallenBack() {
		f.FallbackCount++
	}
	f.LapseCount += server.Failover.LapseCount
	f.SuspensionCount += server.Failover.SuspensionCount
}

func (f *FleetFailover) addAcceptor(status Status) {
	f.ReportCount += status.LapseReportCount
	f.EarlyExpiryCount += status.EarlyExpiryCount
	if status.IsHoldingDownReports {
		f.HoldDownCount++
	}
}

// Describe returns the sums in words, or "" if no server has used fast failover.
func (f FleetFailover) Describe() string {
	if f == (FleetFailover{}) {
		return ""
	}
	description := fmt.Sprintf("%d of %d servers have fallen back (lapses: %d, suspensions: %d, reports: %d, early expiries: %d)",
		f.FallbackCount, f.ServerCount, f.LapseCount, f.SuspensionCount, f.ReportCount, f.EarlyExpiryCount)
	if f.HoldDownCount > 0 {
		description += fmt.Sprintf("; monitors that report nobody because of a mass silence or an overload: %d", f.HoldDownCount)
	}
	return description
}
