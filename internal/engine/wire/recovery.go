package wire

import (
	"errors"
	"math"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// MaxRecoveryCellCount limits the cells of a RecoveryRequest.
const MaxRecoveryCellCount = 1024

// CellEpoch names one configuration of a cell.
type CellEpoch struct {
	Cell  placement.CellID `json:"cell"`
	Epoch uint64           `json:"epoch"`
}

// RecoveryRequest asks an acceptor for one page of its generations and token floors (G6).
type RecoveryRequest struct {
	Cells     []CellEpoch `json:"cells"`
	PageIndex uint32      `json:"page_index"`
}

// RecoveryPage is the answer to a RecoveryRequest.
type RecoveryPage struct {
	Incarnation uint64
	// PageCount is the number of pages that the acceptor has now.
	PageCount      uint32
	HighestCounter uint64
	// Cells has the requested configurations that the acceptor enforces.
	Cells   []CellEpoch
	Entries []RecoveryEntry
}

// RecoveryEntry describes one volume. Cell is valid only with a Generation.
type RecoveryEntry struct {
	Key        placement.VolumeKey
	Cell       placement.CellID
	Generation paxoslease.Generation
	// Floor is 0 if RecoveryPage.HighestCounter covers the volume.
	Floor uint64
}

// Encode returns the body of a response of the control API.
func (p RecoveryPage) Encode() []byte {
	buffer := appendVarints(nil, p.Incarnation, uint64(p.PageCount), p.HighestCounter, uint64(len(p.Cells)))
	for _, cell := range p.Cells {
		buffer = appendVarints(buffer, uint64(cell.Cell), cell.Epoch)
	}
	for _, entry := range p.Entries {
		buffer = appendGeneration(appendVarints(append(buffer, entry.Key[:]...), uint64(entry.Cell), entry.Floor), entry.Generation)
	}
	return buffer
}

// DecodeRecoveryPage is the inverse of RecoveryPage.Encode.
func DecodeRecoveryPage(encoded []byte) (RecoveryPage, error) {
	d := decoder{rest: encoded}
	readCell := func() placement.CellID { return placement.CellID(d.readVarint(placement.MaxCellCount - 1)) }
	page := RecoveryPage{
		Incarnation: d.readVarint(math.MaxUint64), PageCount: uint32(d.readVarint(math.MaxUint32)), HighestCounter: d.readVarint(paxoslease.MaxCounter),
	}
	for range d.readVarint(MaxRecoveryCellCount) {
		page.Cells = append(page.Cells, CellEpoch{readCell(), d.readVarint(math.MaxUint64)})
	}
	for len(d.rest) > 0 {
		var entry RecoveryEntry
		copy(entry.Key[:], d.readBytes(len(entry.Key)))
		entry.Cell, entry.Floor, entry.Generation = readCell(), d.readVarint(paxoslease.MaxCounter), d.readGeneration()
		page.Entries = append(page.Entries, entry)
	}
	if d.hasFailed {
		return RecoveryPage{}, errors.New("the recovery page is malformed")
	}
	return page, nil
}
