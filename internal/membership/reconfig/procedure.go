package reconfig

import (
	"cmp"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// pollInterval is the pause between two attempts of a step that is waiting for acceptors.
const pollInterval = 500 * time.Millisecond

// procedure is one run of a command that may commit versions.
type procedure struct {
	environment Environment
	request     Request
	// start is the version that the run loaded first, and head the one that it last loaded or committed.
	start, head *placement.Map
	// reports is the result of the last pass over the acceptors, or nil.
	reports reportSet
	// startsNoChange withholds a joint version that no acceptor has. isUnattended is set by PushUnattended.
	startsNoChange, isUnattended bool
	// survey is the check of the servers in the last pass, and previousSurvey that in the one before. Each
	// is zero if its pass made none.
	survey, previousSurvey serverSurvey
	// knownServers has the servers that have needed a quorum in a check of this change, and that no check has
	// stopped waiting for without a confirmation. The next check includes them even if they have no process then.
	knownServers map[string]bool
	// targetVoters has the incarnations of the new members that could vote at the last survey. No survey
	// succeeds before confirmationsValidAt.
	targetVoters         map[placement.MemberID]uint64
	confirmationsValidAt clock.Instant
	// isCheckingJoint is set while the run may still have to abort a joint version, which no other command would do.
	isCheckingJoint bool
}

func startProcedure(environment Environment, request Request) (*procedure, error) {
	start, err := environment.LoadMap()
	return &procedure{environment: environment, request: request, start: start, head: start, knownServers: map[string]bool{}}, err
}

// commit takes the result of a derive function. It first waits until the members that next relies on
// have answered with no version outside the store's chain, because the store may have gone back (C1).
func (p *procedure) commit(next *placement.Map, deriveErr error) error {
	if deriveErr != nil {
		return deriveErr
	}
	cells := listCellsChangedSince(next, next.Version)
	// A probe version needs the same answers as the joint one that follows it.
	if next.HasPlannedMembers() && !p.head.HasPlannedMembers() {
		cells = ListChangingCells(next)
	}
	findUnverified := func() (int, blockerSet) {
		return findMissingMajorities(next, cells, p.request.Off, func(member placement.MemberID) Reason {
			return p.reports.checkStoredVersion(member, 0)
		})
	}
	if pendingCount, _ := findUnverified(); pendingCount > 0 || p.reports == nil {
		if err := p.waitForStep(StepVerify, next, p.head.Acceptors, findUnverified); err != nil {
			return err
		}
	}
	if err := p.environment.CommitMap(next); err != nil {
		return err
	}
	p.head = next
	return nil
}

// adoptUnrelatedVersion reports whether err is a conflict with versions that leave the joint cells of head, and all
// others, as they are. The newest one is then the head.
func (p *procedure) adoptUnrelatedVersion(err error) bool {
	if !errors.Is(err, ErrConflict) || len(ListJointCells(p.head)) == 0 {
		return false
	}
	latest, err := p.environment.LoadMap()
	if err != nil || latest.Version <= p.head.Version || !reflect.DeepEqual(latest.Cells, p.head.Cells) {
		return false
	}
	p.head = latest
	return true
}

// publishChange is publishMap for the versions of this run or, if it has committed none, for the last change.
// The majorities must also pass the UDP probe, because leases move to them.
func (p *procedure) publishChange() (Result, error) {
	return p.publishMap(min(p.start.Version+1, findLastChangeVersion(p.head)), func(member placement.MemberID) Reason {
		return cmp.Or(p.reports.checkStored(member, p.head), p.reports.checkUDP(member))
	})
}

// publishHead is publishMap for a procedure that changes no cell.
func (p *procedure) publishHead() (Result, error) {
	return p.publishMap(p.head.Version, func(member placement.MemberID) Reason { return p.reports.checkStored(member, p.head) })
}

// publishMap returns once check passes for a majority of each cell that has changed since firstVersion.
// It also pushes head to the acceptors that have left since then, which refuse their
// former configurations afterwards.
func (p *procedure) publishMap(firstVersion uint64, check memberCheck) (Result, error) {
	p.environment.ReportProgress(Progress{Step: StepPublish, Version: p.head.Version})
	retired := ListAbsentAcceptors(p.start.Acceptors, p.head)
	if p.head == p.start {
		retired = p.head.ListRetiredSince(firstVersion)
	}
	err := p.waitForStep(StepPublish, p.head, retired, func() (int, blockerSet) {
		if p.reports.isWithheld(p.head) || p.survey.pendingCount > 0 {
			return p.findWithheldCells()
		}
		return findMissingMajorities(p.head, listCellsChangedSince(p.head, firstVersion), nil, check)
	})
	if err != nil {
		return Result{}, err
	}
	return Result{Map: p.head, IsChanged: p.head != p.start, Retired: retired, Lagging: p.listLagging()}, nil
}

// waitForStep repeats a pass over the acceptors of m and others until findPending counts no cell. It aborts
// the change in progress if a pass finds stranded servers.
func (p *procedure) waitForStep(step Step, m *placement.Map, others []placement.Acceptor, findPending func() (int, blockerSet)) error {
	for {
		if _, err := p.syncAcceptors(mergeAcceptors(m, others)); err != nil {
			return err
		}
		pendingCount, reasons := findPending()
		if pendingCount == 0 {
			return nil
		}
		if len(p.survey.stranded) > 0 {
			return p.abortForStrandedServers()
		}
		p.environment.ReportProgress(Progress{
			Step: step, Version: p.head.Version, CellCount: pendingCount, Blockers: reasons.list(m), Servers: p.survey.listServers(),
		})
		if err := p.environment.Sleep(pollInterval); err != nil {
			return err
		}
	}
}

func (p *procedure) isOff(member placement.MemberID) bool {
	return slices.Contains(p.request.Off, member)
}
