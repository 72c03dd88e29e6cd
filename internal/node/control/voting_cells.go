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

// Has reports whether cell is in the set.
func (b CellBitmap) Has(cell placement.CellID) bool {
	return int(cell/8) < len(b) && b[cell/8]&(1<<(cell%8)) != 0
}

// IsRefilled reports whether the acceptor votes in all its cells, and every healthy holder has had time to renew with it.
func (s Status) IsRefilled() bool {
	return s.State == StateReady || s.State == StateRefilling && s.RefillLeft == 0 && s.UnrecoveredCells != nil
}

// IsReadyIn is StateReady for one cell, whose current epoch is epoch. A cell without a majority affects no other.
func (s Status) IsReadyIn(cell placement.CellID, epoch uint64) bool {
	return s.MapVersion >= epoch && s.IsRefilled() && !s.UnrecoveredCells.Has(cell)
}

// IsVoting reports whether the acceptor votes in its cells now.
func (s Status) IsVoting() bool { return s.State == StateReady || s.State == StateRefilling }
