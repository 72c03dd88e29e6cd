package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// jointTimeout is how long after its restart wait a joint cell is aborted.
	jointTimeout = 50 * time.Second
	// joinRetryDelay is how long the same acceptor then stays out of that cell.
	joinRetryDelay = 10 * time.Minute
	// drainMarginWaitCount is for how many restart waits a joint cell needs more drained members than M6 does.
	drainMarginWaitCount = 4
)

// join is the addition of member to cell.
type join struct {
	cell   placement.CellID
	member placement.MemberID
}

// changeCells returns the change that replaces the given cells, or nil if there are none.
func changeCells(action Action, cells map[placement.CellID]placement.Cell) *change {
	if len(cells) == 0 {
		return nil
	}
	return &change{action: action, cellCount: len(cells), edit: func(next *placement.Map) {
		for id, cell := range cells {
			next.Cells[id] = cell
		}
	}}
}

func (s *step) endJointCells() (*change, error) {
	finished, aborted := map[placement.CellID]placement.Cell{}, map[placement.CellID]placement.Cell{}
	drained, deadlines := s.drained.SelectChain(s.m), map[uint64]clock.Instant{}
	restartWait := paxoslease.ComputeRestartWait(s.m.Timing.MaxLeaseDuration)
	timeout := restartWait + jointTimeout
	for id := range placement.CellID(len(s.m.Cells)) {
		cell := &s.m.Cells[id]
		if !cell.IsJoint() {
			continue
		}
		deadlines[cell.Epoch] = cmp.Or(s.jointDeadlines[cell.Epoch], s.now.Add(timeout))
		age := timeout - deadlines[cell.Epoch].Sub(s.now)
		s.updateBlockedProcesses(id)
		switch {
		case s.isChangeObsolete(id):
			aborted[id] = placement.Cell{Members: cell.Members}
		case s.requireDrain(cell, drained, age < min(drainMarginWaitCount*restartWait, timeout)) && (s.isCellLost(cell) || s.requireNewMembers(id)):
			finished[id] = placement.Cell{Members: cell.NextMembers}
		case s.isCellLost(cell) || s.isPinned(id):
		case age >= timeout:
			aborted[id] = placement.Cell{Members: cell.Members}
			fallthrough
		case age >= timeout-jointTimeout/2: // Another controller may reach its deadline first, and this one must not begin again.
			for _, member := range placement.SubtractMembers(cell.NextMembers, cell.Members) {
				s.retryTimes[join{id, member}] = s.now.Add(joinRetryDelay)
			}
		}
	}
	s.jointDeadlines = deadlines
	return cmp.Or(changeCells(ActionAbort, aborted), changeCells(ActionFinish, finished)), nil
}

// isChangeObsolete reports whether the joint cell should return to its old members at once.
func (s *step) isChangeObsolete(id placement.CellID) bool {
	cell := &s.m.Cells[id]
	if s.isCellLost(cell) {
		return !consensus.HasMajority(cell.NextMembers, s.isEligible)
	}
	joining := placement.SubtractMembers(cell.NextMembers, cell.Members)
	if consensus.CountMembers(joining, s.isEligible) < len(joining) && !s.isPinned(id) {
		return true
	}
	return s.isLosingHolder(id) || s.isBlockingProcess(id)
}

// requireDrain adds a margin to M6 for undetected rollbacks. It waits for all old members, except unresponsive ones that are
// not eligible, and one that is. Without needsMargin, it waits for no unresponsive member that M6 does not need.
func (s *step) requireDrain(cell *placement.Cell, drained consensus.DrainedVersions, needsMargin bool) bool {
	missingCount := 0
	findReason := func(member placement.MemberID) string {
		switch {
		case drained[member] >= cell.Epoch:
		case s.isResponsive(member):
			return "waits for the leases of the previous configuration to expire"
		case s.isEligible(member):
			if missingCount++; missingCount > 1 && (needsMargin || !drained.CanFinish(s.m, cell)) || s.isCellLost(cell) {
				return s.findProblem(member)
			}
		}
		return ""
	}
	return s.requireAll(cell.Members, findReason) && drained.CanFinish(s.m, cell)
}

// requireNewMembers reports whether the leases and generations of the joint cell id would survive on its new members.
func (s *step) requireNewMembers(id placement.CellID) bool {
	cell, findUnready := &s.m.Cells[id], s.makeReadinessCheck(id)
	joining := placement.SubtractMembers(cell.NextMembers, cell.Members)
	return s.requireAll(joining, findUnready) && s.requireMajority(cell.NextMembers, findUnready) &&
		s.requireAll(joining, makeCheck("is not reached by every holder and standby", func(placement.MemberID) bool {
			return s.HoldersReachJoiningMembers(id) && len(s.blocked[id].since) == 0
		}))
}

func (s *step) makeReadinessCheck(id placement.CellID) func(placement.MemberID) string {
	findUnready := makeCheck("is recovering its leases and generations", func(member placement.MemberID) bool { return s.IsReady(member, id) })
	return func(member placement.MemberID) string { return cmp.Or(s.findProblem(member), findUnready(member)) }
}

// makeCheck returns a function for requireAll that gives reason unless isSatisfied.
func makeCheck(reason string, isSatisfied func(placement.MemberID) bool) func(placement.MemberID) string {
	return func(member placement.MemberID) string {
		if isSatisfied(member) {
			return ""
		}
		return reason
	}
}

// beginWave makes joint every cell that can take a step towards the plan.
func (s *step) beginWave() (*change, error) {
	maps.DeleteFunc(s.retryTimes, func(delayed join, retryTime clock.Instant) bool {
		return s.now >= retryTime || slices.Contains(s.m.Cells[delayed.cell].Members, delayed.member)
	})
	joint := map[placement.CellID]placement.Cell{}
	var repairPlan *placement.Map
	hasTimedOut := map[placement.MemberID]bool{}
	for delayed := range s.retryTimes {
		hasTimedOut[delayed.member] = true
	}
	isUsable := func(member placement.MemberID) bool { return s.canVote(member) && !hasTimedOut[member] }
	for id := range placement.CellID(len(s.m.Cells)) {
		cell, target := &s.m.Cells[id], s.plan.Cells[id].Members
		// A repair does not wait for a planned replacement that cannot join.
		if slices.ContainsFunc(cell.Members, s.isExcluded) && !slices.ContainsFunc(placement.SubtractMembers(target, cell.Members), isUsable) {
			if repairPlan == nil {
				var err error
				unusable := s.selectAcceptors(func(member placement.MemberID) bool { return !isUsable(member) })
				if repairPlan, err = s.planWithout(unusable); err != nil {
					return nil, err
				}
			}
			target = repairPlan.Cells[id].Members
		}
		if cell.IsJoint() || consensus.HaveSameMembers(cell.Members, target) {
			continue
		}
		if members := s.selectNextMembers(id, target); members != nil {
			joint[id] = placement.Cell{Members: cell.Members, NextMembers: members}
		}
	}
	return changeCells(ActionBeginWave, joint), nil
}

// selectNextMembers returns the next member set of cell id on its way to target, or nil if the cell has to wait. One member
// is replaced at a time, so that no lease depends on how fast a joining member gets the terms. A resize adds or removes two.
func (s *step) selectNextMembers(id placement.CellID, target []placement.MemberID) []placement.MemberID {
	cell := &s.m.Cells[id]
	if s.isCellLost(cell) {
		if !consensus.HasMajority(target, func(member placement.MemberID) bool { return s.isEligible(member) && s.isResponsive(member) }) {
			s.requireAll(target, s.findProblem)
			return nil
		}
		return target
	}
	findUnusable := func(member placement.MemberID) string {
		if _, isDelayed := s.retryTimes[join{id, member}]; isDelayed {
			return "has timed out while joining a cell, and is tried again later"
		}
		return cmp.Or(s.findProblem(member), makeCheck("is excluded", s.isEligible)(member))
	}
	leaving, candidates := placement.SubtractMembers(cell.Members, target), placement.SubtractMembers(target, cell.Members)
	joining := slices.DeleteFunc(slices.Clone(candidates), func(member placement.MemberID) bool { return findUnusable(member) != "" })
	slices.SortStableFunc(leaving, func(a, b placement.MemberID) int { return s.rankLeavingMember(a) - s.rankLeavingMember(b) })
	growth := len(target) - len(cell.Members)
	if growth > 0 && consensus.CountMembers(leaving, s.canVote) < len(leaving) {
		growth = 0 // A cell of three needs all its members to grow, so it first replaces one that has failed.
	}
	switch {
	case growth < 0:
		leaving, joining = leaving[:-growth], nil
	case len(joining) < max(growth, 1):
		s.requireAll(candidates, findUnusable)
		return nil
	case growth > 0:
		leaving, joining = nil, joining[:growth]
	default:
		// The nearest pair keeps the cell's spread over racks, pods and zones.
		findNearest := func(member placement.MemberID) placement.MemberID {
			return slices.MinFunc(joining, func(a, b placement.MemberID) int { return s.computeDistance(member, a) - s.computeDistance(member, b) })
		}
		first := slices.MinFunc(leaving, func(a, b placement.MemberID) int {
			return cmp.Or(s.rankLeavingMember(a)-s.rankLeavingMember(b), s.computeDistance(a, findNearest(a))-s.computeDistance(b, findNearest(b)))
		})
		leaving, joining = []placement.MemberID{first}, []placement.MemberID{findNearest(first)}
	}
	members := slices.Concat(placement.SubtractMembers(cell.Members, leaving), joining)
	slices.Sort(members)
	if !s.requireOldMembers(id) || !s.requireStayingMajority(id, members) {
		return nil
	}
	if s.wouldBlockProcessAgain(id, members) {
		s.requireAll(joining, func(placement.MemberID) string {
			return "has timed out while joining a cell, because a standby does not reach a majority of the new members"
		})
		return nil
	}
	return members
}

// requireOldMembers reports whether cell id can get a new epoch without losing a lease.
func (s *step) requireOldMembers(id placement.CellID) bool {
	return s.requireMajority(s.m.Cells[id].Members, s.makeReadinessCheck(id)) && s.requireFollowers(id)
}

// rankLeavingMember is lowest for the members that should leave first.
func (s *step) rankLeavingMember(member placement.MemberID) int {
	return slices.Index([]bool{!s.canVote(member) && !s.isEligible(member), !s.canVote(member), !s.isEligible(member), true}, true)
}

// computeDistance returns 0 for two acceptors of one rack, 1 for one pod, 2 for one zone, and otherwise 3.
func (s *step) computeDistance(a, b placement.MemberID) int {
	first, _ := s.m.FindAcceptor(a)
	second, _ := s.m.FindAcceptor(b)
	distance := 0
	for x, y := first.Location, second.Location; x != y; x, y = placement.GetPod(x), placement.GetPod(y) {
		distance++
	}
	return distance
}
