//go:build long

package audit

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"time"
)

const lapseSampleSize = 20

func (c *cluster) pickDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func filterByPod(nodes []*node, pod int) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.pod != pod })
}

// countLapsedRecords counts, in a sample of held volumes, the voting members without a live record.
func (c *cluster) countLapsedRecords() (count int) {
	if !c.expectsLapsedRecords {
		return 0
	}
	for _, id := range c.vms[0].spec.VolumeIDs[:lapseSampleSize] {
		// The exit code is 3 for a volume without a holder.
		output, _ := exec.Command(c.binary, "explain", id, "--json", "--config", c.getPath("cluster/admin.yaml")).Output()
		var explanation struct {
			Holder  string
			Members []struct {
				Record struct {
					CanVote  bool  `json:"can_vote"`
					TimeLeft int64 `json:"time_left_ns"`
				}
			}
		}
		exitOnError(json.Unmarshal(output, &explanation))
		for _, member := range explanation.Members {
			if explanation.Holder != "" && member.Record.CanVote && member.Record.TimeLeft == 0 {
				count++
			}
		}
	}
	return count
}

// provokeLapsedRecords restarts one acceptor after another until countLapsedRecords is positive, and returns that
// count, or 0. A voting member lacks records only from the end of its restart wait until the holders have refilled it.
func (c *cluster) provokeLapsedRecords() int {
	for _, n := range c.acceptors {
		c.killNode(n)()
		for end := readClock() + c.Lease + 2*c.Renew; readClock() < end; time.Sleep(pollInterval) {
			if count := c.countLapsedRecords(); count > 0 {
				return count
			}
		}
	}
	return 0
}

// crashTwoAcceptors takes from some holders two of the only three members that they renew at.
func (c *cluster) crashTwoAcceptors() {
	acceptors := c.pickNodes(c.acceptors, 2)
	undoAfter(c.Lease, c.killNode(acceptors[0]), c.killNode(acceptors[1]))
}

func (c *cluster) crashPod() {
	var faults []undoFunc
	for _, n := range filterByPod(slices.Concat(c.acceptors, c.servers, c.agents), c.random.IntN(c.podCount)) {
		faults = append(faults, c.killNode(n))
	}
	undoAfter(c.getRoundDuration(), faults...)
}

// separatePod leaves the pod's holders running, with a minority of each cell.
func (c *cluster) separatePod(pod int) undoFunc {
	all := slices.Concat(c.acceptors, c.servers, c.agents, c.vms)
	inside := filterByPod(all, pod)
	outside := slices.DeleteFunc(all, func(n *node) bool { return n.pod == pod })
	return c.filterPackets(faultCutOff, inside, formatDropRule(inside, outside), formatDropRule(outside, inside))
}

func (c *cluster) isolatePod() {
	undoAfter(c.getRoundDuration(), c.separatePod(c.random.IntN(c.podCount)))
}

// restartWitnessAndIsolatePod leaves some leases no live record outside their holder's pod.
func (c *cluster) restartWitnessAndIsolatePod() {
	witness := c.pickNodes(c.acceptors, 1)[0]
	heal := c.separatePod((witness.pod + 1 + c.random.IntN(c.podCount-1)) % c.podCount)
	c.killNode(witness)()
	undoAfter(c.getRoundDuration(), heal)
}

func (c *cluster) pauseAcceptorsInTurn() {
	for pair := range slices.Chunk(c.pickNodes(c.acceptors, len(c.acceptors)), 2) {
		undoAfter(c.Renew+c.pickDuration(c.Renew/2), c.pauseNode(pair[0]), c.pauseNode(pair[1]))
		time.Sleep(pollInterval)
	}
}

func (c *cluster) pauseAllServers() {
	var faults []undoFunc
	for _, n := range c.servers {
		faults = append(faults, c.pauseNode(n))
	}
	for _, n := range c.agents {
		faults = append(faults, c.pauseProcess(n, n.agent))
	}
	undoAfter(c.Renew+c.pickDuration(c.Renew), faults...)
}

func (c *cluster) startBulkServer(n *node, cancelAfter time.Duration) {
	n.spec.CancelAfter = cancelAfter
	c.startClient(n)
}

// stopBulkServers kills them. The quiet period that follows lets their leases expire.
func (c *cluster) stopBulkServers() {
	unmark := c.markFault(faultStopped, 0, c.bulkServers...)
	for _, n := range c.bulkServers {
		c.killProcess(n, n.process)
	}
	undoAfter(c.quietDuration/10, unmark)
}

func (c *cluster) waitForFirstGrant(n *node) {
	for end := readClock() + grantLimit; readClock() < end; time.Sleep(time.Millisecond) {
		if record, _ := os.ReadFile(n.spec.RecordFile); bytes.Contains(record, []byte(kindHeld)) {
			return
		}
	}
	c.t.Errorf("%s got no grant within %s", n.name, grantLimit)
}

func (c *cluster) cancelBulkAcquisition() {
	for _, n := range c.bulkServers {
		c.startBulkServer(n, time.Millisecond+c.pickDuration(20*time.Millisecond))
	}
	time.Sleep(c.Lease * 3 / 2)
	c.stopBulkServers()
}

// crashInBulkAcquisition kills one of two servers and an acceptor after that server's first grants.
func (c *cluster) crashInBulkAcquisition() {
	servers := c.pickNodes(c.bulkServers, 2)
	for _, n := range servers {
		c.startBulkServer(n, 0)
	}
	c.waitForFirstGrant(servers[0])
	time.Sleep(c.pickDuration(20 * time.Millisecond))
	server, acceptor := c.killNode(servers[0]), c.killNode(c.pickNodes(c.acceptors, 1)[0])
	undoAfter(c.getRoundDuration(), server, acceptor)
	time.Sleep(c.Renew)
	c.stopBulkServers()
}

func (c *cluster) pauseAgents() {
	for end := readClock() + 3*c.Lease; readClock() < end; {
		n := c.pickNodes(c.agents, 1)[0]
		undoAfter(c.pickDuration(1500*time.Millisecond), c.pauseProcess(n, n.agent))
		time.Sleep(c.pickDuration(time.Second))
	}
}

func (c *cluster) drainAgents() {
	for end := readClock() + 3*c.Lease; readClock() < end; time.Sleep(2 * time.Second) {
		c.drainAgent(c.pickNodes(c.agents, 1)[0])
	}
}
