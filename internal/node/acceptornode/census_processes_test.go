package acceptornode

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func TestStopNeedsMajorityForEachProcessOfOneName(t *testing.T) {
	healthy := acceptor.CensusRow{Process: 1, IsHeard: true, RenewedCount: 1, SettledCount: 1}
	reached := acceptor.CensusRow{Process: 2, IsHeard: true, RenewedCount: 1, SettledCount: 1}
	for name, test := range map[string]struct {
		lastMemberRows []acceptor.CensusRow
		isAtRisk       bool
	}{
		"no fault":        {[]acceptor.CensusRow{reached, healthy}, false},
		"no session":      {[]acceptor.CensusRow{healthy}, true},
		"overdue":         {[]acceptor.CensusRow{{Process: 2, OverdueCount: 1}, healthy}, true},
		"only heartbeats": {[]acceptor.CensusRow{healthy, {Process: 2, IsHeard: true}}, true},
		"earlier release": {[]acceptor.CensusRow{{}, {Process: 2, IsHeard: true}, healthy}, true},
		"dropped replies": {[]acceptor.CensusRow{{Process: 2, IsHeard: true, RenewedCount: 1, LacksRenewalReply: true}, healthy}, true},
		"no leases":       {[]acceptor.CensusRow{healthy, reached, {Process: 3, IsHeard: true, LacksRenewalReply: true}}, false},
	} {
		survey := control.Survey{Map: &placement.Map{Cells: []placement.Cell{{Members: []placement.MemberID{1, 2, 3}}}}}
		censuses := make([]control.Result[control.Census], 3)
		for index, rows := range [][]acceptor.CensusRow{{healthy, reached}, {reached, healthy}, test.lastMemberRows} {
			id := placement.MemberID(index + 1)
			survey.Map.Acceptors = append(survey.Map.Acceptors, placement.Acceptor{ID: id})
			survey.Statuses = append(survey.Statuses, control.Result[control.Status]{Value: control.Status{ID: id, State: control.StateReady}})
			censuses[index].Value = control.Census{}
			for _, row := range rows {
				AddCensusRow(censuses[index].Value, row)
			}
		}
		survey.AddCensuses(censuses)
		if isAtRisk := len(survey.ComputeHealth().ListCellsAtRisk([]placement.MemberID{1})) > 0; isAtRisk != test.isAtRisk {
			t.Errorf("%s: isAtRisk = %t without member 1, expected %t", name, isAtRisk, test.isAtRisk)
		}
	}
}

func TestCensusKeepsLeaseCountsOfEachProcessSeparate(t *testing.T) {
	census := control.Census{}
	AddCensusRow(census, acceptor.CensusRow{Server: "a", Process: 1, IsHeard: true, RenewedCount: 1})
	AddCensusRow(census, acceptor.CensusRow{Server: "a", Process: 2, IsHeard: true, RenewedCount: 2})
	if renewedCount := census["a"].ByProcess[1].Cells[0].Renewed; renewedCount != 1 {
		t.Errorf("Renewed of process 1 = %d, expected 1", renewedCount)
	}
}
