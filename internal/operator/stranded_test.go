package operator

import (
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/control"
)

func TestFormerHoldersCountOnlyInFrozenCell(t *testing.T) {
	vacant := []control.CellCensus{{LeaseCounts: control.LeaseCounts{Vacant: 1}}}
	census := control.Census{"stranded": {IsHeard: true, Cells: vacant}, "crashed": {Cells: vacant}}
	if holders := listHoldersAtMember(census, 0); !slices.Equal(holders, []string{"stranded"}) {
		t.Errorf("the holders of a frozen cell are %q, expected the one that is heard", holders)
	}
	census["renewing"] = control.ServerCensus{IsHeard: true, Cells: []control.CellCensus{{LeaseCounts: control.LeaseCounts{Renewed: 1}}}}
	if holders := listHoldersAtMember(census, 0); !slices.Equal(holders, []string{"renewing"}) {
		t.Errorf("the holders of a working cell are %q, expected the one that renews", holders)
	}
}
