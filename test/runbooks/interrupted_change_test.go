//go:build long

package runbooks

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	joiningNames = "p0r5 p0r6 p0r7"
	leavingNames = "p0r0 p0r1 p0r2"
)

// killAfterStateWrites starts volease, and kills it once the acceptor p0r4 has replaced its state file writeCount
// times, or has not done so for a whole wave. Each promise, accepted proposal and adopted map is one such write.
func (f *fleet) killAfterStateWrites(writeCount int, arguments ...string) {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	requireNoError(f.t, err)
	events := os.NewFile(uintptr(descriptor), "inotify")
	defer events.Close()
	_, err = unix.InotifyAddWatch(descriptor, f.getPath("hosts", "p0r4", "state"), unix.IN_MOVED_TO)
	requireNoError(f.t, err)
	defer f.startVolease(arguments...).Kill()
	for ; writeCount > 0 && err == nil; writeCount-- {
		requireNoError(f.t, events.SetReadDeadline(time.Now().Add(restartWait+grantLimit)))
		_, err = events.Read(make([]byte, unix.SizeofInotifyEvent+unix.NAME_MAX+1))
	}
}

func TestCommandOrControllerIsKilledAtEveryStep(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{{"map", "apply"}, {"controller"}} {
		t.Run(arguments[0], func(t *testing.T) {
			t.Parallel()
			f := deployFleet(t, []int{5})
			f.controlService("disable", adminHost)
			l := f.startLoad("p0/r0")
			f.prepareChange(joiningNames, leavingNames)
			for f.loadMap().Version == 2 {
				f.killAfterStateWrites(3, "map", "apply")
			}
			killCount := 0
			testenv.WaitUntil(t, commandTimeout, "the map matches the topology", func() bool {
				f.killAfterStateWrites(1+killCount%3, arguments...)
				killCount++
				_, plan := f.tryScript("volease map plan")
				return strings.Contains(plan, "needs no further change")
			})
			t.Logf("%d kills until version %d", killCount, f.loadMap().Version)
			f.finishChange(leavingNames)
			f.requireHealthy()
			l.requireNoLeaseLost()
		})
	}
}

func TestStartAndRecoveryAreKilledAtEveryStep(t *testing.T) {
	t.Parallel()
	f := newFleet(t, testenv.BuildBinary(t, "cmd/volease"), []int{5})
	installation, _, _ := strings.Cut(loadBlock(t, deploymentSection, 0), "volease cluster start")
	f.runScript(installation)
	f.runVolease(1, "no-map", "status", "--wait", "2s")
	for writeCount := 1; writeCount <= 3; writeCount++ {
		f.killAfterStateWrites(writeCount, "cluster", "start")
	}
	f.runVolease(0, "stored on 5 of 5", "cluster", "start")
	l := f.startLoad("p0/r0")

	f.wipeAcceptors("p0r0", "p0r1", "p0r2")
	for writeCount := 1; writeCount <= 3; writeCount++ {
		f.killAfterStateWrites(writeCount, "cluster", "recover")
	}
	f.runVolease(0, "", "cluster", "recover")
	f.runVolease(0, "", "status", "--wait", "1m")
	l.waitUntilAllHeld()
}

// interruptChange leaves the first wave of the change unfinished. No controller may run.
func (f *fleet) interruptChange() {
	defer f.startVolease("map", "apply").Kill()
	f.waitForJointCell()
}

// Bugs 430 and 439. Exit code 0 means that the map matches the given topology, whichever change came before, so
// stopping the acceptors outside that topology costs no lease.
func TestInterruptedChangeIsUndoneOrRepeated(t *testing.T) {
	t.Parallel()
	t.Run("undo a replacement with a new pod", func(t *testing.T) {
		t.Parallel()
		const added = joiningNames + " p1r0 p1r1 p1r2"
		f := deployFleet(t, []int{5})
		f.controlService("disable", adminHost)
		l := f.startLoad("p0/r0")
		previous := slices.Clone(f.topology.Acceptors)
		f.prepareChange(added, leavingNames)
		f.killAcceptors("p1r0")
		f.runVolease(1, "p1r0", "map", "apply", "--timeout", "5s")
		f.topology.Acceptors = previous
		f.saveTopology()
		f.finishChange(strings.Replace(added, "p1r0", "", 1))
		l.requireNoLeaseLost()
	})
	t.Run("repeat an undone retirement", func(t *testing.T) {
		t.Parallel()
		f := deployFleet(t, []int{3, 3})
		f.controlService("disable", adminHost)
		l := f.startLoad("p0/r0", "p1/r0")
		f.runScript("cp topology.yaml previous.yaml")
		f.removeAcceptors(strings.Fields(leavingNames)...)
		f.interruptChange()
		f.runVolease(0, "stored on 6 of 6", "map", "apply", "previous.yaml")
		f.runVolease(1, "not ok to stop", "ok-to-stop", "p0")
		f.runVolease(0, "The change is complete", "map", "apply")
		f.killAcceptors(strings.Fields(leavingNames)...)
		l.requireNoLeaseLost()
	})
}

func TestJoiningMembersCrashDuringChange(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	f.controlService("disable", adminHost)
	l := f.startLoad("p0/r0")
	f.prepareChange(joiningNames, leavingNames)
	f.interruptChange()
	f.killAcceptors(strings.Fields(joiningNames)...)
	f.requireFailureOn(adminHost, "map", "apply", "--timeout", "1s")
	l.requireNoLeaseLost()
	f.startServices(strings.Fields(joiningNames)...)
	f.finishChange(leavingNames)
	l.requireNoLeaseLost()
}

// The old members keep their majority, and the new ones lose theirs.
func TestLostMajorityAmongJoiningMembers(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	f.controlService("disable", adminHost)
	l := f.startLoad("p0/r0")
	f.prepareChange("p0r5", "p0r0")
	f.interruptChange()
	f.killAcceptors("p0r3", "p0r4", "p0r5")
	f.startService(adminHost)
	<-l.getLease(l.volumes[getVolumeCount()-1]).Done()
	f.prepareChange("p0r6 p0r7 p0r8", "p0r3 p0r4 p0r5")
	f.runBlock(recoverySection, 0, "lost=p0/r5,p0r3,p0r4")
	l.waitUntilAllHeld()
}

func TestAcceptorWithNewAddressIsNotListedByName(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	oldAddress := f.topology.Acceptors[0].Address.String()
	f.removeAcceptors("p0r0")
	f.addAcceptors("p0r0")
	requireNoError(t, os.Remove(f.getPath("cluster", "p0r0.acceptor.yaml")))
	f.runVolease(0, "", "cluster", "add-configs")
	f.startVolease("acceptor", "--config", "cluster/p0r0.acceptor.yaml")
	f.runVolease(0, "Stop after applying: "+oldAddress+"\n", "map", "plan")
	f.runVolease(0, "No longer in the map: "+oldAddress, "map", "apply")
}

// The joining acceptors get the keyring of an admin host that has missed a rotation.
func TestJoiningMembersNeedTheKeyInUse(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	outdated := f.readFile("cluster", "keyring.yaml")
	f.runVolease(0, "", "key", "add")
	f.runVolease(0, "", "key", "use", "2")
	for _, acceptor := range f.topology.Acceptors {
		f.writeFile(f.readFile("cluster", "keyring.yaml"), "hosts", acceptor.Name, "keyring.yaml")
		f.controlService("restart", acceptor.Name)
	}
	f.runVolease(0, ": ok", "status", "--wait", "1m")
	f.writeFile(outdated, "cluster", "keyring.yaml")
	f.prepareChange("p0r3", "p0r0")
	f.runVolease(1, "lacks a key that current members send with", "map", "apply", "--timeout", "2s")
	if slices.Contains(f.listCellMembers(), "p0r3") {
		t.Error("p0r3 has joined a cell")
	}
}
