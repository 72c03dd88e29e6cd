package agent

import (
	"strconv"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/voleasetest"
)

func BenchmarkListFullTable(b *testing.B) {
	cluster := voleasetest.NewCluster(b)
	f := newFixture()
	for index := range maxLeaseCount {
		f.volume = cluster.GenerateVolumeID("vol-" + strconv.Itoa(index))
		f.addHeldClaim(time.Second)
	}
	for b.Loop() {
		f.listPage("", maxBatchSize)
	}
}
