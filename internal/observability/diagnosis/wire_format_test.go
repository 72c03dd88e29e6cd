package diagnosis

import (
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func TestDiagnosisNeedsMajorityWithOneWireFormat(t *testing.T) {
	const ready, other, unreachable = control.StateReady, control.StateOtherWireFormat, control.StateUnreachable
	for states, expected := range map[[3]control.State]string{
		{ready, ready, other}:       Free,
		{ready, other, other}:       OtherWireFormat,
		{ready, other, unreachable}: NoMajority,
	} {
		cell := placement.Cell{Members: []placement.MemberID{1, 2, 3}}
		members := make([]Member, len(states))
		for index, state := range states {
			members[index].Status.ID, members[index].Status.State = cell.Members[index], state
			members[index].Record.CanVote = state != unreachable
		}
		if diagnosis, explanation := DiagnoseVolume(cell, members, control.Record{}, control.Record{}); diagnosis != expected {
			t.Errorf("states %v: diagnosis is %s (%s), expected %s", states, diagnosis, explanation, expected)
		}
	}
}

func TestDiagnosisNamesMajorityWithOtherWireFormat(t *testing.T) {
	cell := placement.Cell{Members: []placement.MemberID{1, 2, 3}}
	for _, record := range []control.Record{{CanVote: true}, {CanVote: true, Holder: "s1", Token: 7, TimeLeft: time.Second}} {
		members := make([]Member, 2)
		for index, name := range []string{"a1", "a2"} {
			status := &members[index].Status
			status.ID, status.Name, status.State = cell.Members[index], name, control.StateOtherWireFormat
			members[index].Record = record
		}
		diagnosis, explanation := DiagnoseVolume(cell, members, control.Record{}, record)
		if diagnosis != OtherWireFormat || !strings.Contains(explanation, "a1, a2") {
			t.Errorf("holder %q: diagnosis is %s (%s), expected %s with a1 and a2", record.Holder, diagnosis, explanation, OtherWireFormat)
		}
	}
}
