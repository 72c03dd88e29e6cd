//go:build long

package audit

import (
	"fmt"
	"time"
)

// dropAcceptorDatagrams drops a percentage of the datagrams between acceptors, which no promise depends on.
func (c *cluster) dropAcceptorDatagrams(percentage int) undoFunc {
	c.setFirewall(fmt.Sprintf("meta l4proto udp numgen random mod 100 <= %d %s", percentage-1, formatDropRule(c.acceptors, c.acceptors)))
	return func() { c.setFirewall() }
}

func (c *cluster) separateAcceptors() {
	undoAfter(c.getRoundDuration(), c.dropAcceptorDatagrams(100), c.killNode(c.pickNodes(c.servers, 1)[0]))
}

func (c *cluster) loseAcceptorDatagrams() { undoAfter(3*c.Lease, c.dropAcceptorDatagrams(35)) }

// restartAcceptorsInTurn restarts two at a time, each pair as soon as the previous one votes.
func (c *cluster) restartAcceptorsInTurn() {
	for index, n := range c.pickNodes(c.acceptors, len(c.acceptors)) {
		if c.killNode(n)(); index%2 == 1 {
			time.Sleep(c.getAcceptorRecovery() + c.pickDuration(c.Renew))
		}
	}
}

// pauseRelaysAndFollowers leaves reports in socket buffers for up to three rounds.
func (c *cluster) pauseRelaysAndFollowers() {
	for end := readClock() + 4*c.Lease; readClock() < end; time.Sleep(c.pickDuration(2 * c.Renew)) {
		vm := c.pauseNode(c.pickNodes(c.vms, 1)[0])
		undoAfter(c.pickDuration(2*c.Renew), c.pauseNode(c.pickNodes(c.acceptors, 1)[0]))
		undoAfter(c.pickDuration(c.Renew), vm)
	}
}

// drainAgentWithLoss invalidates all terms of one holder in a round whose datagrams may be lost.
func (c *cluster) drainAgentWithLoss() {
	c.setFirewall(lossRule)
	defer c.markLoss()()
	time.Sleep(c.Renew)
	c.drainAgent(c.pickNodes(c.agents, 1)[0])
	time.Sleep(c.Lease)
	c.setFirewall()
}
