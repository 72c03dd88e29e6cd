//nolint:thelper // Functions that take a cluster are subtests, not helpers.
package e2e

import (
	"os/exec"
	"testing"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	reasonNoStandby = voleasev1.Reason_REASON_NO_STANDBY
	reasonReleased  = voleasev1.Reason_REASON_RELEASED
)

// These subtests act before a deadline, which the default lease duration puts seconds away.
func TestHandover(t *testing.T) {
	t.Parallel()
	startCluster(t, defaultLeaseDuration).runInParallel(t, map[string]func(*testing.T, *cluster){
		"named standby":               testNamedStandbyBeatsEarlierOne,
		"SIGTERM with a confirmation": testShutdownWaitsForConfirmation,
		"overlapping drains":          testOverlappingDrains,
		"restart during a drain":      testClientRestartDuringDrain,
		"resumed drain":               testResumedStandbyConfirms,
		"late grant in a drain":       testDrainsWaitForLateGrant,
		"cancelled drain":             testCancelledDrain,
		"drain withdraws":             testDrainWithdrawsStandby,
		"default receive limit":       testDefaultReceiveLimit,
	})
}

func (a *agentProcess) transferLease(t testing.TB, lease *voleasev1.Lease, server string, versions ...uint64) *voleasev1.Lease {
	t.Helper()
	response, err := a.Transfer(newContext(t), &voleasev1.TransferRequest{LeaseIds: []uint64{lease.LeaseId}, Server: server, Versions: versions})
	requireNoError(t, err)
	return response.Leases[0]
}

func testFirstTransfer(t *testing.T, c *cluster) {
	a, b, volume := c.startAgent(t, "a"), c.startAgent(t, "b"), c.createVolume(t)
	lease := a.holdLease(t, volume)
	expectLease(t, b.acquireLease(t, volume, false), stateEnded, voleasev1.Reason_REASON_HELD_ELSEWHERE)
	standby := b.acquireLease(t, volume, true)
	a.waitForStandbys(t, lease.LeaseId)
	expectLease(t, a.transferLease(t, lease, "b"), stateEnded, reasonReleased)
	_, granted := b.keepAliveWhile(t, standby, stateStandby)
	expectLease(t, granted, stateHeld, 0)
}

// All requests use one connection, as behind a proxy. The second Transfer is the one that was sent first.
func testDelayedTransferWithVersion(t *testing.T, c *cluster) {
	a, volume := c.startAgent(t, "a"), c.createVolume(t)
	lease := a.holdLease(t, volume)
	kept := a.transferLease(t, lease, "", lease.Version)
	expectLease(t, kept, stateHeld, reasonNoStandby)
	waitForGrant := c.startStandby(t, "b", volume)
	a.waitForStandbys(t, lease.LeaseId)
	expectLease(t, a.transferLease(t, lease, "", lease.Version), stateHeld, voleasev1.Reason_REASON_OUTDATED_VERSION)
	expectLease(t, a.sendKeepAlive(t, lease), stateHeld, 0)
	expectLease(t, a.transferLease(t, lease, "", kept.Version), stateEnded, reasonReleased)
	waitForGrant()
}

func testDelayedTransferWithoutVersion(t *testing.T, c *cluster) {
	a, volume := c.startAgent(t, "a"), c.createVolume(t)
	kept := a.transferLease(t, a.holdLease(t, volume), "b")
	expectLease(t, kept, stateHeld, reasonNoStandby)
	waitForGrant := c.startStandby(t, "b", volume)
	a.waitForStandbys(t, kept.LeaseId)
	expectLease(t, a.transferLease(t, kept, "b"), stateHeld, voleasev1.Reason_REASON_OUTDATED_VERSION)
	expectLease(t, a.transferLease(t, kept, "b", kept.Version), stateEnded, reasonReleased)
	waitForGrant()
}

// The standby that has waited longer would win after a plain release.
func testNamedStandbyBeatsEarlierOne(t *testing.T, c *cluster) {
	a, volume := c.startAgent(t, "a"), c.createVolume(t)
	lease := a.holdLease(t, volume)
	c.startStandby(t, "earlier", volume)
	a.waitForStandbys(t, lease.LeaseId)
	lease = a.transferLease(t, lease, "target", lease.Version)
	expectLease(t, lease, stateHeld, reasonNoStandby)
	waitForGrant := c.startStandby(t, "target", volume)
	last := lease
	testenv.WaitUntil(t, testTimeout, "the target is a standby", func() bool {
		last, lease = lease, a.transferLease(t, lease, "target", lease.Version)
		return lease.Reason != reasonNoStandby
	})
	expectLease(t, lease, stateEnded, reasonReleased)
	if won := waitForGrant(); getDeadline(last).GetTimeLeft(won.at) <= 0 {
		t.Errorf("the target won at %v, expected before the deadline %v", won.at, getDeadline(last))
	}
}

func TestHeaderResumesAfterStop(t *testing.T) {
	t.Parallel()
	testenv.RunCommand(t, testTimeout, exec.Command(compileC(t, "testdata/resume.c")))
}
