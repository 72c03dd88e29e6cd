package reconfig

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// Errors about the operator's statement in Request.Off.
var (
	ErrNotOff       = errors.New("an acceptor that was declared off is in use")
	ErrLostMajority = errors.New("a cell has lost its majority")
)

// Request describes a change.
type Request struct {
	// Plan returns the target for a map without joint cells, as placement.PlanMap does.
	// If it is nil, Apply only finishes the change that is in progress.
	Plan func(current *placement.Map) (*placement.Map, error)
	// Off is the operator's statement that these acceptors are off and that their state
	// directories will be wiped before they run again (C3, C6).
	Off []placement.MemberID
	// Force permits the change of a cell whose majority is in Off (C6).
	Force bool
}

// Apply finishes the change that is in progress, if any, and then moves the cluster to the
// target of request.Plan. It waits for acceptors until the environment returns an error.
func Apply(environment Environment, request Request) (Result, error) {
	p, err := startProcedure(environment, request)
	if err != nil {
		return Result{}, err
	}
	if len(ListChangingCells(p.head)) > 0 {
		if err := p.endResumedChange(); err != nil {
			return Result{}, err
		}
	}
	if request.Plan != nil {
		if err := p.applyPlan(); err != nil {
			return Result{}, err
		}
	}
	return p.publishChange()
}

// Abort returns every changing cell to its old members. It needs no barrier, because every
// lease of the joint configuration has a majority of the old members as well.
func Abort(environment Environment) (Result, error) {
	p, err := startProcedure(environment, Request{})
	if err != nil {
		return Result{}, err
	}
	p.startsNoChange = true
	if len(ListChangingCells(p.head)) > 0 {
		if err := p.commitMemberSets(false, nil); err != nil {
			return Result{}, err
		}
	}
	return p.publishChange()
}

// endResumedChange finishes the change in progress. It aborts it if a new member set has lost its majority or, before
// the joint version, any member: the joint version needs all joining members (C2).
func (p *procedure) endResumedChange() error {
	if slices.ContainsFunc(p.head.Cells, func(cell placement.Cell) bool {
		return hasMajority(cell.NextMembers, p.isOff) || slices.ContainsFunc(cell.PlannedMembers, p.isOff)
	}) {
		if err := p.waitForLostHomeLeases(); err != nil {
			return err
		}
		return p.commitMemberSets(false, p.request.Off)
	}
	if err := p.checkLostMajorities(ListChangingCells(p.head)); err != nil {
		return err
	}
	if p.head.HasPlannedMembers() {
		if err := p.completeProbeStep(); err != nil {
			return err
		}
	}
	return p.finishJointCells()
}

// finishJointCells gives the joint cells their new members in a version that changes nothing else.
func (p *procedure) finishJointCells() error {
	if err := p.completeJointStep(p.head); err != nil {
		return err
	}
	return p.commitMemberSets(true, nil)
}

func (p *procedure) applyPlan() error {
	target, err := p.request.Plan(p.head)
	if err != nil || IsTargetReached(p.head, target) {
		return err
	}
	for _, member := range p.request.Off {
		if acceptor, found := target.FindAcceptor(member); found {
			return fmt.Errorf("%w: %q is still in the topology", ErrNotOff, acceptor.Name)
		}
	}
	movedCells := ListMovedCells(p.head, target)
	if err := p.checkLostMajorities(movedCells); err != nil {
		return err
	}
	if err := p.waitForAnnouncedAcceptors(); err != nil {
		return err
	}
	// C2: until the new members can vote, a joint cell could not renew.
	preparedCells := slices.Concat(movedCells, ListNewCells(p.head, target))
	err = p.waitForStep(StepPrepare, target, p.head.Acceptors, func() (int, blockerSet) { return p.findUnpreparedCells(target, preparedCells) })
	if err != nil {
		return err
	}
	if len(movedCells) > 0 {
		err = p.moveCells(target)
	} else {
		err = p.announceNewMembers(target)
	}
	if err != nil {
		return err
	}
	return p.commit(deriveTarget(p.head, target))
}

// moveCells returns once target, which moves cells, may be committed. A cell without its majority grants nothing while it
// is joint (C6), so a forced change ends the joint version before the announcement, which waits for unrelated cells.
func (p *procedure) moveCells(target *placement.Map) error {
	if err := p.enterJointStep(target); err != nil {
		return err
	}
	if !p.request.Force || len(ListNewCells(p.head, target)) == 0 {
		return p.completeJointStep(target)
	}
	if err := p.finishJointCells(); err != nil {
		return err
	}
	if _, err := p.publishChange(); err != nil {
		return err
	}
	return p.announceNewMembers(target)
}

// enterJointStep commits the joint version for target, after a probe version if the environment can check the servers.
func (p *procedure) enterJointStep(target *placement.Map) error {
	if _, found := p.environment.(HolderMonitor); !found {
		return p.commitJoint(target)
	}
	clear(p.knownServers)
	if err := p.commit(deriveProbe(p.head, target)); err != nil {
		return err
	}
	return p.completeProbeStep()
}

// completeProbeStep commits the joint version once the servers reach the planned members (C2). Until then
// no quorum has changed, so no lease depends on the result or on how long it takes.
func (p *procedure) completeProbeStep() error {
	finished, err := DeriveFinished(p.head)
	if err != nil {
		return err
	}
	if err := p.waitForMembersAndServers(StepProbe, finished, func() []placement.MemberID { return p.request.Off }); err != nil {
		return err
	}
	return p.commitJoint(finished)
}

func (p *procedure) commitJoint(target *placement.Map) error {
	if err := p.commit(deriveJoint(p.head, target)); err != nil {
		return err
	}
	p.environment.ReportProgress(Progress{Step: StepJoint, Version: p.head.Version, CellCount: len(ListJointCells(p.head))})
	return nil
}

// completeJointStep returns once the new member set of every joint cell may stand alone and can vote.
// It announces the members of the cells that target adds after the last check that may abort, which would leave them listed.
func (p *procedure) completeJointStep(target *placement.Map) error {
	p.isCheckingJoint = true
	// C2: the joint version is withheld until the new members can vote and the servers reach them.
	err := p.waitForStep(StepConfirm, p.head, nil, p.findWithheldCells)
	if err != nil {
		return err
	}
	if err := p.passBarrier(); err != nil {
		return err
	}
	finished, err := DeriveFinished(p.head)
	if err != nil {
		return err
	}
	// A path may have failed since the probe. Old members that are down are exempt, because a cell without
	// their majority stays frozen until the change is complete.
	if err := p.waitForMembersAndServers(StepConfirm, finished, p.listSilentAcceptors); err != nil {
		return err
	}
	p.isCheckingJoint = false
	if err := p.announceNewMembers(target); err != nil {
		return err
	}
	return p.waitForStep(StepRecover, p.head, nil, func() (int, blockerSet) { return p.reports.findUnrecoveredCells(p.head, p.isOff) })
}

// waitForMembersAndServers waits for a pass in which the changing cells are prepared for finished, and the
// servers have confirmed their new members. listExempt returns the argument of surveyServers.
func (p *procedure) waitForMembersAndServers(step Step, finished *placement.Map, listExempt func() []placement.MemberID) error {
	return p.waitForStep(step, p.head, nil, func() (int, blockerSet) {
		if pendingCount, reasons := p.findUnpreparedCells(finished, ListChangingCells(p.head)); pendingCount > 0 {
			return pendingCount, reasons
		}
		p.surveyServers(listExempt())
		return p.survey.pendingCount, p.survey.censusBlockers
	})
}

// findUnpreparedCells counts those of target's cells in which a majority, or a member that the cell
// does not have yet, has not stored the current map or cannot vote.
func (p *procedure) findUnpreparedCells(target *placement.Map, cells []placement.CellID) (int, blockerSet) {
	checkUsable := p.reports.makeUsabilityCheck(p.head)
	checkVoting := func(member placement.MemberID) Reason {
		return cmp.Or(p.reports.checkStored(member, p.head), checkUsable(member))
	}
	reasons := blockerSet{}
	pendingCount := 0
	for _, id := range cells {
		if !p.checkPrepared(id, target.Cells[id].Members, checkVoting, reasons) {
			pendingCount++
		}
	}
	return pendingCount, reasons
}

// checkPrepared reports whether cell id can move to members, and otherwise adds the members
// that prevent it to reasons.
func (p *procedure) checkPrepared(id placement.CellID, members []placement.MemberID, checkVoting memberCheck, reasons blockerSet) bool {
	hasVotingMajority := hasMajority(members, checkVoting.passes)
	isPrepared := true
	for _, member := range members {
		isJoining := int(id) >= len(p.head.Cells) || !p.head.Cells[id].HasMember(member)
		if reason := checkVoting(member); reason != "" && (isJoining || !hasVotingMajority) {
			reasons[member], isPrepared = reason, false
		}
	}
	return isPrepared
}
