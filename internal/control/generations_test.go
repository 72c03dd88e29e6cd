package control

import (
	"math"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

func TestLargestGenerationsSurviveImportAndExport(t *testing.T) {
	cluster := newTestCluster(t)
	member := cluster.startServer(t, 1, nil).member
	generations := make([]wire.VolumeGeneration, 2*generationsPerImport+1)
	for index := range generations {
		generations[index] = wire.VolumeGeneration{
			Key: placement.VolumeKey{byte(index), byte(index >> 8)}, Cell: placement.MaxCellCount - 1,
			Generation: paxoslease.Generation{Token: paxoslease.MaxCounter, Sequence: math.MaxUint64, IsSet: true},
		}
	}
	requireNoError(t, cluster.client.ImportGenerations(t.Context(), member, testIncarnation, 1, generations))
	exported, err := cluster.client.ExportGenerations(t.Context(), member, 1)
	requireNoError(t, err)
	if !slices.Equal(exported, generations) {
		t.Fatalf("the %d exported generations differ from the %d imported ones", len(exported), len(generations))
	}
	requireErrorText(t, cluster.client.ImportGenerations(t.Context(), member, testIncarnation, 1, []wire.VolumeGeneration{{}}), "malformed")
	member.ID++
	_, err = cluster.client.ExportGenerations(t.Context(), member, 1)
	requireErrorText(t, err, "parameter member")
}
