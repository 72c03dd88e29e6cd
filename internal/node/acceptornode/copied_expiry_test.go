package acceptornode

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// The restarted member has missed the term. A copy of the peers' expiry logs restores no generation.
func TestCopiedExpiryKeepsRefillExtension(t *testing.T) {
	c := startActiveCluster(t)
	c.waitForExpiryCopies()
	c.clock.advance(2 * restartWait)
	restarted := c.restartNode(0)
	waitForCatchUp(t, restarted, 1)
	const readyFor = 10 * time.Second
	c.clock.advance(getStatus(t, restarted).RefillLeft + readyFor)
	batch := acceptor.VacantBatch{Server: "s1", Terms: []wire.Term{{Key: placement.VolumeKey{1}}}}
	for _, node := range c.nodes[1:] {
		requireNoError(t, node.runOnLoop(t.Context(), func(now clock.Instant) { node.voter.engine.ImportVacancies(now, batch) }))
	}
	_, err := restarted.copyExpiryLogs(copyProgress{}.planCopy(restarted.id, restarted.maps.getView()))
	requireNoError(t, err)
	survey, err := restarted.newClient().SurveyFleet(t.Context(), c.first)
	requireNoError(t, err)
	requireNoError(t, survey.Statuses[0].Err)
	var failure error
	if survey.Statuses[0].Value.RefillLeft <= 0 {
		failure = errors.New("the member has no RefillLeft after copying the expiry of a term that it has missed")
	}
	testenv.ExpectFailure(t, 410, failure)
}
