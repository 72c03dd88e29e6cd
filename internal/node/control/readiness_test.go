package control

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestRefillAwaitsSuccessorOfFailedHolder(t *testing.T) {
	settled, overdue := LeaseCounts{Renewed: 7, Settled: 7}, LeaseCounts{Overdue: 7}
	for name, test := range map[string]struct {
		counts                                                         LeaseCounts
		refilledCount                                                  int
		silentSeconds, readySeconds, peerReadySeconds, expectedSeconds int
	}{
		"overdue leases":                     {overdue, 0, 6, 1, 60, 12},
		"peers without ReadyFor":             {overdue, 0, 6, 1, 0, 12},
		"crash within the refill":            {settled, 3, 2, 1, 60, 16},
		"complete refill":                    {settled, 7, 2, 1, 60, 0},
		"crash after the refill time":        {overdue, 0, 6, 7, 60, 0},
		"no successor within the timeout":    {overdue, 0, 18, 13, 60, 0},
		"crash before all members are ready": {overdue, 0, 6, 1, 2, 0},
	} {
		peer := Result[Census]{Value: Census{"a": {
			IsHeard: test.counts.Renewed > 0, SilentFor: time.Duration(test.silentSeconds) * time.Second, Cells: []CellCensus{{LeaseCounts: test.counts}},
		}}}
		censuses := []Result[Census]{buildCensus(test.refilledCount > 0, LeaseCounts{Renewed: test.refilledCount}, "a"), peer, peer}
		survey := buildFleetSurvey(censuses...)
		survey.Map.Timing = placement.Timing{MaxLeaseDuration: 10 * time.Second, RenewInterval: 3 * time.Second}
		for index, seconds := range []int{test.readySeconds, test.peerReadySeconds, test.peerReadySeconds} {
			survey.Statuses[index].Value.ReadyFor = time.Duration(seconds) * time.Second
		}
		survey.extendRefills(censuses)
		expected, health := time.Duration(test.expectedSeconds)*time.Second, survey.ComputeHealth()
		if refillLeft := survey.Statuses[0].Value.RefillLeft; refillLeft != expected {
			t.Errorf("%s: RefillLeft = %v, expected %v", name, refillLeft, expected)
		}
		if isAtRisk := len(health.ListCellsAtRisk([]placement.MemberID{2})) > 0; isAtRisk != (expected > 0) || health.IsDegraded(0) != isAtRisk {
			t.Errorf("%s: at risk without member 2: %t, degraded: %t, expected %t", name, isAtRisk, health.IsDegraded(0), expected > 0)
		}
		if spareCount := health.CountSpareMembers(0); spareCount != 1 {
			t.Errorf("%s: %d spare voting members, expected 1", name, spareCount)
		}
	}
}

func TestRefillAwaitsSuccessorOfExpiredHolder(t *testing.T) {
	empty := Result[Census]{Value: Census{}}
	survey := buildFleetSurvey(empty, empty, empty)
	survey.Statuses[0].Value.ReadyFor = time.Second
	var err error
	if survey.extendRefills([]Result[Census]{empty, empty, empty}); survey.Statuses[0].Value.State == StateReady {
		err = errors.New("the member is ready without the generations of a holder whose leases have expired")
	}
	testenv.ExpectFailure(t, 410, err)
}
