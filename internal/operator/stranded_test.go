package operator

import (
	"fmt"
	"maps"
	"testing"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

func TestFormerHoldersAreFoundBesideCurrentOnes(t *testing.T) {
	makeReport := func(isHeard bool, cell placement.CellID, counts control.LeaseCounts) control.ServerCensus {
		return control.ServerCensus{IsHeard: isHeard, Cells: []control.CellCensus{{Cell: cell, LeaseCounts: counts}}}
	}
	renewed, vacant := control.LeaseCounts{Renewed: 1}, control.LeaseCounts{Expired: 1, Vacant: 1}
	first := control.Census{
		"renewing": makeReport(true, 0, renewed), "vacant": makeReport(true, 0, vacant), "replaced": makeReport(true, 0, control.LeaseCounts{Expired: 1}),
		"crashed": makeReport(false, 0, vacant), "other cell": makeReport(true, 1, renewed), "expiring": makeReport(true, 0, renewed),
	}
	second := maps.Clone(first)
	second["expiring"], second["minority"] = makeReport(true, 0, vacant), makeReport(true, 0, renewed)
	users := findCellUsers(map[placement.MemberID]control.Census{1: first, 2: second}, 0, []placement.MemberID{1, 2, 3})
	expected := map[string]reconfig.LeaseEvidence{
		"renewing": reconfig.HasLeases, "vacant": reconfig.HasVacantVolumes, "expiring": reconfig.HasVacantVolumes, "replaced": reconfig.HasExpiredLeases,
		"crashed": reconfig.IsSilent,
	}
	if !maps.Equal(users, expected) {
		t.Errorf("findCellUsers returned %v, expected %v", users, expected)
	}
}

func TestMissingCensusClearsNoServer(t *testing.T) {
	renewing := control.Census{"s1": {IsHeard: true, Cells: []control.CellCensus{{LeaseCounts: control.LeaseCounts{Renewed: 1}}}}}
	joint := &placement.Map{Cells: []placement.Cell{{Members: []placement.MemberID{1, 2, 3}, NextMembers: []placement.MemberID{2, 3, 4}}}}
	// Member 3 has returned no census, and no member answers the calls below.
	e := &environment{Operator: Operator{ChecksLeasePaths: true}, ctx: t.Context(), lastCensuses: map[placement.MemberID]control.Census{1: renewing, 2: renewing, 4: {}}}
	if stranded := e.FindStrandedServers(joint, nil); stranded["s1"] != reconfig.HasLeases {
		t.Errorf("FindStrandedServers returned %v while s1 reaches one new member of three, expected s1", stranded)
	}
	e.lastCensuses[4] = renewing
	if stranded := e.FindStrandedServers(joint, nil); len(stranded) > 0 {
		t.Errorf("FindStrandedServers returned %v while s1 reaches two new members of three, expected none", stranded)
	}
}

func TestSurveyUsesNoEarlierCensus(t *testing.T) {
	joint := &placement.Map{Acceptors: []placement.Acceptor{{ID: 1}, {ID: 2}}}
	e := &environment{
		Operator: Operator{ChecksLeasePaths: true}, ctx: t.Context(),
		lastCensuses: map[placement.MemberID]control.Census{1: {}}, lacksCensus: map[placement.MemberID]bool{2: true},
	}
	if _, missing := e.SurveyServers(joint, nil); len(missing) != 1 || missing[0] != 1 {
		t.Errorf("SurveyServers returned the missing members %v, expected [1]", missing)
	}
}

// findStrandedAfterCrash changes members 1 to 3 to nextMembers. The holder on s1 has crashed and left counts, and all members hear another process of s1.
func findStrandedAfterCrash(counts control.LeaseCounts, nextMembers ...placement.MemberID) map[string]reconfig.LeaseEvidence {
	joint := &placement.Map{Cells: []placement.Cell{{Members: []placement.MemberID{1, 2, 3}, NextMembers: nextMembers}}}
	old := control.Census{"s1": {IsHeard: true, Cells: []control.CellCensus{{LeaseCounts: counts}}}}
	joining := control.Census{"s1": {IsHeard: true}}
	return findStrandedUsers(joint, map[placement.MemberID]control.Census{1: old, 2: old, 3: old, 4: joining, 5: joining})
}

func TestServerWithoutLeasesIsClearedByHeartbeats(t *testing.T) {
	for _, counts := range []control.LeaseCounts{{Overdue: 1}, {Expired: 1}, {Expired: 1, Vacant: 1}} {
		if stranded := findStrandedAfterCrash(counts, 2, 3, 4); len(stranded) > 0 {
			t.Errorf("with the counts %+v, the stranded servers are %v, expected none", counts, stranded)
		}
	}
}

func TestCrashDoesNotAbortChangeOfMostMembers(t *testing.T) {
	var failure error
	if stranded := findStrandedAfterCrash(control.LeaseCounts{Expired: 1, Vacant: 1}, 3, 4, 5); stranded["s1"] > reconfig.IsSilent {
		failure = fmt.Errorf("the stranded servers are %v, expected none", stranded)
	}
	testenv.ExpectFailure(t, 197, failure)
}
