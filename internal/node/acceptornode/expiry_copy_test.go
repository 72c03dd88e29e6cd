package acceptornode

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/control"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// addVacancies logs volumeCount volumes of server as expired half a retention ago. Their keys depend on the first byte of server.
func addVacancies(t *testing.T, nodes []*Node, server string, volumeCount int) {
	t.Helper()
	batch := acceptor.VacantBatch{Server: server, VacantFor: control.ExpiryRetention / 2, Terms: make([]wire.Term, volumeCount)}
	for index := range batch.Terms {
		binary.LittleEndian.PutUint64(batch.Terms[index].Key[:], uint64(index)<<8|uint64(server[0]))
	}
	for _, node := range nodes {
		requireNoError(t, node.runOnLoop(t.Context(), func(now clock.Instant) { node.voter.engine.ImportVacancies(now, batch) }))
	}
}

func countVacancies(t *testing.T, node *Node, server string) (vacantCount int) {
	t.Helper()
	census, err := node.GetCensus(t.Context())
	requireNoError(t, err)
	for _, cell := range census[server].Cells {
		vacantCount += cell.Vacant
	}
	return vacantCount
}

func TestExpiryCopyReadsAllPagesOmitsMinorityAndKeepsRetention(t *testing.T) {
	const volumeCount = 40_000
	c := startActiveCluster(t)
	addVacancies(t, c.nodes[1:3], "crashed", volumeCount)
	addVacancies(t, c.nodes[3:4], "partitioned", 1)
	node := c.nodes[0]
	waitForCatchUp(t, node, 1)
	// The node starts no copy of its own during the restart wait.
	_, err := node.copyExpiryLogs(copyProgress{}.planCopy(node.id, node.maps.getView()))
	requireNoError(t, err)
	for server, expected := range map[string]int{"crashed": volumeCount, "partitioned": 0} {
		if vacantCount := countVacancies(t, node, server); vacantCount != expected {
			t.Errorf("server %s has %d vacant volumes, expected %d", server, vacantCount, expected)
		}
	}
	c.clock.advance(control.ExpiryRetention / 2)
	testenv.WaitUntil(t, waitTimeout, "the retention has ended", func() bool { return countVacancies(t, node, "crashed") == 0 })
}

func TestExpiryCopyIncludesReleaseBounds(t *testing.T) {
	c := startActiveCluster(t)
	node, source := c.nodes[0], c.nodes[1]
	expected := wire.ReleaseSummary{BoundsByPrefix: map[uint16]uint64{3: 9}, CommonBound: 5}
	requireNoError(t, source.runOnLoop(t.Context(), func(clock.Instant) { source.voter.engine.ImportReleases(expected) }))
	waitForCatchUp(t, node, 1)
	_, err := node.copyExpiryLogs(copyProgress{}.planCopy(node.id, node.maps.getView()))
	requireNoError(t, err)
	var summary wire.ReleaseSummary
	requireNoError(t, node.runOnLoop(t.Context(), func(clock.Instant) { summary = node.voter.engine.ExportReleases() }))
	if !reflect.DeepEqual(summary, expected) {
		t.Errorf("summary = %+v, expected %+v", summary, expected)
	}
}

func TestExpiryCopyIsRepeatedUntilSourceAnswers(t *testing.T) {
	c := startActiveCluster(t)
	node := c.nodes[0]
	waitForCatchUp(t, node, 1)
	progress := copyProgress{}
	runCopy := func() (pendingCellCount int) {
		view := node.maps.getView()
		plan := progress.planCopy(node.id, view)
		tally, err := node.copyExpiryLogs(plan)
		requireNoError(t, err)
		progress.recordCopy(node.id, view.current.Map, plan, tally)
		return len(progress.planCopy(node.id, view).sources)
	}
	c.stopNodes(1, 2, 3, 4)
	if count := runCopy(); count != 1 {
		t.Fatalf("%d cells are pending without an answer, expected 1", count)
	}
	c.restartNode(1)
	if count := runCopy(); count != 0 {
		t.Fatalf("%d cells are pending after an answer, expected 0", count)
	}
}

func TestOperatorWaitsForPacedCopy(t *testing.T) {
	const volumeCount = 100
	c := startActiveCluster(t)
	c.waitForExpiryCopies()
	addVacancies(t, c.nodes, "crashed", volumeCount)
	node := c.restartNode(0)
	node.expiryPacer.slot <- struct{}{}
	waitForCatchUp(t, node, 1)
	c.clock.advance(restartWait)
	testenv.WaitUntil(t, waitTimeout, "the refill time has ended", func() bool {
		c.clock.advance(time.Second)
		return node.CheckReady(t.Context()) == nil
	})
	testenv.WaitUntil(t, waitTimeout, "the survey reports the pending copy", func() bool {
		survey, err := node.Survey(t.Context())
		requireNoError(t, err)
		return slices.ContainsFunc(survey.Statuses, func(status control.Result[control.Status]) bool {
			return status.Value.ID == node.id && status.Value.State == control.StateRefilling && status.Value.HasPendingVacancies
		})
	})
	<-node.expiryPacer.slot
	select {
	case node.copyWake <- struct{}{}: // The node's timer does not follow c.clock.
	default:
	}
	requireNoError(t, c.operator.WaitForVacancyCopies(t.Context(), node.GetMap()))
	if vacantCount := countVacancies(t, node, "crashed"); vacantCount != volumeCount {
		t.Errorf("the node counts %d vacant volumes after the wait, expected %d", vacantCount, volumeCount)
	}
}

// The pacer's slot stays occupied, as it does between two pages on a narrow link.
func TestRollingRestartDuringPacedCopiesKeepsCount(t *testing.T) {
	const volumeCount = 100
	c := startActiveCluster(t)
	c.waitForExpiryCopies()
	addVacancies(t, c.nodes, "crashed", volumeCount)
	for index := range c.nodes {
		node := c.restartNode(index)
		node.expiryPacer.slot <- struct{}{}
		waitForCatchUp(t, node, 1)
		c.clock.advance(restartWait)
		testenv.WaitUntil(t, waitTimeout, "the restarted node is ready", func() bool {
			c.clock.advance(time.Second)
			return node.CheckReady(t.Context()) == nil
		})
	}
	var err error
	if !slices.ContainsFunc(c.nodes, func(node *Node) bool { return countVacancies(t, node, "crashed") == volumeCount }) {
		err = fmt.Errorf("all members are ready, and none counts the %d vacant volumes", volumeCount)
	}
	testenv.ExpectFailure(t, 227, err)
}
