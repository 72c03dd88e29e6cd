package reconfig_test

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/reconfig"
)

// The holder stands for a server that does not trust the signer of the recommitted version.
func TestRecommitLetsServersFetchAbort(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, seed, makeCell("ABCDE"))
		holder := c.startCheckedHolder()
		c.commitUnstartedChange("BCDEF")
		c.runToSuccess(reconfig.Push)
		c.world.RunFor(settleTime)
		c.runToSuccess(reconfig.Abort)
		recommit := c.startCommand(reconfig.Recommit)
		recommit.beforeCommit = func() { holder.isMapFrozen = true }
		requireNoError(t, recommit.waitForExit())
		c.world.RunFor(2 * c.getHead().Timing.LeaseDuration)
		holder.requireUninterrupted()
	}
}
