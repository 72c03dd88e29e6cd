package control

import (
	"errors"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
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

func TestOverdueLeasesBlockStopUntilExpiry(t *testing.T) {
	renewed := buildCensus(true, LeaseCounts{Renewed: 7, Settled: 7}, "a")
	heardOnly := buildCensus(true, LeaseCounts{}, "a")
	overdue := buildCensus(false, LeaseCounts{Overdue: 7}, "a")
	expired := buildCensus(false, LeaseCounts{}, "a")
	for name, test := range map[string]struct {
		censuses             []Result[Census]
		isAtRisk, isDegraded bool
	}{
		"pause with two failed paths": {[]Result[Census]{overdue, overdue, overdue, expired, expired}, true, false},
		"pause during the survey":     {[]Result[Census]{overdue, renewed, renewed, heardOnly, heardOnly}, true, false},
		"one failed path":             {[]Result[Census]{renewed, renewed, renewed, renewed, overdue}, false, true},
		"expiry at a majority":        {[]Result[Census]{overdue, overdue, expired, expired, expired}, false, false},
	} {
		health := buildFleetSurvey(test.censuses...).ComputeHealth()
		isAtRisk := len(health.ListCellsAtRisk([]placement.MemberID{1})) > 0
		if isAtRisk != test.isAtRisk || health.IsDegraded(0) != test.isDegraded {
			t.Errorf("%s: isAtRisk = %t and IsDegraded = %t, expected %t and %t", name, isAtRisk, health.IsDegraded(0), test.isAtRisk, test.isDegraded)
		}
	}
}
