package operator

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/reconfig"
)

// censusTimeout is short, because the holders' leases run out meanwhile.
const censusTimeout = time.Second

// listStrandedServers implements reconfig.Request.ListStrandedServers with the censuses of the joint cells' members.
func (e *environment) listStrandedServers(joint *placement.Map, acceptors []placement.Acceptor) []string {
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
	stranded := map[string]bool{}
	for _, id := range cells {
		cell := joint.Cells[id]
		for _, server := range listHolders(censuses, id, cell.Members) {
			// A member without a census is no evidence against the server.
			mayBeReached := func(member placement.MemberID) bool {
				census, found := censuses[member]
				return !found || slices.ContainsFunc(census[server].Cells, func(counts control.CellCensus) bool { return counts.Renewed > 0 })
			}
			if !reconfig.HasQuorum(placement.Cell{Members: cell.NextMembers}, mayBeReached) {
				stranded[server] = true
			}
		}
	}
	e.skipsNextProbe = len(stranded) > 0
	return slices.Sorted(maps.Keys(stranded))
}

// listHolders returns the servers that renew leases of the cell id with a majority of members. If all leases
// of the cell have expired, it returns their former holders that still send requests.
func listHolders(censuses map[placement.MemberID]control.Census, id placement.CellID, members []placement.MemberID) []string {
	var holders []string
	memberCounts := map[string]int{}
	for _, member := range members {
		for _, server := range listHoldersAtMember(censuses[member], id) {
			if memberCounts[server]++; memberCounts[server] == len(members)/2+1 {
				holders = append(holders, server)
			}
		}
	}
	return holders
}

func listHoldersAtMember(census control.Census, id placement.CellID) []string {
	var holders, formerHolders []string
	for server, report := range census {
		for _, counts := range report.Cells {
			if counts.Cell == id && counts.Renewed > 0 {
				holders = append(holders, server)
			} else if counts.Cell == id && counts.Vacant > 0 && report.IsHeard {
				formerHolders = append(formerHolders, server)
			}
		}
	}
	if len(holders) == 0 {
		return formerHolders
	}
	return holders
}
