//go:build long

package audit

import (
	"slices"
	"time"
)

// failoverRoundDuration is long enough for a fast failover, and too short for a plain one.
const failoverRoundDuration = 2 * time.Second

// pickFastNodes returns a Go server and an agent, both with fast failover.
func (c *cluster) pickFastNodes() (server, agent *node) {
	return c.pickNodes(c.servers[1:], 1)[0], c.pickNodes(c.agents, 1)[0]
}

func (c *cluster) crashFastNodes() {
	server, agent := c.pickFastNodes()
	undoAfter(failoverRoundDuration, c.killNode(server), c.killAgent(agent))
}

func (c *cluster) hangFastNodes() {
	server, agent := c.pickFastNodes()
	undoAfter(failoverRoundDuration, c.pauseNode(server), c.pauseProcess(agent, agent.agent))
}

func (c *cluster) hangSessionClient() {
	undoAfter(failoverRoundDuration, c.pauseNode(c.agents[len(c.agents)-1]))
}

func (c *cluster) isolateFastNodes() {
	undoAfter(failoverRoundDuration, c.isolateNodes(c.pickFastNodes()))
}

func (c *cluster) dropInboundPackets() {
	server, agent := c.pickFastNodes()
	nodes := []*node{server, agent}
	undoAfter(failoverRoundDuration, c.filterPackets(faultCutOff, nodes, formatDropRule(nil, nodes)))
}

// pauseServersBriefly must end no term.
func (c *cluster) pauseServersBriefly() {
	for _, n := range c.servers {
		undoAfter(maxToleratedFault/2, c.pauseNode(n))
	}
}

// interruptAtTimeout ends pauses and partitions while the monitors' reports and the standbys' proposals are under way.
func (c *cluster) interruptAtTimeout() {
	for range 6 {
		servers, agent := c.pickNodes(c.servers[1:], 2), c.pickNodes(c.agents, 1)[0]
		undoAfter(failoverTimeout*3/4+c.pickDuration(failoverTimeout/2), c.isolateNodes(servers[0], agent), c.pauseNode(servers[1]))
		time.Sleep(1500 * time.Millisecond)
	}
}

// cutServersFromMinority leaves every server its quorums, but some without their monitor.
func (c *cluster) cutServersFromMinority() {
	acceptors, holders := c.pickNodes(c.acceptors, maxMinorityCount), slices.Concat(c.servers, c.agents)
	undoAfter(failoverRoundDuration, c.filterPackets(faultCutOff, acceptors, formatDropRule(holders, acceptors)))
}

// stallMostAcceptors suspends terms that must then resume.
func (c *cluster) stallMostAcceptors() {
	var faults []undoFunc
	c.MajorityPause.Start = readClock()
	for _, n := range c.pickNodes(c.acceptors, len(c.acceptors)-1) {
		faults = append(faults, c.pauseNode(n))
	}
	undoAfter(1500*time.Millisecond, faults...)
	c.MajorityPause.End = readClock()
}
