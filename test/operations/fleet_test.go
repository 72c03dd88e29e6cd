package operations

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func openServer(t *testing.T, cluster *bootstrap.Cluster, name string) *volease.Client {
	t.Helper()
	config, err := volease.LoadConfig(cluster.GetPath(bootstrap.ServerFile))
	requireNoError(t, err)
	config.Name = name
	client, err := volease.Open(config)
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func acquireLease(t *testing.T, client *volease.Client, id volease.VolumeID) *volease.Lease {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	lease, err := client.Acquire(ctx, id)
	requireNoError(t, err)
	return lease
}

func acquireNewVolumes(t *testing.T, client *volease.Client, volumeCount int) []*volease.Lease {
	t.Helper()
	leases := make([]*volease.Lease, volumeCount)
	for index := range leases {
		id, err := client.GenerateVolumeID("vol-"+rand.Text(), []string{"a/p0/r0"})
		requireNoError(t, err)
		leases[index] = acquireLease(t, client, id)
	}
	return leases
}

func TestVolumesWithoutPrimaryAreReportedUntilTaken(t *testing.T) {
	t.Parallel()
	cluster, acceptors := startCluster(t)
	survivor := openServer(t, cluster, "survivor")
	crashed := openServer(t, cluster, "crashed")
	held := importVolumes(t, cluster, acquireNewVolumes(t, survivor, 3))
	requireNoError(t, held[2].Release(t.Context()))
	waitForFrozenVolumes(t, cluster, 2, held[2])
	requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "volume", "delete", held[2].VolumeID().String()), 0)
	lost := importVolumes(t, cluster, acquireNewVolumes(t, crashed, 500))
	waitForFrozenVolumes(t, cluster, 502)
	// Two members of each cell get a new term only with the next heartbeat.
	for _, acceptor := range acceptors {
		acceptor.waitForResponse(t, "/metrics", http.StatusOK, `volease_acceptor_server_leases{server="crashed",state="renewed"} 500`)
	}

	requireNoError(t, crashed.Close())
	for _, acceptor := range acceptors {
		acceptor.waitForResponse(t, "/metrics", http.StatusOK, "volease_acceptor_records 2\n") // The report outlasts the records.
	}
	waitForFrozenVolumes(t, cluster, 2, lost...)
	requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "status", "--wait", "50s"), 0, ": degraded", "Volumes without a primary: 500 of 502")
	acceptors[0].waitForResponse(t, "/", http.StatusOK, "<b>not checked</b>volumes without a primary")
	acceptors[0].waitForResponse(t, "/metrics", http.StatusOK, "volease_inventory_checked 0\n")
	startDaemon(t, "controller", "--config", cluster.GetPath(bootstrap.AdminFile))
	acceptors[0].waitForResponse(t, "/", http.StatusOK, "500 of 502 volumes have no primary")
	for _, acceptor := range acceptors {
		acceptor.waitForResponse(t, "/metrics", http.StatusOK, `volease_inventory_volumes{state="without_primary"} 500`)
	}
	const cause = "The lease is free"
	requireResult(t, startVolease(t, cluster, bootstrap.LookupFile, "explain", lost[0].VolumeID().String()), 3, cause)
	acceptors[0].waitForResponse(t, "/?volume="+lost[0].VolumeID().String(), http.StatusOK, cause)
	acceptors[0].waitForResponse(t, "/?volume=+"+held[0].VolumeID().String(), http.StatusOK, "survivor holds the lease")

	for _, lease := range lost {
		acquireLease(t, survivor, lease.VolumeID())
	}
	waitForFrozenVolumes(t, cluster, 502)
	acceptors[0].waitForResponse(t, "/", http.StatusOK, "<b>0</b>volumes without a primary")
	held[0].Abandon()
	waitForFrozenVolumes(t, cluster, 501, held[0])
	held[1].MarkFailed()
	requireNoError(t, held[1].Release(t.Context()))
	waitForFrozenVolumes(t, cluster, 500, held[:2]...)
}

// openRecordedHolder returns once all acceptors have the records of the 50 leases of holder.
func openRecordedHolder(t *testing.T, cluster *bootstrap.Cluster, acceptors []daemon) (holder *volease.Client, leases []*volease.Lease) {
	t.Helper()
	holder = openServer(t, cluster, "crashed")
	leases = importVolumes(t, cluster, acquireNewVolumes(t, holder, 50))
	for _, acceptor := range acceptors {
		acceptor.waitForResponse(t, "/metrics", http.StatusOK, `volease_acceptor_server_leases{server="crashed",state="renewed"} 50`)
	}
	return holder, leases
}

func TestVolumesWithoutPrimaryAreReportedAfterReplacement(t *testing.T) {
	t.Parallel()
	for name, expiresBeforeChange := range map[string]bool{"expiry before the change": true, "expiry during the change": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			timing := placement.Timing{LeaseDuration: 4 * time.Second, RenewInterval: 500 * time.Millisecond}
			cluster, err := bootstrap.CreateLocalCluster(t.Context(), t.TempDir(), 5, timing)
			requireNoError(t, err)
			acceptors := startAcceptors(t, cluster)
			startReplacements(t, cluster)
			activateCluster(t, cluster)
			holder, leases := openRecordedHolder(t, cluster, acceptors)
			requireNoError(t, holder.Close())
			if expiresBeforeChange {
				waitForFrozenVolumes(t, cluster, 0, leases...)
			}
			requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "map", "apply"), 0, "The change is complete")
			killAcceptors(acceptors...) // No process that has seen the terms remains.
			restartAcceptors(t, cluster, acceptors, 3, 4)
			waitForFrozenVolumes(t, cluster, 0, leases...)
			survivor := openServer(t, cluster, "survivor")
			for _, lease := range leases {
				acquireLease(t, survivor, lease.VolumeID())
			}
			waitForFrozenVolumes(t, cluster, 50)
		})
	}
}

func TestVolumesWithoutPrimaryAreReportedAfterRollingRestart(t *testing.T) {
	t.Parallel()
	cluster, acceptors := startCluster(t)
	holder, leases := openRecordedHolder(t, cluster, acceptors)
	requireNoError(t, holder.Close())
	waitForFrozenVolumes(t, cluster, 0, leases...)
	for _, indexes := range [][]int{{0, 1}, {2, 3}, {4}} {
		for _, index := range indexes {
			killAcceptors(acceptors[index])
		}
		restartAcceptors(t, cluster, acceptors, indexes...)
	}
	waitForFrozenVolumes(t, cluster, 0, leases...)
}

var liveLeasesPattern = regexp.MustCompile(`server_leases{server="\w+",state="(renewed|overdue)"}`)

// Three members are cut off in turn until their records expire. Each misses the handover of a different volume.
func TestSuccessivePartitionsLeaveNoExpirations(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, acceptors := startCluster(t)
		_, leases := openRecordedHolder(t, cluster, acceptors)
		successor := openServer(t, cluster, "successor")
		for index, member := range cluster.Map.Acceptors[:3] {
			port := member.Address.Port()
			setFirewall(t, "filter hook input", fmt.Sprintf("ip daddr %v udp dport %d-%d drop", member.Address.Addr(), port, port+2))
			requireNoError(t, leases[index].Release(t.Context()))
			acquireLease(t, successor, leases[index].VolumeID())
			testenv.WaitUntil(t, testTimeout, "the member's records have expired", func() bool {
				metrics := acceptors[index].waitForResponse(t, "/metrics", http.StatusOK, "volease_acceptor_cell_leases")
				return !liveLeasesPattern.MatchString(metrics)
			})
			setFirewall(t, "filter hook input")
			acceptors[index].waitForResponse(t, "/metrics", http.StatusOK, fmt.Sprintf(`{server="crashed",state="renewed"} %d`, len(leases)-index-1))
			acceptors[index].waitForResponse(t, "/metrics", http.StatusOK, fmt.Sprintf(`{server="successor",state="renewed"} %d`, index+1))
		}
		waitForFrozenVolumes(t, cluster, 50)
	})
}

func TestStopIsRefusedWhileHolderDoesNotReachMembers(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, acceptors := startCluster(t)
		startHolder(t, cluster, "server-1", "--listen", "127.0.0.9:0")
		for _, ruleFormat := range []string{"ip saddr 127.0.0.9 ip daddr %v meta l4proto udp drop", "ip saddr %v ip daddr 127.0.0.9 meta l4proto udp drop"} {
			var rules []string
			for _, member := range cluster.Map.Acceptors[3:] {
				rules = append(rules, fmt.Sprintf(ruleFormat, member.Address.Addr()))
			}
			setFirewall(t, "filter hook input", rules...)
			acceptors[0].waitForResponse(t, "/", http.StatusOK, "One more failure would lose the majority")
			const cause = "gets no renewals from server-1"
			requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "ok-to-stop", "acceptor-0"), 1, "not ok to stop", cause)
			requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "ok-to-stop", "acceptor-4"), 0)

			setFirewall(t, "filter hook input")
			requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "ok-to-stop", "acceptor-0", "--wait", "50s"), 0)
			acceptors[0].waitForResponse(t, "/", http.StatusOK, "Every acceptor is ready")
		}
	})
}

func TestStopIsRefusedDirectlyAfterPathFailure(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, _ := startCluster(t)
		startHolder(t, cluster, "server-1", "--listen", "127.0.0.9:0")
		for _, ruleFormat := range []string{"ip saddr 127.0.0.9 ip daddr %v udp dport %d drop", "ip daddr 127.0.0.9 ip saddr %v udp sport %d drop"} {
			setFirewall(t, "filter hook input")
			requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "ok-to-stop", "acceptor-0", "--wait", "50s"), 0)
			var rules []string
			for _, member := range cluster.Map.Acceptors[3:] {
				rules = append(rules, fmt.Sprintf(ruleFormat, member.Address.Addr(), member.Address.Port()))
			}
			setFirewall(t, "filter hook input", rules...)
			requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "ok-to-stop", "acceptor-0"), 1, "not ok to stop", "gets no renewals from server-1")
		}
	})
}
