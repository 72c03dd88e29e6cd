package reconfig

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/placement"
)

const (
	// strandedPollCount is the number of pauses into which the timeout of abortIfServersAreStranded is divided.
	strandedPollCount = 5
	// minAdoptionTime is the least time that a holder gets, after its next renewal, to fetch the joint map and use it.
	minAdoptionTime = time.Second
	// abortTimeout, in addition to a lease, is how long an interrupted command may take to push an abort.
	abortTimeout = 5 * time.Second
)

// LeaseEvidence is what shows that a server uses a cell. Higher values are stronger evidence.
type LeaseEvidence int

// The values of LeaseEvidence. All but the first apply only to a server that still sends requests.
const (
	IsSilent LeaseEvidence = iota + 1 // its leases are overdue or have expired
	HasExpiredLeases
	HasVacantVolumes // some of its expired leases have had no holder since
	HasLeases
)

// HolderMonitor is an optional part of an Environment.
type HolderMonitor interface {
	// SurveyServers returns the servers that use the old members of a cell of joint, and are not known to reach a majority
	// of its new members, from new censuses only. acceptors are those that answer, and missing those without a census.
	SurveyServers(joint *placement.Map, acceptors []placement.Acceptor) (servers map[string]LeaseEvidence, missing []placement.MemberID)
	// FindStrandedServers updates the result of SurveyServers with the censuses that arrive within a short timeout.
	FindStrandedServers(joint *placement.Map, acceptors []placement.Acceptor) map[string]LeaseEvidence
	// GetTime reads a monotonic clock.
	GetTime() clock.Instant
	// DelayInterruption makes a timeout or a signal take effect only after delay, or once restore is called.
	// It fails if one has already occurred.
	DelayInterruption(delay time.Duration) (restore func(), err error)
}

// StrandedError means that a procedure has aborted the change, because Servers did not reach the new members.
type StrandedError struct{ Servers []string }

func (e *StrandedError) Error() string {
	return fmt.Sprintf("the change is aborted, because %d servers that hold leases did not renew them with the new members", len(e.Servers))
}

// suspectList has the servers that had not used the new members at listedAt.
type suspectList struct {
	servers  []string
	listedAt clock.Instant
	// evidence also covers the servers whose evidence is too weak for servers.
	evidence map[string]LeaseEvidence
}

// selectSuspects returns the sorted names of the servers that have minEvidence and are not denied.
func (p *procedure) selectSuspects(evidence map[string]LeaseEvidence, minEvidence LeaseEvidence) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(evidence)), func(server string) bool {
		return evidence[server] < minEvidence || slices.Contains(p.head.DeniedServers, server)
	})
}

// listSuspects returns blockers instead of suspects unless, in each joint cell, a majority of the old members, or all
// that are not in exempt, have returned a census. Fewer censuses would show no holder.
func (p *procedure) listSuspects(minEvidence LeaseEvidence, exempt []placement.MemberID) (suspectList, blockerSet) {
	monitor, found := p.environment.(HolderMonitor)
	if !found {
		return suspectList{}, nil
	}
	evidence, missing := monitor.SurveyServers(p.head, p.reports.selectAnswering(p.head.Acceptors))
	_, blockers := findMissingMajorities(p.head, ListJointCells(p.head), exempt, func(member placement.MemberID) Reason {
		if slices.Contains(missing, member) {
			return cmp.Or(p.reports.checkStoredVersion(member, 0), ReasonNoCensus)
		}
		return ""
	})
	if len(blockers) > 0 {
		return suspectList{}, blockers
	}
	return suspectList{p.selectSuspects(evidence, minEvidence), monitor.GetTime(), evidence}, nil
}

// waitForSuspects lists the suspects of a change that is in force, while its new members are usable. It does not wait
// for old members that are down, because a cell without their majority stays frozen until the change is complete.
func (p *procedure) waitForSuspects() (suspectList, error) {
	var suspects suspectList
	findPending := func() (int, blockerSet) {
		var exempt []placement.MemberID
		for _, acceptor := range p.head.Acceptors {
			if p.reports.checkStoredVersion(acceptor.ID, 0) != "" {
				exempt = append(exempt, acceptor.ID)
			}
		}
		suspects, p.censusBlockers = p.listSuspects(HasVacantVolumes, exempt)
		return p.findCellsWithoutCensus()
	}
	if pendingCount, _ := findPending(); pendingCount == 0 {
		return suspects, nil
	}
	// The caller's check of the new members becomes outdated during a wait.
	err := p.waitForStep(StepConfirm, p.head, nil, func() (int, blockerSet) {
		if cellCount, reasons := p.reports.findUnusableSets(p.head); cellCount > 0 {
			return cellCount, reasons
		}
		return findPending()
	})
	return suspects, err
}

// findCellsWithoutCensus counts the joint cells that have an old member in p.censusBlockers.
func (p *procedure) findCellsWithoutCensus() (int, blockerSet) {
	cells := slices.DeleteFunc(ListJointCells(p.head), func(id placement.CellID) bool {
		return !slices.ContainsFunc(p.head.Cells[id].Members, func(member placement.MemberID) bool { return p.censusBlockers[member] != "" })
	})
	return len(cells), p.censusBlockers
}

// startChange gives the joint version loaded to its first acceptors, and watches the holders (C2). An interruption
// waits for the result, because stranded holders would lose their leases without the abort. It pushes nothing
// while the holders are unknown.
func (p *procedure) startChange(loaded *placement.Map, acceptors []placement.Acceptor) error {
	// The holders are listed first, because short leases can expire during a slow push.
	suspects, blockers := p.listSuspects(HasLeases, p.request.Off)
	if p.censusBlockers = blockers; len(blockers) > 0 {
		return nil
	}
	if len(suspects.servers) > 0 {
		restore, err := p.environment.(HolderMonitor).DelayInterruption(p.head.Timing.LeaseDuration + abortTimeout)
		if err != nil {
			return err
		}
		defer restore()
	}
	if err := p.pushMap(loaded, acceptors); err != nil || IsChangeUnstarted(p.head, p.reports) {
		return err
	}
	p.startedVersion, p.initialEvidence = p.head.Version, suspects.evidence
	return p.abortIfServersAreStranded(suspects)
}

// abortIfVolumesAreFrozen finds the servers that startChange has missed, or that have lost their path to the new
// members since. It ignores volumes that were vacant before the change.
func (p *procedure) abortIfVolumesAreFrozen() error {
	suspects, err := p.waitForSuspects()
	if err != nil {
		return err
	}
	suspects.servers = slices.DeleteFunc(suspects.servers, func(server string) bool {
		initial, found := p.initialEvidence[server]
		return found && initial < HasLeases && suspects.evidence[server] < HasLeases
	})
	return p.abortIfServersAreStranded(suspects)
}

// abortIfServersAreStranded waits until suspects use the new members. Only they can test that path, and only
// in the joint configuration. The timeout leaves them one renewal with the old members before their leases end (C2).
func (p *procedure) abortIfServersAreStranded(suspects suspectList) error {
	timeout := max(p.head.Timing.LeaseDuration/2, p.head.Timing.RenewInterval+minAdoptionTime)
	// The expiry of its leases does not clear a suspect. Silence does, as a crash, unless it may follow from that expiry.
	servers, minEvidence := suspects.servers, HasExpiredLeases
	if p.head.Timing.LeaseDuration-p.head.Timing.RenewInterval < timeout {
		minEvidence = IsSilent
	}
	for isLastPoll := false; len(servers) > 0 && !isLastPoll; {
		remaining := timeout - p.environment.(HolderMonitor).GetTime().Sub(suspects.listedAt)
		isLastPoll = remaining <= timeout/strandedPollCount
		if err := p.environment.Sleep(max(0, min(remaining, timeout/strandedPollCount))); err != nil {
			return err
		}
		evidence := p.environment.(HolderMonitor).FindStrandedServers(p.head, p.reports.selectAnswering(p.head.Acceptors))
		latest := p.selectSuspects(evidence, minEvidence)
		servers = slices.DeleteFunc(servers, func(server string) bool { return !slices.Contains(latest, server) })
	}
	if len(servers) == 0 {
		return nil
	}
	answering := p.reports.selectAnswering(p.head.Acceptors)
	if err := p.commitAbort(); err != nil {
		return err
	}
	// Any silent acceptor would delay a pass by a timeout. C4 needs none, because the commit has followed the last one.
	if err := p.pushMap(p.head, answering); err != nil {
		return err
	}
	if _, err := p.publishChange(); err != nil {
		return err
	}
	return &StrandedError{servers}
}

// commitAbort aborts the change in progress, also if another command has since committed versions that leave it unfinished.
func (p *procedure) commitAbort() error {
	for {
		commitErr := p.commit(deriveAborted(p.head))
		if !errors.Is(commitErr, ErrConflict) {
			return commitErr
		}
		latest, err := p.environment.LoadMap()
		if err != nil || latest.Version == p.head.Version || findLastChangeVersion(latest) != findLastChangeVersion(p.head) {
			return cmp.Or(err, commitErr)
		}
		p.head = latest
	}
}
