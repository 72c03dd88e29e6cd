package control

import (
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestCandidatesDecodeOnlyWholeElements(t *testing.T) {
	expected := []Candidate{
		{Volume: placement.VolumeRef{Key: placement.VolumeKey{1, 2}, Cell: 70_000}, Server: "server-1", Rank: 255},
		{Volume: placement.VolumeRef{Key: placement.VolumeKey{3}}, Server: "server-2", IsHolder: true},
	}
	first := Candidates(nil).AppendCandidate(expected[0])
	encoded := slices.Clone(first).AppendCandidate(expected[1])
	for size := range len(encoded) + 1 {
		var decoded []Candidate
		err := encoded[:size].Decode(func(candidate Candidate) { decoded = append(decoded, candidate) })
		if isWhole := size%len(first) == 0; (err == nil) != isWhole || !slices.Equal(decoded, expected[:size/len(first)]) {
			t.Errorf("the first %d bytes give %v and the error %v, expected %v", size, decoded, err, expected[:size/len(first)])
		}
	}
}
