package reconfig

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// CatchUp decides in which cells one incarnation of an acceptor may vote, and which map it
// may store (C4). Its driver repeats these steps:
//
//  1. Compare versions with ListPendingPeers, pass every newer map to ObserveMap and every
//     answer to ObserveReport. Pass the operator's pushes to ObservePush.
//  2. Configure the acceptor engine with GetMap and CanVote.
//  3. Write GetMapToStore durably, then call MarkStored. Step 2 comes first because C3 takes
//     a stored map as proof that the acceptor refuses earlier configurations.
//     If IsProvisional, mark the directory durably before the write; otherwise unmark it afterwards.
type CatchUp struct {
	self     placement.MemberID
	current  *placement.Map
	stored   *placement.Map
	isPushed bool
	// startedProvisional is set if the state directory was empty or provisional at the start.
	startedProvisional bool
	// cells are the cells of current that self belongs to.
	cells []placement.CellID
	// storedCells are the cells that self belongs to in stored.
	storedCells map[placement.CellID]bool
	// caughtUp only grows: what an earlier incarnation acknowledged precedes this one's start.
	caughtUp map[placement.CellID]bool
	// reports holds the highest stored version that each peer has reported.
	reports map[placement.MemberID]uint64
}

// NewCatchUp starts the catch-up of member self. stored is the map in its state directory,
// or nil, and isProvisional is that directory's mark.
func NewCatchUp(self placement.MemberID, stored *placement.Map, isProvisional bool) *CatchUp {
	c := &CatchUp{self: self, caughtUp: map[placement.CellID]bool{}, reports: map[placement.MemberID]uint64{}}
	c.startedProvisional = isProvisional || stored == nil
	if stored != nil {
		c.MarkStored(stored)
		c.adoptMap(stored)
	}
	return c
}

// GetMap returns the newest known map, or nil.
func (c *CatchUp) GetMap() *placement.Map { return c.current }

// GetStoredMap returns the map in the state directory, or nil.
func (c *CatchUp) GetStoredMap() *placement.Map { return c.stored }

// IsPushed reports whether this incarnation has received a push.
func (c *CatchUp) IsPushed() bool { return c.isPushed }

// IsProvisional reports whether the state directory has had no push since it was last empty. Its map
// may then be older than one that an earlier incarnation reported as stored.
func (c *CatchUp) IsProvisional() bool { return c.startedProvisional && !c.isPushed }

// ObserveMap takes a verified map from any source and ignores one that is not newer.
func (c *CatchUp) ObserveMap(m *placement.Map) error {
	if m == c.current {
		return nil
	}
	if c.current != nil {
		if err := placement.CheckSameChain(c.current, m); err != nil {
			return err
		}
		if m.Version <= c.current.Version {
			return nil
		}
	}
	c.adoptMap(m)
	return nil
}

// ObservePush takes a map that the operator read from the map store after this
// incarnation started. That satisfies C4 in every cell, present and future.
func (c *CatchUp) ObservePush(m *placement.Map) error {
	if err := c.ObserveMap(m); err != nil {
		return err
	}
	c.isPushed = true
	return nil
}

// ObserveReport takes the stored version that peer reported in answer to a request from
// this incarnation. It counts once the acceptor has a map that is at least as new.
func (c *CatchUp) ObserveReport(peer placement.MemberID, storedVersion uint64) {
	if peer == c.self || storedVersion <= c.reports[peer] {
		return
	}
	c.reports[peer] = storedVersion
	c.updateCaughtUp()
}

// CanVote reports whether C4 lets the acceptor vote in cell. A directory that is not provisional has every
// version that it ever reported as stored, unless it was restored, for which C3 allows.
func (c *CatchUp) CanVote(cell placement.CellID) bool {
	_, isMember := slices.BinarySearch(c.cells, cell)
	return isMember && (!c.IsProvisional() || c.caughtUp[cell])
}

// CountCells returns the number of cells that the acceptor belongs to.
func (c *CatchUp) CountCells() int { return len(c.cells) }

// ListVotingCells returns the cells that satisfy CanVote, in ascending order.
func (c *CatchUp) ListVotingCells() []placement.CellID {
	return slices.DeleteFunc(slices.Clone(c.cells), func(cell placement.CellID) bool { return !c.CanVote(cell) })
}

// ListPendingPeers returns, in ascending order, the peers whose report is still missing in
// a cell where the acceptor cannot vote.
func (c *CatchUp) ListPendingPeers() []placement.MemberID {
	var peers []placement.MemberID
	for _, id := range c.cells {
		if c.CanVote(id) {
			continue
		}
		cell := c.current.Cells[id]
		for _, peer := range slices.Concat(cell.Members, cell.NextMembers) {
			if peer != c.self && !c.hasUsableReport(peer, cell) {
				peers = append(peers, peer)
			}
		}
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

// GetMapToStore returns the map that the driver must now write, or nil. A stored map makes
// the acceptor count in each of its cells, so a provisional directory gets none that names a cell
// in which the acceptor has neither caught up nor been a stored member.
func (c *CatchUp) GetMapToStore() *placement.Map {
	if c.current == c.stored || (c.stored == nil && len(c.cells) == 0 && !c.isPushed) {
		return nil
	}
	for _, cell := range c.cells {
		if c.IsProvisional() && !c.CanVote(cell) && !c.storedCells[cell] {
			return nil
		}
	}
	return c.current
}

// MarkStored records that m is durable in the state directory.
func (c *CatchUp) MarkStored(m *placement.Map) {
	c.stored = m
	c.storedCells = map[placement.CellID]bool{}
	for _, cell := range listCellsOf(m, c.self) {
		c.storedCells[cell] = true
	}
	c.updateCaughtUp()
}

func (c *CatchUp) adoptMap(m *placement.Map) {
	c.current = m
	c.cells = listCellsOf(m, c.self)
	c.updateCaughtUp()
}

func (c *CatchUp) updateCaughtUp() {
	for _, id := range c.cells {
		if c.caughtUp[id] {
			continue
		}
		cell := c.current.Cells[id]
		c.caughtUp[id] = HasQuorum(cell, func(member placement.MemberID) bool {
			if member == c.self {
				return c.storedCells[id]
			}
			return c.hasUsableReport(member, cell)
		})
	}
}

// hasUsableReport reports whether peer has stored this configuration of cell and nothing
// that the acceptor lacks. A peer with an older map may have lost its state as well.
func (c *CatchUp) hasUsableReport(peer placement.MemberID, cell placement.Cell) bool {
	version, found := c.reports[peer]
	return found && version >= cell.Epoch && version <= c.current.Version
}
