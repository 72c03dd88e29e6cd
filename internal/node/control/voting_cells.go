package control

import "github.com/jinhae-cloud/volease/internal/membership/placement"

// CellBitmap is a set of cells. A list of their numbers could exceed maxMessageSize.
type CellBitmap []byte

// NewCellBitmap returns the set of cells, which are in ascending order.
func NewCellBitmap(cells []placement.CellID) CellBitmap {
	if len(cells) == 0 {
		return nil
	}
	bitmap := make(CellBitmap, cells[len(cells)-1]/8+1)
	for _, cell := range cells {
		bitmap[cell/8] |= 1 << (cell % 8)
	}
	return bitmap
}

// VotesIn reports whether the acceptor, which is a member of cell, votes there now.
func (s Status) VotesIn(cell placement.CellID) bool {
	if s.State == StateCatchingUp {
		return s.RestartWaitLeft == 0 && int(cell/8) < len(s.CaughtUpCells) && s.CaughtUpCells[cell/8]&(1<<(cell%8)) != 0
	}
	return s.State == StateReady || s.State == StateRefilling
}
