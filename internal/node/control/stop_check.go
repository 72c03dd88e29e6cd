package control

import (
	"context"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// recoveryTimeout is how long a StopCheck waits for recovery passes even after its own timeout.
const recoveryTimeout = 15 * time.Second

// StopCheck decides from successive surveys whether acceptors may stop. It counts only evidence from after its start.
type StopCheck struct {
	client              *Client
	startedAt, deadline time.Time
	// isRecovering has the members that have begun a recovery pass since recoveryStartedAt, which is zero without one.
	isRecovering      map[placement.MemberID]bool
	recoveryStartedAt time.Time
}

// StopAssessment is the result of a StopCheck for one survey.
type StopAssessment struct {
	// Survey lacks the members and paths that have no evidence.
	Survey      Survey
	CellsAtRisk []placement.CellID
	// LosesCommitMajority is set if the other acceptors could not commit a map (M8).
	LosesCommitMajority bool
	// HasUnverifiedPaths is set if the only cause of CellsAtRisk is missing evidence about a holder's paths.
	HasUnverifiedPaths bool
	// The assessment covers each failure before ObservedFrom, and none after ObservedUntil.
	ObservedFrom, ObservedUntil time.Time
	// IsFinal is false if the caller must ignore the other fields, and assess another survey.
	IsFinal bool
}

// NewStopCheck returns a check that waits for an approval until timeout, or longer if only evidence is missing.
func NewStopCheck(client *Client, timeout time.Duration) *StopCheck {
	return &StopCheck{client: client, startedAt: time.Now(), deadline: time.Now().Add(timeout)}
}

// ComputePathEvidenceMargin returns how long after the failure of a path a census of m can still date evidence for
// it: a reply may be in flight, and the acceptor's clock may be slow.
func ComputePathEvidenceMargin(m *placement.Map) time.Duration {
	maxAge := ComputePathDetectionDelay(m)
	return timing.MaxRoundTrip + paxoslease.MultiplyByDrift(maxAge) - maxAge
}

// Assess takes the next result of SurveyFleet. It may start recovery passes, or wait until another survey can be useful.
func (c *StopCheck) Assess(ctx context.Context, survey Survey, stopping []placement.MemberID) StopAssessment {
	now, detectionDelay := time.Now(), ComputePathDetectionDelay(survey.Map)
	result := StopAssessment{ObservedFrom: c.startedAt, ObservedUntil: now, LosesCommitMajority: survey.losesCommitMajority(stopping)}
	// isRefused makes the refusal final once minDeadline has passed too.
	isRefused := func(evidence Survey, minDeadline time.Time) bool {
		result.Survey, result.CellsAtRisk = evidence, evidence.ComputeHealth().ListCellsAtRisk(stopping)
		hasRisk := len(result.CellsAtRisk) > 0 || result.LosesCommitMajority
		result.IsFinal = hasRisk && !now.Before(c.deadline) && !now.Before(minDeadline)
		return hasRisk
	}
	if isRefused(survey, c.startedAt) {
		c.recoveryStartedAt = time.Time{} // The passes must be the last step.
		return result
	}
	// An earlier census can count a holder's path that failed before startedAt.
	if minSurveyedAt := c.startedAt.Add(detectionDelay); len(survey.Fleet.Servers) > 0 && survey.censusRequestedAt.Before(minSurveyedAt) {
		select {
		case <-time.After(time.Until(minSurveyedAt)):
		case <-ctx.Done():
		}
		return result
	}
	// The evidence of a holder that has paused is late.
	minVerifiedAt := c.startedAt.Add(ComputePathEvidenceMargin(survey.Map))
	if result.HasUnverifiedPaths = isRefused(survey.ExcludeUnverifiedPaths(minVerifiedAt), minVerifiedAt.Add(2*detectionDelay)); result.HasUnverifiedPaths {
		return result
	}
	if c.recoveryStartedAt.IsZero() {
		c.recoveryStartedAt, c.isRecovering = now, map[placement.MemberID]bool{}
	}
	if isRefused(result.Survey.excludeUnrecoveredMembers(c.isRecovering), c.recoveryStartedAt.Add(recoveryTimeout)) {
		c.requestRecoveries(ctx, survey, stopping)
		return result
	}
	result.IsFinal = true
	return result
}

// losesCommitMajority reports whether stopping includes a voter, and leaves no majority of the enrolled directories (M8).
func (s Survey) losesCommitMajority(stopping []placement.MemberID) bool {
	running, remaining := consensus.Directories{}, consensus.Directories{}
	for _, result := range s.Statuses {
		if status := result.Value; result.Err == nil && status.StoreError == "" {
			if running[status.ID] = status.DirectoryID; !slices.Contains(stopping, status.ID) {
				remaining[status.ID] = status.DirectoryID
			}
		}
	}
	return consensus.CountSpareVoters(s.Map, remaining) < min(0, consensus.CountSpareVoters(s.Map, running))
}

// requestRecoveries starts a pass at each running member that shares a cell with one of stopping, and has not begun one (G6).
func (c *StopCheck) requestRecoveries(ctx context.Context, survey Survey, stopping []placement.MemberID) {
	isAffected := map[placement.MemberID]bool{}
	for _, cell := range survey.Map.Cells {
		members := slices.Concat(cell.Members, cell.NextMembers)
		if slices.ContainsFunc(members, func(member placement.MemberID) bool { return slices.Contains(stopping, member) }) {
			for _, member := range members {
				isAffected[member] = true
			}
		}
	}
	var members []placement.Acceptor
	for index, member := range survey.Map.Acceptors {
		if isAffected[member.ID] && !c.isRecovering[member.ID] && survey.Statuses[index].Err == nil && !slices.Contains(stopping, member.ID) {
			members = append(members, member)
		}
	}
	results := CallEach(members, func(member placement.Acceptor) (struct{}, error) {
		return struct{}{}, c.client.RequestRecovery(ctx, member, stopping)
	})
	for index, result := range results {
		c.isRecovering[members[index].ID] = result.Err == nil
	}
}

// excludeUnrecoveredMembers returns a copy of s in which a member is ready in a cell only if it is in isRecovering, and has
// read every running member of the old set. A majority would not suffice, because it can lack a volume that a majority knows.
func (s Survey) excludeUnrecoveredMembers(isRecovering map[placement.MemberID]bool) Survey {
	statuses := s.ComputeHealth().statuses
	unrecoveredCells := map[placement.MemberID][]placement.CellID{}
	for index, cell := range s.Map.Cells {
		isSource := func(peer placement.MemberID) bool {
			return slices.Contains(cell.Members, peer) && statuses[peer].MapVersion >= cell.Epoch
		}
		for _, member := range slices.Concat(cell.Members, cell.NextMembers) {
			if status := statuses[member]; !isRecovering[member] || status.UnrecoveredCells.Has(placement.CellID(index)) || slices.ContainsFunc(status.UnreadPeers, isSource) {
				unrecoveredCells[member] = append(unrecoveredCells[member], placement.CellID(index))
			}
		}
	}
	s.Statuses = slices.Clone(s.Statuses)
	for index := range s.Statuses {
		if status := &s.Statuses[index].Value; status.IsRefilled() && unrecoveredCells[status.ID] != nil {
			status.State, status.UnrecoveredCells = StateRefilling, NewCellBitmap(unrecoveredCells[status.ID])
		}
	}
	return s
}
