package reconfig_test

import (
	"fmt"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// The probe has version 2. The holder has a version of another chain, with the same or a higher number.
func TestLostVersionDoesNotConfirmProbe(t *testing.T) {
	for _, lostVersion := range []uint64{2, 3, 6} {
		t.Run(fmt.Sprint("version ", lostVersion), func(t *testing.T) {
			c := newCluster(t, 1, makeCell("ABCDE"))
			c.checksServers = true
			lostMap := c.getHead()
			for lostMap.Version < lostVersion {
				nextMap, err := lostMap.DeriveNext(func(*placement.Map) {})
				requireNoError(t, err)
				lostMap = nextMap
			}
			holder := c.startServer(lostMap)
			holder.isMapFrozen = true // A client adopts no map of another chain.
			c.world.RunFor(settleTime)
			c.requireEveryVolumeHeld()
			c.startChange("ABCDF", reconfig.Request{}).requireStrandedAbort()
			c.requireFirstEpoch()
			holder.requireUninterrupted()
		})
	}
}
