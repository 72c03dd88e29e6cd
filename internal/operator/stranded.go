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

// censusTimeout is short, because the holders' leases run out meanwhile.
const censusTimeout = time.Second

var _ reconfig.HolderMonitor = (*environment)(nil)

func (*environment) GetTime() clock.Instant { return clock.NewAcceptorClock().Now() }

// FindStrandedServers reads the censuses of the joint cells' members.
func (e *environment) FindStrandedServers(joint *placement.Map, acceptors []placement.Acceptor) map[string]reconfig.LeaseEvidence {
	if !e.ChecksLeasePaths {
		return nil
	}
	cells := reconfig.ListJointCells(joint)
	members := slices.DeleteFunc(slices.Clone(acceptors), func(acceptor placement.Acceptor) bool {
		return !slices.ContainsFunc(cells, func(id placement.CellID) bool { return joint.Cells[id].HasMember(acceptor.ID) })
	})
	ctx, cancel := context.WithTimeout(e.ctx, censusTimeout)
	defer cancel()
	censuses := map[placement.MemberID]control.Census{}
	for index, result := range control.CallEach(members, func(member placement.Acceptor) (control.Census, error) { return e.client.GetCensus(ctx, member) }) {
		if result.Err == nil {
			censuses[members[index].ID] = result.Value
		}
	}
	stranded := map[string]reconfig.LeaseEvidence{}
	for _, id := range cells {
		cell := joint.Cells[id]
		for server, evidence := range findCellUsers(censuses, id, cell.Members) {
			// A member without a census is no evidence against the server.
			mayBeReached := func(member placement.MemberID) bool {
				census, found := censuses[member]
				return !found || slices.ContainsFunc(census[server].Cells, func(counts control.CellCensus) bool { return counts.Renewed > 0 })
			}
			if !reconfig.HasQuorum(placement.Cell{Members: cell.NextMembers}, mayBeReached) {
				stranded[server] = max(stranded[server], evidence)
			}
		}
	}
	e.skipsNextProbe = len(stranded) > 0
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
