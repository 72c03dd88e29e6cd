package runbooks

import (
	"os"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// requireGrantAfterRestart requires P4 of acceptors that have just been started.
func (f *fleet) requireGrantAfterRestart() {
	f.t.Helper()
	f.requireGrantAfter(time.Now())
}

// recoverAndRequireGrant is requireGrantAfterRestart for a cluster that needs `cluster recover`. The command's time counts.
func (f *fleet) recoverAndRequireGrant(lost string) {
	f.t.Helper()
	startTime := time.Now()
	f.runScript(`systemctl stop volease-controller; volease cluster recover --lost "$lost"; systemctl start volease-controller`, "lost="+lost)
	f.requireGrantAfter(startTime)
}

func (f *fleet) requireGrantAfter(startTime time.Time) {
	f.t.Helper()
	f.acquireToken(f.createVolume(), 0)
	delay := time.Since(startTime)
	f.t.Logf("granted %v after the restart", delay)
	if limit := restartWait + grantLimit; delay > limit {
		f.t.Fatalf("the grant took %v, expected at most %v", delay, limit)
	}
}

func (f *fleet) wipeAcceptors(names ...string) {
	f.killAcceptors(names...)
	for _, name := range names {
		requireNoError(f.t, os.RemoveAll(f.getPath("hosts", name, "state")))
		f.startService(name)
	}
}

func TestWipedAcceptorsRecoverAfterKeyRotation(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	f.killAcceptors("p0r0")
	waitingCommands := []*testenv.Process{f.startVolease("status", "--wait", "2m"), f.startVolease("ok-to-stop", "--wait", "2m", "p0r3", "p0r4")}
	f.runBlock("Key rotation", 0)

	f.wipeAcceptors("p0r0", "p0r1")
	f.restartAcceptors("p0r2")
	f.requireGrantAfterRestart()
	f.wipeAcceptors("p0r0", "p0r1", "p0r2")
	f.recoverAndRequireGrant("")
	for _, command := range waitingCommands {
		if code := command.WaitForExit(commandTimeout); code != 0 {
			t.Errorf("a command that outlasted the rotation exited with code %d:\n%s", code, command.GetOutput())
		}
	}
	f.killAcceptors("p0r3", "p0r4")
	f.wipeAcceptors("p0r0")
	f.recoverAndRequireGrant("p0r3,p0r4")
}

func TestRecoveryAfterAllStateDirectoriesAreWiped(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	l := f.startLoad("p0/r0")
	lease := l.getLease(l.volumes[getVolumeCount()-1])
	f.wipeAcceptors("p0r0", "p0r1", "p0r2")
	f.requireFailureOn(adminHost, "cluster", "start", "--timeout", "2s")
	f.runVolease(1, "not-enrolled", "status", "--wait", "3s")
	f.runBlock(recoverySection, 0, "lost=")
	l.waitUntilAllHeld()
	if token := l.getLease(lease.VolumeID()).Token(); token <= lease.Token() {
		t.Errorf("token %d follows token %d", token, lease.Token())
	}
}

// The backup has only the files that the runbook lists, and predates a change.
func TestAdminHostIsRebuiltFromBackup(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{3})
	f.runScript("mkdir backup; cp -p cluster/{admin.yaml,keyring.yaml,signing.key,cluster.map.applied} backup")
	f.runVolease(0, "Version 3", "key", "deny", "s8")
	f.processes[adminHost].Kill()
	f.runScript("rm -r cluster; mv backup cluster")
	f.runBlock(backupSection, 0)
	f.wipeAcceptors("p0r0")
	f.requireHealthy()
	f.runVolease(0, "Version 5", "key", "deny", "s9")
	f.runVolease(0, `"denied_servers":["s8","s9"]`, "key", "denied", "--json")
}
