package operator

import (
	"context"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
)

// censusTimeout is what a poll may take in addition to censusLatency. It is short, because the holders' leases run out meanwhile.
const censusTimeout = time.Second

var _ reconfig.HolderMonitor = (*environment)(nil)

func (*environment) GetTime() clock.Instant { return clock.NewAcceptorClock().Now() }

// DelayInterruption replaces e.ctx, until restore is called, by a context that ends delay after it.
func (e *environment) DelayInterruption(delay time.Duration) (restore func(), err error) {
	parent := e.ctx
	if err := context.Cause(parent); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(delay, func() { cancel(context.Cause(parent)) }) })
	e.ctx = ctx
	return func() {
		stop()
		cancel(nil)
		e.ctx = parent
	}, nil
}

// SurveyServers replaces all censuses. Its calls have the client's own timeouts.
func (e *environment) SurveyServers(joint *placement.Map, acceptors []placement.Acceptor) (servers map[string]reconfig.LeaseEvidence, missing []placement.MemberID) {
	if !e.ChecksLeasePaths {
		return nil, nil
	}
	clear(e.lastCensuses)
	if latencies := e.readCensuses(e.ctx, joint, acceptors); len(latencies) > 0 {
		slices.Sort(latencies)
		e.censusLatency = latencies[(len(latencies)-1)/2]
	}
	for _, acceptor := range joint.Acceptors {
		if _, found := e.lastCensuses[acceptor.ID]; !found && !e.lacksCensus[acceptor.ID] {
			missing = append(missing, acceptor.ID)
		}
	}
	return e.evaluateCensuses(joint), missing
}

// FindStrandedServers counts a member that does not answer with its last census, so that a failed call neither
// clears a server nor makes it a suspect.
func (e *environment) FindStrandedServers(joint *placement.Map, acceptors []placement.Acceptor) map[string]reconfig.LeaseEvidence {
	ctx, cancel := context.WithTimeout(e.ctx, e.censusLatency+censusTimeout)
	defer cancel()
	e.readCensuses(ctx, joint, acceptors)
	return e.evaluateCensuses(joint)
}

// readCensuses updates lastCensuses for the joint cells' members among acceptors, and returns the duration of each successful call.
func (e *environment) readCensuses(ctx context.Context, joint *placement.Map, acceptors []placement.Acceptor) []time.Duration {
	cells := reconfig.ListJointCells(joint)
	members := slices.DeleteFunc(slices.Clone(acceptors), func(acceptor placement.Acceptor) bool {
		return !slices.ContainsFunc(cells, func(id placement.CellID) bool { return joint.Cells[id].HasMember(acceptor.ID) })
	})
	type response struct {
		census  control.Census
		latency time.Duration
	}
	startedAt := e.GetTime()
	results := control.CallEach(members, func(member placement.Acceptor) (response, error) {
		census, err := e.client.GetCensus(ctx, member)
		return response{census, e.GetTime().Sub(startedAt)}, err
	})
	var latencies []time.Duration
	for index, result := range results {
		if result.Err == nil {
			e.lastCensuses[members[index].ID] = result.Value.census
			latencies = append(latencies, result.Value.latency)
		}
	}
	return latencies
}

func (e *environment) evaluateCensuses(joint *placement.Map) map[string]reconfig.LeaseEvidence {
	stranded := findStrandedUsers(joint, e.lastCensuses)
	e.skipsNextProbe = len(stranded) > 0
	return stranded
}

// findStrandedUsers returns the users of a joint cell for which censuses show no path to a majority of its new members.
// A holder must renew with them. A server without leases can only be heard. That does not count at a joining member,
// which also hears the first requests of a server that gets no replies.
func findStrandedUsers(joint *placement.Map, censuses map[placement.MemberID]control.Census) map[string]reconfig.LeaseEvidence {
	stranded := map[string]reconfig.LeaseEvidence{}
	for _, id := range reconfig.ListJointCells(joint) {
		cell := joint.Cells[id]
		for server, evidence := range findCellUsers(censuses, id, cell.Members) {
			isReached := func(member placement.MemberID) bool {
				report := censuses[member][server]
				return evidence < reconfig.HasLeases && report.IsHeard && slices.Contains(cell.Members, member) ||
					slices.ContainsFunc(report.Cells, func(counts control.CellCensus) bool { return counts.Renewed > 0 })
			}
			if !reconfig.HasQuorum(placement.Cell{Members: cell.NextMembers}, isReached) {
				stranded[server] = max(stranded[server], evidence)
			}
		}
	}
	return stranded
}

// findCellUsers returns, for each server, the strongest evidence of its use of the cell id that a majority of members has.
func findCellUsers(censuses map[placement.MemberID]control.Census, id placement.CellID, members []placement.MemberID) map[string]reconfig.LeaseEvidence {
	evidenceLists := map[string][]reconfig.LeaseEvidence{}
	for _, member := range members {
		for server, report := range censuses[member] {
			if evidence := findLeaseEvidence(report, id); evidence > 0 {
				evidenceLists[server] = append(evidenceLists[server], evidence)
			}
		}
	}
	users := map[string]reconfig.LeaseEvidence{}
	for server, list := range evidenceLists {
		if index := len(list) - (len(members)/2 + 1); index >= 0 {
			slices.Sort(list)
			users[server] = list[index]
		}
	}
	return users
}

// findLeaseEvidence returns 0 if report shows no use of the cell id.
func findLeaseEvidence(report control.ServerCensus, id placement.CellID) reconfig.LeaseEvidence {
	for _, counts := range report.Cells {
		switch {
		case counts.Cell != id:
		case !report.IsHeard:
			return reconfig.IsSilent
		case counts.Renewed > 0:
			return reconfig.HasLeases
		case counts.Vacant > 0:
			return reconfig.HasVacantVolumes
		case counts.Expired+counts.Overdue > 0:
			return reconfig.HasExpiredLeases
		}
	}
	return 0
}
