package reconfig

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhae-cloud/volease/internal/placement"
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
	if len(ListJointCells(p.head)) > 0 {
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

// Abort returns every joint cell to its old members. It needs no barrier, because every
// lease of the joint configuration has a majority of the old members as well.
func Abort(environment Environment) (Result, error) {
	p, err := startProcedure(environment, Request{})
	if err != nil {
		return Result{}, err
	}
	p.startsNoChange = true
	if len(ListJointCells(p.head)) > 0 {
		if err := p.commit(deriveAborted(p.head)); err != nil {
			return Result{}, err
		}
	}
	return p.publishChange()
}

// endResumedChange finishes the change in progress, or aborts it if a new member set has lost its majority.
func (p *procedure) endResumedChange() error {
	if slices.ContainsFunc(p.head.Cells, func(cell placement.Cell) bool { return hasMajority(cell.NextMembers, p.isOff) }) {
		return p.commit(deriveAborted(p.head))
	}
	if err := p.checkLostMajorities(ListJointCells(p.head)); err != nil {
		return err
	}
	if err := p.completeJointStep(); err != nil {
		return err
	}
	return p.commit(DeriveFinished(p.head))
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
	// C2: until the new members can vote, a joint cell could not renew.
	if err := p.waitForMembers(StepPrepare, target, slices.Concat(movedCells, ListNewCells(p.head, target))); err != nil {
		return err
	}
	if len(movedCells) > 0 {
		if err := p.commit(deriveJoint(p.head, target)); err != nil {
			return err
		}
		p.environment.ReportProgress(Progress{Step: StepJoint, Version: p.head.Version, CellCount: len(movedCells)})
		if err := p.completeJointStep(); err != nil {
			return err
		}
	}
	return p.commit(deriveTarget(p.head, target))
}

// completeJointStep returns once the new member set of every joint cell may stand alone and can vote.
func (p *procedure) completeJointStep() error {
	// C2: the joint version is withheld until the new members can vote and the holders are known.
	err := p.waitForStep(StepConfirm, p.head, nil, p.findWithheldCells)
	if err != nil {
		return err
	}
	// An interrupted command has pushed the joint version, and leases may have expired since.
	if p.startedVersion != p.head.Version {
		suspects, err := p.waitForSuspects()
		if err != nil {
			return err
		}
		if err := p.abortIfServersAreStranded(suspects); err != nil {
			return err
		}
	}
	if err := p.passBarrier(); err != nil {
		return err
	}
	finished, err := DeriveFinished(p.head)
	if err != nil {
		return err
	}
	if err := p.waitForMembers(StepConfirm, finished, ListJointCells(p.head)); err != nil {
		return err
	}
	if err := p.copyGenerations(); err != nil {
		return err
	}
	return p.abortIfVolumesAreFrozen()
}

// waitForMembers waits until a majority of each of target's cells, and every member that the cell
// does not have yet, has stored the current map and can vote.
func (p *procedure) waitForMembers(step Step, target *placement.Map, cells []placement.CellID) error {
	return p.waitForStep(step, target, p.head.Acceptors, func() (int, blockerSet) {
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
	})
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
