package operations

import (
	"net/http"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestMembersWithoutUDPAreNoEvidenceOfFreeVolume(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, _ := startCluster(t)
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "volume", "create", "disk", "--replica", "a/p0/r0"), 0)
		dropTraffic(t, "ip daddr %v meta l4proto udp", cluster.Map.Acceptors[:3])
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "volume", "list", "--without-primary"), 1, "disk\tno_majority", "but not on UDP")
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "volume", "delete", "disk"), 1, "Deleted 0 volumes")
	})
}

// The admin host reaches every member.
func TestVolumeIsKeptWhileItsStandbyReachesOnlyMinority(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, acceptors := startCluster(t)
		volume := requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "volume", "create", "disk", "--replica", "a/p0/r0"), 0)
		dropTraffic(t, "ip saddr 127.0.0.9 ip daddr %v meta l4proto udp", cluster.Map.Acceptors[:3])
		startVolease(t, cluster, bootstrap.ServerFile, "run", volume, "--name", "standby", "--listen", "127.0.0.9:0", "--", "true")
		acceptors[4].waitForResponse(t, "/metrics", http.StatusOK, `state="awaited"} 1`)
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "volume", "delete", "disk"), 3, "disk\tin_use")
	})
}
