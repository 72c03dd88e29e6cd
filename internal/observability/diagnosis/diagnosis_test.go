package diagnosis

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func TestDiagnoseVolume(t *testing.T) {
	absent, free := control.Record{}, control.Record{CanVote: true}
	ofA := control.Record{CanVote: true, Holder: "a", TimeLeft: time.Second}
	ofB := control.Record{CanVote: true, Holder: "b", TimeLeft: 2 * time.Second}
	for _, test := range []struct {
		records          [3]control.Record
		holder, expected string
	}{
		{[3]control.Record{ofA, ofA, absent}, "a", Held},
		{[3]control.Record{ofA, absent, absent}, "a", Held},
		{[3]control.Record{ofA, absent, absent}, "", NoMajority},
		{[3]control.Record{ofA, free, free}, "", Free},
		{[3]control.Record{ofA, ofA, free}, "", HolderSilent},
		{[3]control.Record{ofA, free, absent}, "", HolderSilent},
		{[3]control.Record{ofA, ofB, free}, "", Contended},
	} {
		var cell placement.Cell
		members := make([]Member, len(test.records))
		for index, record := range test.records {
			members[index].Status.ID, members[index].Record = placement.MemberID(index+1), record
			cell.Members = append(cell.Members, members[index].Status.ID)
		}
		if diagnosis, explanation := DiagnoseVolume(cell, members, control.Record{Holder: test.holder}, control.Record{}); diagnosis != test.expected {
			t.Errorf("records %+v: diagnosis is %s (%s), expected %s", test.records, diagnosis, explanation, test.expected)
		}
	}
}
