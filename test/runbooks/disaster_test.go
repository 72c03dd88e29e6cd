//go:build long

package runbooks

import (
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// The lost majority renews the leases of s3 behind a partition, and is destroyed just before the statement. The load
// fails the test if s1 wins before those leases have expired.
func TestRecoveryOutlastsHolderBehindPartition(t *testing.T) {
	t.Parallel()
	const lost = "p0r0 p0r1 p0r2"
	for name, rackCounts := range map[string][]int{"with spares and a majority of all": {5, 5}, "without either": {5}} {
		t.Run(name, func(t *testing.T) {
			testenv.RunInNamespace(t, func() {
				f, network := deployInTwoSubnets(t, lost+" s3", 5, rackCounts...)
				f.controlService("disable", adminHost)
				delete(f.processes, adminHost)
				l := f.startAgentLoad([]string{remoteServer}, "p0/r0")
				l.waitUntilAllHeld(grantLimit)
				l.addServer("s1")
				network.cutLink()
				network.runScript(adminHost, "ip route replace unreachable 10.0.2.0/24") // Timeouts would delay the recovery.
				f.runVolease(1, "", "cluster", "recover", "--timeout", "1s")
				l.waitUntilAllHeldRemotely(handoverLimit)

				l.allowsExpiry.Store(true)
				f.killAcceptors(strings.Fields(lost)...)
				arguments := []string{"cluster", "recover", "--lost", strings.ReplaceAll(lost, " ", ",")}
				for writeCount := 1; writeCount <= 3; writeCount++ {
					f.killAfterStateWrites(writeCount, arguments...)
				}
				if len(rackCounts) > 1 {
					f.runVolease(0, "The recovery is complete", arguments...)
				} else {
					f.runVolease(1, "5 cells have no majority", arguments...)
					f.prepareChange(joiningNames, lost)
					f.runBlock(recoverySection, 0, "lost=p0r0,p0r1,p0r2")
				}
				l.waitUntilAllHeld(restartWait + grantLimit)
			})
		})
	}
}

// Bug 501. A pod is retired after the migration, and returns behind a partition from backups of the previous release.
func TestBackupsFromBeforeMigrationGrantNothing(t *testing.T) {
	release := testenv.BuildCommit(t, testenv.MapStoreCommit)
	testenv.RunInNamespace(t, func() {
		pod := strings.Fields("p0r0 p0r1 p0r2")
		f, network := newFleet(t, release, nil), newTwoSubnets(t, "p0r0 p0r1 p0r2 s3")
		f.network, f.topology.CellSize, f.controllerArguments = network, 3, []string{"map", "push", "--follow"}
		f.addPods([]int{3, 4})
		f.runScript(earlierDeployment, "servers=")
		f.copyMemberFiles(upgradeServers...)
		f.runBlock(migrationSection, 0)
		f.runOnHosts("cp -a state backup", pod...)

		f.binary, f.controllerArguments = testenv.BuildBinary(t, "cmd/volease"), []string{"controller"}
		f.initialBinary = f.binary
		for _, acceptor := range f.topology.Acceptors {
			f.controlService("restart", acceptor.Name)
		}
		l := f.startAgentLoad([]string{"s1"}, "p0/r0")
		l.waitUntilAllHeld(restartWait + grantLimit)
		f.runVolease(0, "stored on 7 of 7", "cluster", "start")
		f.removeAcceptors(pod...)
		f.runVolease(0, "The change is complete", "map", "apply")

		f.killAcceptors(pod...)
		network.cutLink()
		f.runOnHosts("rm -r state; cp -r backup state", pod...)
		f.startServices(pod...)
		l.addServer(remoteServer)
		time.Sleep(restartWait + grantLimit)
		l.waitUntilAllHeld(handoverLimit)
	})
}
