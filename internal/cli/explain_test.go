package cli

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
)

func TestDiagnoseVolume(t *testing.T) {
	absent, free := control.Record{}, control.Record{CanVote: true}
	ofA := control.Record{CanVote: true, Holder: "a", TimeLeft: time.Second}
	ofB := control.Record{CanVote: true, Holder: "b", TimeLeft: 2 * time.Second}
	for _, test := range []struct {
		records          [3]control.Record
		holder, expected string
	}{
		{[3]control.Record{ofA, ofA, absent}, "a", diagnosisHeld},
		{[3]control.Record{ofA, absent, absent}, "a", diagnosisHeld},
		{[3]control.Record{ofA, absent, absent}, "", diagnosisNoMajority},
		{[3]control.Record{ofA, free, free}, "", diagnosisFree},
		{[3]control.Record{ofA, ofA, free}, "", diagnosisHolderSilent},
		{[3]control.Record{ofA, free, absent}, "", diagnosisHolderSilent},
		{[3]control.Record{ofA, ofB, free}, "", diagnosisContended},
	} {
		var cell placement.Cell
		members := make([]memberRecord, len(test.records))
		for index, record := range test.records {
			members[index].Status.ID, members[index].Record = placement.MemberID(index+1), record
			cell.Members = append(cell.Members, members[index].Status.ID)
		}
		if diagnosis, explanation := diagnoseVolume(cell, members, volease.Holder{Server: test.holder}); diagnosis != test.expected {
			t.Errorf("records %+v: diagnosis is %s (%s), expected %s", test.records, diagnosis, explanation, test.expected)
		}
	}
}
