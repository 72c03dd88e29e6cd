package control

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestStopWaitsOnlyForCopyOfVacancies(t *testing.T) {
	vacant, empty := buildCensus(false, LeaseCounts{Vacant: 5}, "a"), buildCensus(false, LeaseCounts{})
	for name, test := range map[string]struct {
		peerCensus                               Result[Census]
		isCopying, hasDownloaded, expectsRefusal bool
	}{
		"peers count vacancies":              {vacant, true, false, true},
		"only former members have vacancies": {empty, true, true, true},
		"copy has ended":                     {vacant, false, false, false},
		"no vacancies":                       {empty, true, false, false},
	} {
		censuses := []Result[Census]{empty, test.peerCensus, test.peerCensus}
		survey := buildFleetSurvey(censuses...)
		survey.Statuses[0].Value.IsCopyingLogs, survey.Statuses[0].Value.HasPendingVacancies = test.isCopying, test.hasDownloaded
		survey.markPendingVacancies(censuses)
		health := survey.ComputeHealth()
		isRefused := len(health.ListCellsAtRisk([]placement.MemberID{2})) > 0
		if isRefused != test.expectsRefusal || health.IsDegraded(0) != test.expectsRefusal {
			t.Errorf("%s: isRefused = %t and IsDegraded = %t, expected %t", name, isRefused, health.IsDegraded(0), test.expectsRefusal)
		}
	}
}
