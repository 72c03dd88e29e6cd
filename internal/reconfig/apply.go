package reconfig

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
)

// pollInterval is the pause between two attempts of a step that is waiting for acceptors.
const pollInterval = 500 * time.Millisecond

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
	start, err := environment.LoadMap()
	if err != nil {
		return Result{}, err
	}
	p := &procedure{environment: environment, request: request, head: start}
	if len(ListJointCells(start)) > 0 {
		if err := p.completeJointStep(); err != nil {
			return Result{}, err
		}
		if err := p.commit(DeriveFinished(p.head)); err != nil {
			return Result{}, err
		}
	}
	if request.Plan != nil {
		if err := p.applyPlan(); err != nil {
			return Result{}, err
		}
	}
	return publishMap(environment, start, p.head)
}

// Abort returns every joint cell to its old members. It needs no barrier, because every
// lease of the joint configuration has a majority of the old members as well.
func Abort(environment Environment) (Result, error) {
	start, err := environment.LoadMap()
	if err != nil {
		return Result{}, err
	}
	p := &procedure{environment: environment, head: start}
	if len(ListJointCells(start)) > 0 {
		if err := p.commit(deriveAborted(start)); err != nil {
			return Result{}, err
		}
	}
	return publishMap(environment, start, p.head)
}

// procedure is one run of Apply or Abort.
type procedure struct {
	environment Environment
	request     Request
	// head is the version that this run last loaded or committed.
	head *placement.Map
}

// commit takes the result of a derive function.
func (p *procedure) commit(next *placement.Map, deriveErr error) error {
	if deriveErr != nil {
		return deriveErr
	}
	if err := p.environment.CommitMap(next); err != nil {
		return err
	}
	p.head = next
	return nil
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
	if err := p.passBarrier(); err != nil {
		return err
	}
	finished, err := DeriveFinished(p.head)
	if err != nil {
		return err
	}
	return p.waitForMembers(StepConfirm, finished, ListJointCells(p.head))
}

// waitForMembers waits until a majority of each of target's cells, and every member that the cell
// does not have yet, has stored the current map and can vote.
func (p *procedure) waitForMembers(step Step, target *placement.Map, cells []placement.CellID) error {
	for {
		reports, err := p.syncAcceptors(mergeAcceptors(target, p.head))
		if err != nil {
			return err
		}
		reasons := blockerSet{}
		pendingCount := 0
		for _, id := range cells {
			if !p.checkPrepared(id, target.Cells[id].Members, reports, reasons) {
				pendingCount++
			}
		}
		if pendingCount == 0 {
			return nil
		}
		p.environment.ReportProgress(Progress{Step: step, Version: p.head.Version, CellCount: pendingCount, Blockers: reasons.list(target)})
		if err := p.environment.Sleep(pollInterval); err != nil {
			return err
		}
	}
}

// checkPrepared reports whether cell id can move to members, and otherwise adds the members
// that prevent it to reasons.
func (p *procedure) checkPrepared(id placement.CellID, members []placement.MemberID, reports reportSet, reasons blockerSet) bool {
	checkVoting := func(member placement.MemberID) Reason {
		reason := reports.checkStored(member, p.head)
		if reason == "" && reports[member].RestartWaitLeft > 0 {
			return ReasonRestartWait
		}
		return reason
	}
	hasVotingMajority := hasMajority(members, func(member placement.MemberID) bool { return checkVoting(member) == "" })
	isPrepared := true
	for _, member := range members {
		isJoining := int(id) >= len(p.head.Cells) || !p.head.Cells[id].HasMember(member)
		if reason := checkVoting(member); reason != "" && (isJoining || !hasVotingMajority) {
			reasons[member], isPrepared = reason, false
		}
	}
	return isPrepared
}

// syncAcceptors also checks the operator's statement against the answers.
func (p *procedure) syncAcceptors(acceptors []placement.Acceptor) (reportSet, error) {
	reports, err := syncAcceptors(p.environment, p.head, acceptors)
	if err != nil {
		return nil, err
	}
	for _, acceptor := range reports.selectAnswering(acceptors) {
		if p.isOff(acceptor.ID) {
			return nil, fmt.Errorf("%w: %q answers at %v", ErrNotOff, acceptor.Name, acceptor.Address)
		}
	}
	return reports, nil
}

func (p *procedure) isOff(member placement.MemberID) bool {
	return slices.Contains(p.request.Off, member)
}

// blockerSet collects the acceptors that delay a step.
type blockerSet map[placement.MemberID]Reason

// list returns the blockers in the order of m.Acceptors.
func (s blockerSet) list(m *placement.Map) []Blocker {
	var blockers []Blocker
	for _, acceptor := range m.Acceptors {
		if reason, found := s[acceptor.ID]; found {
			blockers = append(blockers, Blocker{acceptor, reason})
		}
	}
	return blockers
}
