package acceptornode

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func (c *testCluster) waitForExpiryCopies() {
	c.t.Helper()
	for _, node := range c.nodes {
		waitForCatchUp(c.t, node, 1)
	}
	c.clock.advance(restartWait)
	for _, node := range c.nodes {
		testenv.WaitUntil(c.t, waitTimeout, "the expiry logs are copied", func() bool {
			select {
			case node.copyWake <- struct{}{}: // The node's timer does not follow c.clock.
			default:
			}
			return node.copiedVersion.Load() == 1
		})
	}
}

func (c *testCluster) waitForFleetCounts(expected control.FleetCounts) {
	c.t.Helper()
	testenv.WaitUntil(c.t, waitTimeout, fmt.Sprintf("the survey has %+v", expected), func() bool {
		censuses := make([]control.Result[control.Census], len(c.nodes))
		for index, node := range c.nodes {
			census, err := node.GetCensus(c.t.Context())
			requireNoError(c.t, err)
			censuses[index].Value = census
		}
		survey := control.Survey{Map: c.nodes[0].GetMap(), Statuses: make([]control.Result[control.Status], len(c.nodes))}
		survey.AddCensuses(censuses)
		return survey.Fleet.FleetCounts == expected
	})
}

// Three of five members each log a different volume, as after successive partitions in which each missed one release.
func TestSurveyOmitsExpirationsOfSingleMembers(t *testing.T) {
	c := startActiveCluster(t)
	c.waitForExpiryCopies()
	for index, node := range c.nodes[:3] {
		batch := acceptor.VacantBatch{Server: "healthy", Terms: []wire.Term{{Key: placement.VolumeKey{byte(index + 1)}}}}
		requireNoError(t, node.runOnLoop(t.Context(), func(now clock.Instant) { node.voter.engine.ImportVacancies(now, batch) }))
	}
	for index, node := range c.nodes {
		testenv.WaitUntil(t, waitTimeout, fmt.Sprintf("member %d counts no expiration and no vacancy", index), func() bool {
			census, err := node.GetCensus(t.Context())
			requireNoError(t, err)
			return !slices.ContainsFunc(census["healthy"].Cells, func(cell control.CellCensus) bool { return cell.Expired != 0 || cell.Vacant != 0 })
		})
	}
	c.waitForFleetCounts(control.FleetCounts{})
}

func TestExpiryCheckCoversLargeLog(t *testing.T) {
	const volumeCount = maxPendingChecks + control.MaxExpiryQueryTerms + 1
	c := startActiveCluster(t)
	c.waitForExpiryCopies()
	addVacancies(t, c.nodes[:1], "partitioned", volumeCount)
	testenv.WaitUntil(t, waitTimeout, "all entries are refuted", func() bool { return countVacancies(t, c.nodes[0], "partitioned") == 0 })
}

func TestMissingEntryIsEvidenceOnlyAfterCopyUnderSameMap(t *testing.T) {
	c := startActiveCluster(t)
	requireEvidence := func(mapVersion uint64, expected wire.ExpiryEvidence) {
		t.Helper()
		query := control.ExpiryQuery{MapVersion: mapVersion, Terms: []wire.Term{{Token: 1}}}
		evidence, err := c.nodes[0].newClient().GetExpiryEvidence(t.Context(), c.first.Acceptors[1], query)
		if err != nil || evidence[0] != expected {
			t.Fatalf("map version %d: evidence = %v and err = %v, expected %v", mapVersion, evidence, err, expected)
		}
	}
	requireEvidence(1, 0)
	c.waitForExpiryCopies()
	requireEvidence(1, wire.EvidenceComplete|wire.EvidenceUnseen)
	requireEvidence(2, 0)
}
