//go:build long

package runbooks

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// remoteServer is the server that the tests of this file put into the remote subnet.
const remoteServer = "s3"

func isHeldRemotely(t term) bool { return t.server == remoteServer && t.isValid() }

func (l *agentLoad) waitUntilAllHeldRemotely(timeout time.Duration) {
	l.t.Helper()
	testenv.WaitUntil(l.t, timeout, remoteServer+" holds every volume", func() bool {
		return !slices.ContainsFunc(l.listTerms(), func(t term) bool { return !isHeldRemotely(t) })
	})
}

// Bugs 65 and 389. All acceptors are replaced while p0r2 is off. They return, p0r2 with its intact directory, beside an
// admin host from a backup and a server with the first map. None of those reaches a node with a later map.
func TestRetiredAcceptorsGrantNothingBehindPartition(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ backup, restore string }{
		"wiped":       {"true", "rm -r state"},
		"copied":      {"cp -a state backup", "rm -r state; cp -a backup state"},
		"overwritten": {"cp -a state backup", "cp -a backup/. state"},
		"linked":      {"cp -al state backup", "rm -r state; mv backup state"},
	} {
		t.Run(name, func(t *testing.T) {
			testenv.RunInNamespace(t, func() {
				f, network := deployInTwoSubnets(t, "p0r0 p0r1 p0r2 admin2 s3", 3, 3)
				l := f.startAgentLoad([]string{"s1", "s2"}, "p0/r0")
				l.waitUntilAllHeld(grantLimit)
				f.copyAdminHost("admin2")
				f.runOnHosts(test.backup, "p0r0", "p0r1")
				f.killAcceptors("p0r2")
				f.prepareChange("p0r3 p0r4 p0r5", "p0r0 p0r1 p0r2")
				f.finishChange("p0r0 p0r1")

				network.cutLink()
				f.runOnHosts(test.restore, "p0r0", "p0r1")
				f.startServices("p0r2", "p0r0", "p0r1", "admin2")
				f.requireFailureOn("admin2", "cluster", "start", "--timeout", "3s")
				f.requireFailureOn("admin2", "map", "apply", "--timeout", "3s")
				l.addServer(remoteServer)
				time.Sleep(restartWait + grantLimit)
				if slices.ContainsFunc(l.listTerms(), isHeldRemotely) {
					t.Fatal("the retired acceptors have granted a lease")
				}

				network.restoreLink()
				f.requireHealthy()
				l.waitUntilAllHeld(grantLimit)
			})
		})
	}
}

// Bug 368. An admin host from a backup adds the pod p1 again, with other acceptors, while the first ones are cut off.
func TestPodThatIsAddedTwiceGetsOneMemberSet(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		const firstMembers = "p1r0 p1r1 p1r2"
		f, network := deployInTwoSubnets(t, firstMembers+" s3", 3, 5)
		f.runScript("cp -a cluster backup")
		f.prepareChange(firstMembers, "")
		f.finishChange("")
		l := f.startAgentLoad([]string{remoteServer}, "p1/r0")
		l.waitUntilAllHeld(grantLimit)

		network.cutLink()
		f.controlService("disable", adminHost)
		f.runScript("rm -rf cluster hosts/admin; cp -a backup cluster")
		f.startService(adminHost)
		l.addServer("s1")
		f.prepareChange("p1r0.new p1r1.new p1r2.new", firstMembers)
		f.runVolease(1, "does not answer", "map", "apply", "--revert", "--timeout", "15s") // It waits for the first members.
		l.waitUntilAllHeldRemotely(handoverLimit)

		network.restoreLink()
		f.finishChange(firstMembers)
		l.waitUntilAllHeldRemotely(handoverLimit)
	})
}

func TestExcludedAcceptorKeepsRunningBehindPartition(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		f, network := deployInTwoSubnets(t, "p0r0 p0r1 admin2 s3", 5, 7)
		f.shortenReplaceAfter()
		f.copyAdminHost("admin2")
		f.startService("admin2")
		l := f.startAgentLoad([]string{remoteServer}, "p0/r0", "p0/r1", "p0/r2")
		l.waitUntilAllHeld(grantLimit)
		l.addServer("s1")

		l.allowsExpiry.Store(true)
		network.cutLink()
		f.waitUntilInNoCell(replaceAfter+repairLimit, "p0r0", "p0r1")
		l.waitUntilAllHeld(handoverLimit)
		l.allowsExpiry.Store(false)
		time.Sleep(restartWait)
		if slices.ContainsFunc(l.listTerms(), isHeldRemotely) {
			t.Fatal("the excluded acceptors support a lease")
		}

		network.restoreLink()
		testenv.WaitUntil(t, replaceAfter+repairLimit, "p0r0 and p0r1 are in cells again", func() bool {
			names := f.listCellMembers()
			return slices.Contains(names, "p0r0") && slices.Contains(names, "p0r1")
		})
		f.finishChange("")
		f.requireHealthy()
		l.waitUntilAllHeld(handoverLimit)
	})
}

func TestIsolatedPodGrantsAfterPowerLossWithoutController(t *testing.T) {
	testenv.RunInNamespace(t, func() {
		const pod = "p1r0 p1r1 p1r2 p1r3 p1r4"
		f, network := deployInTwoSubnets(t, pod+" s3", 5, 6, 5)
		f.controlService("disable", adminHost)
		l := f.startAgentLoad([]string{"s1", remoteServer}, "p1/r0")
		l.waitUntilAllHeld(grantLimit)
		l.allowsExpiry.Store(true)
		network.cutLink()
		l.waitUntilAllHeldRemotely(testTiming.LeaseDuration + grantLimit)

		f.processes[remoteServer].Kill()
		f.restartAcceptors(strings.Fields(pod)...)
		votingAt := time.Now().Add(restartWait)
		f.startService(remoteServer)
		time.Sleep(time.Until(votingAt)) // The terms from before the power loss have expired by then.
		l.waitUntilAllHeldRemotely(grantLimit)
	})
}
