package control

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestRefillAwaitsFailedProcessOfHeardName(t *testing.T) {
	failed := HolderSilences{FailedHolders: []FailedHolder{{SilentFor: 6 * time.Second}}}
	heard := HolderSilences{SilentForByProcess: map[wire.NodeID]time.Duration{1: 2 * time.Second}}
	for name, test := range map[string]struct {
		silences                                     HolderSilences
		refilledCount, readySeconds, expectedSeconds int
	}{
		"failure within the refill": {failed, 7, 1, 12},
		"failure after the refill":  {failed, 7, 7, 0},
		"partial refill":            {heard, 3, 1, 16},
		"complete refill":           {heard, 7, 1, 0},
		"release between censuses":  {heard, 0, 1, 0},
	} {
		peer := buildCensus(true, LeaseCounts{Renewed: 7, Settled: 7}, "a")
		report := peer.Value["a"]
		report.HolderSilences = test.silences
		peer.Value["a"] = report
		censuses := []Result[Census]{buildCensus(true, LeaseCounts{Renewed: test.refilledCount}, "a"), peer, peer}
		survey := buildFleetSurvey(censuses...)
		survey.Map.Timing = placement.Timing{MaxLeaseDuration: 10 * time.Second, RenewInterval: 3 * time.Second}
		survey.Statuses[0].Value.ReadyFor = time.Duration(test.readySeconds) * time.Second
		survey.extendRefills(censuses)
		if actual, expected := survey.Statuses[0].Value.RefillLeft, time.Duration(test.expectedSeconds)*time.Second; actual != expected {
			t.Errorf("%s: RefillLeft = %v, expected %v", name, actual, expected)
		}
	}
}
