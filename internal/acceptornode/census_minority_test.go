package acceptornode

import (
	"fmt"
	"testing"

	"github.com/jinhae-cloud/volease/internal/acceptor"
	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/control"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

// Three of five members each log a different volume, as after successive partitions in which each missed one release.
func TestSurveyOmitsExpirationsOfSingleMembers(t *testing.T) {
	c := startActiveCluster(t)
	for index, node := range c.nodes[:3] {
		batch := acceptor.VacantBatch{Server: "healthy", Keys: []placement.VolumeKey{{byte(index + 1)}}}
		requireNoError(t, node.runOnLoop(t.Context(), func(now clock.Instant) { node.voter.engine.ImportVacancies(now, batch) }))
	}
	censuses := make([]control.Result[control.Census], len(c.nodes))
	for index, node := range c.nodes {
		census, err := node.GetCensus(t.Context())
		requireNoError(t, err)
		censuses[index].Value = census
	}
	survey := control.Survey{Map: c.nodes[0].maps.getView().current.Map, Statuses: make([]control.Result[control.Status], len(c.nodes))}
	survey.AddCensuses(censuses)
	var err error
	if counts := survey.Fleet.FleetCounts; counts != (control.FleetCounts{}) {
		err = fmt.Errorf("ExpiredCount = %d and VacantCount = %d, expected 0 and 0", counts.ExpiredCount, counts.VacantCount)
	}
	testenv.ExpectFailure(t, 207, err)
}
