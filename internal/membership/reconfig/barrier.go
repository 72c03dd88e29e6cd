package reconfig

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// passBarrier returns once no lease can rest on the old members of a joint cell alone (C3).
// It keeps no state between runs, so a resumed command repeats both passes and the wait.
func (p *procedure) passBarrier() error {
	pending := ListJointCells(p.head)
	cellCount := len(pending)
	for {
		reasons, err := p.runTwoPasses()
		if err != nil {
			return err
		}
		pending = slices.DeleteFunc(pending, func(id placement.CellID) bool { return p.hasBarrierQuorum(p.head.Cells[id], reasons) })
		if len(pending) == 0 {
			break
		}
		p.environment.ReportProgress(Progress{
			Step: StepBarrier, Version: p.head.Version, CellCount: len(pending), Blockers: p.listBarrierBlockers(pending, reasons),
		})
		if err := p.environment.Sleep(pollInterval); err != nil {
			return err
		}
	}
	restartWait := p.getRestartWait()
	p.environment.ReportProgress(Progress{Step: StepWait, Version: p.head.Version, CellCount: cellCount, Duration: restartWait})
	return p.environment.Sleep(restartWait)
}

// getRestartWait returns one restart wait (R3), rounded up.
func (p *procedure) getRestartWait() time.Duration {
	return p.head.Timing.MaxLeaseDuration + (p.head.Timing.MaxLeaseDuration+99)/100
}

// runTwoPasses returns the acceptors that the barrier cannot count. All others had the joint
// map stored at one instant, the one between the passes: a single pass could count members
// that are wiped one after another.
func (p *procedure) runTwoPasses() (blockerSet, error) {
	first, err := p.syncAcceptors(p.head.Acceptors)
	if err != nil {
		return nil, err
	}
	second, err := p.environment.QueryAcceptors(first.selectAnswering(p.head.Acceptors))
	if err != nil {
		return nil, err
	}
	reasons := blockerSet{}
	for _, acceptor := range p.head.Acceptors {
		if reason := first.checkStored(acceptor.ID, p.head); reason != "" {
			reasons[acceptor.ID] = reason
		} else if report, found := second[acceptor.ID]; !found {
			reasons[acceptor.ID] = ReasonUnreachable
		} else if report.Incarnation != first[acceptor.ID].Incarnation {
			reasons[acceptor.ID] = ReasonRestarted
		}
	}
	return reasons, nil
}

// hasBarrierQuorum reports whether enough old members of cell refuse the old configuration:
// a majority plus one, which leaves a majority if one state directory is restored, or all
// that are not off.
func (p *procedure) hasBarrierQuorum(cell placement.Cell, reasons blockerSet) bool {
	storedCount := countMembers(cell.Members, func(member placement.MemberID) bool { return reasons[member] == "" })
	offCount := countMembers(cell.Members, p.isOff)
	return storedCount >= getMajoritySize(cell.Members)+1 || storedCount+offCount == len(cell.Members)
}

// checkLostMajorities requires Request.Force for cells with a majority in Request.Off (C6).
func (p *procedure) checkLostMajorities(cells []placement.CellID) error {
	for _, id := range cells {
		members := p.head.Cells[id].Members
		if !p.request.Force && hasMajority(members, p.isOff) {
			return fmt.Errorf("%w: %d of the %d members of cell %d are declared off, so the replacement must be forced",
				ErrLostMajority, countMembers(members, p.isOff), len(members), id)
		}
	}
	return nil
}

func (p *procedure) listBarrierBlockers(pending []placement.CellID, reasons blockerSet) []Blocker {
	blockers := blockerSet{}
	for _, id := range pending {
		for _, member := range p.head.Cells[id].Members {
			if reasons[member] != "" && !p.isOff(member) {
				blockers[member] = reasons[member]
			}
		}
	}
	return blockers.list(p.head)
}
