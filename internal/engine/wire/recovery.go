package wire

import (
	"errors"
	"math"
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// MaxRecoveryCellCount limits the cells of a RecoveryRequest.
const MaxRecoveryCellCount = 512

// typicalRecoveryEntrySize is that of an entry whose generation has a wall clock as its token.
const typicalRecoveryEntrySize = 26

// CellEpoch names one configuration of a cell.
type CellEpoch struct {
	Cell  placement.CellID `json:"cell"`
	Epoch uint64           `json:"epoch"`
}

// RecoveryRequest asks an acceptor for one page of its generations and token floors (G6).
type RecoveryRequest struct {
	Cells []CellEpoch `json:"cells"`
	// Digests has the reader's paxoslease.CellKnowledge.GetCompleteDigest for each of Cells.
	Digests   []uint64 `json:"digests"`
	PageIndex uint32   `json:"page_index"`
}

// RecoveryPage is the answer to a RecoveryRequest.
type RecoveryPage struct {
	Incarnation uint64
	// PageCount is the number of pages that the acceptor has now.
	PageCount      uint32
	HighestCounter uint64
	// Cells has the requested configurations that the acceptor enforces.
	Cells []CellEpoch
	// entries stay encoded, because an acceptor collects its garbage every few megabytes.
	entries []byte
}

// RecoveryEntry describes one volume. Cell is valid only with a Generation.
type RecoveryEntry struct {
	Key        placement.VolumeKey
	Cell       placement.CellID
	Generation paxoslease.Generation
	// Floor is 0 if RecoveryPage.HighestCounter covers the volume.
	Floor uint64
}

// ReserveEntries makes room for about count further entries.
func (p *RecoveryPage) ReserveEntries(count int) {
	p.entries = slices.Grow(p.entries, count*typicalRecoveryEntrySize)
}

// AppendEntry adds entry to the page.
func (p *RecoveryPage) AppendEntry(entry RecoveryEntry) {
	p.entries = appendGeneration(appendVarints(append(p.entries, entry.Key[:]...), uint64(entry.Cell), entry.Floor), entry.Generation)
}

// IterateEntries yields the entries in order.
func (p RecoveryPage) IterateEntries(yield func(RecoveryEntry) bool) {
	for d := (decoder{rest: p.entries}); len(d.rest) > 0; {
		if !yield(d.readRecoveryEntry()) {
			return
		}
	}
}

// IterateFloors yields the key and the floor of each entry.
func (p RecoveryPage) IterateFloors(yield func(placement.VolumeKey, uint64) bool) {
	p.IterateEntries(func(entry RecoveryEntry) bool { return yield(entry.Key, entry.Floor) })
}

func (d *decoder) readRecoveryEntry() (entry RecoveryEntry) {
	copy(entry.Key[:], d.readBytes(len(entry.Key)))
	entry.Cell = placement.CellID(d.readVarint(placement.MaxCellCount - 1))
	entry.Floor, entry.Generation = d.readVarint(paxoslease.MaxCounter), d.readGeneration()
	return entry
}

// Encode returns the body of a response of the control API.
func (p RecoveryPage) Encode() []byte {
	buffer := appendVarints(nil, p.Incarnation, uint64(p.PageCount), p.HighestCounter, uint64(len(p.Cells)))
	for _, cell := range p.Cells {
		buffer = appendVarints(buffer, uint64(cell.Cell), cell.Epoch)
	}
	return append(buffer, p.entries...)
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
	for page.entries = d.rest; len(d.rest) > 0; {
		d.readRecoveryEntry()
	}
	if d.hasFailed {
		return RecoveryPage{}, errors.New("the recovery page is malformed")
	}
	return page, nil
}
