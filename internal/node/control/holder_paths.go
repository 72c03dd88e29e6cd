package control

import (
	"context"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// HolderPaths has the fields of controller.HolderPaths.
type HolderPaths struct {
	UnreachedSets    map[placement.CellID][][]placement.MemberID
	ReachedMembers   map[uint64][]placement.MemberID
	LacksNewMajority map[uint64]bool
	ReportedFailures map[uint64][]placement.MemberID
	HasLaggingUser   map[placement.CellID]bool
}

// SurveyHolders is CompleteSurvey, and also reads the clients' path reports.
func (c Client) SurveyHolders(ctx context.Context, survey *Survey) []Result[Census] {
	c.addPathReports(ctx, survey)
	return c.CompleteSurvey(ctx, survey)
}

// ComputeHolderPaths takes the censuses that were added to the survey.
func (s Survey) ComputeHolderPaths(censuses []Result[Census]) HolderPaths {
	paths := HolderPaths{
		UnreachedSets: s.unreachedSets, HasLaggingUser: findLaggingCells(s.Map, censuses), ReachedMembers: map[uint64][]placement.MemberID{},
		LacksNewMajority: map[uint64]bool{}, ReportedFailures: map[uint64][]placement.MemberID{},
	}
	for _, status := range s.Statuses {
		for _, failure := range status.Value.UnreachableFor {
			paths.ReportedFailures[uint64(failure.process)] = append(paths.ReportedFailures[uint64(failure.process)], status.Value.ID)
		}
	}
	for index, census := range censuses {
		for _, server := range census.Value {
			for id, process := range server.Processes {
				if path := server.selectProcess(id); !path.IsHeard || path.LacksRenewalReply {
					continue
				}
				paths.ReachedMembers[uint64(id)] = append(paths.ReachedMembers[uint64(id)], s.Map.Acceptors[index].ID)
				if process.ConfirmedVersion == 0 {
					paths.LacksNewMajority[uint64(id)] = true
				}
			}
		}
	}
	return paths
}
