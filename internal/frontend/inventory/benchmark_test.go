package inventory

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/node/control"
)

func BenchmarkLargeInventory(b *testing.B) {
	const volumeCount = 2_000_000
	file := File{filepath.Join(b.TempDir(), "ids.csv"), buildMap(b, 1, 1)}
	var list strings.Builder
	for index := range volumeCount {
		fmt.Fprintf(&list, "vol-%012x,p0/r0\n", index)
	}
	_, err := file.ImportList(b.Context(), ImportOptions{List: newList(list.String())})
	requireNoError(b, err)
	loadVolumes := func() volumeIndex {
		ids, err := file.ListIDs(b.Context())
		requireNoError(b, err)
		volumes, err := newVolumeIndex(file.Map, ids)
		requireNoError(b, err)
		return volumes
	}
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			loadVolumes()
		}
	})
	b.Run("create", func(b *testing.B) {
		id := loadVolumes().ids[0]
		for b.Loop() {
			_, err := file.AddID(b.Context(), id)
			requireNoError(b, err)
		}
	})
	b.Run("compare", func(b *testing.B) {
		volumes := loadVolumes()
		results := buildAnswers(file.Map, volumes.volumes[0].Key, "-----")
		for _, ref := range volumes.volumes {
			for index := range results {
				results[index].Value.value = results[index].Value.value.AppendKey(ref.Key, control.RecordRenewed)
			}
		}
		for b.Loop() {
			volumes.compareKeys(file.Map, results, findQuorums(file.Map, results))
		}
	})
}
