package control

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestStopCountsOnlyPlannedMembersThatHearHolder(t *testing.T) {
	settled := buildCensus(true, LeaseCounts{Renewed: 7, Settled: 7}, "a")
	heardOnly := buildCensus(true, LeaseCounts{}, "a")
	unheard := buildCensus(false, LeaseCounts{})
	for name, test := range map[string]struct {
		remaining, joining Result[Census]
		isAtRisk           bool
	}{
		"joining member hears the holder":  {settled, heardOnly, false},
		"joining member misses the holder": {settled, unheard, true},
		"remaining member has no records":  {heardOnly, heardOnly, true},
	} {
		censuses := []Result[Census]{settled, settled, test.remaining, test.joining}
		survey := buildFleetSurvey(make([]Result[Census], len(censuses))...)
		survey.Map.Cells[0] = placement.Cell{Members: []placement.MemberID{1, 2, 3}, PlannedMembers: []placement.MemberID{2, 3, 4}}
		survey.AddCensuses(censuses)
		if isAtRisk := len(survey.ComputeHealth().ListCellsAtRisk([]placement.MemberID{2})) > 0; isAtRisk != test.isAtRisk {
			t.Errorf("%s: at risk without member 2: %t, expected %t", name, isAtRisk, test.isAtRisk)
		}
	}
}
