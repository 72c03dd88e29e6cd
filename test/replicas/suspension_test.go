//go:build long

package replicas

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/mutation"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// longLeaseDuration is the least lease duration of the tests in which only fast failover may move the volume.
const longLeaseDuration = 6 * time.Second

// overlapLeaseDuration keeps a term suspended during its successor's first write, even if late beacons postpone the report (F13).
const overlapLeaseDuration = 10 * time.Second

const (
	acceptorNetwork = "127.0.1.0/24"
	serverNetwork   = "127.0.2.0/24"
)

var suspensionFaultKinds = []faultKind{
	{"primary paused", func(d *deployment, primary, _ *node) { d.undoAfterWrites(d.pauseNodes(primary)) }},
	{"primary cut off from the cell", func(d *deployment, primary, _ *node) {
		undo := d.cutOffNode(primary, acceptorNetwork)
		d.waitForSuccessor(primary)
		d.undoAfterWrites(undo)
	}},
	{"primary cut off from all but the VM host", func(d *deployment, primary, _ *node) {
		d.undoAfterWrites(d.cutOffNode(primary, acceptorNetwork, serverNetwork))
	}},
	{"primary cut off for about the failover timeout", func(d *deployment, primary, _ *node) {
		undo := d.cutOffNode(primary, acceptorNetwork)
		time.Sleep(volease.DefaultFailoverTimeout * 2 / 3)
		d.sleepUpTo(volease.DefaultFailoverTimeout * 2 / 3)
		undo()
	}},
	{"sole copy suspended", func(d *deployment, primary, secondary *node) {
		restart := d.killNodes(secondary)
		d.load.waitForWrites()
		d.waitUntilMonitored(primary)
		d.suspendTerm(primary, d.cutOffNode(primary, acceptorNetwork))
		restart()
	}},
	{"suspended while the secondary fails", func(d *deployment, primary, secondary *node) {
		undo, resume := d.cutOffNode(primary, acceptorNetwork), d.pauseNodes(secondary)
		d.suspendTerm(primary, undo)
		resume()
	}},
	{"all acceptors paused", func(d *deployment, primary, _ *node) { d.suspendTerm(primary, d.pauseNodes(d.acceptors...)) }},
}

// cutOffNode drops the packets between n and the other addresses of networks.
func (d *deployment) cutOffNode(n *node, networks ...string) undoFunc {
	rules := ""
	for _, network := range networks {
		rules += fmt.Sprintf("ip saddr %[1]s ip daddr %[2]s drop; ip saddr %[2]s ip daddr %[1]s drop; ", n.ip, network)
	}
	return d.dropPackets(rules)
}

// waitUntilMonitored waits for the end of any fallback or hold-down of n, which postpones a suspension (F8, F14).
func (d *deployment) waitUntilMonitored(n *node) {
	testenv.WaitUntil(d.t, 2*timeout, n.name+" has fast failover", func() bool {
		output, _ := exec.Command(d.voleaseBinary, "status", "--json", "--config", d.getPath("cluster/admin.yaml")).Output() // The output is judged.
		var status struct{ Servers []control.Server }
		return json.Unmarshal(output, &status) == nil && slices.ContainsFunc(status.Servers, func(s control.Server) bool {
			return s.Name == n.name && s.Failover.Mode == control.FailoverFast
		})
	})
}

func (d *deployment) waitForSuccessor(primary *node) {
	testenv.WaitUntil(d.t, timeout, "another copy is primary", func() bool {
		holder, err := d.client.Lookup(d.t.Context(), d.volume)
		return err == nil && holder.Server != primary.name
	})
}

// suspendTerm calls undo once a fault has suspended the term of primary, or has ended it.
func (d *deployment) suspendTerm(primary *node, undo undoFunc) {
	testenv.WaitUntil(d.t, timeout, "the term is suspended", func() bool {
		status := testenv.RunCommand(d.t, timeout, exec.Command(d.binary, "status", primary.getAddress()))
		isSuspended := strings.Contains(status, "SUSPENDED")
		d.hasSeenSuspension = d.hasSeenSuspension || isSuspended
		return isSuspended || !strings.Contains(status, " primary ")
	})
	d.sleepUpTo(volease.DefaultFailoverTimeout)
	undo()
	d.load.waitForWrites()
}

// useLongLeases must precede runInNamespace, and has an effect only inside the namespace.
func useLongLeases(leastLeaseDuration, leastFaultDelay time.Duration) {
	if isInNamespace() {
		*leaseDuration, *faultDelay = max(*leaseDuration, leastLeaseDuration), max(*faultDelay, leastFaultDelay)
	}
}

func TestNoWriteIsLostOrFailsDuringSuspensions(t *testing.T) {
	useLongLeases(longLeaseDuration, time.Second)
	runInNamespace(t, nil, func(d *deployment) {
		d.startPair()
		d.requireNoError(d.runFaults(suspensionFaultKinds))
		d.waitForEqualData()
		if !d.hasSeenSuspension {
			t.Error("no status has shown a suspended term")
		}
	})
}

// readThroughFormerPrimary lets one VM host write to the new primary, and then another read, which still knows the old one.
func (d *deployment) readThroughFormerPrimary() error {
	d.createPair()
	reader := startWriter(d.t, d.startConnector(), 0)
	reader.patterns[0] = 1
	d.requireNoError(reader.runCommand("write", 0))
	primary, _ := d.waitForCopies()
	time.Sleep(3 * time.Second) // The term gets nearly its full duration.
	d.waitUntilMonitored(primary)
	d.requireNoError(reader.runCommand("read", 0))

	defer d.cutOffNode(primary, acceptorNetwork, serverNetwork)()
	d.waitForSuccessor(primary)
	other := startWriter(d.t, d.startConnector(), 0)
	other.patterns[0], reader.patterns[0] = 2, 2
	return errors.Join(other.runCommand("write", 0), reader.runCommand("read", 0))
}

func TestSuspendedPrimaryAnswersNoRead(t *testing.T) {
	useLongLeases(overlapLeaseDuration, 0)
	runInNamespace(t, nil, func(d *deployment) { d.requireNoError(d.readThroughFormerPrimary()) })
}

// The mutant disables the check before each answer, and that under the state's lock.
func TestReadIsStaleIfSuspendedTermCountsAsValid(t *testing.T) {
	useLongLeases(overlapLeaseDuration, 0)
	runInNamespace(t, []mutation.Edit{{File: "replica/validity.go", Old: "t.lease.IsValid()", New: "t.lease.IsHeld()"}}, func(d *deployment) {
		if err := d.readThroughFormerPrimary(); !errors.Is(err, errLostWrite) {
			t.Fatalf("the result is %v, expected %q", err, errLostWrite)
		}
	})
}

// startFio returns after 2 s of load, with copies that have stayed current. A delay can exceed the peer timeout, and
// nothing could then replace the primary.
func (d *deployment) startFio(socket string) (fio *testenv.Process, primary, secondary *node) {
	testenv.WaitUntil(d.t, timeout, "both copies stay current under load", func() bool {
		if fio != nil {
			d.waitForFio(fio)
		}
		primary, secondary = d.waitForCopies()
		d.waitUntilMonitored(primary)
		logSize := len(d.readFile(primary.name + ".log"))
		fio = testenv.StartProcess(d.t, exec.Command("fio", "--name=stall", "--ioengine=nbd", "--uri=nbd+unix:///?socket="+socket,
			"--rw=randrw", "--iodepth=4", "--rate_iops=200", "--time_based", "--runtime=4", "--output-format=json", "--output="+d.getPath("fio.json")))
		time.Sleep(2 * time.Second)
		d.sleepUpTo(time.Second / 2)
		return !bytes.Contains(d.readFile(primary.name + ".log")[logSize:], []byte("the session with the other copy has ended"))
	})
	return fio, primary, secondary
}

// waitForFio returns the longest latency of fio.
func (d *deployment) waitForFio(fio *testenv.Process) time.Duration {
	if code := fio.WaitForExit(timeout); code != 0 {
		d.t.Fatalf("fio exited with code %d, expected 0", code)
	}
	type direction struct {
		Latency struct{ Max time.Duration } `json:"lat_ns"`
	}
	var report struct {
		Jobs [1]struct{ Read, Write direction }
	}
	d.requireNoError(json.Unmarshal(d.readFile("fio.json"), &report))
	return max(report.Jobs[0].Read.Latency.Max, report.Jobs[0].Write.Latency.Max)
}

// The limit only proves that no lease had to expire. With -faults, the copies use the disk, and the log has the figures of
// docs/performance.md.
func TestHungServerStallsFioForLessThanLease(t *testing.T) {
	testenv.RequireProgram(t, "fio")
	useLongLeases(longLeaseDuration, 0)
	runInNamespace(t, nil, func(d *deployment) {
		if *faultCount == 0 {
			d.mountCopiesInMemory()
		}
		d.startServers()
		socket := d.startConnector()
		delays := testenv.StartDelayMonitor(t)
		for count := range cmp.Or(*faultCount, 2) {
			role := []string{"primary", "secondary"}[count%2]
			delays.RequireTimedPromise(t, timing.MaxBeaconDelay, func() func() error { // Late beacons postpone the report (F13).
				return func() error { return d.checkStall(socket, role) }
			})
		}
	})
}

// checkStall measures the longest latency of fio while the copy with role hangs.
func (d *deployment) checkStall(socket, role string) error {
	fio, hung, secondary := d.startFio(socket)
	if role == "secondary" {
		hung = secondary
	}
	hung.process.Pause()
	select {
	case <-fio.Exited():
	case <-time.After(*leaseDuration):
	}
	hung.process.Signal(syscall.SIGCONT)
	stall := d.waitForFio(fio)
	d.t.Logf("hung %s: the longest stall is %d ms", role, stall.Milliseconds())
	if stall < 200*time.Millisecond || stall > *leaseDuration/2 {
		return fmt.Errorf("the hung %s stalled fio for %s, expected 200 ms to %s", role, stall, *leaseDuration/2)
	}
	return nil
}
