package operator

import (
	"maps"
	"testing"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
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
