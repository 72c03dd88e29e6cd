package e2e

import (
	"slices"
	"syscall"
	"testing"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestShutdownWithdrawsAllStandbys(t *testing.T) {
	t.Parallel()
	const withdrawalTimeout = 20 * time.Second // The session of a crashed agent lasts at least 25 s.
	c := startCluster(t, defaultLeaseDuration)
	a, b, volumes := c.startAgent(t, "a"), c.startAgent(t, "b"), c.createVolumes(t, 2000)
	ids := a.holdLeases(t, &voleasev1.AcquireRequest{VolumeIds: volumes})
	a.keepAliveInBackground(t, ids)
	standbys, err := b.Acquire(newContext(t), &voleasev1.AcquireRequest{VolumeIds: volumes[:1500], Standby: true})
	requireNoError(t, err)
	standbyIDs := listLeaseIDs(t, standbys, stateStandby)
	client := c.openClient(t, "library")
	addVolumes(t, client, volumes[1500:])
	testenv.WaitUntil(t, testTimeout, "each lease has a standby", func() bool {
		_, err := b.KeepAlive(newContext(t), &voleasev1.KeepAliveRequest{LeaseIds: standbyIDs})
		requireNoError(t, err)
		return a.countStandbys(t) == len(ids)
	})
	requireNoError(t, client.Close())
	b.Signal(syscall.SIGTERM)
	expectExitCode(t, b.Process, 0)
	testenv.WaitUntil(t, withdrawalTimeout, "all leases are held without a standby", func() bool {
		listed, err := a.ListLeases(newContext(t), &voleasev1.ListLeasesRequest{})
		requireNoError(t, err)
		return len(listed.Leases) == len(ids) && !slices.ContainsFunc(listed.Leases, (*voleasev1.ListedLease).GetHasStandby)
	})
}
