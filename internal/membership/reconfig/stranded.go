package reconfig

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// minAdoptionTime is the least time that a server gets, after its next heartbeat, to fetch a map and confirm it.
const minAdoptionTime = 2 * time.Second

// Process identifies one process of a server.
type Process struct {
	Server string
	ID     uint64
}

// ProcessState is one acceptor's view of a process.
type ProcessState struct {
	// ConfirmedVersion is the map version of the process while it gets replies from a voting majority of the new
	// members of each changing cell that it uses, and otherwise 0.
	ConfirmedVersion uint64
	// MapHash identifies the map of the process.
	MapHash placement.ShortHash
	// NeedsQuorum is set if the process has live leases, awaits one, or has recently lost one by expiry.
	NeedsQuorum bool
}

// ProcessStates has the processes that an acceptor hears or has live leases of.
type ProcessStates map[Process]ProcessState

// HolderMonitor is an optional part of an Environment. Without it, a change has no probe version.
type HolderMonitor interface {
	// SurveyServers reads new censuses. It leaves out the acceptors that return none in time.
	SurveyServers(acceptors []placement.Acceptor) map[placement.MemberID]ProcessStates
	// GetTime reads a monotonic clock.
	GetTime() clock.Instant
}

// StrandedError means that a procedure has aborted the change, because Servers did not reach the new members.
type StrandedError struct{ Servers []string }

func (e *StrandedError) Error() string {
	return fmt.Sprintf("the change is aborted, because %d servers did not confirm that they reach the new members", len(e.Servers))
}

// serverSurvey is the result of one check of the servers. The zero value delays nothing.
type serverSurvey struct {
	// pendingCount is the number of changing cells with an unconfirmed server or too few censuses.
	pendingCount int
	// censusBlockers are the old members whose census was needed and is missing.
	censusBlockers blockerSet
	// pending has the servers that the check still waits for. Only its first survey adds any, so that a
	// check ends however many servers start.
	pending map[string]*pendingServer
	// retryDelay, if positive, is the time until confirmations count again.
	retryDelay time.Duration
	// stranded lists the servers that have been unconfirmed for longer than the timeout.
	stranded []string
}

// surveyServers sets p.survey for the changing cells of head (C2). Each needs the censuses of a majority of its old
// members, or of all that are not in exempt, because fewer could miss a holder.
func (p *procedure) surveyServers(exempt []placement.MemberID) {
	monitor, found := p.environment.(HolderMonitor)
	if !found {
		return
	}
	cells := ListChangingCells(p.head)
	censuses := monitor.SurveyServers(slices.DeleteFunc(p.reports.selectAnswering(p.head.Acceptors), func(acceptor placement.Acceptor) bool {
		return !slices.ContainsFunc(cells, func(id placement.CellID) bool { return slices.Contains(p.head.Cells[id].Members, acceptor.ID) })
	}))
	p.survey = serverSurvey{}
	p.survey.pendingCount, p.survey.censusBlockers = findMissingMajorities(p.head, cells, exempt, func(member placement.MemberID) Reason {
		if _, found := censuses[member]; !found {
			return cmp.Or(p.reports.checkStoredVersion(member, 0), ReasonNoCensus)
		}
		return ""
	})
	if p.survey.pendingCount > 0 {
		return
	}
	now := monitor.GetTime()
	if p.hasOutdatedConfirmations(now) {
		p.survey.pendingCount, p.survey.retryDelay = len(cells), p.confirmationsValidAt.Sub(now)
		return
	}
	clearForkedConfirmations(p.head, censuses)
	unconfirmed, confirmed := map[Process]bool{}, map[string]bool{}
	for _, id := range cells {
		// Members without a map abstain until they get a push, so the cell renews no lease and no process could confirm.
		if hasMajority(p.head.Cells[id].Members, p.reports.isWithoutMap) {
			continue
		}
		unconfirmedInCell, confirmedInCell := classifyProcesses(p.head, id, censuses, exempt)
		for _, process := range unconfirmedInCell {
			unconfirmed[process] = true
		}
		for _, process := range confirmedInCell {
			confirmed[process.Server] = true
		}
	}
	if p.updatePendingServers(now, unconfirmed, confirmed); len(p.survey.pending) > 0 {
		p.survey.pendingCount = len(cells)
	}
}

// clearForkedConfirmations sets ConfirmedVersion to 0 for each process whose map is neither head nor an ancestor of it.
// After a restore of the store, a process can have a lost version, and then adopts no version of this chain (C1).
func clearForkedConfirmations(head *placement.Map, censuses map[placement.MemberID]ProcessStates) {
	hashes := head.ComputeChainHashes()
	for _, census := range censuses {
		for process, state := range census {
			if hash, found := hashes[state.ConfirmedVersion]; !found || hash != state.MapHash {
				state.ConfirmedVersion = 0
				census[process] = state
			}
		}
	}
}

// hasOutdatedConfirmations reports whether a confirmation may still count a new member that has stopped voting
// since an earlier survey. A process learns that with one heartbeat, and reports it with the next.
func (p *procedure) hasOutdatedConfirmations(now clock.Instant) bool {
	if !p.head.HasPlannedMembers() && !IsChangeUnstarted(p.head, p.reports) {
		return false // The leases depend on the new members already.
	}
	checkUsable, voters := p.reports.makeUsabilityCheck(p.head), map[placement.MemberID]uint64{}
	// A resumed run does not know when a member stopped voting.
	isFirstAfterResume, isOutdated := p.targetVoters == nil && len(ListChangingCells(p.start)) > 0, false
	for _, cell := range p.head.Cells {
		for _, member := range cell.GetTargetMembers() {
			if checkUsable(member) == "" {
				voters[member] = p.reports[member].Incarnation
			} else if isFirstAfterResume && cell.IsChanging() {
				isOutdated = true
			}
		}
	}
	for member, incarnation := range p.targetVoters {
		if current, found := voters[member]; !found || current != incarnation {
			isOutdated = true
		}
	}
	if isOutdated {
		p.confirmationsValidAt = now.Add(2*p.head.Timing.RenewInterval + pollInterval)
	}
	p.targetVoters = voters
	return now < p.confirmationsValidAt
}

func (s serverSurvey) listServers() []string {
	return slices.Sorted(maps.Keys(s.pending))
}

// classifyProcesses returns processes that need a quorum. The unconfirmed ones may use a majority of the old members of the changing cell id,
// and have not confirmed a version with its new members there. A member without a census counts for every process, unless it is in exempt.
// The confirmed ones have confirmed such a version to a member at which they need a quorum.
func classifyProcesses(head *placement.Map, id placement.CellID, censuses map[placement.MemberID]ProcessStates, exempt []placement.MemberID) (unconfirmed, confirmed []Process) {
	cell := head.Cells[id]
	minVersion := head.Version
	if cell.IsJoint() {
		minVersion = cell.Epoch - 1 // The probe version directly precedes the joint one.
	}
	missingCount, reportCounts := 0, map[Process]int{}
	needsQuorum := map[Process]bool{}
	for _, member := range cell.Members {
		census, found := censuses[member]
		if !found && !slices.Contains(exempt, member) {
			missingCount++
		}
		for process, state := range census {
			needsQuorum[process] = needsQuorum[process] || state.NeedsQuorum
			if state.ConfirmedVersion < minVersion {
				reportCounts[process]++
			} else if state.NeedsQuorum {
				confirmed = append(confirmed, process)
			}
		}
	}
	maps.DeleteFunc(reportCounts, func(process Process, count int) bool {
		return !needsQuorum[process] || count+missingCount < getMajoritySize(cell.Members)
	})
	return slices.Collect(maps.Keys(reportCounts)), confirmed
}

// listSilentAcceptors returns the acceptors of head that gave no report in the last pass.
func (p *procedure) listSilentAcceptors() []placement.MemberID {
	var silent []placement.MemberID
	for _, acceptor := range p.head.Acceptors {
		if p.reports.checkStoredVersion(acceptor.ID, 0) != "" {
			silent = append(silent, acceptor.ID)
		}
	}
	return silent
}

// abortForStrandedServers aborts the change in progress, and always returns an error.
func (p *procedure) abortForStrandedServers() error {
	stranded := &StrandedError{p.survey.stranded}
	p.survey = serverSurvey{}
	err := p.commitMemberSets(false, nil)
	for p.adoptUnrelatedVersion(err) {
		err = p.commitMemberSets(false, nil)
	}
	if err != nil {
		return err
	}
	if _, err := p.publishChange(); err != nil {
		return err
	}
	return stranded
}
