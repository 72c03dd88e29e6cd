package lookupload

import (
	"math"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

// newTestSource has half of 2,000 lookups per second, hot volumes 0 and 1, and pod volumes 100 to 1099.
func newTestSource() (*Source, *Catalog) {
	podVolumes := make([]int32, 1000)
	for index := range podVolumes {
		podVolumes[index] = int32(100 + index)
	}
	lookups := scenario.Lookups{VMPerSecond: 2000, ZipfExponent: 1, MissingShare: 0.1, Hot: scenario.HotKeys{Count: 2, Share: 0.2}}
	catalog := NewCatalog(lookups, podVolumes)
	return NewSource(catalog, 0.5, 0, scenario.NewRandom(1, "test", 0)), catalog
}

// countLookups counts the lookups before end by volume, with all missing IDs under -1.
func countLookups(source *Source, end time.Duration) map[int32]int {
	counts := map[int32]int{}
	for source.GetNextTime() < end {
		if volume, ok := source.PopVolume(); ok {
			counts[max(volume, -1)]++
		}
	}
	return counts
}

func requireAbout(t *testing.T, name string, actual int, expected float64) {
	t.Helper()
	if math.Abs(float64(actual)-expected) > 4*math.Sqrt(expected) {
		t.Errorf("%s: %d lookups, expected about %.0f", name, actual, expected)
	}
}

func TestSharesOfOrdinaryLookups(t *testing.T) {
	source, _ := newTestSource()
	counts := countLookups(source, 100*time.Second)
	requireAbout(t, "missing IDs", counts[-1], 10_000)
	requireAbout(t, "hot volumes", counts[0]+counts[1], 20_000)
	requireAbout(t, "Zipf rank 1", counts[100], 70_000*math.Log(2)/math.Log(1001))
	requireAbout(t, "Zipf rank 10", counts[109], 70_000*math.Log(1.1)/math.Log(1001))
}

func TestSurgeAddsLookupsUntilItsEnd(t *testing.T) {
	source, _ := newTestSource()
	source.AddSurge(0, time.Second, 20_000, []int32{7})
	requireAbout(t, "during the surge", countLookups(source, time.Second)[7], 10_000)
	requireAbout(t, "after the surge", countLookups(source, time.Minute)[7], 0)
}

func TestRecreatedVolumeKeepsItsPopularity(t *testing.T) {
	source, catalog := newTestSource()
	catalog.DeleteVolume(0)
	requireAbout(t, "deleted volume", countLookups(source, 10*time.Second)[0], 0)
	catalog.AddVolume(5000, 0, false)
	counts := countLookups(source, 20*time.Second)
	requireAbout(t, "replaced volume", counts[0], 0)
	requireAbout(t, "recreated volume", counts[5000], 1000)
}
