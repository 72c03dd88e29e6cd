package control

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// ConfirmedVersions has, for each cell with a holder or a standby, the lowest ProcessCensus.ConfirmedVersion among those.
type ConfirmedVersions map[placement.CellID]uint64

// HasConfirmed reports whether every holder and standby of cell has version or a later one, and reaches the cell's new members (C2).
func (v ConfirmedVersions) HasConfirmed(cell placement.CellID, version uint64) bool {
	lowest, isUsed := v[cell]
	return !isUsed || lowest >= version
}

// ComputeConfirmedVersions takes one census for each element of m.Acceptors.
func ComputeConfirmedVersions(m *placement.Map, censuses []Result[Census]) ConfirmedVersions {
	processVersions, users := listCellUsers(m, censuses)
	versions := ConfirmedVersions{}
	for cell, processes := range users {
		versions[cell] = processVersions[processes[0].id]
		for _, process := range processes {
			versions[cell] = min(versions[cell], processVersions[process.id])
		}
	}
	return versions
}

// findLaggingCells returns the cells in which a holder or a standby has the current configuration, but is not known to have m.
// A holder that reports no version counts, because it could not keep its leases under another configuration.
func findLaggingCells(m *placement.Map, censuses []Result[Census]) map[placement.CellID]bool {
	processVersions, users := listCellUsers(m, censuses)
	isLagging := map[placement.CellID]bool{}
	for id, cell := range m.Cells {
		isLaggingUser := func(user cellUser) bool {
			version := processVersions[user.id]
			return cell.Epoch <= version && version < m.Version || version == 0 && user.isHolder && cell.Epoch < m.Version
		}
		if slices.ContainsFunc(users[placement.CellID(id)], isLaggingUser) {
			isLagging[placement.CellID(id)] = true
		}
	}
	return isLagging
}

// cellUser is a holder or a standby in one cell.
type cellUser struct {
	id       wire.NodeID
	isHolder bool
}

// listCellUsers returns the ConfirmedVersion of each process, and the users of each cell. A census does not name the cells of a
// standby, so a process counts in each cell at a majority of whose members it waits.
func listCellUsers(m *placement.Map, censuses []Result[Census]) (map[wire.NodeID]uint64, map[placement.CellID][]cellUser) {
	processVersions, users := map[wire.NodeID]uint64{}, map[placement.CellID][]cellUser{}
	waiting := map[placement.MemberID]map[wire.NodeID]bool{}
	for index, census := range censuses {
		member := m.Acceptors[index].ID
		waiting[member] = map[wire.NodeID]bool{}
		for _, server := range census.Value {
			for id, process := range server.Processes {
				processVersions[id] = max(processVersions[id], process.ConfirmedVersion)
				if process.IsWaiting {
					waiting[member][id] = true
				}
				for _, entry := range server.selectProcess(id).Cells {
					users[entry.Cell] = append(users[entry.Cell], cellUser{id: id, isHolder: true})
				}
			}
		}
	}
	for id := range placement.CellID(len(m.Cells)) {
		members := m.Cells[id].Members
		for _, member := range members[:len(members)/2+1] { // Every majority includes one of these.
			for process := range waiting[member] {
				if consensus.HasMajority(members, func(other placement.MemberID) bool { return waiting[other][process] }) {
					users[id] = append(users[id], cellUser{id: process})
				}
			}
		}
	}
	return processVersions, users
}
