package reconfig_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// checkHandoverAfterJointPush fails unless the secondary takes over within 1 s (P5) from a holder that
// releases and exits without the joint version. beforeRelease runs after the push.
func checkHandoverAfterJointPush(t *testing.T, seed uint64, members string, beforeRelease func(*command)) error {
	t.Helper()
	c := newCluster(t, seed, makeCell("ABCDE"))
	c.checksServers = true
	holder, secondary := c.startSoleCopy(), c.startSecondary()
	c.world.RunFor(settleTime)
	change := c.startChange(members, reconfig.Request{})
	c.runUntil("the joint version is committed", func() bool { return hasJointCell(c.getHead()) })
	holder.isMapFrozen = true
	c.runUntil("the joint version is pushed", func() bool { return hasJointCell(c.acceptors[0].catchUp.GetMap()) })
	secondary.setMap(c.getHead())
	beforeRelease(change)
	c.releaseAndStop(holder)
	if !secondary.isHolding(0) {
		return fmt.Errorf("seed %d, members %s: the secondary has no lease 1 s after the release", seed, members)
	}
	return nil
}

// releaseAndStop releases the claim of holder, and stops its node 1 s later.
func (c *cluster) releaseAndStop(holder *server) {
	holder.deadlines[0], holder.tryInterval = 0, time.Hour
	holder.node.Submit(func(now clock.Instant) { holder.engine.Release(now, holder.claim) })
	c.world.RunFor(time.Second)
	holder.node.Stop()
}

func TestHandoverAfterJointPushDoesNotWaitForCopy(t *testing.T) {
	for _, members := range []string{"DEFGH", "FGHIJ", "AFG"} {
		for seed := range uint64(10) {
			requireNoError(t, checkHandoverAfterJointPush(t, seed, members, (*command).waitForBarrier))
		}
	}
}

func TestHandoverBetweenJointPushAndImport(t *testing.T) {
	requireNoError(t, checkHandoverAfterJointPush(t, 0, "DEFGH", func(*command) {}))
	requireNoError(t, checkHandoverAfterJointPush(t, 0, "DEFGH", func(change *command) { change.isKilled = true }))
}
