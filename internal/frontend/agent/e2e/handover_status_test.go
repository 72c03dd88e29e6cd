package e2e

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func (c *cluster) waitForStatus(t *testing.T, expectedHealth string, leaseCount int) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, fmt.Sprintf("the status is %s with %d leases", expectedHealth, leaseCount), func() bool {
		var status struct {
			Health      string
			FrozenCount int `json:"volumes_without_primary"`
			control.FleetCounts
		}
		output, err := exec.Command(c.binary, "status", "--json", "--config", c.configFile).Output()
		requireNoError(t, err)
		requireNoError(t, json.Unmarshal(output, &status))
		return status.Health == expectedHealth && status.FleetCounts == control.FleetCounts{LeaseCount: leaseCount} && status.FrozenCount == 1-leaseCount
	})
}

func TestStatusCountsHandoverToStandbyThatHasJustCrashed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLeaseDuration)
	a, b, volume := c.startAgent(t, "a"), c.startAgent(t, "b"), c.createVolume(t)
	importCommand := exec.Command(c.binary, "volume", "import", "-", "--config", c.configFile)
	importCommand.Stdin = strings.NewReader(volume)
	testenv.RunCommand(t, testTimeout, importCommand)
	lease := a.holdLease(t, volume)
	b.acquireLease(t, volume, true)
	a.waitForStandbys(t, lease.LeaseId)
	testenv.StartProcess(t, exec.Command(c.binary, "drain", "--socket", a.socket))
	_, lease = a.keepAliveWhile(t, lease, stateHeld)
	expectLease(t, lease, stateStopping, voleasev1.Reason_REASON_DRAINING)
	b.Kill()
	b.WaitForExit(testTimeout)
	_, err := a.Release(newContext(t), &voleasev1.ReleaseRequest{LeaseIds: []uint64{lease.LeaseId}})
	requireNoError(t, err)
	c.waitForStatus(t, "degraded", 0)
	explain := testenv.StartProcess(t, exec.Command(c.binary, "explain", volume, "--config", c.configFile))
	expectExitCode(t, explain, 3)
	expectSubstrings(t, explain.GetOutput(), "The lease is free")

	c.startStandby(t, "c", volume)()
	c.waitForStatus(t, "ok", 1)
}
