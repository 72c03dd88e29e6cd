package reconfig_test

import (
	"fmt"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// commitUnpushedVersions commits versionCount versions that change no cell, as interrupted runs of "key deny" do.
func (c *cluster) commitUnpushedVersions(versionCount int) {
	for range versionCount {
		next, err := c.getHead().DeriveNext(func(*placement.Map) {})
		requireNoError(c.t, err)
		c.commitMap(next)
	}
}

func TestVolumeFailsOverAfterAbortOfUnpushedJointVersion(t *testing.T) {
	for _, members := range []string{"ABC", "ABCDE"} {
		for _, versionCount := range []int{0, 5} {
			t.Run(fmt.Sprint(members, "/", versionCount), func(t *testing.T) {
				c := newClusterWithoutHolder(t, members)
				c.commitUnstartedChange("FGH")
				c.commitUnpushedVersions(versionCount)
				c.runToSuccess(reconfig.Abort)
				c.startSecondary().requireTakeover()
			})
		}
	}
}

// A and B miss the joint version and an advance in it.
func TestStaleCopyIsRefusedAfterSkippedJointVersion(t *testing.T) {
	c := newCluster(t, 0, makeCell("ABCDE"))
	holder := c.startSoleCopy()
	c.world.RunFor(settleTime)
	c.commitUnstartedChange("FGH")
	c.isolateAddresses(listAddresses("AB")...)
	c.runToSuccess(reconfig.Push)
	c.world.RunFor(settleTime)
	holder.advanceGeneration()
	holder.node.Stop()
	c.runToSuccess(reconfig.Abort)
	c.isBlocked = nil
	c.restartWithoutGenerations("CDE")
	c.startSecondary().requireNoGrant()
}
