//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"fmt"
	"testing"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Both servers are drained, and the standby's client reconnects while the holder's client is stopping.
func TestReconnectionBetweenDrains(t *testing.T) {
	t.Parallel()
	startCluster(t, defaultLeaseDuration).runInParallel(t, map[string]func(*testing.T, *cluster){
		"absent during the drain":  testAbsenceDuringDrain,
		"suspended at the drain":   testSuspensionBeforeDrain,
		"resumed before the drain": testResumptionBeforeDrain,
	})
}

// pendingHandover is a drain of holder, whose client has been asked to stop because successor has confirmed.
type pendingHandover struct {
	*cluster
	holder, successor *agentProcess
	volume            string
	lease, standby    *voleasev1.Lease
	drain             *testenv.Process
}

func (c *cluster) startHandover(t *testing.T) pendingHandover {
	h := pendingHandover{cluster: c, holder: c.startAgent(t, "a"), successor: c.startAgent(t, "b"), volume: c.createVolume(t)}
	h.lease = h.holder.holdLease(t, h.volume)
	h.standby = h.successor.acquireLease(t, h.volume, true)
	h.holder.waitForStandbys(t, h.lease.LeaseId)
	h.drain = c.startDrain(t, h.holder)
	_, next := h.holder.keepAliveWhile(t, h.lease, stateHeld)
	expectLease(t, next, stateStopping, voleasev1.Reason_REASON_DRAINING)
	return h
}

// disconnectStandby closes a connection on which several requests have named the standby.
func (h pendingHandover) disconnectStandby(t *testing.T) {
	client := contest{agentProcess: h.successor}.repeatWithCurl(t, "10/s", fmt.Sprintf(`{"leaseIds": ["%d"]}`, h.standby.LeaseId))
	waitForSecondResponse(t, client)
	client.Kill()
}

func (h pendingHandover) drainSuccessor(t *testing.T) *testenv.Process {
	drain := h.startDrain(t, h.successor)
	h.successor.WaitForOutput("draining", testTimeout)
	return drain
}

// expectSuccessorHolds releases the holder's lease, and expects successorDrain to list the volume as kept.
func (h pendingHandover) expectSuccessorHolds(t *testing.T, successorDrain *testenv.Process) {
	_, err := h.holder.Release(newContext(t), &voleasev1.ReleaseRequest{LeaseIds: []uint64{h.lease.LeaseId}})
	requireNoError(t, err)
	_, granted := h.successor.keepAliveWhile(t, h.standby, stateStandby)
	expectLease(t, granted, stateHeld, 0)
	expectExitCode(t, h.drain, 0)
	expectExitCode(t, successorDrain, 1)
	expectSubstrings(t, successorDrain.GetOutput(), h.volume)
}

func testAbsenceDuringDrain(t *testing.T, c *cluster) {
	const absenceDuration = 500 * time.Millisecond // Without a drain, a suspension follows within 200 ms.
	h := c.startHandover(t)
	drain := h.drainSuccessor(t)
	h.disconnectStandby(t)
	time.Sleep(absenceDuration)
	h.expectSuccessorHolds(t, drain)
}

func testSuspensionBeforeDrain(t *testing.T, c *cluster) {
	h := c.startHandover(t)
	h.disconnectStandby(t)
	h.successor.WaitForOutput("suspended the standbys", testTimeout)
	h.expectSuccessorHolds(t, h.drainSuccessor(t))
}

func testResumptionBeforeDrain(t *testing.T, c *cluster) {
	h := c.startHandover(t)
	h.disconnectStandby(t)
	h.successor.WaitForOutput("suspended the standbys", testTimeout)
	_, err := h.successor.KeepAlive(newContext(t), &voleasev1.KeepAliveRequest{LeaseIds: []uint64{h.standby.LeaseId}})
	requireNoError(t, err)
	h.expectSuccessorHolds(t, h.drainSuccessor(t))
}
