package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// maxTakeoverDelay is the time that P4 allows between an expiry and the next grant.
const maxTakeoverDelay = 5 * time.Second

// HolderSilences has the time since the last request of each holder with one server name.
type HolderSilences struct {
	// FailedHolders has those that have been silent for less than ComputeSuccessorRenewalDelay.
	FailedHolders []FailedHolder `json:"failed_holders,omitempty"`
	// SilentForByProcess has the heard processes with settled leases.
	SilentForByProcess map[wire.NodeID]time.Duration `json:"silent_for_by_process_ns,omitempty"`
}

// FailedHolder describes a holder that has stopped renewing its leases in Cell, or has released some with generations.
type FailedHolder struct {
	Cell      placement.CellID `json:"cell"`
	SilentFor time.Duration    `json:"silent_for_ns"`
	IsRelease bool             `json:"release,omitempty"`
}

// ComputeSuccessorRenewalDelay returns the time from a holder's last request until its successor has renewed.
func ComputeSuccessorRenewalDelay(m *placement.Map) time.Duration {
	return m.Timing.MaxLeaseDuration + maxTakeoverDelay + m.Timing.RenewInterval
}

// extendRefills sets StateRefilling for each ready member whose refill a holder has not completed. Only a holder's
// renewal restores a generation (G2), so that member needs the successor's. The extension ends when a successor has
// had the time to renew, so a volume without one does not block a rollout. censuses is as for AddCensuses.
func (s *Survey) extendRefills(censuses []Result[Census]) {
	successorRenewalDelay := ComputeSuccessorRenewalDelay(s.Map)
	recentIndexes := map[placement.MemberID]int{}
	for index, status := range s.Statuses {
		if readyFor := status.Value.ReadyFor; status.Value.State == StateReady && readyFor > 0 && readyFor < successorRenewalDelay {
			recentIndexes[status.Value.ID] = index
		}
	}
	if len(recentIndexes) == 0 {
		return
	}
	for reporterIndex, census := range censuses {
		// Only a member that was ready at the holder's last request has all its records. A build without ReadyFor counts as one.
		maxSilentFor := min(successorRenewalDelay, cmp.Or(s.Statuses[reporterIndex].Value.ReadyFor, successorRenewalDelay))
		for server, report := range census.Value {
			report.visitHolders(func(holder FailedHolder, isIncomplete func(ServerCensus) bool) {
				for _, index := range s.selectMemberIndexes(holder.Cell, recentIndexes) {
					status, member, silentFor := &s.Statuses[index].Value, censuses[index].Value[server], holder.SilentFor
					mayLackRenewal := status.ReadyFor < silentFor || member.hasMissedEndedTerm(holder)
					if mayLackRenewal && silentFor < maxSilentFor && isIncomplete(member) {
						status.State = StateRefilling
						status.RefillLeft = max(status.RefillLeft, successorRenewalDelay-silentFor)
					}
				}
			})
		}
	}
}

// visitHolders calls visit for each holder and cell of c. isIncomplete reports whether a member with
// the given census may lack records of that holder.
func (c ServerCensus) visitHolders(visit func(holder FailedHolder, isIncomplete func(ServerCensus) bool)) {
	for _, holder := range c.FailedHolders {
		visit(holder, func(ServerCensus) bool { return true })
	}
	for process, silentFor := range c.SilentForByProcess {
		for _, entry := range c.selectProcess(process).Cells {
			visit(FailedHolder{Cell: entry.Cell, SilentFor: silentFor}, func(member ServerCensus) bool { return member.selectProcess(process).hasPartialRefill(entry) })
		}
	}
	// The totals of the name cover handovers, and builds without HolderSilences.
	for _, entry := range c.Cells {
		visit(FailedHolder{Cell: entry.Cell, SilentFor: c.SilentFor}, func(member ServerCensus) bool { return !c.IsHeard || member.hasPartialRefill(entry) })
	}
}

// hasMissedEndedTerm reports whether peerEntry is a release, and c has no released or overdue lease in its cell.
// The release has removed the peers' records, by which noteUnreachedMembers detects a member that a holder does not reach.
func (c ServerCensus) hasMissedEndedTerm(peerEntry FailedHolder) bool {
	return peerEntry.IsRelease && !slices.ContainsFunc(c.FailedHolders, func(entry FailedHolder) bool { return entry.Cell == peerEntry.Cell })
}

// hasPartialRefill reports whether c has some, but not all, of the settled records of peerEntry.
// noteUnreachedMembers covers a member that has no record of a holder that is still heard.
func (c ServerCensus) hasPartialRefill(peerEntry CellCensus) bool {
	renewedCount := c.getCounts(peerEntry.Cell).Renewed
	return renewedCount > 0 && renewedCount < peerEntry.Settled
}

// selectMemberIndexes returns the values of indexes for the members of the cell with id.
func (s *Survey) selectMemberIndexes(id placement.CellID, indexes map[placement.MemberID]int) []int {
	if int(id) >= len(s.Map.Cells) {
		return nil // An acceptor has received a newer map during the survey.
	}
	var selected []int
	for _, member := range slices.Concat(s.Map.Cells[id].Members, s.Map.Cells[id].NextMembers) {
		if index, found := indexes[member]; found {
			selected = append(selected, index)
		}
	}
	return selected
}
