package control

import (
	"encoding/json"
	"math"
	"net/netip"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// Every second cell has changed, except in the last ten.
func TestUnchangedCellsAreSubsetThatFitsInOnePacket(t *testing.T) {
	const member, version, maxBodySize = 1, 5, 900
	m := &placement.Map{Cells: make([]placement.Cell, placement.MaxCellCount)}
	firstMemberCell, firstStableCell := len(m.Cells)-1000, len(m.Cells)-10
	for id := range m.Cells {
		if m.Cells[id].Epoch = version; id < firstStableCell {
			m.Cells[id].Epoch += uint64(id % 2)
		}
		if id >= firstMemberCell {
			m.Cells[id].Members = []placement.MemberID{member}
		}
	}
	unchanged := FindUnchangedCells(m, member, version)
	for id, cell := range m.Cells {
		if isListed := unchanged.Has(placement.CellID(id)); isListed && (cell.Epoch > version || id < firstMemberCell) || !isListed && id >= firstStableCell {
			t.Fatalf("Has(%d) is %t for epoch %d", id, isListed, cell.Epoch)
		}
	}
	body, err := json.Marshal(Versions{
		ID: math.MaxUint64, MapVersion: math.MaxUint64, MapHash: strings.Repeat("0", 64), UnchangedCells: unchanged,
		Address: netip.MustParseAddrPort("[fd00:1111:2222:3333:4444:5555:6666:7777]:7400"),
	})
	if err != nil || len(body) > maxBodySize {
		t.Fatalf("the answer has %d bytes and error %v, expected at most %d bytes", len(body), err, maxBodySize)
	}
}
