//go:build long

package runbooks

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const (
	joiningNames = "p0r5 p0r6 p0r7"
	leavingNames = "p0r0 p0r1 p0r2"
)

func (f *fleet) signalAcceptors(signal os.Signal, names string) {
	for name := range strings.FieldsSeq(names) {
		f.processes[name].Signal(signal)
	}
}

// A silent old member makes every pass take a timeout, so that the signal arrives within the step.
func TestCommandInterruptedAtEachStepAndResumedOnSecondHost(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		step   string
		signal os.Signal
	}{{"joint:", syscall.SIGKILL}, {"wait:", syscall.SIGINT}, {"publish:", syscall.SIGINT}, {"publish:", syscall.SIGKILL}} {
		t.Run(test.step+test.signal.String(), func(t *testing.T) {
			t.Parallel()
			f := deployFleet(t, []int{5})
			f.controlService("disable", adminHost)
			l := f.startLoad("p0/r0")
			f.writeFile(f.readFile("topology.yaml"), "second-host.yaml")
			f.prepareChange(joiningNames, leavingNames)
			f.signalAcceptors(syscall.SIGSTOP, "p0r0")
			apply := f.startVolease("map", "apply")
			apply.WaitForOutput(test.step, commandTimeout)
			apply.Signal(test.signal)
			if apply.WaitForExit(commandTimeout) == 0 {
				t.Fatalf("the interrupted command exited with 0:\n%s", apply.GetOutput())
			}
			f.signalAcceptors(syscall.SIGCONT, "p0r0")
			f.runVolease(2, "would revert the unfinished change", "map", "apply", "second-host.yaml")
			if test.step == "publish:" {
				f.runVolease(1, "have not confirmed the newest map", "map", "export", "cluster/cluster.map")
				f.runVolease(1, "nothing was aborted", "map", "abort")
			}
			f.runVolease(0, "safe to stop: p0r0, p0r1, p0r2", "map", "apply", "--resume")
			f.finishChange(leavingNames)
			l.requireNoLeaseLost()
		})
	}
}

func TestLostMajorityAmongJoiningMembers(t *testing.T) {
	t.Parallel()
	f := deployFleet(t, []int{5})
	l := f.startLoad("p0/r0")
	f.prepareChange(joiningNames, leavingNames)
	f.commitJointVersion()
	f.runVolease(0, "stored on 8 of 8", "map", "push", "--wait", "1m")
	f.killAcceptors(strings.Fields(joiningNames)...)
	<-l.getLease(l.volumes[getVolumeCount()-1]).Done()
	f.prepareChange("p0r5.new p0r6.new p0r7.new", joiningNames)
	f.runBlock("Lost majority", 0, "lost=p0/r5,p0r6,p0r7")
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
	f.runVolease(0, "safe to stop: "+oldAddress+"\n", "map", "apply")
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
	f.runVolease(1, "lacks a key that current members send with", "map", "apply", "--timeout", "0s")
	f.runVolease(0, "map version 1", "status")
}

func TestEtcdSnapshotIsRestoredByRunbook(t *testing.T) {
	t.Parallel()
	etcdctl := testenv.RequireProgram(t, "etcdctl")
	etcd := testenv.StartEtcd(t)
	f := deployFleet(t, []int{3}, "VOLEASE_ETCD_ENDPOINTS="+etcd.Endpoint)
	l := f.startLoad("p0/r0")
	snapshot, dataDirectory := f.getPath("snapshot.db"), filepath.Join(t.TempDir(), "etcd")
	testenv.RunCommand(t, commandTimeout, exec.Command(etcdctl, "--endpoints", etcd.Endpoint, "snapshot", "save", snapshot))
	f.replaceAllAcceptors()
	f.processes[adminHost].WaitForOutput("map_version=4", commandTimeout)

	etcd.Kill()
	peerURL := "http://" + testenv.FindFreeAddress(t).String()
	member := []string{"--data-dir", dataDirectory, "--name", "test", "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "test=" + peerURL}
	testenv.RunCommand(t, commandTimeout, exec.Command(etcdctl, append([]string{"snapshot", "restore", snapshot}, member...)...))
	testenv.StartProcess(t, exec.Command(testenv.RequireProgram(t, "etcd"), append(member,
		"--listen-peer-urls", peerURL, "--listen-client-urls", etcd.Endpoint, "--advertise-client-urls", etcd.Endpoint)...))
	f.processes[adminHost].WaitForOutput("went back from version 4 to 1", commandTimeout)
	f.runVolease(1, "never committed", "map", "apply", "--off", "p0r0,p0r1,p0r2", "--force")

	f.restoreStore(3, "etcd_endpoints="+etcd.Endpoint)
	f.prepareChange("p0r6", "p0r3")
	f.finishChange("p0r3")
	l.requireNoLeaseLost()
}
