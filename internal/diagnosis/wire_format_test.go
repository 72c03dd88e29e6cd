package diagnosis

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
)

func TestDiagnosisNeedsMajorityWithOneWireFormat(t *testing.T) {
	const ready, other, unreachable = control.StateReady, control.StateOtherWireFormat, control.StateUnreachable
	for states, expected := range map[[3]control.State]string{
		{ready, ready, other}:       Free,
		{ready, other, other}:       Free,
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
