//go:build long

package runbooks

import (
	"context"
	_ "embed"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	migrationSection = "Upgrade from a map store"
	// movingVolumeCount is the number of volumes that each check transfers.
	movingVolumeCount = 30
)

// earlierDeployment is the runbook "First deployment" of the releases with a map store.
//
//go:embed testdata/earlier_deployment.txt
var earlierDeployment string

var upgradeServers = []string{"s1", "s2", "s3"}

// startRelease deploys two pods with the binary and the runbook of a release with a map store, and puts them under load.
func startRelease(t *testing.T, commit string, timing placement.Timing, variables ...string) *agentLoad {
	t.Helper()
	f := newFleet(t, testenv.BuildCommit(t, commit), []int{5, 5})
	f.topology.Timing, f.controllerArguments = timing, []string{"map", "push", "--follow"}
	f.saveTopology()
	f.runScript(earlierDeployment, append(variables, "servers=")...)
	if commit == testenv.WireFormat1Commit {
		delete(f.processes, adminHost) // That release has no such service.
	}
	f.copyMemberFiles(upgradeServers...)
	l := f.startAgentLoad(upgradeServers, "p0/r0", "p1/r0")
	l.waitUntilAllHeld(commandTimeout) // The release's speed is not under test.
	time.Sleep(timing.LeaseDuration)   // The terms reach their full duration.
	f.runBlock(migrationSection, 0)
	f.binary, f.controllerArguments = testenv.BuildBinary(t, "cmd/volease"), []string{"controller"}
	return l
}

func (f *fleet) installPackage() {
	f.t.Helper()
	f.runBlockForHosts("Upgrade", 0, f.joinAcceptorNames()+" s1 s2 s3 v1")
}

// testMigration runs the whole upgrade from commit with each map store. upgradeNodes restarts the nodes with this build.
func testMigration(t *testing.T, commit string, timing placement.Timing, upgradeNodes func(*agentLoad)) {
	t.Helper()
	testenv.BuildCommit(t, commit) // The parallel tests wait for it.
	t.Parallel()
	for _, store := range []string{"file", "etcd"} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			var l *agentLoad
			if store == "etcd" {
				etcd := testenv.StartEtcd(t)
				l = startRelease(t, commit, timing, "VOLEASE_ETCD_ENDPOINTS="+etcd.Endpoint)
				l.runScript("[ ! -e cluster/map.store ]")
				etcd.Kill()
			} else {
				l = startRelease(t, commit, timing)
			}
			keys := l.readFile("cluster", "keyring.yaml") + l.readFile("cluster", "signing.key")
			l.requireFailureOn(adminHost, "cluster", "start", "--timeout", "1s")
			l.runVolease(1, "cluster start", "key", "deny", "s1")
			upgradeNodes(l)
			l.runBlock(migrationSection, 2)
			l.runBlockForHosts(migrationSection, 3, "s1 s2 s3 v1")
			l.wipeAcceptors("p0r0")
			l.checkService()
			l.requireHealthy()
			if keys != l.readFile("cluster", "keyring.yaml")+l.readFile("cluster", "signing.key") {
				t.Error("the migration has changed a key")
			}
		})
	}
}

func TestRollingUpgradeFromMapStore(t *testing.T) {
	testMigration(t, testenv.MapStoreCommit, testTiming, func(l *agentLoad) {
		l.installPackage()
		for blockIndex := 1; blockIndex <= 3; blockIndex++ {
			l.runBlock("Upgrade", blockIndex, "servers=s1 s2 s3")
			l.checkService()
			if blockIndex == 1 {
				l.runVolease(1, "upgrade or stop s1, s2, s3 first", "cluster", "start", "--timeout", "1s")
				l.runVolease(1, "upgrade or stop s1, s2, s3 first", "cluster", "recover", "--timeout", "1s")
			}
		}
		for writeCount := 1; writeCount <= 3; writeCount++ {
			l.killAfterStateWrites(writeCount, "cluster", "start")
		}
	})
}

func TestUpgradeFromWireFormat1(t *testing.T) {
	// The runbook stops the holders 4.1 s before the restart wait ends, and P4 applies from then.
	const freezeLimit = 4100*time.Millisecond + grantLimit
	defaultTiming := placement.Timing{LeaseDuration: 10 * time.Second, RenewInterval: 3 * time.Second}
	testMigration(t, testenv.WireFormat1Commit, defaultTiming, func(l *agentLoad) {
		oldTerms := l.listTerms()
		l.installPackage()
		l.runBlock(migrationSection, 1, "servers=s1 s2 s3")
		l.waitUntilAllHeld(freezeLimit)
		var freezes []time.Duration
		for index, newTerm := range l.listTerms() {
			if newTerm.token <= oldTerms[index].token {
				l.t.Fatalf("volume %d has token %d after the upgrade, and had %d before", index, newTerm.token, oldTerms[index].token)
			}
			freezes = append(freezes, newTerm.freeze)
		}
		l.t.Logf("the volumes had no holder for %v to %v", slices.Min(freezes), slices.Max(freezes))
		if slices.Max(freezes) > freezeLimit {
			l.t.Errorf("the longest freeze exceeds %v", freezeLimit)
		}
	})
}

// The load fails the test if terms overlap or a token falls.
func TestMixedWireFormatsAreSafe(t *testing.T) {
	t.Parallel()
	const (
		minorities = "p0r0 p1r0 p0r1 p1r1"
		majorities = "p0r2 p1r2 p0r3 p1r3 p0r4 p1r4"
	)
	shuffled := strings.Fields(minorities + " " + majorities + " s1 s2 s3 v1")
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(shuffled), reflect.Swapper(shuffled))
	// Each step lists the hosts that are upgraded together.
	for name, steps := range map[string][]string{
		"acceptors first":           {minorities, majorities, "s1", "s2 s3 v1"},
		"servers first":             {"v1 s1", "s2 s3", minorities, majorities},
		"new standby, old minority": {"s1", majorities, "s2", minorities, "s3 v1"},
		"random order":              shuffled,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			t.Logf("steps: %q", steps)
			l := startRelease(t, testenv.WireFormat1Commit, testTiming)
			l.allowsExpiry.Store(true)
			for _, hosts := range steps {
				for host := range strings.FieldsSeq(hosts) {
					l.controlService("install", host)
					l.controlService("restart", host)
				}
				l.releaseRandomLeases(testTiming.LeaseDuration + time.Second) // This outlasts the restart wait.
			}
			l.waitUntilAllHeld(grantLimit)
			l.allowsExpiry.Store(false)
			l.checkService()
		})
	}
}

func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5, 5}, "servers=s1 s2 s3")
	l := f.startAgentLoad(upgradeServers, "p0/r0", "p1/r0")
	l.waitUntilAllHeld(grantLimit)
	f.installPackage()
	for blockIndex := 1; blockIndex <= 3; blockIndex++ {
		f.runBlock("Upgrade", blockIndex, "servers=s1 s2 s3")
		l.checkService()
	}
	l.checkTakeover("s1")
}

// releaseRandomLeases causes new grants for the given duration, wherever a server has a majority.
func (l *agentLoad) releaseRandomLeases(duration time.Duration) {
	l.t.Helper()
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(daemonInterval) {
		index := l.random.IntN(len(l.volumes))
		l.mutex.Lock()
		released := l.terms[index]
		l.terms[index].isStopped = true
		l.releasedLeaseIDs[released.leaseID] = true
		l.mutex.Unlock()
		_, err := l.agents[released.server].Release(l.t.Context(), &voleasev1.ReleaseRequest{LeaseIds: []uint64{released.leaseID}})
		requireNoError(l.t, err)
	}
}

// checkService requires that leases are kept, reported and handed over between all servers.
func (l *agentLoad) checkService() {
	l.t.Helper()
	l.waitUntilAllHeld(handoverLimit)
	terms := l.listTerms()
	time.Sleep(l.topology.Timing.LeaseDuration) // Every lease needs renewals by the current nodes.
	for host := range l.agents {
		l.checkLookup(host, terms)
		l.checkWatch(host, terms)
	}
	l.runVolease(0, fmt.Sprintf("{\"holder\": %q, \"token\": %d}\n", terms[0].server, terms[0].token), "lookup", l.volumes[0], "--json")
	l.runVolease(0, "", "status")
	for index := range movingVolumeCount {
		terms[index].server = upgradeServers[(slices.Index(upgradeServers, terms[index].server)+1+l.random.IntN(2))%len(upgradeServers)]
		l.transferLease(index, terms[index].server)
	}
	l.waitUntilAllHeld(handoverLimit)
	for index, actual := range l.listTerms() {
		if actual.server != terms[index].server {
			l.t.Errorf("%s holds volume %d, expected %s", actual.server, index, terms[index].server)
		}
	}
}

func (l *agentLoad) checkLookup(host string, terms []term) {
	l.t.Helper()
	response, err := l.agents[host].Lookup(l.t.Context(), &voleasev1.LookupRequest{VolumeIds: l.volumes})
	requireNoError(l.t, err)
	for index, holder := range response.Holders {
		if holder.Server != terms[index].server || holder.Token != terms[index].token {
			l.t.Fatalf("the lookup of volume %d on %s returned {%v}, expected %+v", index, host, holder, terms[index])
		}
	}
}

// checkWatch requires three correct reports per volume, because only later ones are relayed.
func (l *agentLoad) checkWatch(host string, terms []term) {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), 3*l.topology.Timing.RenewInterval+3*time.Second)
	defer cancel()
	stream, err := l.agents[host].Watch(ctx, &voleasev1.WatchRequest{VolumeIds: l.volumes})
	requireNoError(l.t, err)
	defer stream.Close()
	for counts := make([]int, len(terms)); slices.Min(counts) < 3; {
		if !stream.Receive() {
			l.t.Fatalf("the watch on %s ended with the report counts %v: %v", host, counts, stream.Err())
		}
		for _, observation := range stream.Msg().Observations {
			index := slices.Index(l.volumes, observation.VolumeId)
			if counts[index]++; observation.Server != terms[index].server || observation.Token != terms[index].token {
				l.t.Fatalf("the watch on %s reported {%v}, expected %+v", host, observation, terms[index])
			}
		}
	}
}

// checkTakeover kills a server's agent, and requires that the others win its leases within P4.
func (l *agentLoad) checkTakeover(server string) {
	l.t.Helper()
	isHeldByServer := func(t term) bool { return t.server == server }
	if !slices.ContainsFunc(l.listTerms(), isHeldByServer) {
		l.t.Fatalf("%s holds no lease", server)
	}
	l.processes[server].Kill()
	testenv.WaitUntil(l.t, testTiming.LeaseDuration+grantLimit, "the leases of "+server+" have moved", func() bool {
		return !slices.ContainsFunc(l.listTerms(), isHeldByServer)
	})
	l.startService(server)
}

func TestDevDirectoryOfReleaseStarts(t *testing.T) {
	release := testenv.BuildCommit(t, testenv.MapStoreCommit)
	t.Parallel()
	for _, fileSystem := range []string{"disk", "tmpfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			testenv.RunInNamespace(t, func() {
				f := newFleet(t, release, nil)
				if fileSystem == "tmpfs" {
					f.runScript("mkdir cluster; mount -t tmpfs tmpfs cluster")
					defer f.runScript("umount --lazy cluster")
				}
				for _, f.binary = range []string{release, testenv.BuildBinary(t, "cmd/volease")} {
					dev := f.startVolease("dev", "--dir", "cluster", "--lease-duration", "1s")
					dev.WaitForOutput("ready:", time.Minute)
					f.runScript(`[ -e id ] || volease volume create vol-1 >id; volease run "$(cat id)" --config cluster/server.yaml --name s1 -- true`)
					dev.Signal(os.Interrupt)
					dev.WaitForExit(commandTimeout)
				}
			})
		})
	}
}
