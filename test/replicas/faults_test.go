//go:build long

package replicas

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"
)

// A faultKind's inject function begins with a healthy volume, and undoes its faults before it returns.
type faultKind struct {
	name   string
	inject func(d *deployment, primary, secondary *node)
}

var faultKinds = []faultKind{
	{"primary stopped", func(d *deployment, primary, _ *node) { d.undoAfterWrites(d.stopNode(primary)) }},
	{"primary killed", func(d *deployment, primary, _ *node) { d.undoAfterWrites(d.killNodes(primary)) }},
	{"primary killed and restarted", func(d *deployment, primary, _ *node) { d.killNodes(primary)() }},
	{"primary killed, release-exited", (*deployment).killAndReleasePrimary},
	{"primary paused", func(d *deployment, primary, _ *node) { d.undoAfterWrites(d.pauseNodes(primary)) }},
	{"primary isolated", func(d *deployment, primary, _ *node) { d.undoAfterWrites(d.isolateNodes(primary)) }},
	{"secondary killed", func(d *deployment, _, secondary *node) { d.undoAfterWrites(d.killNodes(secondary)) }},
	{"secondary paused", func(d *deployment, _, secondary *node) { d.undoAfterWrites(d.pauseNodes(secondary)) }},
	{"secondary isolated", func(d *deployment, _, secondary *node) { d.undoAfterWrites(d.isolateNodes(secondary)) }},
	{"secondary wiped", (*deployment).wipeSecondary},
	{"2 acceptors killed", func(d *deployment, _, _ *node) { d.failMinority(d.killNodes) }},
	{"2 acceptors paused", func(d *deployment, _, _ *node) { d.failMinority(d.pauseNodes) }},
	{"2 acceptors isolated", func(d *deployment, _, _ *node) { d.failMinority(d.isolateNodes) }},
	{"all acceptors restarted", (*deployment).restartAcceptors},
	{"everything restarted", func(d *deployment, _, _ *node) { d.killNodes(slices.Concat(d.copies, d.acceptors)...)() }},
	{"stale secondary returns", func(d *deployment, primary, secondary *node) { d.startStaleSecondary(primary, secondary, nil) }},
	{"stale secondary returns, everything restarted", func(d *deployment, primary, secondary *node) {
		d.startStaleSecondary(primary, secondary, d.acceptors)
	}},
	{"primary killed during resynchronization", (*deployment).interruptResynchronization},
	{"overlapping faults", (*deployment).overlapFaults},
}

type undoFunc func()

func (d *deployment) undoAfterWrites(undo undoFunc) {
	d.load.waitForWrites()
	undo()
}

func (d *deployment) stopNode(n *node) undoFunc {
	n.process.Signal(syscall.SIGTERM)
	if code := n.process.WaitForExit(timeout); code != 0 {
		d.t.Fatalf("%s exited with code %d, expected 0", n.name, code)
	}
	return func() { d.startNodes(n) }
}

// signalNodes fails the test if a process has exited by itself.
func signalNodes(signal syscall.Signal, nodes []*node) {
	for _, n := range nodes {
		n.process.Signal(signal)
	}
}

func (d *deployment) killNodes(nodes ...*node) undoFunc {
	signalNodes(syscall.SIGKILL, nodes)
	for _, n := range nodes {
		n.process.WaitForExit(timeout)
	}
	return func() { d.startNodes(nodes...) }
}

func (d *deployment) pauseNodes(nodes ...*node) undoFunc {
	signalNodes(syscall.SIGSTOP, nodes)
	return func() { signalNodes(syscall.SIGCONT, nodes) }
}

func (d *deployment) isolateNodes(nodes ...*node) undoFunc {
	rules := ""
	for _, n := range nodes {
		rules += fmt.Sprintf("ip saddr %[1]s drop; ip daddr %[1]s drop; ", n.ip)
	}
	return d.dropPackets(rules)
}

func (d *deployment) dropPackets(rules string) undoFunc {
	table := fmt.Sprint("table ip fault", d.random.Uint64())
	d.runCommand("nft", table+" { chain input { type filter hook input priority 0; "+rules+"}; }")
	return func() { d.runCommand("nft", "delete "+table) }
}

func (d *deployment) pickAcceptors(count int) []*node {
	d.random.Shuffle(acceptorCount, func(a, b int) { d.acceptors[a], d.acceptors[b] = d.acceptors[b], d.acceptors[a] })
	return slices.Clone(d.acceptors[:count])
}

func (d *deployment) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(d.random.Int64N(int64(limit))))
}

// waitForRestartedAcceptors covers the restart wait and one renewal.
func waitForRestartedAcceptors() { time.Sleep(*leaseDuration * 3 / 2) }

func (d *deployment) failMinority(fail func(...*node) undoFunc) {
	undo := fail(d.pickAcceptors(2)...)
	time.Sleep(*leaseDuration)
	d.undoAfterWrites(undo)
	waitForRestartedAcceptors()
}

func (d *deployment) restartAcceptors(_, _ *node) {
	d.killNodes(d.acceptors...)()
	waitForRestartedAcceptors()
}

// killAndReleasePrimary acts as a service manager with ExecStopPost and a long restart delay.
func (d *deployment) killAndReleasePrimary(primary, _ *node) {
	restart := d.killNodes(primary)
	d.runCommand(d.voleaseBinary, "release-exited", "--config", d.getPath("cluster/server.yaml"), d.getPath(primary.name+"/volease.owner"))
	d.undoAfterWrites(restart)
}

func (d *deployment) wipeSecondary(_, secondary *node) {
	restart := d.killNodes(secondary)
	d.requireNoError(os.RemoveAll(d.getPath(secondary.name)))
	restart()
}

// startStaleSecondary leaves a secondary that has missed writes alone for long enough to win the lease.
func (d *deployment) startStaleSecondary(primary, secondary *node, restarted []*node) {
	restartSecondary := d.killNodes(secondary)
	d.load.waitForWrites()
	restartPrimary := d.killNodes(primary)
	d.killNodes(restarted...)()
	restartSecondary()
	time.Sleep(*leaseDuration + 2*time.Second)
	restartPrimary()
}

func (d *deployment) interruptResynchronization(primary, secondary *node) {
	d.undoAfterWrites(d.killNodes(secondary))
	d.sleepUpTo(200 * time.Millisecond)
	restart := d.killNodes(primary)
	time.Sleep(*leaseDuration * 3 / 2)
	restart()
}

// overlapFaults fails both copies and any number of acceptors, and undoes that, in random ways and orders.
func (d *deployment) overlapFaults(primary, secondary *node) {
	targets := [][]*node{{primary}, {secondary}, d.pickAcceptors(1 + d.random.IntN(acceptorCount))}
	failures := []func(...*node) undoFunc{d.killNodes, d.pauseNodes, d.isolateNodes}
	var undos []undoFunc
	for _, index := range d.random.Perm(len(targets)) {
		undos = append(undos, failures[d.random.IntN(len(failures))](targets[index]...))
		d.sleepUpTo(*leaseDuration >> d.random.IntN(6))
	}
	for _, index := range d.random.Perm(len(undos)) {
		undos[index]()
		d.sleepUpTo(*leaseDuration * 2)
	}
	waitForRestartedAcceptors()
}
