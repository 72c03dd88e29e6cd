//go:build long

package audit

import (
	"slices"
	"time"
)

// pickNodeToUpgrade makes the next process of one old node run the new version, and returns that node.
func (c *cluster) pickNodeToUpgrade(nodes []*node) *node {
	oldNodes := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !n.isOld })
	picked := c.pickNodes(oldNodes, 1)[0]
	picked.isOld = false
	return picked
}

// prependAcceptorUpgrade starts each round with the upgrade of one acceptor, so that the majorities of the
// cells change their version during different faults.
func prependAcceptorUpgrade(rounds []round) (extended []round) {
	for _, original := range rounds {
		extended = append(extended, round{"upgrade an acceptor, and " + original.name, func(c *cluster) {
			undoAfter(0, c.killNode(c.pickNodeToUpgrade(c.acceptors)))
			original.run(c)
		}})
	}
	return extended
}

// upgradeAgent restarts an agent and its client without a drain.
func (c *cluster) upgradeAgent() {
	n := c.pickNodeToUpgrade(c.agents)
	undoAfter(0, c.killAgent(n), c.killNode(n))
	time.Sleep(c.getRoundDuration())
}
