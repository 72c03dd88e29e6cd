package control

import (
	"errors"
	"testing"

	"github.com/jinhae-cloud/volease/internal/placement"
)

func TestHolderWithoutMajorityLeavesCellAvailable(t *testing.T) {
	settled := LeaseCounts{Renewed: 7, Settled: 7}
	reached, blocked := buildCensus(true, settled, "a"), buildCensus(true, settled, "a")
	server := blocked.Value["a"]
	server.LacksRenewalReply = true
	blocked.Value["a"] = server
	failed := Result[Census]{Err: errors.New("connection refused")}
	for name, test := range map[string]struct {
		censuses           []Result[Census]
		expectedSpareCount int
	}{
		"five blocked ports":                  {[]Result[Census]{blocked, blocked, blocked, blocked, blocked}, 2},
		"two blocked ports":                   {[]Result[Census]{reached, reached, reached, blocked, blocked}, 0},
		"two blocked ports, a stopped member": {[]Result[Census]{reached, reached, failed, blocked, blocked}, 1},
		"three stopped members":               {[]Result[Census]{reached, reached, failed, failed, failed}, -1},
	} {
		health := buildFleetSurvey(test.censuses...).ComputeHealth()
		if spareCount := health.CountSpareMembers(0); spareCount != test.expectedSpareCount {
			t.Errorf("%s: CountSpareMembers = %d, expected %d", name, spareCount, test.expectedSpareCount)
		}
		if cells := health.ListCellsAtRisk([]placement.MemberID{1}); len(cells) != 1 || !health.IsDegraded(0) {
			t.Errorf("%s: ListCellsAtRisk = %v and IsDegraded = %t, expected [0] and true", name, cells, health.IsDegraded(0))
		}
	}
}
