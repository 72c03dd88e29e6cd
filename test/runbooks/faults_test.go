//go:build long

package runbooks

import (
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// A stopped process is as silent as a rack that is cut off, and it returns with its old map.
func TestRackChangesWhileAnotherRackIsSilent(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5, 5, 5})
	l := f.startLoad("p0/r0", "p1/r0", "p2/r0")
	for _, change := range []struct{ dead, silent, added, retired string }{
		{dead: "p0r0", silent: "p0r1 p0r2 p0r3 p0r4", added: "p0r5"},
		{silent: "p1r0 p1r1 p1r2 p1r3 p1r4", added: "p1r5"},
		{silent: "p2r1", retired: "p2r0 p2r1 p2r2 p2r3 p2r4"},
	} {
		f.killAcceptors(strings.Fields(change.dead)...)
		f.prepareChange(change.added, change.dead+" "+change.retired)
		silent := f.processes[f.selectMemberOfChangedCell(strings.Fields(change.silent))]
		silent.Signal(syscall.SIGSTOP)
		apply := f.startVolease("map", "apply")
		apply.WaitForOutput("The change is complete", commandTimeout)
		silent.Signal(syscall.SIGCONT)
		l.requireNoLeaseLost()
		f.finishChange(change.retired)
		f.runVolease(0, ": ok", "status", "--wait", "1m")
	}
	l.requireNoLeaseLost()
}

// selectMemberOfChangedCell returns a candidate that is a member of a cell that the plan changes,
// and joins no cell. A change does not start while a joining member is silent (C2).
func (f *fleet) selectMemberOfChangedCell(candidates []string) string {
	f.t.Helper()
	var plan struct {
		Cells []struct {
			Cell    placement.CellID `json:"cell"`
			Joining []string         `json:"joining"`
		} `json:"cells"`
	}
	command := f.newCommand(f.binary, "map", "plan", "--json")
	command.Stderr = io.Discard
	requireNoError(f.t, json.Unmarshal([]byte(testenv.RunCommand(f.t, commandTimeout, command)), &plan))
	current := f.loadMap()
	var members, joining []string
	for _, cell := range plan.Cells {
		joining = append(joining, cell.Joining...)
		if int(cell.Cell) >= len(current.Cells) {
			continue // A new cell has no members yet.
		}
		for _, id := range current.Cells[cell.Cell].Members {
			acceptor, _ := current.FindAcceptor(id)
			members = append(members, acceptor.Name)
		}
	}
	index := slices.IndexFunc(candidates, func(name string) bool { return slices.Contains(members, name) && !slices.Contains(joining, name) })
	if index < 0 {
		f.t.Fatalf("none of %q is a member of a changed cell and joins no cell; members: %q, joining: %q", candidates, members, joining)
	}
	return candidates[index]
}

func TestTwoOperators(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	l := f.startLoad("p0/r0")
	f.copyAdminHost("admin2")
	f.prepareChange(joiningNames, leavingNames)

	apply := f.startVolease("map", "apply")
	f.waitForJointCell()
	apply.Signal(syscall.SIGSTOP)
	f.runVolease(0, "The change is complete", "map", "apply", "--config", "hosts/admin2/admin.yaml", "--revert")
	apply.Signal(syscall.SIGCONT)
	if code := apply.WaitForExit(commandTimeout); code != 1 || !strings.Contains(apply.GetOutput(), "a different topology") {
		t.Fatalf("the superseded command exited with code %d:\n%s", code, apply.GetOutput())
	}

	for _, rival := range []*testenv.Process{f.startVolease("map", "apply", "--revert"), f.startVoleaseOn("admin2", "map", "apply", f.getPath("topology.yaml"))} {
		if code := rival.WaitForExit(commandTimeout); code != 0 {
			t.Fatalf("one of two commands with equal topologies exited with code %d", code)
		}
	}
	f.finishChange(leavingNames)
	f.requireHealthy()
	l.requireNoLeaseLost()
}

func TestMistypedAddressesAndDuplicateProcess(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	l := f.startLoad("p0/r0")
	f.runScript("cp topology.yaml previous.yaml")
	f.addAcceptors("p0r5", "p0r6", "p0r7") // nothing listens at their addresses
	f.removeAcceptors("p0r0", "p0r1", "p0r2")
	f.runVolease(1, "p0r5 does not answer, p0r6 does not answer, p0r7 does not answer", "map", "apply", "--timeout", "1s")
	f.runVolease(0, "is stored on 5 of 5", "map", "apply", "previous.yaml")

	duplicate := []string{"acceptor", "--config", "hosts/p0r0/acceptor.yaml", "--state-directory"}
	f.runVolease(1, "another acceptor process", append(duplicate, "hosts/p0r0/state")...)
	f.runVolease(1, "address already in use", append(duplicate, t.TempDir())...)
	f.startVolease(append(duplicate, t.TempDir(), "--listen", testenv.FindFreeAddress(t).String())...).WaitForOutput("casting no vote", commandTimeout)
	l.requireNoLeaseLost()
}

// ABCDE becomes ABCFG while E is off. A is then wiped, D is restored, and a server with the first
// map meets only A, D and E.
func TestWipedAndRestoredStateDirectories(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	l := f.startLoad("p0/r0")
	f.controlService("disable", adminHost)
	f.runOnHosts("cp -a state backup", "p0r3")
	f.copyMemberFiles("s3")
	f.killAcceptors("p0r4")
	f.prepareChange("p0r5 p0r6", "p0r3 p0r4")
	f.runVolease(0, "The change is complete", "map", "apply")
	l.requireNoLeaseLost()

	f.killAcceptors("p0r0", "p0r1", "p0r2", "p0r3", "p0r5", "p0r6")
	f.runOnHosts("rm -r state", "p0r0")
	f.runOnHosts("cp -a backup/. state", "p0r3")
	f.startServices("p0r0", "p0r3", "p0r4")
	stale := f.openClient("s3", "server.yaml", "p0/r0", nil)
	for end := time.Now().Add(3 * testTiming.LeaseDuration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if _, err := stale.TryAcquire(t.Context(), l.volumes[0]); !errors.Is(err, volease.ErrUnavailable) {
			t.Fatalf("TryAcquire with the old members returned %v, expected ErrUnavailable", err)
		}
	}
	f.runVolease(1, "not-enrolled", "status")

	// With three of the five current members wiped, a controller does not help.
	f.runOnHosts("rm -r state", "p0r1", "p0r2")
	f.startServices("p0r1", "p0r2", "p0r5", "p0r6", adminHost)
	f.runVolease(1, ": unavailable", "status", "--wait", "6s")
	f.runBlock(recoverySection, 0, "lost=")
	l.waitUntilAllHeld()
}

func TestRollingRestartAndKeyRotation(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5, 5})
	l := f.startLoad("p0/r0", "p1/r0")
	f.runBlock("Upgrade", 1)
	l.requireNoLeaseLost()
	if output := f.runBlock("Key rotation", 0); strings.Count(output, " 2* ") != len(f.topology.Acceptors) {
		t.Fatalf("not every acceptor has only key 2:\n%s", output)
	}
	l.requireNoLeaseLost()
}

func TestTwoDeadRacksThenLostMajority(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	l := f.startLoad("p0/r0")
	f.killAcceptors("p0r0", "p0r1")
	f.prepareChange("p0r5 p0r1.new", "p0r0 p0r1")
	f.finishChange("")
	l.requireNoLeaseLost()

	f.killAcceptors("p0r2", "p0r3", "p0r4")
	frozen := l.volumes[getVolumeCount()-1]
	<-l.getLease(frozen).Done()
	f.runVolease(1, ": unavailable", "status")
	if code, output := f.tryBlock("Frozen volume", 0, "volume="+frozen.String()); code != 3 || !strings.Contains(output, "no voting majority") {
		t.Fatalf("explain exited with code %d:\n%s", code, output)
	}
	f.prepareChange("p0r7 p0r8 p0r9", "p0r2 p0r3 p0r4")
	f.runVolease(1, "cluster recover", "map", "apply", "--timeout", "1s")
	f.runVolease(2, "p0r5 answers", "cluster", "recover", "--lost", "p0r2,p0r3,p0r4,p0r5")
	f.runBlock(recoverySection, 0, "lost=p0r2,p0r3,p0/r4")
	l.waitUntilAllHeld()
	// No acceptor of the admin host's seeds is left.
	f.runBlock("Frozen volume", 0, "volume="+frozen.String())
}
