package reconfig_test

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// A server has a joint version 2 that the store and the acceptors have lost. The next change commits another version 2.
func TestLostVersionWithReusedNumberGetsNoVote(t *testing.T) {
	c := newCluster(t, 1, makeCell("ABCDE"))
	c.commitUnstartedChange("ABCDF")
	orphan := c.startServer(c.getHead())
	orphan.isMapFrozen = true // A client adopts no map of another chain.
	c.chain = c.chain[:1]
	requireNoError(t, c.startChange("GHIJK", reconfig.Request{}).waitForExit())
	rival := c.startServer(c.getHead())
	c.world.RunFor(settleTime)
	rival.requireUninterrupted()
	if orphan.deadlines[0] != 0 {
		t.Fatalf("the server with the lost version had a lease until %v, expected none", orphan.deadlines[0])
	}
}
