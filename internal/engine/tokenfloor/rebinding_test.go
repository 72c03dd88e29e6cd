package tokenfloor

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestRebindingKeepsOnlyAnUpToDateVoterOpen(t *testing.T) {
	for name, test := range map[string]struct {
		uptime       time.Duration
		skippedCount int
		isExpected   bool
	}{
		"up to date":          {uptime: 2 * restartWait, isExpected: true},
		"in its restart wait": {uptime: time.Second},
		"after a skipped map": {uptime: 2 * restartWait, skippedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			f.runFor(test.uptime)
			m := f.clusterMap
			for index := range test.skippedCount + 1 {
				var err error
				if m, err = m.DeriveNext(func(next *placement.Map) {
					if index == 0 {
						next.Membership.Signer, next.Cells = placement.Signer{1}, append(next.Cells, next.Cells[0])
						next.Forwarding = placement.Forwarding{Volumes: []placement.ForwardedVolume{{Cell: 1}}, TransitTargets: map[placement.CellID]placement.CellID{1: 0}}
					}
				}); err != nil {
					t.Fatal(err)
				}
			}
			if f.keeper.Configure(f.now, m, []placement.CellID{0, 1}); f.isVoting != test.isExpected || f.keeper.isOpen[1] != test.isExpected {
				t.Errorf("the source is open: %t, and the transit cell: %t; expected %t", f.isVoting, f.keeper.isOpen[1], test.isExpected)
			}
		})
	}
}
