package acceptornode

import (
	"reflect"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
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
		FailedHolders:      []control.FailedHolder{{SilentFor: 2 * time.Second}, {SilentFor: 3 * time.Second, IsExpiry: true}},
		SilentForByProcess: map[wire.NodeID]time.Duration{1: time.Second},
	}
	if actual := census[""].HolderSilences; !reflect.DeepEqual(actual, expected) {
		t.Fatalf("HolderSilences = %+v, expected %+v", actual, expected)
	}
}

// The server name has a second, recent expiry, so only FailedHolders shows the failure within the refill.
func TestSurveyFleetExtendsRefillForFailedHolderInCensus(t *testing.T) {
	t.Parallel()
	c := startActiveCluster(t)
	c.waitForExpiryCopies()
	c.clock.advance(2 * restartWait)
	restarted := c.restartNode(0)
	waitForCatchUp(t, restarted, 1)
	const readyFor, silentFor = 10 * time.Second, 40 * time.Second
	c.clock.advance(getStatus(t, restarted).RefillLeft + readyFor)
	for index, step := range []struct {
		silentFor      time.Duration
		firstNodeIndex int
		isExtended     bool
	}{{0, 0, false}, {silentFor, 1, true}} {
		batch := acceptor.VacantBatch{
			Server: "s1", SilentFor: step.silentFor, VacantFor: step.silentFor, Terms: []wire.Term{{Key: placement.VolumeKey{byte(index + 1)}}},
		}
		for _, node := range c.nodes[step.firstNodeIndex:] {
			requireNoError(t, node.runOnLoop(t.Context(), func(now clock.Instant) { node.voter.engine.ImportVacancies(now, batch) }))
		}
		survey, err := restarted.newClient().SurveyFleet(t.Context(), c.first)
		requireNoError(t, err)
		// Pending vacancies also cause StateRefilling, but no RefillLeft.
		if refillLeft := survey.Statuses[0].Value.RefillLeft; (refillLeft > 0) != step.isExtended {
			t.Fatalf("RefillLeft = %v after a failure %v ago, expected an extension: %t", refillLeft, step.silentFor, step.isExtended)
		}
	}
}

func TestHolderSilencesMarkGenerationRelease(t *testing.T) {
	census := control.Census{}
	addHolderSilence(census, acceptor.CensusRow{IsGenerationRelease: true}, &placement.Map{})
	if entries := census[""].FailedHolders; len(entries) != 1 || !entries[0].IsRelease {
		t.Fatalf("FailedHolders = %+v, expected one entry with IsRelease", entries)
	}
}
