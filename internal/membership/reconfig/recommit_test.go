package reconfig_test

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

func recommitMap(environment reconfig.Environment) (reconfig.Result, error) {
	return reconfig.Recommit(environment, nil)
}

// The holder stands for a server that does not trust the signer of the recommitted version.
func TestRecommitLetsServersFetchAbort(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, seed, makeCell("ABCDE"))
		holder := c.startCheckedHolder()
		c.commitUnstartedChange("BCDEF")
		c.runToSuccess(reconfig.Push)
		c.world.RunFor(settleTime)
		c.runToSuccess(reconfig.Abort)
		recommit := c.startCommand(recommitMap)
		recommit.beforeCommit = func() { holder.isMapFrozen = true }
		requireNoError(t, recommit.waitForExit())
		c.world.RunFor(2 * c.getHead().Timing.LeaseDuration)
		holder.requireUninterrupted()
	}
}

func TestRecommitNeitherStartsNorAbortsChange(t *testing.T) {
	for _, isStranded := range []bool{false, true} {
		c := newCluster(t, 0, makeCell("ABCDE"))
		holder := c.startCheckedHolder()
		c.commitUnstartedChange("ABFGH")
		if isStranded {
			c.blockRequestsToJoining(holder)
		}
		c.world.RunFor(settleTime)
		expectedVersion := c.getHead().Version + 1
		c.runToSuccess(recommitMap)
		c.world.RunFor(2 * c.getHead().Timing.LeaseDuration)
		if head := c.getHead(); head.Version != expectedVersion || !hasJointCell(head) {
			t.Fatalf("isStranded=%v: version %d has the cells %v, expected joint version %d", isStranded, head.Version, head.Cells, expectedVersion)
		}
		if hasJointCell(c.acceptors[0].catchUp.GetMap()) {
			t.Fatalf("isStranded=%v: Recommit pushed the joint version", isStranded)
		}
		holder.requireUninterrupted()
	}
}

func TestRecommitReportsChange(t *testing.T) {
	recommit := newCluster(t, 0, makeCell("ABCDE")).startCommand(recommitMap)
	requireNoError(t, recommit.waitForExit())
	if !recommit.result.IsChanged {
		t.Fatal("IsChanged is false after Recommit, expected true")
	}
}
