package operations

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/bootstrap"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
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

func loadCells(t *testing.T, cluster *bootstrap.Cluster) []placement.Cell {
	t.Helper()
	client := control.Client{Keyring: cluster.Operator.Keyring, PublicKey: cluster.Operator.TrustedKeys}
	newest, err := client.FetchNewestMap(t.Context(), control.SignedMap{Map: cluster.Map}, nil)
	requireNoError(t, err)
	return newest.Map.Cells
}

func requireUnchangedCells(t *testing.T, cluster *bootstrap.Cluster) {
	t.Helper()
	if slices.ContainsFunc(loadCells(t, cluster), func(cell placement.Cell) bool { return cell.Epoch != 1 }) {
		t.Fatal("a cell has changed")
	}
}

func TestChangeWaitsForUDPPortsOfJoiningMembers(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, _ := startCluster(t)
		dropTraffic(t, "ip daddr %v meta l4proto udp", startReplacements(t, cluster))
		apply := startVolease(t, cluster, bootstrap.AdminFile, "map", "apply")
		apply.WaitForOutput("does not answer on UDP ports", testTimeout)
		requireUnchangedCells(t, cluster)
		setFirewall(t, "filter hook input")
		requireResult(t, apply, 0, "The change is complete")
	})
}

// startClusterWithReplacements returns a cluster of five acceptors, and the three that are to join it.
func startClusterWithReplacements(t *testing.T, timing placement.Timing) (*bootstrap.Cluster, []placement.Acceptor) {
	t.Helper()
	cluster, err := bootstrap.CreateLocalCluster(t.Context(), t.TempDir(), 5, timing)
	requireNoError(t, err)
	startAcceptors(t, cluster)
	joining := startReplacements(t, cluster)
	activateCluster(t, cluster)
	return cluster, joining
}

// The admin host reaches every acceptor. The holder gets no replies from the joining ones, and its terms are new.
func TestChangeWaitsIfHolderDoesNotReachJoiningMembers(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, joining := startClusterWithReplacements(t, placement.Timing{LeaseDuration: 3 * time.Second, RenewInterval: 500 * time.Millisecond})
		settings, err := volease.LoadConfig(cluster.GetPath(bootstrap.ServerFile))
		requireNoError(t, err)
		settings.Name, settings.Listen = "server-1", "127.0.0.9:0"
		server, err := volease.Open(settings)
		requireNoError(t, err)
		defer server.Close()
		dropTraffic(t, "ip saddr %v ip daddr 127.0.0.9 meta l4proto udp", joining)
		leases := acquireNewVolumes(t, server, 10)
		startApply := func(flags ...string) *testenv.Process {
			return startVolease(t, cluster, bootstrap.AdminFile, append([]string{"map", "apply"}, flags...)...)
		}

		requireResult(t, startApply("--timeout", "3s"), 1, "joining-")
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "status"), 0, "is in progress")
		deadline := leases[0].Deadline()
		testenv.WaitUntil(t, testTimeout, "a lease duration has passed since the kill", func() bool { return server.Now() > deadline })
		setFirewall(t, "filter hook input")
		requireResult(t, startApply(), 0, "The change is complete")
		for _, lease := range leases {
			requireNoError(t, lease.Err())
		}
	})
}

// The holder reaches every acceptor. The standby would lose its majority with the last wave.
func TestChangeWaitsIfStandbyDoesNotReachNewMajority(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		timing := placement.Timing{LeaseDuration: 3 * time.Second, RenewInterval: 500 * time.Millisecond}
		cluster, joining := startClusterWithReplacements(t, timing)
		dropTraffic(t, "ip saddr %v ip daddr 127.0.0.9 meta l4proto udp", joining)
		volume := startHolder(t, cluster, "server-1")
		startVolease(t, cluster, bootstrap.ServerFile, "run", volume, "--name", "server-2", "--listen", "127.0.0.9:0", "--", "true")
		apply := startVolease(t, cluster, bootstrap.AdminFile, "map", "apply")
		apply.WaitForOutput("because a standby does not reach a majority of the new members", testTimeout)
		id, err := volease.ParseVolumeID(volume)
		requireNoError(t, err)
		located, err := cluster.Map.Locate(id)
		requireNoError(t, err)
		loadCell := func() *placement.Cell { return &loadCells(t, cluster)[located.Cell] }
		testenv.WaitUntil(t, testTimeout, "the last wave is aborted", func() bool { return !loadCell().IsJoint() })
		for start := time.Now(); time.Since(start) < 2*timing.LeaseDuration; time.Sleep(timing.RenewInterval) {
			if cell := loadCell(); !slices.ContainsFunc(joining, func(member placement.Acceptor) bool {
				return !slices.Contains(cell.Members, placement.ComputeMemberID(member.Name, member.Address))
			}) {
				t.Fatalf("the last wave has finished:\n%s", apply.GetOutput())
			}
		}
		setFirewall(t, "filter hook input")
		requireResult(t, apply, 0, "The change is complete", "aborted the change")
	})
}

// The client reaches only the three members that are to leave, and is unknown to the censuses.
func TestChangeWaitsIfLookupClientWouldLoseMajority(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, _ := startClusterWithReplacements(t, placement.Timing{LeaseDuration: 3 * time.Second, RenewInterval: 500 * time.Millisecond})
		dropTraffic(t, "ip saddr %v ip daddr 127.0.0.9 meta l4proto udp", cluster.Map.Acceptors[3:])
		settings, err := volease.LoadConfig(cluster.GetPath(bootstrap.LookupFile))
		requireNoError(t, err)
		settings.Name, settings.Listen = "vm-host", "127.0.0.9:0"
		client, err := volease.Open(settings)
		requireNoError(t, err)
		defer client.Close()
		id, err := client.GenerateVolumeID("volume", []string{"a/p0/r0"})
		requireNoError(t, err)
		volume, err := cluster.Map.Locate(id)
		requireNoError(t, err)
		testenv.WaitUntil(t, testTimeout, "status names the client for two members", func() bool {
			_, _ = client.Lookup(t.Context(), id) // It makes the client use the cell.
			return strings.Count(requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "status"), 0), "vm-host (UDP") >= 2
		})
		apply := startVolease(t, cluster, bootstrap.AdminFile, "map", "apply")
		apply.WaitForOutput("is not reached by every holder and lookup client", testTimeout)
		if epoch := loadCells(t, cluster)[volume.Cell].Epoch; epoch != 1 {
			t.Fatalf("the cell has epoch %d, expected 1", epoch)
		}
		setFirewall(t, "filter hook input")
		requireResult(t, apply, 0, "The change is complete")
	})
}

// The surviving process has the name of the crashed one, and holds no lease.
func TestCrashDoesNotAbortChangeOfMostMembers(t *testing.T) {
	t.Parallel()
	cluster, _ := startClusterWithReplacements(t, placement.Timing{LeaseDuration: 4 * time.Second, RenewInterval: 500 * time.Millisecond})
	crashed := openServer(t, cluster, "server-1")
	acquireNewVolumes(t, crashed, 10)
	other := acquireNewVolumes(t, openServer(t, cluster, "server-2"), 1)[0]
	standby := openServer(t, cluster, "server-1")
	go func() { _, _ = standby.Acquire(t.Context(), other.VolumeID()) }()
	requireNoError(t, crashed.Close())
	requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "map", "apply"), 0, "The change is complete")
	requireNoError(t, other.Err())
}

// No acceptor passes the probe on all its ports.
func TestChangeWaitsForUDPPortsWithoutReachableOldMember(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, joining := startClusterWithReplacements(t, placement.Timing{LeaseDuration: 2 * time.Second})
		for _, openPortCount := range []uint16{1, 0} {
			var rules []string
			for _, member := range slices.Concat(cluster.Map.Acceptors, joining) {
				port := member.Address.Port()
				rules = append(rules, fmt.Sprintf("ip daddr %v udp dport %d-%d drop", member.Address.Addr(), port+openPortCount, port+2))
			}
			setFirewall(t, "filter hook input", rules...)
			apply := startVolease(t, cluster, bootstrap.AdminFile, "map", "apply")
			apply.WaitForOutput("does not answer on UDP ports", testTimeout)
			apply.Kill()
			requireUnchangedCells(t, cluster)
		}
	})
}

// The holder reaches no joining member, so the cells stay joint, and their new sets depend on the old members.
func TestStopOfNewMajorityIsRefused(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		cluster, joining := startClusterWithReplacements(t, placement.Timing{LeaseDuration: 4 * time.Second})
		dropTraffic(t, "ip saddr %v ip daddr 127.0.0.9 meta l4proto udp", joining)
		startHolder(t, cluster, "server-1", "--listen", "127.0.0.9:0")
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "map", "apply", "--timeout", "1s"), 1, "joining-")
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "ok-to-stop", "acceptor-3", "acceptor-4"), 1, "not ok to stop", "joining-")
		setFirewall(t, "filter hook input")
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "ok-to-stop", "--wait", "30s", "acceptor-3", "acceptor-4"), 0)
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "ok-to-stop", "acceptor-3", "acceptor-4", "joining-0", "joining-1", "joining-2"), 1, "not ok to stop")
	})
}

// The admin host reaches every port. The server reaches only the first port of the joining members.
func TestChangeKeepsLookupsOfServerWithBlockedPorts(t *testing.T) {
	testenv.RunInNamespace(t, func() { requireNoError(t, checkLookupAfterChangeWithBlockedPorts(t, "127.0.0.9:0")) })
}

// checkLookupAfterChangeWithBlockedPorts returns an error if a lookup from 127.0.0.9 fails after a change to members
// whose second and third UDP port are blocked for that address.
func checkLookupAfterChangeWithBlockedPorts(t *testing.T, holderAddress string) error {
	t.Helper()
	cluster, err := bootstrap.CreateLocalCluster(t.Context(), t.TempDir(), 3, placement.Timing{LeaseDuration: 4 * time.Second})
	requireNoError(t, err)
	retired := startAcceptors(t, cluster)
	var rules []string
	for _, member := range startReplacements(t, cluster) {
		rules = append(rules, fmt.Sprintf("ip saddr 127.0.0.9 ip daddr %v udp dport %d-%d drop", member.Address.Addr(), member.Address.Port()+1, member.Address.Port()+2))
	}
	setFirewall(t, "filter hook input", rules...)
	activateCluster(t, cluster)
	volume := startHolder(t, cluster, "server-1", "--listen", holderAddress)
	t.Setenv("VOLEASE_LISTEN", "127.0.0.9:0")
	requireResult(t, startVolease(t, cluster, bootstrap.ServerFile, "lookup", volume), 0, "server-1")
	applyCode := startVolease(t, cluster, bootstrap.AdminFile, "map", "apply", "--timeout", "5s").WaitForExit(testTimeout)
	if applyCode == 0 {
		requireResult(t, startVolease(t, cluster, bootstrap.AdminFile, "map", "export", cluster.GetPath(bootstrap.MapFile)), 0)
		for _, acceptor := range retired {
			acceptor.Kill()
		}
	}
	if code := startVolease(t, cluster, bootstrap.ServerFile, "lookup", volume).WaitForExit(testTimeout); code != 0 {
		return fmt.Errorf("lookup exited with %d, expected 0; map apply exited with %d", code, applyCode)
	}
	return nil
}
