package placement

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
)

// BuildFirstMap is BuildMap for a new cluster: the map declares topology, names signer and enrols no acceptor (M9).
func BuildFirstMap(topology Topology, clusterID ClusterID, signer Signer) (*Map, []Warning, error) {
	m, warnings, err := BuildMap(topology, clusterID)
	if err == nil {
		m.Membership.Signer = signer
		m.Membership.copySettings(topology)
	}
	return m, warnings, err
}

// DeriveDeclared returns the successor of m that declares topology. m must not be a legacy map. It lists the
// new acceptors, marks the omitted ones as retiring, and changes no cell.
func (m *Map) DeriveDeclared(topology Topology) (*Map, error) {
	target, _, err := PlanMap(m, topology)
	if err != nil {
		return nil, err
	}
	return m.DeriveNext(func(next *Map) {
		next.Timing = target.Timing
		next.Membership.copySettings(topology)
		for index, acceptor := range m.Acceptors {
			declared, isDeclared := target.FindAcceptor(acceptor.ID)
			if isDeclared {
				next.Acceptors[index] = *declared
			}
			next.EditState(acceptor.ID, func(state *AcceptorState) { state.IsRetiring = !isDeclared })
		}
		next.Acceptors = append(next.Acceptors, m.ListAbsentAcceptors(target.Acceptors)...)
	})
}

// ConvertLegacy gives a legacy map a Membership. It declares the topology to which the map's change in progress leads, or
// else the current one. It may only be called on the argument of DeriveNext's edit.
func (m *Map) ConvertLegacy(signer Signer) {
	m.Membership.Signer = signer
	isLeaving := map[MemberID]bool{}
	for _, cell := range m.Cells {
		for _, member := range cell.Members {
			isLeaving[member] = true
		}
	}
	var finalMembers []MemberID
	for index := range m.Cells {
		cell := &m.Cells[index]
		if finalMembers = slices.Concat(cell.NextMembers, cell.PlannedMembers); len(finalMembers) == 0 {
			finalMembers = cell.Members
		}
		for _, member := range finalMembers {
			delete(isLeaving, member)
		}
		cell.PlannedMembers = nil
	}
	for member := range isLeaving {
		m.EditState(member, func(state *AcceptorState) { state.IsRetiring = true })
	}
	if len(finalMembers) != selectCellSize(m.GetTopology().Acceptors) {
		m.Membership.CellSize = len(finalMembers)
	}
}

// PlanWithout is PlanMap for the declared topology without the acceptors that satisfy isOmitted. The cell size is that of
// the whole topology, so omitted acceptors stay as far as a cell cannot be filled without them.
func (m *Map) PlanWithout(isOmitted func(MemberID) bool) (*Map, error) {
	topology := m.GetTopology()
	topology.CellSize = cmp.Or(topology.CellSize, selectCellSize(topology.Acceptors))
	spareCount := len(topology.Acceptors) - topology.CellSize
	topology.Acceptors = slices.DeleteFunc(topology.Acceptors, func(acceptor Acceptor) bool {
		isDeleted := spareCount > 0 && isOmitted(acceptor.ID)
		spareCount -= countIf(isDeleted)
		return isDeleted
	})
	return m.planTopology(topology)
}

// HasSameContent reports whether other, a successor of m, differs from m only in its position in the chain.
func (m *Map) HasSameContent(other *Map) bool {
	renumbered := *other
	renumbered.Version, renumbered.PreviousHash, renumbered.History = m.Version, m.PreviousHash, m.History
	return sha256.Sum256(renumbered.encode()) == m.ComputeHash()
}

// ListAbsentAcceptors returns those of acceptors that m does not list.
func (m *Map) ListAbsentAcceptors(acceptors []Acceptor) []Acceptor {
	return slices.DeleteFunc(slices.Clone(acceptors), func(acceptor Acceptor) bool {
		_, isListed := m.FindAcceptor(acceptor.ID)
		return isListed
	})
}

// ListDisplacedAcceptors returns the acceptors of current that target omits, and of whose ports target gives one to another
// acceptor. Each must stop before its replacement can start.
func ListDisplacedAcceptors(current, target *Map) []Acceptor {
	isUsed := map[netip.AddrPort]bool{}
	for _, acceptor := range target.Acceptors {
		for _, port := range acceptor.listPorts() {
			isUsed[port] = true
		}
	}
	return slices.DeleteFunc(target.ListAbsentAcceptors(current.Acceptors), func(acceptor Acceptor) bool {
		return !slices.ContainsFunc(acceptor.listPorts(), func(port netip.AddrPort) bool { return isUsed[port] })
	})
}

// checkDisplacedMembers refuses a target whose acceptors can only start after a majority of a cell has stopped.
func checkDisplacedMembers(current, target *Map) error {
	displaced := ListDisplacedAcceptors(current, target)
	for id, cell := range current.Cells {
		var names []string
		for _, acceptor := range displaced {
			if slices.Contains(cell.Members, acceptor.ID) && !current.GetState(acceptor.ID).IsLost() {
				names = append(names, acceptor.Name)
			}
		}
		if len(names) > len(cell.Members)/2 {
			return fmt.Errorf("the topology gives the addresses of %q to other acceptors, which can start only after that majority of cell %d has stopped; "+
				"rename or replace one acceptor per change", names, id)
		}
	}
	return nil
}
