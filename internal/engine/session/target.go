package session

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// targetReach tracks whether the server gets replies from a majority of the new members of each joint cell
// that it uses. Every request reports that, and the controller finishes no cell of the server before it holds.
type targetReach struct {
	// cells are those with targetMembers.
	cells []*Cell
	// lacksMajority is a cached result, which is valid unless isOutdated.
	lacksMajority, isOutdated bool
	portProbes                portProbeRound
}

// configureTarget opens the sessions to the new members of c, if it is joint.
func (t *Table) configureTarget(c *Cell) {
	c.targetMembers = nil
	for _, id := range t.clusterMap.Cells[c.ID].NextMembers {
		c.targetMembers = append(c.targetMembers, t.findOrAddSession(id))
	}
	if c.targetMembers != nil {
		t.reach.cells = append(t.reach.cells, c)
	}
}

// adoptTargets must follow each change of the map.
func (t *Table) adoptTargets() {
	t.reach = targetReach{isOutdated: true}
	for _, c := range t.cells {
		t.configureTarget(c)
	}
	t.startPortProbes()
}

// observeReply must follow each reply, which may complete a majority.
func (r *targetReach) observeReply() { r.isOutdated = r.isOutdated || r.lacksMajority }

// lacksTargetMajority returns the value of wire.Header.LacksTargetMajority.
func (t *Table) lacksTargetMajority(now clock.Instant) bool {
	if r := &t.reach; r.isOutdated {
		r.isOutdated = false
		r.lacksMajority = slices.ContainsFunc(r.cells, func(c *Cell) bool { return c.useCount > 0 && !t.reachesTarget(now, c) })
	}
	return t.reach.lacksMajority
}

// reachesTarget counts only members that vote: the replies of one that abstains renew no lease.
func (t *Table) reachesTarget(now clock.Instant, c *Cell) bool {
	// A session without heartbeats stays responsive, so the age of its last reply is limited too.
	minSentAt := now.Add(-t.getMaxReplyAge())
	reachedCount := 0
	for _, s := range c.targetMembers {
		if s.IsEstablished() && s.Peer.IsResponsive() && s.votingVersion != 0 && s.repliedSentAt >= minSentAt && s.hasRepliedOnAllPorts(minSentAt) {
			reachedCount++
		}
	}
	return 2*reachedCount > len(c.targetMembers)
}

// getMaxReplyAge returns for how long after its request a reply counts in reachesTarget.
func (t *Table) getMaxReplyAge() time.Duration { return 2*t.ticks.interval + timing.MaxRoundTrip }
