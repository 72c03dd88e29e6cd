package controller

import (
	"cmp"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// view is a map with an observation of its acceptors.
type view struct {
	Observation
	m *placement.Map
	// refusals has the answers of the acceptors that lacked m, and were sent it.
	refusals map[placement.MemberID]consensus.Refusal
}

func (v *view) selectAcceptors(isSelected func(placement.MemberID) bool) []placement.Acceptor {
	return slices.DeleteFunc(slices.Clone(v.m.Acceptors), func(acceptor placement.Acceptor) bool { return !isSelected(acceptor.ID) })
}

func (v *view) isResponsive(member placement.MemberID) bool {
	_, hasReport := v.Reports[member]
	return hasReport
}

func (v *view) isUnresponsive(member placement.MemberID) bool { return !v.isResponsive(member) }

// listDirectories returns the directories of the responsive acceptors that follow the chain of m.
func (v *view) listDirectories() consensus.Directories {
	directories := consensus.Directories{}
	for member, report := range v.Reports {
		if v.refusals[member] == "" && report.DirectoryID != (placement.DirectoryID{}) {
			directories[member] = report.DirectoryID
		}
	}
	return directories
}

func (v *view) hasQuorum() bool { return consensus.CountSpareVoters(v.m, v.listDirectories()) >= 0 }

func (v *view) hasEnrolledDirectory(member placement.MemberID) bool {
	state := v.m.GetState(member)
	return state.IsEnrolled() && v.Reports[member].DirectoryID == state.DirectoryID
}

// findProblem returns why member cannot vote on leases, or "".
func (v *view) findProblem(member placement.MemberID) string {
	switch report, hasReport := v.Reports[member]; {
	case !hasReport && v.isLost(member):
		return "is declared lost; reinstall it, or replace it in the topology"
	case !hasReport:
		return cmp.Or(v.StoreErrors[member], "does not answer")
	case v.refusals[member] != "":
		return string(v.refusals[member])
	case !v.m.GetState(member).IsEnrolled():
		return "is not enrolled"
	default:
		return report.Problem
	}
}

func (v *view) canVote(member placement.MemberID) bool { return v.findProblem(member) == "" }

func (v *view) isEligible(member placement.MemberID) bool { return v.m.GetState(member).IsEligible() }

func (v *view) isExcluded(member placement.MemberID) bool { return v.m.GetState(member).IsExcluded }

func (v *view) isLost(member placement.MemberID) bool { return v.m.GetState(member).IsLost() }

// isCellLost reports whether only M7 can change cell.
func (v *view) isCellLost(cell *placement.Cell) bool {
	return consensus.HasMajority(cell.Members, v.isLost)
}

func enrolDirectory(next *placement.Map, member placement.MemberID, directory placement.DirectoryID) {
	next.EditState(member, func(state *placement.AcceptorState) { state.DirectoryID, state.LostVersion = directory, 0 })
}
