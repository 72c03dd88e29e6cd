package control

import (
	"errors"
	"testing"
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
	if vacantCount := buildFleetSurvey(a, a, buildCensus(false, verified, "a", "b"), b, b).Fleet.VacantCount; vacantCount != 10 {
		t.Errorf("VacantCount = %d, expected 10", vacantCount)
	}
}

func TestFleetAddsTiedVacanciesWhileCommonMemberIsDown(t *testing.T) {
	tied := LeaseCounts{Vacant: 5, VerifiedVacant: 5, TiedVacant: 5}
	a, b, failed := buildCensus(false, tied, "a"), buildCensus(false, tied, "b"), Result[Census]{Err: errors.New("connection refused")}
	untied, empty := buildCensus(false, LeaseCounts{Vacant: 5, VerifiedVacant: 5}, "a"), buildCensus(false, LeaseCounts{})
	for name, test := range map[string]struct {
		censuses      []Result[Census]
		expectedCount int
	}{
		"cell of five":                {[]Result[Census]{a, a, failed, b, b}, 10},
		"cell of three":               {[]Result[Census]{a, failed, b}, 10},
		"one check precedes the stop": {[]Result[Census]{a, untied, failed, empty, empty}, 5},
	} {
		if vacantCount := buildFleetSurvey(test.censuses...).Fleet.VacantCount; vacantCount != test.expectedCount {
			t.Errorf("%s: VacantCount = %d, expected %d", name, vacantCount, test.expectedCount)
		}
	}
}

// Two of three members report 5 volumes for each of three servers.
func TestFleetComparesKeysOfMajoritiesWithoutCommonMember(t *testing.T) {
	for expectedCount, keySumsByMember := range map[int][]map[string]uint64{
		15: {{"a": 1, "b": 2}, {"b": 2, "c": 3}, {"a": 1, "c": 3}},
		10: {{"a": 1, "b": 2}, {"b": 2, "c": 1}, {"a": 1, "c": 2}},
	} {
		var censuses []Result[Census]
		for _, keySums := range keySumsByMember {
			census := Census{}
			for server, keySum := range keySums {
				census[server] = buildCensus(false, LeaseCounts{Vacant: 5, VerifiedVacant: 5, UntiedKeySum: keySum}, server).Value[server]
			}
			censuses = append(censuses, Result[Census]{Value: census})
		}
		if vacantCount := buildFleetSurvey(censuses...).Fleet.VacantCount; vacantCount != expectedCount {
			t.Errorf("VacantCount = %d, expected %d", vacantCount, expectedCount)
		}
	}
}

func TestFleetCountsPartlyExpiredLeasesAsOverdue(t *testing.T) {
	overdue, vacant := buildCensus(false, LeaseCounts{Overdue: 5}, "a"), buildCensus(false, LeaseCounts{Expired: 5, Vacant: 5}, "a")
	empty := buildCensus(false, LeaseCounts{})
	if fleet := buildFleetSurvey(vacant, vacant, overdue, overdue, empty).Fleet; fleet.OverdueCount != 5 || fleet.SilentServerCount != 1 {
		t.Errorf("fleet = %+v, expected 5 overdue leases of one silent server", fleet)
	}
	if fleet := buildFleetSurvey(vacant, overdue, empty, empty, empty).Fleet; len(fleet.Servers) != 0 {
		t.Errorf("fleet = %+v after a release that a minority missed, expected no server", fleet)
	}
}
