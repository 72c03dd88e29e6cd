package controller

import (
	"cmp"
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// step is one decision of the policy.
type step struct {
	*view
	*memory
	now      clock.Instant
	drained  consensus.DrainReports
	status   Status
	blockers map[placement.MemberID]string
}

// change is the version that a rule of the policy asks for.
type change struct {
	action    Action
	acceptors []placement.Acceptor
	cellCount int
	edit      func(next *placement.Map)
}

// Step observes the acceptors, and commits at most one change. The caller repeats it at once after an Action, and otherwise
// after about a second. The Status is valid with an error too.
func (c *Controller) Step() (Status, error) {
	var status Status
	err := c.retryPreempted(func() error {
		v, err := c.observe()
		if err != nil {
			return err
		}
		s := &step{view: v, memory: &c.memory, now: c.config.Environment.Now(), drained: consensus.DrainReports{}, blockers: map[placement.MemberID]string{}}
		for member, report := range v.Reports {
			s.drained[member] = report.Drained
		}
		err = c.runStep(s)
		status = s.buildStatus()
		return err
	})
	status.Map = c.GetMap().Map
	return status, err
}

func (c *Controller) runStep(s *step) error {
	if err := cmp.Or(checkStarted(s.m), c.proposer.CheckSigner()); err != nil {
		return err
	}
	s.updateLiveness()
	if err := s.updatePlan(); err != nil {
		return err
	}
	proposal := consensus.Proposal{Drained: s.drained}
	if !s.hasQuorum() {
		directories := s.listDirectories()
		if !c.config.RecoversMajority || len(directories) <= len(s.m.Acceptors)/2 {
			return c.confirmNewest() // Its error names the missing votes.
		}
		proposal.Quorum = &consensus.Quorum{Voters: directories, Size: len(directories)}
	}
	selected, err := s.selectChange()
	if err != nil {
		return err
	}
	if selected == nil {
		err := c.confirmNewest()
		s.status.IsConverged = err == nil && countDifferingCells(s.m, s.plan) == 0 && s.m.CountMovingVolumes() == 0
		return err
	}
	if proposal.Next, err = s.m.DeriveNext(selected.edit); err != nil {
		return err
	}
	if err := c.commit(proposal); err != nil {
		return err
	}
	s.status.Action, s.status.Acceptors, s.status.CellCount = selected.action, placement.ListNames(selected.acceptors), selected.cellCount
	return nil
}

// selectChange returns the change of the first rule that applies, or nil.
func (s *step) selectChange() (*change, error) {
	for _, rule := range []func() (*change, error){s.enrolAcceptors, s.endJointCells, s.readmitAcceptors, s.excludeAcceptors, s.updatePods, s.rebindVolumes, s.beginWave, s.retireAcceptors} {
		if selected, err := rule(); selected != nil || err != nil {
			return selected, err
		}
	}
	return nil, nil
}

func (s *step) updatePlan() error {
	if s.planBase == s.m {
		return nil
	}
	plan, err := s.planWithout(nil)
	if err == nil {
		s.plan, s.planBase, s.exclusionRefusals = plan, s.m, map[placement.MemberID]string{}
	}
	return err
}

// planWithout plans the cells on the eligible acceptors that are not in omitted.
func (s *step) planWithout(omitted []placement.Acceptor) (*placement.Map, error) {
	return s.m.PlanWithout(func(member placement.MemberID) bool {
		return !s.isEligible(member) || slices.ContainsFunc(omitted, func(acceptor placement.Acceptor) bool { return acceptor.ID == member })
	})
}

// changeAcceptors returns the change that calls edit for each of acceptors, or nil if there are none.
func changeAcceptors(action Action, acceptors []placement.Acceptor, edit func(next *placement.Map, member placement.MemberID)) *change {
	if len(acceptors) == 0 {
		return nil
	}
	return &change{action: action, acceptors: acceptors, edit: func(next *placement.Map) {
		for _, acceptor := range acceptors {
			edit(next, acceptor.ID)
		}
	}}
}

func (s *step) enrolAcceptors() (*change, error) {
	directories := s.listDirectories()
	maps.DeleteFunc(directories, func(member placement.MemberID, id placement.DirectoryID) bool {
		return id == s.m.GetState(member).DirectoryID
	})
	acceptors := s.selectAcceptors(func(member placement.MemberID) bool { return directories[member] != placement.DirectoryID{} })
	return changeAcceptors(ActionEnrol, acceptors, func(next *placement.Map, member placement.MemberID) {
		enrolDirectory(next, member, directories[member])
	}), nil
}

// updatePods commits the plan's pods and homes. A home is never removed, so it waits for all members of the new cells.
func (s *step) updatePods() (*change, error) {
	newCells, isBlocked := s.plan.Cells[len(s.m.Cells):], false
	for _, cell := range newCells {
		isBlocked = !s.requireAll(cell.Members, s.findProblem) || isBlocked
	}
	if isBlocked || len(newCells) == 0 && slices.Equal(s.m.Pods, s.plan.Pods) {
		return nil, nil
	}
	return &change{action: ActionUpdatePods, cellCount: len(newCells), edit: func(next *placement.Map) {
		next.Pods, next.Homes, next.Cells = s.plan.Pods, s.plan.Homes, append(next.Cells, newCells...)
	}}, nil
}

func (s *step) retireAcceptors() (*change, error) {
	unused := s.selectAcceptors(func(member placement.MemberID) bool {
		return s.m.GetState(member).IsRetiring && !s.m.IsCellMember(member)
	})
	return changeAcceptors(ActionRetire, unused, func(next *placement.Map, member placement.MemberID) {
		next.Acceptors = slices.DeleteFunc(next.Acceptors, func(acceptor placement.Acceptor) bool { return acceptor.ID == member })
	}), nil
}

// requireAll reports whether findReason returns "" for all members, and records the others as blockers.
func (s *step) requireAll(members []placement.MemberID, findReason func(placement.MemberID) string) bool {
	isSatisfied := true
	for _, member := range members {
		if reason := findReason(member); reason != "" {
			s.blockers[member], isSatisfied = reason, false
		}
	}
	return isSatisfied
}

// requireMajority is requireAll for a majority of members.
func (s *step) requireMajority(members []placement.MemberID, findReason func(placement.MemberID) string) bool {
	return consensus.HasMajority(members, func(member placement.MemberID) bool { return findReason(member) == "" }) || s.requireAll(members, findReason)
}

// CountPendingCells returns the Status.PendingCellCount of a step on m, or 0 if m has no valid plan.
func CountPendingCells(m *placement.Map) int {
	plan, err := (&step{view: &view{m: m}}).planWithout(nil)
	if err != nil {
		return 0
	}
	return countDifferingCells(m, plan)
}

func countDifferingCells(m, plan *placement.Map) int {
	count := len(plan.Cells) - len(m.Cells)
	for id, cell := range m.Cells {
		if cell.IsJoint() || !consensus.HaveSameMembers(cell.Members, plan.Cells[id].Members) {
			count++
		}
	}
	return count
}

func (s *step) buildStatus() Status {
	status := s.status
	status.JointCellCount, status.MovingVolumeCount = s.m.CountJointCells(), s.m.CountMovingVolumes()
	if s.planBase == s.m {
		status.PendingCellCount = countDifferingCells(s.m, s.plan)
	}
	for _, cell := range s.m.Cells {
		if !consensus.HasQuorum(cell, s.hasEnrolledDirectory) {
			status.LostCellCount++
		}
	}
	status.Unresponsive = placement.ListNames(s.selectAcceptors(s.isUnresponsive))
	status.Excluded = placement.ListNames(s.selectAcceptors(s.isExcluded))
	status.MatchesTopology = status.IsConverged
	for _, acceptor := range s.m.Acceptors {
		reason := s.blockers[acceptor.ID]
		switch state := s.m.GetState(acceptor.ID); {
		case state.IsRetiring:
		case !state.IsEnrolled():
			reason, status.MatchesTopology = s.findProblem(acceptor.ID), false
		case state.IsExcluded:
			reason, status.MatchesTopology = "is excluded; repair it, or remove it from the topology", false
		}
		if reason != "" {
			status.Blockers = append(status.Blockers, Blocker{acceptor.Name, reason})
		}
	}
	return status
}
