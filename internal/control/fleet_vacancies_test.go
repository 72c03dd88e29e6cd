package control

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testenv"
)

func TestFleetCountsVerifiedVacanciesPerCell(t *testing.T) {
	verified := LeaseCounts{Expired: 5, Vacant: 5, VerifiedExpired: 5, VerifiedVacant: 5}
	a, b, c := buildCensus(false, verified, "a"), buildCensus(false, verified, "b"), buildCensus(false, verified, "c")
	buildUnverified := func(server string) Result[Census] {
		return buildCensus(false, LeaseCounts{Expired: 5, Vacant: 5}, server)
	}
	empty, failed := buildCensus(false, LeaseCounts{}), Result[Census]{Err: errors.New("connection refused")}
	for name, test := range map[string]struct {
		censuses []Result[Census]
		expected FleetCounts
	}{
		"members name different servers":          {[]Result[Census]{a, b, c, c, b}, FleetCounts{VacantCount: 5}},
		"member of a bare majority is down":       {[]Result[Census]{failed, a, a, empty, empty}, FleetCounts{ExpiredCount: 5, VacantCount: 5}},
		"two servers and a member that is down":   {[]Result[Census]{failed, a, a, b, b}, FleetCounts{ExpiredCount: 10, VacantCount: 5}},
		"minority has missed the successor":       {[]Result[Census]{a, a, empty, empty, empty}, FleetCounts{}},
		"unverified and a member that is down":    {[]Result[Census]{failed, buildUnverified("a"), buildUnverified("a"), empty, empty}, FleetCounts{}},
		"unverified entries of different servers": {[]Result[Census]{buildUnverified("a"), buildUnverified("b"), buildUnverified("c"), empty, empty}, FleetCounts{}},
	} {
		if counts := buildFleetSurvey(test.censuses...).Fleet.FleetCounts; counts != test.expected {
			t.Errorf("%s: counts = %+v, expected %+v", name, counts, test.expected)
		}
	}
}

// Server a has reached members 0 to 2, and server b members 2 to 4. Member 2 shows that their volumes differ.
func TestFleetAddsVacanciesOfDifferentMajorities(t *testing.T) {
	verified := LeaseCounts{Expired: 5, Vacant: 5, VerifiedExpired: 5, VerifiedVacant: 5}
	a, b := buildCensus(false, verified, "a"), buildCensus(false, verified, "b")
	var err error
	if vacantCount := buildFleetSurvey(a, a, buildCensus(false, verified, "a", "b"), b, b).Fleet.VacantCount; vacantCount != 10 {
		err = fmt.Errorf("VacantCount = %d, expected 10", vacantCount)
	}
	testenv.ExpectFailure(t, 310, err)
}
