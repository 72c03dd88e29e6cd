package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func listVolumeIDs(leases []*volease.Lease) (ids []string) {
	for _, lease := range leases {
		ids = append(ids, lease.VolumeID().String())
	}
	slices.Sort(ids)
	return ids
}

func importVolumes(t *testing.T, cluster *bootstrap.Cluster, leases []*volease.Lease) []*volease.Lease {
	t.Helper()
	path := filepath.Join(t.TempDir(), "ids.txt")
	requireNoError(t, os.WriteFile(path, []byte(strings.Join(listVolumeIDs(leases), "\n")), 0o600))
	requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "volume", "import", path), 0)
	return leases
}

// waitForFrozenVolumes waits until status counts leaseCount renewed leases and the volumes of frozen, and then requires "volume list" to name those.
func waitForFrozenVolumes(t *testing.T, cluster *bootstrap.Cluster, leaseCount int, frozen ...*volease.Lease) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, fmt.Sprintf("status counts %d leases and %d volumes without a primary", leaseCount, len(frozen)), func() bool {
		status := struct {
			Health      string
			FrozenCount *int `json:"volumes_without_primary"`
			control.FleetCounts
		}{}
		output := requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "status", "--json"), 0)
		requireNoError(t, json.Unmarshal([]byte(output), &status))
		hasCounts := status.FleetCounts == control.FleetCounts{LeaseCount: leaseCount} && status.FrozenCount != nil && *status.FrozenCount == len(frozen)
		return hasCounts && (status.Health == "ok") == (len(frozen) == 0)
	})
	var expected []string
	for _, lease := range frozen {
		expected = append(expected, fmt.Sprintf("%v\t%s\tfree\n", lease.VolumeID(), lease.VolumeID().Name()))
	}
	output := requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "volume", "list", "--without-primary"), 0)
	if slices.Sort(expected); !slices.Equal(slices.Sorted(strings.Lines(output)), expected) {
		t.Fatalf("the volumes without a primary are\n%sexpected\n%s", output, strings.Join(expected, ""))
	}
}

func killAcceptors(acceptors ...daemon) {
	for _, acceptor := range acceptors {
		acceptor.Kill()
		acceptor.WaitForExit(testTimeout)
	}
}

// restartAcceptors returns once the acceptors with indexes, which have been killed, are ready again.
func restartAcceptors(t *testing.T, cluster *bootstrap.Cluster, acceptors []daemon, indexes ...int) {
	t.Helper()
	for _, index := range indexes {
		acceptors[index] = startDaemon(t, "acceptor", "--config", cluster.GetPath(bootstrap.FormatAcceptorFile(cluster.Map.Acceptors[index].Name)))
	}
	for _, index := range indexes {
		acceptors[index].waitForResponse(t, "/readyz", http.StatusOK, "ok")
	}
}

// freezeVolumes returns 10 new volumes of the inventory, whose holder has crashed.
func freezeVolumes(t *testing.T, cluster *bootstrap.Cluster, holderName string) []*volease.Lease {
	t.Helper()
	holder := openServer(t, cluster, holderName)
	leases := importVolumes(t, cluster, acquireNewVolumes(t, holder, 10))
	requireNoError(t, holder.Close())
	return leases
}

func TestTermsThatDifferentMembersMissedAreAllListed(t *testing.T) {
	t.Parallel()
	cluster, acceptors := startCluster(t)
	var frozen []*volease.Lease
	for index := range 3 {
		killAcceptors(acceptors[index])
		frozen = append(frozen, freezeVolumes(t, cluster, fmt.Sprint("crashed-", index))...)
		restartAcceptors(t, cluster, acceptors, index)
	}
	waitForFrozenVolumes(t, cluster, 0, frozen...)
}

func TestTermsOfBareMajorityAreListedAfterItsRestart(t *testing.T) {
	t.Parallel()
	cluster, acceptors := startCluster(t)
	killAcceptors(acceptors[3:]...)
	frozen := freezeVolumes(t, cluster, "crashed")
	killAcceptors(acceptors[:3]...)
	requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "status"), 1, "Volumes without a primary: not checked for 10 of 10")
	requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "volume", "list", "--without-primary"), 1, frozen[0].VolumeID().Name()+"\tno_majority")
	restartAcceptors(t, cluster, acceptors, 0, 1, 3, 4)
	waitForFrozenVolumes(t, cluster, 0, frozen...)
}

func TestMissedReleaseAndDeletionAreNotListedAfterRestartOfMajority(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, acceptors := startCluster(t)
		holder, leases := openRecordedHolder(t, cluster, acceptors)
		dropTraffic(t, "ip daddr %v meta l4proto udp", cluster.Map.Acceptors[:2])
		requireNoError(t, leases[0].Release(t.Context()))
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "volume", "delete", leases[0].VolumeID().Name()), 0, "Deleted 1 volumes")
		requireNoError(t, holder.Close())
		killAcceptors(acceptors[2:]...)
		setFirewall(t, "filter hook input")
		restartAcceptors(t, cluster, acceptors, 2, 3)
		waitForFrozenVolumes(t, cluster, 0, leases[1:]...)
	})
}

func TestStandbyWithoutHolderIsExported(t *testing.T) {
	t.Parallel()
	cluster, acceptors := startCluster(t)
	holder, leases := openRecordedHolder(t, cluster, acceptors)
	killAcceptors(acceptors[2:]...)
	requireNoError(t, holder.Close())
	startVolease(t, cluster, bootstrap.ServerFile, "run", leases[0].VolumeID().String(), "--name", "standby", "--", "true")
	acceptors[0].waitForResponse(t, "/metrics", http.StatusOK, `state="awaited"} 1`)
}
