package acceptornode

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/acceptor"
	"github.com/jinhae-cloud/volease/internal/control"
)

func TestCensusHasLowestConfirmedVersionOfActiveProcesses(t *testing.T) {
	confirmed := acceptor.CensusRow{IsHeard: true, ConfirmedVersion: 3}
	for name, test := range map[string]struct {
		other    acceptor.CensusRow
		expected uint64
	}{
		"heard":                   {acceptor.CensusRow{IsHeard: true}, 0},
		"silent with live leases": {acceptor.CensusRow{OverdueCount: 1, ConfirmedVersion: 2}, 2},
		"silent without leases":   {acceptor.CensusRow{ConfirmedVersion: 2}, 3},
		"expired leases":          {acceptor.CensusRow{ExpiredCount: 1, VacantCount: 1}, 3},
	} {
		for _, rows := range [][]acceptor.CensusRow{{confirmed, test.other}, {test.other, confirmed}} {
			census := control.Census{}
			for _, row := range rows {
				addCensusRow(census, row)
			}
			if version := census[""].ConfirmedVersion; version != test.expected {
				t.Errorf("%s: ConfirmedVersion = %d for the rows %+v, expected %d", name, version, rows, test.expected)
			}
		}
	}
}
