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

func TestPagesIncludeEveryClaimOfVolume(t *testing.T) {
	f := newFixture()
	f.volume = voleasetest.NewCluster(t).GenerateVolumeID("vol-1")
	f.suspendStandby()
	f.recordEnd(f.volume, reasonReleased)
	f.addHeldClaim(time.Second)
	page := f.listPage(f.listPage("", 1).NextPageToken, 1)
	if len(page.Leases) != 1 || page.Leases[0].State != stateHeld || page.NextPageToken != "" {
		t.Errorf("second page = {%v}, expected only the held lease", page)
	}
}
