package controller

import (
	"cmp"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// HolderPaths tells which acceptors the servers' processes reach. The zero value describes no process.
type HolderPaths struct {
	// UnreachedSets has, for each cell, the distinct sets of members that one of its holders does not reach.
	UnreachedSets map[placement.CellID][][]placement.MemberID
	// ReachedMembers has, by process ID, the acceptors that hear it and whose replies arrive.
	ReachedMembers map[uint64][]placement.MemberID
	// LacksNewMajority has the processes that report no majority among the new members of some joint cell.
	LacksNewMajority map[uint64]bool
	// ReportedFailures has, by process ID, the acceptors in the path report of a server or a lookup client.
	ReportedFailures map[uint64][]placement.MemberID
	// HasLaggingUser has the cells in which a holder or a standby has the current configuration, but is not known to have the newest map.
	HasLaggingUser map[placement.CellID]bool
}

// needsOldMembers reports whether process reaches a majority of the old members of cell, but none of the new ones.
func (p HolderPaths) needsOldMembers(process uint64, cell placement.Cell) bool {
	isReached := func(member placement.MemberID) bool { return slices.Contains(p.ReachedMembers[process], member) }
	return consensus.HasMajority(cell.Members, isReached) && !consensus.HasMajority(cell.NextMembers, isReached)
}

// blockedProcesses has the processes that the joint configuration cell keeps from winning a lease, and since when.
type blockedProcesses struct {
	cell  placement.Cell
	since map[uint64]clock.Instant
}

// updateBlockedProcesses examines the joint cell id. It covers each process that competes, whether or not it has become a waiter.
func (s *step) updateBlockedProcesses(id placement.CellID) {
	paths, previous := s.GetHolderPaths(), s.blocked[id]
	current := blockedProcesses{s.m.Cells[id], map[uint64]clock.Instant{}}
	if previous.cell.Epoch != current.cell.Epoch {
		previous.since = nil
	}
	for process := range paths.LacksNewMajority {
		if paths.needsOldMembers(process, current.cell) {
			current.since[process] = cmp.Or(previous.since[process], s.now)
		}
	}
	s.blocked[id] = current
}

// isBlockingProcess reports whether the joint cell id has blocked one process for longer than the reports of two heartbeats take.
// A process also lacks the new majority until a joining member has first answered it.
func (s *step) isBlockingProcess(id placement.CellID) bool {
	for _, since := range s.blocked[id].since {
		if s.now.Sub(since) > 2*s.m.Timing.RenewInterval+timing.MaxRoundTrip {
			return true
		}
	}
	return false
}

// wouldBlockProcessAgain reports whether a process that the aborted change of cell id has blocked would depend on a joining member
// of members. Only a joint cell shows whether a standby reaches that one, so the cell tries again after joinRetryDelay.
func (s *step) wouldBlockProcessAgain(id placement.CellID, members []placement.MemberID) bool {
	aborted, next := s.blocked[id], placement.Cell{Members: s.m.Cells[id].Members, NextMembers: members}
	for process, since := range aborted.since {
		if slices.Equal(aborted.cell.Members, next.Members) && s.now.Sub(since) < joinRetryDelay && s.GetHolderPaths().needsOldMembers(process, next) {
			return true
		}
	}
	return false
}

// listUnreachedSets returns HolderPaths.UnreachedSets of cell id, after the empty set of a holder without a failed path.
func (s *step) listUnreachedSets(id placement.CellID) [][]placement.MemberID {
	return append([][]placement.MemberID{nil}, s.GetHolderPaths().UnreachedSets[id]...)
}

// isLosingHolder reports whether only the old members of the joint cell id could renew the leases of some holder.
func (s *step) isLosingHolder(id placement.CellID) bool {
	cell := &s.m.Cells[id]
	return slices.ContainsFunc(s.listUnreachedSets(id), func(unreached []placement.MemberID) bool {
		findReason := makePathCheck(unreached, s.findProblem)
		return consensus.HasMajority(cell.Members, func(member placement.MemberID) bool { return findReason(member) == "" }) &&
			!s.requireMajority(cell.NextMembers, findReason)
	})
}

// isPinned reports whether a holder or a standby of the joint cell id has its configuration, but cannot get later
// maps, as after a change of the signing key. An abort would then end its leases.
func (s *step) isPinned(id placement.CellID) bool {
	return s.GetHolderPaths().HasLaggingUser[id] && !s.requireFollowers(id)
}

// requireFollowers is HoldersFollowMap, and records a blocker.
func (s *step) requireFollowers(id placement.CellID) bool {
	followsMap := func(placement.MemberID) bool { return s.HoldersFollowMap(id) }
	return s.requireAll(s.m.Cells[id].Members[:1], makeCheck("has a holder or a standby that has not confirmed a new map yet", followsMap))
}

// requireStayingMajority reports whether the members that stay in cell id are a majority of members, for each holder and each
// lookup client. No lease then depends on a joining member, whose paths are still unknown.
func (s *step) requireStayingMajority(id placement.CellID, members []placement.MemberID) bool {
	leaving := placement.SubtractMembers(s.m.Cells[id].Members, members)
	staying := placement.SubtractMembers(s.m.Cells[id].Members, leaving)
	for _, unreached := range slices.Concat(s.listUnreachedSets(id), s.listLookupFailures(id, leaving)) {
		findReason := makePathCheck(unreached, s.makeReadinessCheck(id))
		if consensus.CountMembers(staying, func(member placement.MemberID) bool { return findReason(member) == "" }) <= len(members)/2 {
			s.requireAll(leaving, makeCheck("cannot leave while a cell or a client depends on it", func(member placement.MemberID) bool { return !s.canVote(member) }))
			return s.requireAll(staying, findReason)
		}
	}
	return true
}

// listLookupFailures returns the reported failures of each process that would lose a working member of cell id with leaving,
// and has no sessions there. A joint cell gives no evidence about such a process in time.
func (s *step) listLookupFailures(id placement.CellID, leaving []placement.MemberID) (sets [][]placement.MemberID) {
	paths := s.GetHolderPaths()
	for process, failures := range paths.ReportedFailures {
		hasSession := func(member placement.MemberID) bool { return slices.Contains(paths.ReachedMembers[process], member) }
		if slices.ContainsFunc(placement.SubtractMembers(leaving, failures), s.canVote) && !consensus.HasMajority(s.m.Cells[id].Members, hasSession) {
			sets = append(sets, failures)
		}
	}
	return sets
}

// makePathCheck adds the members in unreached to the results of findReason.
func makePathCheck(unreached []placement.MemberID, findReason func(placement.MemberID) string) func(placement.MemberID) string {
	findUnreached := makeCheck("is not reached by every holder and lookup client", func(member placement.MemberID) bool { return !slices.Contains(unreached, member) })
	return func(member placement.MemberID) string { return cmp.Or(findReason(member), findUnreached(member)) }
}
