package lookup

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// Bug 983.
func TestDeletionMarkEndsIfAcceptorCanMissTerm(t *testing.T) {
	type members = []placement.MemberID
	for name, test := range map[string]struct {
		next   placement.Cell
		isKept bool
	}{
		"no change":        {placement.Cell{Epoch: 1, Members: members{1, 2, 3, 4, 5}}, true},
		"peer is replaced": {placement.Cell{Epoch: 9, PreviousEpoch: 1, Members: members{1, 2, 3, 4, 6}}, true},
		"acceptor leaves":  {placement.Cell{Epoch: 9, PreviousEpoch: 1, Members: members{2, 3, 4, 5, 6}}, false},
		"cell shrinks":     {placement.Cell{Epoch: 9, PreviousEpoch: 1, Members: members{1, 2, 3}}, false},
		"skipped epoch":    {placement.Cell{Epoch: 9, PreviousEpoch: 8, Members: members{1, 2, 3, 4, 5}}, false},
	} {
		var deleted deletedVolumes
		deleted.adoptMap(1, &placement.Map{Version: 1, Cells: []placement.Cell{{Epoch: 1, Members: members{1, 2, 3, 4, 5}}}})
		deleted.add(placement.VolumeKey{1})
		deleted.adoptMap(1, &placement.Map{Version: 9, Cells: []placement.Cell{test.next}})
		if isKept := deleted.contains(placement.VolumeKey{1}); isKept != test.isKept {
			t.Errorf("%s: the mark is kept: %t, expected %t", name, isKept, test.isKept)
		}
	}
}
