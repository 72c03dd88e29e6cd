package control

import "github.com/jinhae-cloud/volease/internal/membership/placement"

// HasOtherFormatMajority reports whether cell has a majority with StateOtherWireFormat, and therefore none for the servers of this build.
func (h Health) HasOtherFormatMajority(cell placement.CellID) bool {
	return h.countSpareAmong(cell, h.m.Cells[cell].NextMembers, func(status Status) bool { return status.State == StateOtherWireFormat }) >= 0
}
