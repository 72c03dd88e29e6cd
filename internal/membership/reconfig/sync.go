package reconfig

import (
	"fmt"
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// syncAcceptors is one pass over acceptors. Every procedure pushes only from here, so that each passes
// the same checks.
func (p *procedure) syncAcceptors(acceptors []placement.Acceptor) (reportSet, error) {
	reports, loaded, err := QueryChain(p.environment, p.head, acceptors)
	for p.isCheckingJoint && p.adoptUnrelatedVersion(err) {
		reports, loaded, err = QueryChain(p.environment, p.head, acceptors)
	}
	if err != nil {
		return nil, err
	}
	p.reports, p.previousSurvey, p.survey = reports, p.survey, serverSurvey{}
	for _, acceptor := range p.reports.selectAnswering(acceptors) {
		if p.isOff(acceptor.ID) {
			return nil, fmt.Errorf("%w: %q answers at %v", ErrNotOff, acceptor.Name, acceptor.Address)
		}
	}
	checkPushed := p.makePushCheck()
	targets := slices.DeleteFunc(slices.Clone(acceptors), func(acceptor placement.Acceptor) bool { return checkPushed(acceptor.ID) != ReasonNotStored })
	if len(targets) == 0 {
		return reports, nil
	}
	// C2: the check before the commit of a joint version may be that of an interrupted command.
	if IsChangeUnstarted(p.head, reports) {
		if p.surveyServers(p.request.Off); p.survey.pendingCount > 0 {
			return reports, nil
		}
	}
	return reports, p.pushMap(loaded, targets)
}

// findWithheldCells counts the cells that prevent the first push of a joint version.
func (p *procedure) findWithheldCells() (int, blockerSet) {
	if p.survey.pendingCount > 0 {
		return p.survey.pendingCount, p.survey.censusBlockers
	}
	return p.reports.findUnusableSets(p.head)
}

// pushMap pushes loaded to acceptors, and updates their reports.
func (p *procedure) pushMap(loaded *placement.Map, acceptors []placement.Acceptor) error {
	targets := make([]PushTarget, len(acceptors))
	for index, acceptor := range acceptors {
		targets[index] = PushTarget{acceptor, p.reports[acceptor.ID].Incarnation}
	}
	if err := p.environment.PushMap(loaded, targets); err != nil {
		return err
	}
	updated, err := p.environment.QueryAcceptors(acceptors)
	maps.Copy(p.reports, updated)
	return err
}

// makePushCheck returns the check that a member has confirmed a push of head. Its result is
// ReasonNotStored exactly for the members that need a push and may get one.
func (p *procedure) makePushCheck() memberCheck {
	var globalReason Reason
	switch {
	case p.reports.isWithheld(p.head):
		globalReason = ReasonWithheld
	case p.startsNoChange && IsChangeUnstarted(p.head, p.reports):
		globalReason = ReasonUnstarted
	case len(p.survey.censusBlockers) > 0:
		globalReason = ReasonUnknownHolders
	case p.survey.pendingCount > 0:
		globalReason = ReasonUnconfirmedServers
	}
	isConfirmed := MakeTargetCheck(p.head, func(cell placement.Cell) bool { return !p.isUnattended || p.reports.isConfirmed(cell) })
	return func(member placement.MemberID) Reason {
		switch reason := p.reports.checkStored(member, p.head); {
		case reason != ReasonNotStored:
			return reason
		case globalReason != "":
			return globalReason
		case !isConfirmed(member):
			return ReasonUnconfirmed
		}
		return ReasonNotStored
	}
}

// listLagging returns the acceptors of head that have not confirmed a push of it.
func (p *procedure) listLagging() []Blocker {
	reasons, checkPushed := blockerSet{}, p.makePushCheck()
	for _, acceptor := range p.head.Acceptors {
		reasons.addFailing([]placement.MemberID{acceptor.ID}, checkPushed)
	}
	return reasons.list(p.head)
}
