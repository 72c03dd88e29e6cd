//go:build long

package runbooks

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	replaceAfter = 2 * time.Second
	// repairLimit bounds the time from --replace-after until a destroyed acceptor is in no cell.
	repairLimit = time.Minute
)

// shortenReplaceAfter gives replaceAfter to the running controller and to later ones.
func (f *fleet) shortenReplaceAfter() {
	f.controllerArguments = append(f.controllerArguments, "--replace-after", replaceAfter.String())
	f.controlService("restart", adminHost)
}

// loadMap returns the newest map that the controller or a command on adminHost has seen.
func (f *fleet) loadMap() *placement.Map {
	f.t.Helper()
	key, err := placement.ParsePublicKey(f.loadPublicKey())
	requireNoError(f.t, err)
	m, err := placement.LoadMap(f.getPath("cluster", "cluster.map"), key)
	requireNoError(f.t, err)
	return m
}

// listCellMembers returns the names of the acceptors that are in a cell, or are joining one.
func (f *fleet) listCellMembers() (names []string) {
	m := f.loadMap()
	for _, acceptor := range m.Acceptors {
		if slices.ContainsFunc(m.Cells, func(cell placement.Cell) bool { return cell.HasMember(acceptor.ID) }) {
			names = append(names, acceptor.Name)
		}
	}
	return names
}

func (f *fleet) waitUntilInNoCell(timeout time.Duration, names ...string) {
	f.t.Helper()
	startTime := time.Now()
	testenv.WaitUntil(f.t, timeout, strings.Join(names, " and ")+" left every cell", func() bool {
		return !slices.ContainsFunc(f.listCellMembers(), func(name string) bool { return slices.Contains(names, name) })
	})
	f.t.Logf("%q left every cell after %v", names, time.Since(startTime))
}

func (f *fleet) waitForJointCell() {
	f.t.Helper()
	testenv.WaitUntil(f.t, commandTimeout, "a cell is joint", func() bool {
		return slices.ContainsFunc(f.loadMap().Cells, func(cell placement.Cell) bool { return cell.IsJoint() })
	})
}

func TestControllerReplacesDestroyedAcceptorDuringFailover(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{6})
	f.shortenReplaceAfter()
	l := f.startAgentLoad([]string{"s1"}, "p0/r0", "p0/r1", "p0/r2")
	l.waitUntilAllHeld(grantLimit)
	l.addServer("s2")
	f.killAcceptors("p0r3")
	deadline := time.Now().Add(replaceAfter + repairLimit)
	f.waitForJointCell()
	l.checkTakeover("s1")
	f.waitUntilInNoCell(time.Until(deadline), "p0r3")
	f.runVolease(0, `"excluded":["p0r3"]`, "status", "--wait", "1m", "--json")

	// Every cell has five running members again, so it survives the loss of two more.
	f.killAcceptors("p0r4", "p0r5")
	time.Sleep(testTiming.LeaseDuration)
	l.waitUntilAllHeld(handoverLimit)
}

// No original directory is left at the end.
func TestWipedAndRestoredAcceptorsVoteAfterRestartWait(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	l := f.startLoad("p0/r0")
	f.runOnHosts("cp -a state backup", "p0r0", "p0r2", "p0r3", "p0r4")
	for _, round := range []struct{ hosts, script string }{
		{"p0r0 p0r1", "rm -r state"}, {"p0r2 p0r3", "cp -a backup/. state"}, {"p0r4 p0r0", "rm -r state; cp -a backup state"},
	} {
		hosts, version := strings.Fields(round.hosts), f.loadMap().Version
		f.killAcceptors(hosts...)
		f.runOnHosts(round.script, hosts...)
		f.startServices(hosts...)
		testenv.WaitUntil(t, restartWait+grantLimit, round.hosts+" vote", func() bool {
			_, output := f.tryScript("volease explain --json " + l.volumes[getVolumeCount()-1].String())
			return strings.Count(output, `"can_vote":true`) == 5
		})
		if f.loadMap().Version == version {
			t.Fatalf("%s vote after %q without an enrolment", round.hosts, round.script)
		}
		f.requireHealthy()
	}
	l.requireNoLeaseLost()
}

func TestOutageOfPodReplacesNothing(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5, 5, 5})
	f.shortenReplaceAfter()
	l := f.startLoad("p0/r0")
	pod := strings.Fields("p1r0 p1r1 p1r2 p1r3 p1r4")
	f.killAcceptors(pod...)
	time.Sleep(5 * replaceAfter)
	f.startServices(pod...)
	f.requireHealthy()
	l.requireNoLeaseLost()
	f.runVolease(0, "map version 2: ok", "status")
}

// admin2 is paused in the first wave, and resumes after the last. admin3 then starts from a backup of the first map.
func TestPausedAndRestoredControllers(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{6})
	f.shortenReplaceAfter()
	l := f.startLoad("p0/r0", "p0/r3")
	f.copyAdminHost("admin2")
	f.copyAdminHost("admin3")
	f.startService("admin2")
	f.prepareChange("p0r6 p0r7", "p0r0 p0r1")
	f.startVolease("map", "apply")
	f.waitForJointCell()
	f.processes["admin2"].Pause()
	f.finishChange("p0r0 p0r1")

	f.killAcceptors("p0r2")
	f.wipeAcceptors("p0r3")
	f.processes["admin2"].Signal(syscall.SIGCONT)
	f.startService("admin3")
	f.waitForJointCell()
	f.processes[adminHost].Kill()
	f.runVolease(0, `"excluded":["p0r2"]`, "status", "--wait", repairLimit.String(), "--json")
	l.requireNoLeaseLost()
	testenv.WaitUntil(t, commandTimeout, "both controllers have one map", func() bool {
		return f.readFile("hosts", "admin2", "cluster.map") == f.readFile("hosts", "admin3", "cluster.map")
	})
}

func TestAddAndRetirePod(t *testing.T) {
	t.Parallel()
	const retired = "p0r0 p0r1 p0r2 p0r3 p0r4"
	f := deployFleet(t, []int{5, 5})
	l := f.startLoad("p0/r0", "p1/r0")
	f.prepareChange("p2r0 p2r1 p2r2 p2r3 p2r4", "")
	f.finishChange("")
	id, err := l.reader.GenerateVolumeID("new", []string{"p2/r0", "p2/r1"})
	requireNoError(t, err)
	token := f.acquireToken(id, 0)
	f.prepareChange("", retired)
	f.finishChange(retired)
	f.requireTokenAbove(token, id, 0)
	l.requireNoLeaseLost()
}
