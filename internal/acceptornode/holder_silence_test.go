package acceptornode

import (
	"reflect"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/acceptor"
	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

func TestHolderSilencesOmitReleasesAndOldExpiries(t *testing.T) {
	census := control.Census{}
	for _, row := range []acceptor.CensusRow{
		{Process: 1, IsHeard: true, SettledCount: 1, SilentFor: time.Second},
		{Process: 2, OverdueCount: 1, SilentFor: 2 * time.Second},
		{ExpiredCount: 1, SilentFor: 3 * time.Second},
		{ExpiredCount: 1, SilentFor: time.Minute},
		{Process: 3, SilentFor: 4 * time.Second},
		{VacantCount: 1, SilentFor: 4 * time.Second},
	} {
		addHolderSilence(census, row, &placement.Map{})
	}
	expected := control.HolderSilences{
		FailedHolders:      []control.FailedHolder{{SilentFor: 2 * time.Second}, {SilentFor: 3 * time.Second}},
		SilentForByProcess: map[wire.NodeID]time.Duration{1: time.Second},
	}
	if actual := census[""].HolderSilences; !reflect.DeepEqual(actual, expected) {
		t.Fatalf("HolderSilences = %+v, expected %+v", actual, expected)
	}
}
