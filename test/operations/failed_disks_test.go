package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/acceptornode"
	"github.com/jinhae-cloud/volease/internal/node/config"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// Three of the cell's five members cannot store its next configuration. The other five acceptors commit it.
func TestFailedDisksDuringChangeKeepLease(t *testing.T) {
	t.Parallel()
	const leaseDuration = 4 * time.Second
	cluster, _ := startClusterWithReplacements(t, placement.Timing{LeaseDuration: leaseDuration})
	server := openServer(t, cluster, "server-1")
	lease := acquireNewVolumes(t, server, 1)[0]
	volume, err := cluster.Map.Locate(lease.VolumeID())
	requireNoError(t, err)
	apply := startVolease(t, cluster, bootstrap.AdminFile, "map", "apply")
	testenv.WaitUntil(t, testTimeout, "the cell is joint", func() bool { return loadCells(t, cluster)[volume.Cell].IsJoint() })
	apply.Kill()

	cell, client := loadCells(t, cluster)[volume.Cell], control.Client{Keyring: cluster.Operator.Keyring}
	staying := slices.DeleteFunc(slices.Clone(cluster.Map.Acceptors), func(member placement.Acceptor) bool {
		return !slices.Contains(cell.Members, member.ID) || cell.IsJoint() && !slices.Contains(cell.NextMembers, member.ID)
	})
	for _, member := range staying[:3] {
		testenv.WaitUntil(t, testTimeout, member.Name+" has drained the configuration", func() bool {
			status, _ := client.GetStatus(t.Context(), member)
			return status.DrainedVersion >= cell.Epoch
		})
		settings, err := config.Load(cluster.GetPath(bootstrap.FormatAcceptorFile(member.Name)))
		requireNoError(t, err)
		obstacle := filepath.Join(settings.StateDirectory, acceptornode.StateFileName+".next")
		requireNoError(t, os.RemoveAll(obstacle))
		requireNoError(t, os.MkdirAll(filepath.Join(obstacle, "entry"), 0o700))
	}
	startVolease(t, cluster, bootstrap.AdminFile, "map", "apply")
	testenv.WaitUntil(t, testTimeout, "the cell has changed", func() bool { return loadCells(t, cluster)[volume.Cell].Epoch > cell.Epoch })
	minDeadline := server.Now().Add(2 * leaseDuration)
	testenv.WaitUntil(t, testTimeout, "the lease is renewed or ends", func() bool { return lease.Err() != nil || lease.Deadline() > minDeadline })
	requireNoError(t, lease.Err())
	if status, err := client.GetStatus(t.Context(), staying[0]); err != nil || status.StoreError == "" {
		t.Fatalf("the status is %+v (error %v), expected a failed write", status, err)
	}
}
