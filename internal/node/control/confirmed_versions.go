package control

import (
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

// ComputeConfirmedVersions takes one census for each element of m.Acceptors. A census does not name the cells of a standby,
// so a process counts in each cell at a majority of whose members it waits.
func ComputeConfirmedVersions(m *placement.Map, censuses []Result[Census]) ConfirmedVersions {
	processVersions, users := map[wire.NodeID]uint64{}, map[placement.CellID][]wire.NodeID{}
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
					users[entry.Cell] = append(users[entry.Cell], id)
				}
			}
		}
	}
	for id := range placement.CellID(len(m.Cells)) {
		members := m.Cells[id].Members
		for _, member := range members[:len(members)/2+1] { // Every majority includes one of these.
			for process := range waiting[member] {
				if consensus.HasMajority(members, func(other placement.MemberID) bool { return waiting[other][process] }) {
					users[id] = append(users[id], process)
				}
			}
		}
	}
	versions := ConfirmedVersions{}
	for cell, processes := range users {
		versions[cell] = processVersions[processes[0]]
		for _, process := range processes {
			versions[cell] = min(versions[cell], processVersions[process])
		}
	}
	return versions
}
