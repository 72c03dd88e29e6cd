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
