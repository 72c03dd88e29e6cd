package reconfig

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/placement"
)

// minAdoptionTime is the least time that a server gets, after its next heartbeat, to fetch a map and confirm it.
const minAdoptionTime = 2 * time.Second

// ServerVersions has, for each server that an acceptor hears or has live leases of, the map version that all its
// processes have confirmed. A process confirms its map while it gets replies from a majority of the new members
// of each changing cell that it uses.
type ServerVersions map[string]uint64

// HolderMonitor is an optional part of an Environment. Without it, a change has no probe version.
type HolderMonitor interface {
	// SurveyServers reads new censuses. It leaves out the acceptors that return none in time.
	SurveyServers(acceptors []placement.Acceptor) map[placement.MemberID]ServerVersions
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
	// unconfirmedSince has, for each unconfirmed server, the first of the consecutive surveys that listed it.
	unconfirmedSince map[string]clock.Instant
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
	p.survey = serverSurvey{unconfirmedSince: map[string]clock.Instant{}}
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
	for _, id := range cells {
		servers := listUnconfirmedServers(p.head, id, censuses, exempt)
		for _, server := range servers {
			p.survey.unconfirmedSince[server] = cmp.Or(p.previousSurvey.unconfirmedSince[server], now)
		}
		if len(servers) > 0 {
			p.survey.pendingCount++
		}
	}
	// A crashed process is listed until its leases have expired, so the timeout exceeds a lease.
	timeout := p.head.Timing.LeaseDuration + p.head.Timing.RenewInterval + minAdoptionTime
	p.survey.stranded = slices.DeleteFunc(p.survey.listServers(), func(server string) bool {
		return now.Sub(p.survey.unconfirmedSince[server]) < timeout
	})
}

func (s serverSurvey) listServers() []string { return slices.Sorted(maps.Keys(s.unconfirmedSince)) }

// listUnconfirmedServers returns the servers that may use a majority of the old members of the changing cell id, and
// have not confirmed a version with its new members there. A member without a census counts for every server, unless it is in exempt.
func listUnconfirmedServers(head *placement.Map, id placement.CellID, censuses map[placement.MemberID]ServerVersions, exempt []placement.MemberID) []string {
	cell := head.Cells[id]
	minVersion := head.Version
	if cell.IsJoint() {
		minVersion = cell.Epoch - 1 // The probe version directly precedes the joint one.
	}
	missingCount, reportCounts := 0, map[string]int{}
	for _, member := range cell.Members {
		census, found := censuses[member]
		if !found && !slices.Contains(exempt, member) {
			missingCount++
		}
		for server, version := range census {
			if version < minVersion && !slices.Contains(head.DeniedServers, server) {
				reportCounts[server]++
			}
		}
	}
	maps.DeleteFunc(reportCounts, func(_ string, count int) bool { return count+missingCount < getMajoritySize(cell.Members) })
	return slices.Sorted(maps.Keys(reportCounts))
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
	if err := p.commit(deriveAborted(p.head)); err != nil {
		return err
	}
	if _, err := p.publishChange(); err != nil {
		return err
	}
	return stranded
}
