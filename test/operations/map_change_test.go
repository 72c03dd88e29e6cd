package operations

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/bootstrap"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

// startReplacements writes a topology in which new acceptors replace the first three, and starts those.
func startReplacements(t *testing.T, cluster *bootstrap.Cluster) []placement.Acceptor {
	t.Helper()
	topology := placement.Topology{Timing: cluster.Map.Timing, Acceptors: slices.Clone(cluster.Map.Acceptors)}
	joining := topology.Acceptors[:3]
	for index := range joining {
		joining[index].Name, joining[index].Address = fmt.Sprint("joining-", index), testenv.FindFreeAddress(t)
	}
	document, err := topology.Encode()
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(cluster.GetPath(bootstrap.TopologyFile), document, 0o600))
	requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "cluster", "add-configs"), 0)
	for _, member := range joining {
		startDaemon(t, "acceptor", "--config", cluster.GetPath(bootstrap.FormatAcceptorFile(member.Name)))
	}
	return joining
}

// dropTraffic sets one rule for each of acceptors, whose IP address replaces the verb in ruleFormat.
func dropTraffic(t *testing.T, ruleFormat string, acceptors []placement.Acceptor) {
	t.Helper()
	var rules []string
	for _, member := range acceptors {
		rules = append(rules, fmt.Sprintf(ruleFormat, member.Address.Addr())+" drop")
	}
	setFirewall(t, "filter hook input", rules...)
}

func TestChangeWaitsForUDPPortsOfJoiningMembers(t *testing.T) {
	runInNamespace(t, func() {
		cluster, _ := startCluster(t)
		dropTraffic(t, "ip daddr %v meta l4proto udp", startReplacements(t, cluster))
		apply := startVolease(t, cluster, bootstrap.AdminFile, "map", "apply")
		apply.WaitForOutput("not on all its UDP ports", testTimeout)
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "map", "plan"), 0, "Map version 1:")
		setFirewall(t, "filter hook input")
		requireResult(t, apply, 0, "The change is complete")
	})
}

func TestChangeIsAbortedIfHolderDoesNotReachJoiningMembers(t *testing.T) {
	runChangeWithStrandedHolder(t, false)
}

func TestInterruptedChangeIsAbortedForStrandedHolder(t *testing.T) {
	runChangeWithStrandedHolder(t, true)
}

// runChangeWithStrandedHolder requires an abort that keeps the lease. The admin host reaches every acceptor.
func runChangeWithStrandedHolder(t *testing.T, isInterrupted bool) {
	t.Helper()
	runInNamespace(t, func() {
		cluster, err := bootstrap.CreateLocalCluster(t.Context(), t.TempDir(), 5, placement.Timing{RenewInterval: time.Second})
		requireNoError(t, err)
		defer cluster.Close()
		acceptors := startAcceptors(t, cluster)
		joining := startReplacements(t, cluster)
		activateCluster(t, cluster)
		settings, err := volease.LoadConfig(cluster.GetPath(bootstrap.ServerFile))
		requireNoError(t, err)
		settings.Name, settings.Listen = "server-1", "127.0.0.9:0"
		server, err := volease.Open(settings)
		requireNoError(t, err)
		defer server.Close()
		lease := acquireNewVolumes(t, server, 1)[0]
		testenv.WaitUntil(t, testTimeout, "the term has its full duration", func() bool { return lease.Deadline().Sub(server.Now()) > 9*time.Second })

		dropTraffic(t, "ip saddr %v ip daddr 127.0.0.9 meta l4proto udp", joining)
		apply := startVolease(t, cluster, bootstrap.AdminFile, "map", "apply")
		if isInterrupted {
			acceptors[0].WaitForOutput("map_version=2", testTimeout)
			apply.Signal(os.Interrupt)
		}
		requireResult(t, apply, 1, "the change is aborted", "server-1")
		deadline := lease.Deadline()
		testenv.WaitUntil(t, testTimeout, "the lease is renewed or ends", func() bool { return lease.Err() != nil || lease.Deadline() > deadline })
		requireNoError(t, lease.Err())
	})
}
