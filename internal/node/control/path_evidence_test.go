package control

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestFailedPathNeedsConfirmationBySecondCensus(t *testing.T) {
	type censuses = []Result[Census]
	held := buildCensus(true, LeaseCounts{Renewed: 1, Settled: 1}, "a")
	proposed := buildCensus(true, LeaseCounts{Renewed: 1, Proposed: 1}, "a")
	empty := buildCensus(false, LeaseCounts{})
	failed := Result[Census]{Err: errors.New("connection refused")}
	for name, test := range map[string]struct {
		rounds     []censuses
		isDegraded bool
	}{
		"no fault":             {[]censuses{{held, held, held}}, false},
		"release":              {[]censuses{{held, held, empty}, {empty, empty, empty}}, false},
		"grant":                {[]censuses{{proposed, proposed, empty}, {proposed, proposed, proposed}}, false},
		"failed path":          {[]censuses{{held, held, empty}, {held, held, empty}}, true},
		"failed second census": {[]censuses{{held, held, empty}, {failed, failed, empty}}, true},
	} {
		survey, fetchCount := buildFleetSurvey(empty, empty, empty), 0
		survey.collectCensuses(func([]Result[Status]) censuses {
			fetchCount++
			return test.rounds[fetchCount-1]
		})
		health := survey.ComputeHealth()
		isAtRisk := len(health.ListCellsAtRisk([]placement.MemberID{1})) > 0
		if health.IsDegraded(0) != test.isDegraded || isAtRisk != test.isDegraded {
			t.Errorf("%s: IsDegraded = %t and isAtRisk = %t, expected %t", name, health.IsDegraded(0), isAtRisk, test.isDegraded)
		}
	}
}

func TestStopNeedsPathEvidenceFromAfterItsStart(t *testing.T) {
	counts := LeaseCounts{Renewed: 1, Settled: 1}
	recent, outdated := buildCensus(true, counts, "a"), buildCensus(true, counts, "a")
	server := outdated.Value["a"]
	server.UnverifiedFor = 11 * time.Second
	outdated.Value["a"] = server
	survey := buildFleetSurvey(recent, recent, outdated)
	for elapsed, expectedCount := range map[time.Duration]int{10 * time.Second: 1, 12 * time.Second: 0} {
		health := survey.ExcludeUnverifiedPaths(survey.censusRequestedAt.Add(-elapsed)).ComputeHealth()
		if cells := health.ListCellsAtRisk([]placement.MemberID{1}); len(cells) != expectedCount {
			t.Errorf("ListCellsAtRisk = %v after %v, expected %d cells", cells, elapsed, expectedCount)
		}
	}
}
