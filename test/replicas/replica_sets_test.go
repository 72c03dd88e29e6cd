//go:build long

package replicas

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const serverCount = 4

// Each kind begins with two or three copies, and leaves two or three.
var replicaSetFaultKinds = []faultKind{
	{"copy added or removed while the cell restarts", func(d *deployment, _, secondary *node) {
		d.changeCopiesDuring(secondary, func() { d.restartAcceptors(nil, nil) })
	}},
	{"copy added or removed while the primary is killed", func(d *deployment, primary, secondary *node) {
		d.changeCopiesDuring(secondary, func() { d.undoAfterLease(d.killNodes(primary)) })
	}},
	{"copy added or removed during overlapping faults", func(d *deployment, primary, secondary *node) {
		d.changeCopiesDuring(secondary, func() { d.overlapFaults(primary, secondary) })
	}},
	{"primary replaced", func(d *deployment, primary, _ *node) {
		d.addCopy()
		d.removeCopy(primary)
	}},
	{"one copy, everything restarted", (*deployment).restartWithOneCopy},
	{"replaced and stale copies return, cell restarted", (*deployment).startReplacedCopies},
	{"primary drained", func(d *deployment, primary, _ *node) { d.runCommand(d.formatCommand("drain", primary.getAddress())...) }},
	{"primary paused", func(d *deployment, primary, _ *node) { d.undoAfterWrites(d.pauseNodes(primary)) }},
	{"secondary paused", func(d *deployment, _, secondary *node) { d.undoAfterWrites(d.pauseNodes(secondary)) }},
	{"secondary wiped", (*deployment).wipeSecondary},
	{"primary's server restored, cell restarted", func(d *deployment, primary, _ *node) { d.restoreFiles(primary, ".", d.acceptors) }},
	{"primary's data file restored", func(d *deployment, primary, _ *node) { d.restoreFiles(primary, "volumes/*/data", nil) }},
}

func TestNoWriteIsLostWhileCopiesChange(t *testing.T) {
	runInNamespace(t, nil, func(d *deployment) {
		d.startServers()
		d.load = startWorkload(t, d.startConnector())
		d.requireNoError(d.runFaults(replicaSetFaultKinds))
		for _, other := range d.copies[1:] {
			path := "/volumes/" + d.volume.String() + "/data"
			testenv.WaitUntil(t, timeout, "all copies have the same data", func() bool {
				data := d.readFile(other.name + path)
				return len(data) > volumeSize && bytes.Equal(data, d.readFile(d.copies[0].name+path))
			})
		}
	})
}

func (n *node) getAddress() string { return n.ip + ":8000" }

// startServers runs the command host on each server, and creates a volume with two copies.
func (d *deployment) startServers() {
	for index := range serverCount {
		n := &node{name: fmt.Sprint("copy-", index), ip: fmt.Sprint("127.0.2.", 1+index)}
		n.arguments = d.formatCommand("host", d.getPath(n.name), "--name", n.name, "--listen", n.getAddress())
		d.spares = append(d.spares, n)
		d.startNodes(n)
		d.waitUntilListening(n)
	}
	d.copies, d.spares = slices.Clone(d.spares[:2]), d.spares[2:]
	d.runCommand(d.formatCommand("create-volume", "--size-mib", fmt.Sprint(volumeSize>>20), d.copies[0].getAddress(), d.copies[1].getAddress())...)
}

func (d *deployment) waitUntilListening(n *node) {
	testenv.WaitUntil(d.t, timeout, "the server listens", func() bool { return exec.Command(d.binary, "status", n.getAddress()).Run() == nil })
}

func (d *deployment) takeSpare() *node {
	added := d.spares[0]
	d.copies, d.spares = append(d.copies, added), d.spares[1:]
	d.waitUntilListening(added)
	return added
}

func (d *deployment) addCopy() *node {
	added := d.takeSpare()
	d.runCommand(d.formatCommand("add-copy", added.getAddress())...)
	return added
}

func (d *deployment) removeCopy(removed *node) {
	d.runCommand(d.formatCommand("remove-copy", removed.getAddress())...)
	d.copies, d.spares = slices.DeleteFunc(d.copies, func(n *node) bool { return n == removed }), append(d.spares, removed)
}

func (d *deployment) listOtherCopies(own *node) []*node {
	return slices.DeleteFunc(slices.Clone(d.copies), func(n *node) bool { return n == own })
}

func (d *deployment) undoAfterLease(undo undoFunc) {
	time.Sleep(*leaseDuration * 3 / 2)
	undo()
}

// changeCopiesDuring adds a third copy, or removes secondary from three, and calls inject while the command runs.
func (d *deployment) changeCopiesDuring(secondary *node, inject func()) {
	arguments := d.formatCommand("remove-copy", secondary.getAddress())
	if len(d.copies) == 2 {
		arguments = d.formatCommand("add-copy", d.takeSpare().getAddress())
	} else {
		defer d.removeCopy(secondary) // The repetition deletes the files of a server that was down.
	}
	command := testenv.StartProcess(d.t, exec.Command(arguments[0], arguments[1:]...))
	d.sleepUpTo(100 * time.Millisecond)
	inject()
	if code := command.WaitForExit(timeout); code != 0 {
		d.t.Fatalf("%v exited with code %d, expected 0", arguments, code)
	}
}

func (d *deployment) restartWithOneCopy(primary, _ *node) {
	for _, other := range d.listOtherCopies(primary) {
		d.removeCopy(other)
	}
	d.killNodes(slices.Concat(d.copies, d.acceptors)...)()
	d.load.waitForWrites()
	d.addCopy()
}

// startReplacedCopies replaces the secondaries while they are down, and lets the new copy write alone. After the cell has
// forgotten the generation, all other copies run without it for long enough to win the lease.
func (d *deployment) startReplacedCopies(primary, _ *node) {
	replaced := d.listOtherCopies(primary)
	restartReplaced := d.killNodes(replaced...)
	replacement := d.addCopy()
	for _, n := range replaced {
		arguments := d.formatCommand("remove-copy", n.getAddress())
		testenv.StartProcess(d.t, exec.Command(arguments[0], arguments[1:]...)) // Each removal waits for the others.
	}
	for _, n := range replaced {
		d.removeCopy(n)
	}
	restartPrimary := d.killNodes(primary)
	d.load.waitForWrites()
	restartReplacement := d.killNodes(replacement)
	d.killNodes(d.acceptors...)()
	restartReplaced()
	restartPrimary()
	time.Sleep(*leaseDuration + 2*time.Second)
	restartReplacement()
}

// restoreFiles takes a snapshot of the files of n that match pattern, and rolls them back in place after further writes.
func (d *deployment) restoreFiles(n *node, pattern string, restarted []*node) {
	snapshot := d.t.TempDir()
	n.process.Pause()
	d.runCommand("sh", "-ec", `cd "$0"; cp -r --parents `+pattern+` "$1"`, d.getPath(n.name), snapshot)
	n.process.Signal(syscall.SIGCONT)
	d.waitUntilHealthy()
	restart := d.killNodes(append([]*node{n}, restarted...)...)
	d.runCommand("cp", "-rT", snapshot, d.getPath(n.name))
	restart()
	time.Sleep(*leaseDuration * 3 / 2) // The scrub finds the damage meanwhile, and the command wait then covers its repair.
}
