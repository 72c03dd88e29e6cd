package session

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// targetReach tracks whether the server gets replies from a majority of the new members of each changing cell
// that it uses. Every request reports that, and the operator makes no cell joint before it holds (C2).
type targetReach struct {
	// cells are those with targetMembers. isProbing is set if the map has planned members in any cell.
	cells     []*Cell
	isProbing bool
	// lacksMajority is a cached result, which is valid unless isOutdated.
	lacksMajority, isOutdated bool
	// isReportPending is set while the members may not have had a request without LacksTargetMajority for this map.
	isReportPending bool
	portProbes      portProbeRound
}

// configureTarget opens the sessions to the new members of c, if it is changing.
func (t *Table) configureTarget(c *Cell) {
	c.targetMembers = nil
	for _, id := range t.clusterMap.Cells[c.ID].GetTargetMembers() {
		c.targetMembers = append(c.targetMembers, t.findOrAddSession(id))
	}
	if c.targetMembers != nil {
		t.reach.cells = append(t.reach.cells, c)
	}
}

// adoptTargets must follow each change of the map. A reply from before the map proves nothing about a planned member.
func (t *Table) adoptTargets(now clock.Instant) {
	isProbing := t.clusterMap.HasPlannedMembers()
	t.reach = targetReach{isProbing: isProbing, isOutdated: true, isReportPending: isProbing}
	for _, c := range t.cells {
		t.configureTarget(c)
		if isProbing {
			c.probedAt = now
		}
	}
	t.startPortProbes()
	if isProbing {
		t.sendHeartbeats()
	}
}

// probePlannedMembers sends heartbeats to the new members of c, unless they get those of a joint cell.
func (t *Table) probePlannedMembers(c *Cell) {
	if c.Quorum.NextMembers == 0 {
		for _, s := range c.targetMembers {
			t.SendHeartbeat(s)
		}
	}
}

// lacksTargetMajority returns the value of wire.Header.LacksTargetMajority.
func (t *Table) lacksTargetMajority(now clock.Instant) bool {
	if r := &t.reach; r.isOutdated {
		r.isOutdated = false
		r.lacksMajority = slices.ContainsFunc(r.cells, func(c *Cell) bool { return c.useCount > 0 && !t.reachesTarget(now, c) })
		r.isReportPending = r.isReportPending || r.isProbing && r.lacksMajority
	}
	return t.reach.lacksMajority
}

// reachesTarget counts only members that vote: the replies of one that abstains renew no lease.
func (t *Table) reachesTarget(now clock.Instant, c *Cell) bool {
	// A session without heartbeats stays responsive, so the age of its last reply is limited too.
	minSentAt := max(c.probedAt, now.Add(-t.getMaxReplyAge()))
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

// reportIfTargetsReached must follow each reply. The operator waits for the report, so it precedes the next tick.
func (t *Table) reportIfTargetsReached(now clock.Instant) {
	t.reach.isOutdated = t.reach.isOutdated || t.reach.lacksMajority
	if !t.lacksTargetMajority(now) && t.reach.isReportPending {
		t.reach.isReportPending = false
		t.sendHeartbeats()
	}
}
