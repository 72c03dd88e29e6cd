package control

import (
	"errors"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// buildFleetSurvey returns one cell of ready members with the IDs 1, 2 and so on, and the given censuses.
func buildFleetSurvey(censuses ...Result[Census]) Survey {
	survey := Survey{Map: &placement.Map{Cells: []placement.Cell{{}}}}
	for index := range censuses {
		id := placement.MemberID(index + 1)
		survey.Map.Acceptors = append(survey.Map.Acceptors, placement.Acceptor{ID: id})
		survey.Map.Cells[0].Members = append(survey.Map.Cells[0].Members, id)
		survey.Statuses = append(survey.Statuses, Result[Status]{Value: Status{ID: id, State: StateReady}})
	}
	survey.AddCensuses(censuses)
	return survey
}

func buildCensus(isHeard bool, counts LeaseCounts, servers ...string) Result[Census] {
	census := Census{}
	for _, name := range servers {
		census[name] = ServerCensus{IsHeard: isHeard, Cells: []CellCensus{{LeaseCounts: counts}}, Processes: map[wire.NodeID]ProcessCensus{1: {}}}
	}
	return Result[Census]{Value: census}
}

func TestFleetFollowsMajority(t *testing.T) {
	renewed := buildCensus(true, LeaseCounts{Renewed: 7}, "a")
	overdue := buildCensus(false, LeaseCounts{Overdue: 7}, "a")
	expired := buildCensus(false, LeaseCounts{}, "a")
	failed := Result[Census]{Err: errors.New("connection refused")}
	for name, test := range map[string]struct {
		censuses            []Result[Census]
		expected            FleetCounts
		expectedSilentCount int
	}{
		"minority is cut off":         {[]Result[Census]{expired, renewed, overdue, renewed, renewed}, FleetCounts{LeaseCount: 7}, 0},
		"majority is cut off":         {[]Result[Census]{overdue, renewed, overdue, overdue, renewed}, FleetCounts{LeaseCount: 7, OverdueCount: 7}, 1},
		"only a minority answers":     {[]Result[Census]{failed, overdue, failed, overdue, failed}, FleetCounts{LeaseCount: 7, OverdueCount: 7}, 1},
		"minority of a cell of three": {[]Result[Census]{expired, renewed, renewed}, FleetCounts{LeaseCount: 7}, 0},
	} {
		fleet := buildFleetSurvey(test.censuses...).Fleet
		if fleet.FleetCounts != test.expected || fleet.Servers[0].FleetCounts != test.expected || fleet.SilentServerCount != test.expectedSilentCount {
			t.Errorf("%s: fleet = %+v, expected %+v and %d silent servers", name, fleet, test.expected, test.expectedSilentCount)
		}
	}
}

func TestStopNeedsMajorityForEveryHolder(t *testing.T) {
	settled := LeaseCounts{Renewed: 7, Settled: 7}
	both := buildCensus(true, settled, "a", "b")
	onlyA := buildCensus(true, settled, "a")
	onlyB := buildCensus(true, settled, "b")
	recent := buildCensus(true, LeaseCounts{Renewed: 7}, "a")
	heardOnly := buildCensus(true, LeaseCounts{}, "a")
	for name, test := range map[string]struct {
		censuses        []Result[Census]
		expectedRefused []placement.MemberID
	}{
		"one holder misses two members":    {[]Result[Census]{both, both, both, onlyB, onlyB}, []placement.MemberID{1, 2, 3}},
		"two holders miss one member each": {[]Result[Census]{both, both, both, onlyA, onlyB}, nil},
		"two members get only heartbeats":  {[]Result[Census]{onlyA, onlyA, onlyA, heardOnly, heardOnly}, []placement.MemberID{1, 2, 3}},
		"a needed member has no census":    {[]Result[Census]{{}, both, both, onlyB, onlyB}, []placement.MemberID{1, 2, 3}},
		"new terms precede the heartbeat":  {[]Result[Census]{recent, recent, recent, heardOnly, heardOnly}, nil},
	} {
		survey := buildFleetSurvey(test.censuses...)
		refused := slices.DeleteFunc(slices.Clone(survey.Map.Cells[0].Members), func(member placement.MemberID) bool {
			return len(survey.ComputeHealth().ListCellsAtRisk([]placement.MemberID{member})) == 0
		})
		if !slices.Equal(refused, test.expectedRefused) {
			t.Errorf("%s: the members %v may not stop, expected %v", name, refused, test.expectedRefused)
		}
	}
}
