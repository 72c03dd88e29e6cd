//go:build long

package audit

import (
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const lossRule = "meta l4proto udp numgen random mod 100 < 8 drop"

// A fault starts when it is injected. Calling the result undoes it.
type undoFunc func()

// markFault records that the nodes are faulty from now until the result is called, plus recovery.
func (c *cluster) markFault(kind string, recovery time.Duration, nodes ...*node) undoFunc {
	start := readClock()
	return func() {
		for _, n := range nodes {
			c.Faults = append(c.Faults, fault{Node: n.name, Kind: kind, interval: interval{start, readClock() + recovery}})
		}
	}
}

// markLoss records that lossRule is in effect from now until the result is called.
func (c *cluster) markLoss() undoFunc {
	start := readClock()
	return func() { c.LossPeriods = append(c.LossPeriods, interval{start, readClock()}) }
}

func (c *cluster) killProcess(n *node, process *testenv.Process) {
	if n.spec.Role != "" && process == n.process {
		c.KilledAt[filepath.Base(n.spec.RecordFile)] = readClock()
	}
	// A new term grows by more than grantLimit between two polls. The server is cut off first, so that its record
	// has the last deadline of each term. To the other nodes that is the instant of the crash.
	if n.spec.Role == roleGoClient && c.Lease > grantLimit {
		c.replaceFilterTable("crash", formatDropRule([]*node{n}, nil), formatDropRule(nil, []*node{n}))
		defer c.replaceFilterTable("crash")
		c.EffectiveAt[n.name] = append(c.EffectiveAt[n.name], readClock())
		time.Sleep(10 * pollInterval)
	}
	select {
	case <-process.Exited():
		c.t.Errorf("node %s exited by itself; see %s", n.name, c.getPath(n.name+".log"))
	default:
		process.Kill()
	}
}

// getAcceptorRecovery returns the time for the start and the restart wait.
func (c *cluster) getAcceptorRecovery() time.Duration { return c.Lease*101/100 + 300*time.Millisecond }

func (c *cluster) killNode(n *node) undoFunc {
	start, recovery := c.startClient, time.Duration(0)
	if n.spec.Role == "" {
		start, recovery = c.startAcceptor, c.getAcceptorRecovery()
	}
	unmark := c.markFault(faultStopped, recovery, n)
	c.killProcess(n, n.process)
	return func() { start(n); unmark() }
}

func (c *cluster) killAgent(n *node) undoFunc {
	unmark := c.markFault(faultStopped, 300*time.Millisecond, n)
	c.killProcess(n, n.agent)
	return func() { c.startAgent(n); unmark() }
}

func (c *cluster) pauseProcess(n *node, process *testenv.Process) undoFunc {
	unmark := c.markFault(faultStopped, 0, n)
	process.Pause()
	c.EffectiveAt[n.name] = append(c.EffectiveAt[n.name], readClock())
	return func() { process.Signal(syscall.SIGCONT); unmark() }
}

func (c *cluster) pauseNode(n *node) undoFunc { return c.pauseProcess(n, n.process) }

func (c *cluster) filterPackets(kind string, nodes []*node, rules ...string) undoFunc {
	unmark := c.markFault(kind, 0, nodes...)
	c.setFirewall(rules...)
	return func() { c.setFirewall(); unmark() }
}

func (c *cluster) isolateNodes(nodes ...*node) undoFunc {
	return c.filterPackets(faultCutOff, nodes, formatDropRule(nodes, nil), formatDropRule(nil, nodes))
}

func undoAfter(delay time.Duration, faults ...undoFunc) {
	time.Sleep(delay)
	for _, undo := range faults {
		undo()
	}
}

// getRoundDuration is long enough for a lease to expire and for P4's 5 s to pass.
func (c *cluster) getRoundDuration() time.Duration { return c.Lease + 5500*time.Millisecond }

func (c *cluster) crashServerAndMinority() {
	acceptors := c.pickNodes(c.acceptors, 2)
	server, paused := c.killNode(c.pickNodes(c.servers, 1)[0]), c.pauseNode(acceptors[0])
	c.killNode(acceptors[1])()
	undoAfter(c.getRoundDuration(), server, paused)
}

func (c *cluster) pauseServers() {
	servers := c.pickNodes(c.servers, 2)
	long, agent, vm := c.pauseNode(servers[0]), c.pauseProcess(c.agents[0], c.agents[0].agent), c.pauseNode(c.vms[0])
	undoAfter(c.Lease*8/10, c.pauseNode(servers[1])) // It resumes at about its deadlines.
	undoAfter(c.getRoundDuration()-c.Lease*8/10, long, agent, vm)
}

func (c *cluster) isolateRack() {
	undoAfter(c.getRoundDuration(), c.isolateNodes(slices.Concat(c.pickNodes(c.acceptors, 2), c.pickNodes(c.servers, 2), c.agents[1:], c.vms[1:], c.runs)...))
}

func (c *cluster) cutOneDirectionWithLoss() {
	servers := c.pickNodes(c.servers, 2)
	undoAfter(c.getRoundDuration(), c.filterPackets(faultCutOff, servers,
		formatDropRule(servers[:1], nil), formatDropRule(nil, servers[1:]), lossRule), c.markLoss())
}

// separateServers leaves every server its cell, but no other server.
func (c *cluster) separateServers() {
	holders := slices.Concat(c.servers, c.agents)
	undoAfter(c.getRoundDuration(), c.filterPackets(faultSeparated, holders, formatDropRule(holders, holders)), c.killNode(c.pickNodes(c.servers, 1)[0]))
}

func (c *cluster) crashAgentAndClient() {
	agents := c.pickNodes(c.agents, 2)
	undoAfter(c.getRoundDuration(), c.killAgent(agents[0]), c.killNode(agents[1]))
}

// restartMajority leaves no cell a voting majority: all but two acceptors restart at once.
func (c *cluster) restartMajority() {
	var faults []undoFunc
	for _, n := range c.pickNodes(c.acceptors, len(c.acceptors)-2) {
		faults = append(faults, c.killNode(n))
	}
	c.MajorityKilledAt = readClock()
	undoAfter(0, faults...)
	time.Sleep(c.getRoundDuration())
}

// splitCluster gives each side a majority of some cells.
func (c *cluster) splitCluster() {
	acceptors, clients := c.pickNodes(c.acceptors, 7), c.pickNodes(slices.Concat(c.servers, c.agents, c.vms, c.runs), 14)
	left, right := slices.Concat(acceptors[:3], clients[:7]), slices.Concat(acceptors[3:], clients[7:])
	undoAfter(c.Lease*3/2, c.filterPackets(faultCutOff, slices.Concat(left, right), formatDropRule(left, right), formatDropRule(right, left)))
	time.Sleep(5500 * time.Millisecond)
}

// flapNodes injects short faults, to interrupt attempts and to deliver queued datagrams late.
func (c *cluster) flapNodes() {
	for end := readClock() + c.getRoundDuration(); readClock() < end; {
		acceptors, clients := c.pickNodes(c.acceptors, 4), c.pickNodes(slices.Concat(c.servers, c.agents), 3)
		undoAfter(c.pickDuration(c.Lease/3),
			c.pauseNode(acceptors[0]), c.pauseNode(acceptors[1]), c.pauseNode(clients[0]), c.killNode(clients[1]),
			c.isolateNodes(append(acceptors[2:2+c.random.IntN(3)], clients[2])...))
		time.Sleep(time.Duration(c.random.IntN(400)) * time.Millisecond)
	}
}

// changeMap replaces two acceptors while one server is paused, and then drains an agent.
func (c *cluster) changeMap() {
	shuffled := c.pickNodes(c.acceptors, 7)
	c.acceptors = slices.Concat(shuffled[2:], c.spareAcceptors)
	c.writeTopology()
	c.runAdminCommand("cluster", "add-configs", c.getPath("topology.yaml"))
	for _, n := range c.spareAcceptors {
		c.startAcceptor(n)
	}
	resume := c.pauseNode(c.pickNodes(c.servers, 1)[0])
	c.runAdminCommand("map", "apply", c.getPath("topology.yaml"))
	for _, n := range shuffled[:2] {
		c.killProcess(n, n.process)
	}
	resume()
	time.Sleep(2 * time.Second)
	c.drainAgent(c.agents[0])
	time.Sleep(2 * time.Second)
}

func (c *cluster) drainAgent(n *node) {
	start := readClock()
	// Exit code 1 means that a lease had no standby, and was kept.
	process := c.startProcess(n, exec.Command(c.binary, "drain", "--socket", n.spec.Socket))
	if code := process.WaitForExit(time.Minute); code > 1 {
		c.t.Errorf("volease drain: exit code %d", code)
	}
	c.runAdminCommand("drain", "--resume", "--socket", n.spec.Socket)
	c.Drains[n.name] = append(c.Drains[n.name], interval{start, readClock()})
}

// rotateKey follows "volease key --help". All nodes read the same two files.
func (c *cluster) rotateKey() {
	for _, step := range [][]string{{"key", "add"}, {"key", "use", "2"}, {"key", "remove", "1"}} {
		time.Sleep(10 * time.Second)
		c.runAdminCommand(step...)
		c.runAdminCommand("key", "reader", "lookup", "--out", c.getPath("cluster/reader.yaml"))
	}
}
