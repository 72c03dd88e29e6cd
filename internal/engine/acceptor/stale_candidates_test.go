package acceptor

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestStaleCandidateTableKeepsLatestWithinLimits(t *testing.T) {
	var table staleCandidateTable
	var key placement.VolumeKey
	for index := range uint64(3 * maxStaleVolumes) {
		binary.LittleEndian.PutUint64(key[:], index)
		table.add(key, StaleCandidate{Server: "a"})
	}
	for _, server := range []string{"b", "c", "d", "b"} {
		table.add(key, StaleCandidate{Server: server})
	}
	table.remove(key, "d")
	if actual, expected := table.list(key), []StaleCandidate{{Server: "c"}, {Server: "b"}}; !slices.Equal(actual, expected) {
		t.Errorf("candidates = %v, expected %v", actual, expected)
	}
	if count := len(table.current) + len(table.previous); count > 2*maxStaleVolumes {
		t.Errorf("the table has %d volumes, expected at most %d", count, 2*maxStaleVolumes)
	}
}
