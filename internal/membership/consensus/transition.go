package consensus

import (
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// DrainReports holds results of Drain.GetDrained. They may be of any age (M4).
type DrainReports map[placement.MemberID]MapID

// DrainedVersions holds the versions of those DrainReports that are in one map's chain.
type DrainedVersions map[placement.MemberID]uint64

// SelectChain returns the reports that name m or one of its ancestors.
func (r DrainReports) SelectChain(m *placement.Map) DrainedVersions {
	versions, current := make(DrainedVersions, len(r)), ComputeMapID(m)
	for member, drained := range r {
		if drained == current || drained.Version < m.Version && !m.Contradicts(drained.Version, drained.Hash) {
			versions[member] = drained.Version
		}
	}
	return versions
}

// CanFinish reports whether no lease can rest on the Members alone of cell, a joint cell of m (M6, M7).
func (v DrainedVersions) CanFinish(m *placement.Map, cell *placement.Cell) bool {
	version := cell.Epoch
	hasDrained := func(member placement.MemberID) bool { return v[member] >= version }
	if HasMajority(cell.Members, hasDrained) {
		return true
	}
	// M7: a lost member may have voted until it was declared lost. The new members' drain outlasts those votes.
	for _, member := range cell.Members {
		version = max(version, m.GetState(member).LostVersion)
	}
	mayVote := func(member placement.MemberID) bool { return !m.GetState(member).IsLost() && !hasDrained(member) }
	return !slices.ContainsFunc(cell.Members, mayVote) && HasMajority(cell.NextMembers, hasDrained)
}

// CheckTransition returns an error unless next may follow base (M5 to M7).
func CheckTransition(base, next *placement.Map, reports DrainReports) error {
	if err := placement.ValidateSuccessor(base, next); err != nil {
		return err
	}
	for _, acceptor := range next.Acceptors {
		if version := next.GetState(acceptor.ID).LostVersion; !slices.Contains([]uint64{0, base.GetState(acceptor.ID).LostVersion, next.Version}, version) {
			return fmt.Errorf("version %d declares acceptor %q lost since version %d (M7)", next.Version, acceptor.Name, version)
		}
	}
	drained := reports.SelectChain(base)
	for id := range base.Cells {
		switch from, to := &base.Cells[id], &next.Cells[id]; {
		case from.Epoch == to.Epoch:
		case from.IsJoint() == to.IsJoint():
			return fmt.Errorf("cell %d changes without entering or leaving a joint configuration (M5)", id)
		case slices.Equal(from.Members, to.Members):
		case !slices.Equal(from.NextMembers, to.Members):
			return fmt.Errorf("cell %d gets members that are neither of its member sets (M5)", id)
		case !drained.CanFinish(base, from):
			return fmt.Errorf("too few members of cell %d have drained version %d (M6)", id, from.Epoch)
		}
	}
	return nil
}
