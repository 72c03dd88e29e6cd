package cli

import (
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestResumeSelectsJoiningAcceptorOnlyWithoutOldMember(t *testing.T) {
	m := &placement.Map{
		Acceptors: []placement.Acceptor{{ID: 1, Name: "old", Location: "p0/r1"}, {ID: 2, Name: "new", Location: "p0/r1"}},
		Cells:     []placement.Cell{{Members: []placement.MemberID{1}, PlannedMembers: []placement.MemberID{2}}},
	}
	for selector, expected := range map[string][]placement.MemberID{"new": {2}, "old": {1}, "p0/r1": {1}} {
		if members, _ := selectOffAcceptors(m, placement.Topology{}, []string{selector}); !slices.Equal(members, expected) {
			t.Errorf("--off %s selects the members %v, expected %v", selector, members, expected)
		}
	}
}
