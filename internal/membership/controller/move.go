package controller

import (
	"fmt"
	"maps"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// route is the remaining way of the volumes that share a cell and a target.
type route struct{ from, target placement.CellID }

// DeclareMoves commits that volumes, which are results of Map.Resolve, are to be near replicaLocations. Step then moves them.
func (c *Controller) DeclareMoves(volumes []placement.VolumeRef, replicaLocations []string) error {
	return c.CommitChange(func(m *placement.Map) (*placement.Map, error) { return deriveMoves(m, volumes, replicaLocations) })
}

// deriveMoves is Map.DeriveMoved, but refuses a move for which the map can never have a transit cell.
func deriveMoves(m *placement.Map, volumes []placement.VolumeRef, replicaLocations []string) (*placement.Map, error) {
	next, err := m.DeriveMoved(volumes, replicaLocations)
	if err != nil || len(m.Cells) < placement.MaxCellCount || len(m.Forwarding.TransitTargets) > 0 {
		return next, err
	}
	for _, volume := range volumes {
		if !consensus.HaveSameMembers(m.Cells[next.FindCell(volume)].Members, m.Cells[next.FindTarget(volume)].Members) {
			return nil, fmt.Errorf("the move needs a transit cell, but the map has the maximum of %d cells", placement.MaxCellCount)
		}
	}
	return next, nil
}

// rebindVolumes gives each moving volume to its target if that has the members of its cell. Otherwise it gives it to a
// transit cell with those members, which the waves then take to the members of the target (V3).
func (s *step) rebindVolumes() (*change, error) {
	var splits []route
	nextCells, isDecided := map[route]placement.CellID{}, map[route]bool{}
	for _, volume := range s.m.Forwarding.Volumes {
		r := route{volume.Cell, volume.Target}
		if !volume.IsMoving() || isDecided[r] {
			continue
		}
		isDecided[r] = true
		switch {
		case consensus.HaveSameMembers(s.m.Cells[r.from].Members, s.m.Cells[r.target].Members):
			if s.mayRebind(r.from) && s.mayRebind(r.target) {
				nextCells[r] = r.target
			}
		case s.m.IsTransit(r.from) && s.m.Forwarding.TransitTargets[r.from] == r.target:
		case s.mayRebind(r.from):
			splits = append(splits, r)
		}
	}
	if len(splits) > 0 {
		// The other routes wait for a transit cell to become idle. The plan includes the cells of pods that are yet to be added.
		splits = splits[:min(len(splits), len(s.m.FindIdleTransitCells())+placement.MaxCellCount-len(s.plan.Cells))]
	}
	if len(nextCells)+len(splits) == 0 {
		return nil, nil
	}
	return &change{action: ActionRebind, cellCount: len(nextCells) + len(splits), edit: func(next *placement.Map) {
		idle := slices.Sorted(maps.Keys(s.m.FindIdleTransitCells()))
		for index, r := range splits {
			if index == len(idle) {
				idle, next.Cells = append(idle, placement.CellID(len(next.Cells))), append(next.Cells, placement.Cell{})
			}
			next.Cells[idle[index]] = placement.Cell{Members: s.m.Cells[r.from].Members}
			next.Forwarding.TransitTargets[idle[index]], nextCells[r] = r.target, idle[index]
		}
		for index, volume := range next.Forwarding.Volumes {
			if cell, isRebound := nextCells[route{volume.Cell, volume.Target}]; isRebound {
				next.Forwarding.Volumes[index].Cell = cell
			}
		}
	}}, nil
}

// mayRebind reports whether cell id can get a new epoch without losing a lease or a generation.
func (s *step) mayRebind(id placement.CellID) bool {
	return !s.m.Cells[id].IsJoint() && s.requireOldMembers(id)
}
