package control

import "github.com/jinhae-cloud/volease/internal/membership/placement"

// markPendingVacancies sets HasPendingVacancies for each member that is copying the logs of a cell with vacancies.
// Such a member is not ready, because the stop of its sources would lose their count. censuses is as for AddCensuses.
func (s *Survey) markPendingVacancies(censuses []Result[Census]) {
	copyingIndexes := map[placement.MemberID]int{}
	for index, status := range s.Statuses {
		if status.Value.IsCopyingLogs {
			copyingIndexes[status.Value.ID] = index
		}
	}
	if len(copyingIndexes) == 0 {
		return
	}
	for _, census := range censuses {
		for cell, counts := range census.Value.SumByCell() {
			if counts.Vacant == 0 {
				continue
			}
			for _, index := range s.selectMemberIndexes(cell, copyingIndexes) {
				s.Statuses[index].Value.HasPendingVacancies = true
			}
		}
	}
	for _, index := range copyingIndexes {
		if status := &s.Statuses[index].Value; status.HasPendingVacancies && status.State == StateReady {
			status.State = StateRefilling
		}
	}
}
