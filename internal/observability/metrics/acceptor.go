package metrics

import (
	"context"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/acceptornode"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

var acceptorStates = []control.State{
	control.StateNoMap, control.StateNotMember, control.StateNotEnrolled,
	control.StateRestartWait, control.StateRefilling, control.StateReady,
}

// NewAcceptorCollector exports the state and the counters of node.
func NewAcceptorCollector(node *acceptornode.Node) prometheus.Collector {
	return uncheckedCollector(func(ctx context.Context, w sampleWriter) error {
		// An unanswered probe takes most of snapshotTimeout, so it cannot wait for the census.
		peerProbes, memberProbes := make(chan map[string]bool, 1), make(chan map[string]bool, 1)
		go func() { peerProbes <- node.ProbePeers(ctx) }()
		go func() { memberProbes <- node.ProbeCellMembers(ctx) }()
		status, err := node.GetStatus(ctx)
		if err != nil {
			return err
		}
		census, err := node.GetCensus(ctx)
		if err != nil {
			return err
		}
		awaitedCounts, err := node.CountAwaitedVolumes(ctx)
		if err != nil {
			return err
		}
		w.writeMapVersion(status.MapVersion)
		w.writeAcceptorState(status.Status)
		w.writeAcceptorCounters(status)
		w.writeAcceptorFailover(status.Engine)
		w.writeInventoryCheck(status.InventoryCheck)
		w.writePeerProbes(<-peerProbes, <-memberProbes)
		w.writeTraffic(status.Transport, status.Engine.Counters.Counters)
		if m := node.GetMap(); m != nil {
			w.writeGauge("acceptor_renew_interval_seconds", "The renewal interval in the map.", m.Timing.RenewInterval.Seconds())
			w.writeCells(m, status)
			w.writePathReports(m, status.Name, node.ListPathReports())
			if status.IsRefilled() {
				w.writeCensus(m, status.ID, census, awaitedCounts)
			}
		}
		return nil
	})
}

func (w sampleWriter) writePeerProbes(isPeerReachable, isMemberReachable map[string]bool) {
	for name, hasAnswered := range isMemberReachable {
		w.writeGauge("acceptor_peer_udp_reachable", "1 if a member of a shared cell that answers on TCP also does on UDP.", encodeBool(hasAnswered), "member", name)
	}
	unreachableCount := 0.0
	for _, hasAnswered := range isPeerReachable {
		unreachableCount += encodeBool(!hasAnswered)
	}
	w.writeGauge("acceptor_udp_unreachable_peers", "Acceptors, of two that were probed, that answer on TCP but not on UDP.", unreachableCount)
}

func (w sampleWriter) writeAcceptorState(status control.Status) {
	w.writeGauge("acceptor_info", "Always 1, with the acceptor's name.", 1, "member", status.Name)
	for _, state := range acceptorStates {
		w.writeGauge("acceptor_state", "1 for the acceptor's current state.", encodeBool(state == status.State), "state", string(state))
	}
	w.writeGauge("acceptor_restart_wait_seconds", "Time left of the restart wait.", status.RestartWaitLeft.Seconds())
	w.writeGauge("acceptor_records", "Volumes with a record.", float64(status.RecordCount))
	w.writeGauge("acceptor_owners", "Server processes with a session.", float64(status.OwnerCount))
	w.writeGauge("acceptor_primary_key_id", "ID of the key that authenticates outgoing messages.", float64(status.PrimaryKeyID))
	w.writeGauge("acceptor_stored_map_version", "Version of the map in the state directory, or 0.", float64(status.StoredVersion))
	w.writeGauge("acceptor_map_store_failed", "1 if the last attempt to store a map failed.", encodeBool(status.StoreError != ""))
	if status.MinRenewalMargin > 0 {
		w.writeGauge("acceptor_renewal_margin_seconds", "Least time that a record had left when it was renewed, over the last 10 to 20 s.",
			status.MinRenewalMargin.Seconds())
	}
}

func (w sampleWriter) writeAcceptorCounters(status acceptornode.Status) {
	counters := status.Engine.Counters
	w.writeCounters("acceptor_requests_total", "Requests, counted per volume or per group of volumes.", "operation", map[string]uint64{
		"prepare":     counters.Prepares,
		"propose":     counters.Proposes,
		"renew":       counters.Renewals,
		"renew_group": counters.GroupRenewals,
		"release":     counters.Releases,
		"locate":      counters.Locates,
	})
	w.writeCounters("acceptor_denials_total", "Requests that were not granted. Busy means another holder, and rejected a higher ballot.", "reason", map[string]uint64{
		"busy":           counters.BusyReplies,
		"rejected":       counters.Rejections,
		"group_mismatch": counters.GroupMismatches,
		"refused":        counters.Refusals,
	})
	w.writeCounter("acceptor_unauthenticated_control_requests_total", "HTTP requests that failed authentication.", status.RejectedRequestCount)
}

// writeCells writes one sample per member set that includes the acceptor. Their sum over all acceptors shows whether
// that set has a voting majority. A leaving member also writes a 0 for the next set, all of whose members may be down.
func (w sampleWriter) writeCells(m *placement.Map, status acceptornode.Status) {
	w.writeGauge("acceptor_map_cells", "Cells in the map.", float64(len(m.Cells)))
	for index, cell := range m.Cells {
		if slices.Contains(cell.Members, status.ID) {
			w.writeCounter("acceptor_cell_failed_leases_total", "Leases that ended without a deliberate release.",
				status.Engine.FailureCounts[placement.CellID(index)], "cell", strconv.Itoa(index), "size", strconv.Itoa(len(cell.Members)))
		}
		for set, members := range map[string][]placement.MemberID{"current": cell.Members, "next": cell.NextMembers} {
			if isMember := slices.Contains(members, status.ID); isMember || set == "next" && cell.IsJoint() && cell.HasMember(status.ID) {
				w.writeGauge("acceptor_cell_voting", "1 if the acceptor votes in a member set of one of its cells.", encodeBool(isMember && status.IsVoting()),
					"cell", strconv.Itoa(index), "set", set, "size", strconv.Itoa(len(members)))
			}
		}
	}
}

// writePathReports always has a sample for the acceptor itself, so that the metric exists without a failure.
func (w sampleWriter) writePathReports(m *placement.Map, ownName string, reports []control.PathReport) {
	counts := map[string]int{ownName: 0}
	for _, report := range reports {
		for _, failure := range report.Failures {
			if member, found := m.FindAcceptor(failure.Member); found {
				counts[member.Name]++
			}
		}
	}
	for name, count := range counts {
		w.writeGauge("acceptor_unreachable_reports", "Servers and lookup clients that report to this acceptor that they cannot reach the member.", float64(count), "member", name)
	}
}
