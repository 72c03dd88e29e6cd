package lookup

import (
	"encoding/binary"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestDeletedVolumesKeepOnlyLatestKeys(t *testing.T) {
	buildKey := func(index uint32) (key placement.VolumeKey) {
		binary.BigEndian.PutUint32(key[:], index)
		return key
	}
	var deleted deletedVolumes
	for index := range uint32(2*retainedDeletionCount + 1) {
		deleted.add(buildKey(index))
	}
	deleted.remove(buildKey(retainedDeletionCount))
	for index, expected := range map[uint32]bool{0: false, retainedDeletionCount: false, retainedDeletionCount + 1: true, 2 * retainedDeletionCount: true} {
		if deleted.contains(buildKey(index)) != expected {
			t.Errorf("contains(key %d) = %t, expected %t", index, !expected, expected)
		}
	}
}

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
