package diagnosis

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func TestFullWaiterListIsExplained(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		var member Member
		member.Status.ID, member.Status.Name = 1, "a1"
		member.Record = control.Record{CanVote: true, Holder: "holder", IsWaiterListFull: isFull}
		_, explanation := DiagnoseVolume(placement.Cell{Members: []placement.MemberID{1}}, []Member{member}, member.Record, control.Record{})
		if strings.Contains(explanation, "refused by a1") != isFull {
			t.Errorf("with IsWaiterListFull = %t, the explanation is %q", isFull, explanation)
		}
	}
}
