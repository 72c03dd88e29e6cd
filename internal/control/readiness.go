package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
)

// maxTakeoverDelay is the time that P4 allows between an expiry and the next grant.
const maxTakeoverDelay = 5 * time.Second

// extendRefills sets StateRefilling for each ready member whose refill a holder has not completed. Only a holder's
// renewal restores a generation (G2), so that member needs the successor's. The extension ends when a successor has
// had the time to renew, so a volume without one does not block a rollout. censuses is as for AddCensuses.
func (s *Survey) extendRefills(censuses []Result[Census]) {
	successorRenewalDelay := s.Map.Timing.MaxLeaseDuration + maxTakeoverDelay + s.Map.Timing.RenewInterval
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
			if report.SilentFor >= maxSilentFor {
				continue
			}
			for _, entry := range report.Cells {
				for _, index := range s.selectMemberIndexes(entry.Cell, recentIndexes) {
					status := &s.Statuses[index].Value
					// noteUnreachedMembers covers a member that has no record of a holder that is still heard.
					renewedCount := censuses[index].Value[server].getCounts(entry.Cell).Renewed
					isPartial := renewedCount > 0 && renewedCount < entry.Settled
					if status.ReadyFor < report.SilentFor && (!report.IsHeard || isPartial) {
						status.State = StateRefilling
						status.RefillLeft = max(status.RefillLeft, successorRenewalDelay-report.SilentFor)
					}
				}
			}
		}
	}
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
