package acceptornode

import (
	"reflect"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

func TestHolderSilencesOmitReleasesAndOldFailures(t *testing.T) {
	census := control.Census{}
	for _, row := range []acceptor.CensusRow{
		{Process: 1, IsHeard: true, SettledCount: 1, SilentFor: time.Second},
		{Process: 2, OverdueCount: 1, SilentFor: 2 * time.Second},
		{OverdueCount: 1, SilentFor: time.Minute},
		{Process: 3, SilentFor: 4 * time.Second},
	} {
		addHolderSilence(census, row, &placement.Map{})
	}
	expected := control.HolderSilences{
		FailedHolders:      []control.FailedHolder{{SilentFor: 2 * time.Second}},
		SilentForByProcess: map[wire.NodeID]time.Duration{1: time.Second},
	}
	if actual := census[""].HolderSilences; !reflect.DeepEqual(actual, expected) {
		t.Fatalf("HolderSilences = %+v, expected %+v", actual, expected)
	}
}

func TestHolderSilencesMarkGenerationRelease(t *testing.T) {
	census := control.Census{}
	addHolderSilence(census, acceptor.CensusRow{IsGenerationRelease: true}, &placement.Map{})
	if entries := census[""].FailedHolders; len(entries) != 1 || !entries[0].IsRelease {
		t.Fatalf("FailedHolders = %+v, expected one entry with IsRelease", entries)
	}
}
