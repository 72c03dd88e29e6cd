package acceptornode

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

const (
	// expiryCheckInterval is the pause between two passes over the log. A pass without due entries sends nothing.
	expiryCheckInterval = time.Second
	// maxPendingChecks bounds the checks that a pass collects before it asks the members.
	maxPendingChecks = 1 << 16
)

// runExpiryChecks compares the expiry log with those of the other members. It returns only when the node stops.
func (n *Node) runExpiryChecks() {
	for n.sleepFor(expiryCheckInterval) {
		if err := n.checkDueExpiries(); err != nil {
			n.logger.Debug("expiry log not checked", "error", err)
		}
	}
}

// checkDueExpiries makes one pass over the log. It fails only if the event loop does not run a task.
func (n *Node) checkDueExpiries() error {
	if n.GetMap() == nil {
		return nil
	}
	var checks []acceptor.ExpiryCheck
	failedMembers := map[placement.MemberID]bool{}
	for nextIndex := uint32(0); ; {
		err := n.runOnLoop(n.ctx, func(now clock.Instant) {
			checks, nextIndex = n.voter.engine.AppendDueExpiryChecks(now, nextIndex, checks)
		})
		if err != nil {
			return err
		}
		if nextIndex != 0 && len(checks) < maxPendingChecks {
			continue
		}
		m := n.GetMap()
		checks = slices.DeleteFunc(checks, func(check acceptor.ExpiryCheck) bool { return int(check.Cell) >= len(m.Cells) })
		if err := n.resolveExpiryChecks(m, checks, failedMembers); err != nil || nextIndex == 0 {
			return err
		}
		checks = checks[:0]
	}
}

// resolveExpiryChecks compares digests, and queries only the terms that those leave open.
func (n *Node) resolveExpiryChecks(m *placement.Map, checks []acceptor.ExpiryCheck, failedMembers map[placement.MemberID]bool) error {
	cells := make([]placement.CellID, len(checks))
	for index := range checks {
		cells[index] = checks[index].Cell
	}
	digests := n.collectDigests(m, cells, m.Version, failedMembers)
	var resolved, open []acceptor.ExpiryCheck
	for _, check := range checks {
		if check.CompareDigests(digests[check.Cell]) {
			open = append(open, check)
		} else {
			resolved = append(resolved, check)
		}
	}
	if err := n.applyExpiryChecks(m, resolved); err != nil {
		return err
	}
	slices.SortStableFunc(open, func(a, b acceptor.ExpiryCheck) int { return cmp.Compare(a.Cell, b.Cell) })
	failedCount := len(failedMembers)
	for chunk := range slices.Chunk(open, control.MaxExpiryQueryTerms) {
		n.collectEvidence(m, chunk, failedMembers)
		if len(failedMembers) > failedCount {
			for index := range chunk {
				chunk[index].MarkIncomplete()
			}
		}
		if err := n.applyExpiryChecks(m, chunk); err != nil {
			return err
		}
	}
	return nil
}

// collectEvidence asks the members of each check's cell until the check is decided. It omits failedMembers,
// to which it adds those that do not answer.
func (n *Node) collectEvidence(m *placement.Map, checks []acceptor.ExpiryCheck, failedMembers map[placement.MemberID]bool) {
	checksByMember := map[placement.MemberID][]*acceptor.ExpiryCheck{}
	for index := range checks {
		for _, id := range m.Cells[checks[index].Cell].Members {
			if !failedMembers[id] {
				checksByMember[id] = append(checksByMember[id], &checks[index])
			}
		}
	}
	// This acceptor's own evidence costs no traffic. The random order of the others spreads the load.
	members := slices.DeleteFunc(slices.Collect(maps.Keys(checksByMember)), func(id placement.MemberID) bool { return id == n.id })
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	for _, id := range slices.Insert(members, 0, n.id) {
		open := slices.DeleteFunc(checksByMember[id], func(check *acceptor.ExpiryCheck) bool { return check.IsDecided(len(m.Cells[check.Cell].Members)) })
		if len(open) == 0 {
			continue
		}
		evidence, err := n.requestEvidence(m, id, open)
		if err != nil {
			failedMembers[id] = true
			continue
		}
		for index, check := range open {
			check.AddEvidence(evidence[index])
		}
	}
}

func (n *Node) requestEvidence(m *placement.Map, id placement.MemberID, checks []*acceptor.ExpiryCheck) (evidence []wire.ExpiryEvidence, err error) {
	query := control.ExpiryQuery{MapVersion: m.Version, Terms: make([]wire.Term, len(checks))}
	for index, check := range checks {
		query.Terms[index] = check.Term
	}
	if id == n.id {
		return backend{n}.GetExpiryEvidence(n.ctx, query)
	}
	member, _ := m.FindAcceptor(id)
	size := query.ComputeExchangeSize()
	err = n.expiryPacer.runExchange(n.ctx, countPeers(m, id), size, func() (_ exchangeResult, err error) {
		evidence, err = n.newClient().GetExpiryEvidence(n.ctx, *member, query)
		return exchangeResult{size: size}, err
	})
	return evidence, err
}

func (n *Node) applyExpiryChecks(m *placement.Map, checks []acceptor.ExpiryCheck) error {
	for chunk := range slices.Chunk(checks, control.MaxExpiryQueryTerms) {
		err := n.runOnLoop(n.ctx, func(clock.Instant) {
			for _, check := range chunk {
				n.voter.engine.ApplyExpiryCheck(check, len(m.Cells[check.Cell].Members))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isExpiryLogComplete reports whether the node has the map mapVersion, and has copied the logs of its peers under it.
func (n *Node) isExpiryLogComplete(mapVersion uint64) bool {
	return getVersion(n.GetMap()) == mapVersion && n.copiedVersion.Load() == mapVersion
}

func (b backend) GetExpiryEvidence(ctx context.Context, query control.ExpiryQuery) ([]wire.ExpiryEvidence, error) {
	n := b.node
	release, err := n.acquireCensusSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	if n.GetMap() == nil {
		return nil, errNoMap
	}
	var completeness wire.ExpiryEvidence
	if n.isExpiryLogComplete(query.MapVersion) {
		completeness = wire.EvidenceComplete
	}
	evidence := make([]wire.ExpiryEvidence, len(query.Terms))
	err = n.runOnLoop(ctx, func(clock.Instant) {
		for index, term := range query.Terms {
			evidence[index] = n.voter.engine.GetExpiryEvidence(term) | completeness
			if completeness == 0 {
				evidence[index] &^= wire.EvidenceUnseen // A missing entry is evidence only in a complete log.
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return evidence, nil
}
