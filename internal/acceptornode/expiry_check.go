package acceptornode

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/acceptor"
	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// expiryCheckInterval is the pause between two passes over the log. A pass without due entries sends nothing.
	expiryCheckInterval = 500 * time.Millisecond
	// maxPendingChecks bounds the checks that a pass collects before it asks the members.
	maxPendingChecks = 1 << 16
)

// runExpiryChecks compares the expiry log with those of the other members. It returns only when the node stops.
func (n *Node) runExpiryChecks() {
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-time.After(expiryCheckInterval):
		}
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
		n.collectEvidence(m, checks, failedMembers)
		if err := n.applyExpiryChecks(m, checks); err != nil || nextIndex == 0 {
			return err
		}
		checks = checks[:0]
	}
}

// collectEvidence asks the members of each check's cell, except failedMembers, to which it adds those that do not answer.
func (n *Node) collectEvidence(m *placement.Map, checks []acceptor.ExpiryCheck, failedMembers map[placement.MemberID]bool) {
	checksByMember := map[placement.MemberID][]*acceptor.ExpiryCheck{}
	for index := range checks {
		for _, id := range m.Cells[checks[index].Cell].Members {
			if !failedMembers[id] {
				checksByMember[id] = append(checksByMember[id], &checks[index])
			}
		}
	}
	members := slices.Collect(maps.Keys(checksByMember))
	results := control.CallEach(members, func(id placement.MemberID) ([]wire.ExpiryEvidence, error) {
		return n.requestEvidence(m, id, checksByMember[id])
	})
	for memberIndex, result := range results {
		id := members[memberIndex]
		failedMembers[id] = result.Err != nil
		for index, evidence := range result.Value {
			checksByMember[id][index].AddEvidence(evidence)
		}
	}
}

// requestEvidence returns the answers of the member id. After an error, they cover a prefix of checks.
func (n *Node) requestEvidence(m *placement.Map, id placement.MemberID, checks []*acceptor.ExpiryCheck) (all []wire.ExpiryEvidence, err error) {
	member, _ := m.FindAcceptor(id)
	for chunk := range slices.Chunk(checks, control.MaxExpiryQueryTerms) {
		query := control.ExpiryQuery{MapVersion: m.Version, Terms: make([]wire.Term, len(chunk))}
		for index, check := range chunk {
			query.Terms[index] = check.Term
		}
		var evidence []wire.ExpiryEvidence
		if id == n.id {
			evidence, err = backend{n}.GetExpiryEvidence(n.ctx, query)
		} else {
			evidence, err = n.newClient().GetExpiryEvidence(n.ctx, *member, query)
		}
		if err != nil {
			return all, err
		}
		all = append(all, evidence...)
	}
	return all, nil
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

func (b backend) GetExpiryEvidence(ctx context.Context, query control.ExpiryQuery) ([]wire.ExpiryEvidence, error) {
	n := b.node
	release, err := n.acquireCensusSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	m := n.GetMap()
	if m == nil {
		return nil, errNoMap
	}
	var completeness wire.ExpiryEvidence
	if m.Version == query.MapVersion && n.copiedVersion.Load() == query.MapVersion {
		completeness = wire.EvidenceComplete
	}
	evidence := make([]wire.ExpiryEvidence, len(query.Terms))
	err = n.runOnLoop(ctx, func(clock.Instant) {
		for index, term := range query.Terms {
			evidence[index] = n.voter.engine.GetExpiryEvidence(term) | completeness
		}
	})
	if err != nil {
		return nil, err
	}
	return evidence, nil
}
