package wire

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func FuzzRecoveryPage(f *testing.F) {
	largest := RecoveryPage{
		Incarnation: math.MaxUint64, PageCount: math.MaxUint32, HighestCounter: paxoslease.MaxCounter,
		Cells: []CellEpoch{{placement.MaxCellCount - 1, math.MaxUint64}},
	}
	entries := []RecoveryEntry{
		{Key: placement.VolumeKey{1}, Cell: 2, Generation: paxoslease.Generation{Token: paxoslease.MaxCounter, Sequence: math.MaxUint64, IsSet: true}},
		{Key: placement.VolumeKey{3}, Floor: paxoslease.MaxCounter},
	}
	for _, entry := range entries {
		largest.AppendEntry(entry)
	}
	encoded := largest.Encode()
	if decoded, err := DecodeRecoveryPage(encoded); err != nil || !reflect.DeepEqual(decoded, largest) || !slices.Equal(slices.Collect(decoded.IterateEntries), entries) {
		f.Fatalf("decoded %+v (%v), expected %+v", decoded, err, largest)
	}
	if _, err := DecodeRecoveryPage(encoded[:len(encoded)-1]); err == nil {
		f.Fatal("a truncated page was decoded")
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, input []byte) {
		page, err := DecodeRecoveryPage(input)
		if err != nil {
			return
		}
		if again, err := DecodeRecoveryPage(page.Encode()); err != nil || !reflect.DeepEqual(again, page) {
			t.Fatalf("decoded %+v (%v), expected %+v", again, err, page)
		}
	})
}
