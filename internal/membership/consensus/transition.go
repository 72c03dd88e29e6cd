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

// CheckTransition returns an error unless next may follow base (M5 to M7, V3).
func CheckTransition(base, next *placement.Map, reports DrainReports) error {
	if err := placement.ValidateSuccessor(base, next); err != nil {
		return err
	}
	for _, acceptor := range next.Acceptors {
		if version := next.GetState(acceptor.ID).LostVersion; !slices.Contains([]uint64{0, base.GetState(acceptor.ID).LostVersion, next.Version}, version) {
			return fmt.Errorf("version %d declares acceptor %q lost since version %d (M7)", next.Version, acceptor.Name, version)
		}
	}
	if err := checkRebindings(base, next); err != nil {
		return err
	}
	drained, idle := reports.SelectChain(base), base.FindIdleTransitCells()
	for id := range base.Cells {
		_, isIdle := idle[placement.CellID(id)]
		switch from, to := &base.Cells[id], &next.Cells[id]; {
		case from.Epoch == to.Epoch, isIdle:
		case !from.IsJoint() && !to.IsJoint() && slices.Equal(from.Members, to.Members): // Only its volumes change.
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

// checkRebindings returns an error unless each volume that changes its cell keeps its quorums (V3).
func checkRebindings(base, next *placement.Map) error {
	for _, rebinding := range placement.ListRebindings(base, next) {
		switch from, to := &base.Cells[rebinding.From], &next.Cells[rebinding.To]; {
		case from.IsJoint() || to.IsJoint():
			return fmt.Errorf("a volume goes from cell %d to cell %d while one of them is joint (V3)", rebinding.From, rebinding.To)
		case !HaveSameMembers(from.Members, to.Members):
			return fmt.Errorf("a volume goes from cell %d to cell %d, which has other members (V3)", rebinding.From, rebinding.To)
		}
	}
	return nil
}

// HaveSameMembers reports whether the member sets a and b differ at most in their order.
func HaveSameMembers(a, b []placement.MemberID) bool {
	return slices.Equal(a, b) || len(a) == len(b) && len(placement.SubtractMembers(a, b)) == 0
}
