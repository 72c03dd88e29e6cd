package acceptornode

import (
	"maps"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func TestCensusListsEachActiveProcess(t *testing.T) {
	rows := []acceptor.CensusRow{
		{Process: 1, IsHeard: true, ConfirmedVersion: 3},
		{Process: 1, IsHeard: true, ConfirmedVersion: 3, RenewedCount: 1},
		{Process: 2, IsHeard: true},
		{Process: 3, OverdueCount: 1, ConfirmedVersion: 2},
		{Process: 4, ConfirmedVersion: 2},
	}
	expected := map[wire.NodeID]control.ProcessCensus{1: {ConfirmedVersion: 3}, 2: {}, 3: {ConfirmedVersion: 2}}
	for range 2 {
		census := control.Census{}
		for _, row := range rows {
			AddCensusRow(census, row)
		}
		if processes := census[""].Processes; !maps.Equal(processes, expected) {
			t.Errorf("Processes = %+v for the rows %+v, expected %+v", processes, rows, expected)
		}
		slices.Reverse(rows)
	}
}
