package acceptornode

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestFailedCopyKeepsRetiredSources(t *testing.T) {
	oldMembers, newMembers := []placement.MemberID{1, 2, 3}, []placement.MemberID{4, 5, 6}
	joint := &placement.Map{Cells: []placement.Cell{{Members: oldMembers, NextMembers: newMembers}}}
	final := &placement.Map{Cells: []placement.Cell{{Members: newMembers}}}
	progress, plan := copyProgress{0: joint}, newCopyPlan()
	plan.sources[0] = oldMembers
	if progress.recordCopy(newMembers[0], final, plan, acceptor.NewVacancyTally(plan.sources)) {
		t.Fatal("recordCopy returned true without a complete source")
	}
	var failure error
	if progress[0] != joint {
		failure = errors.New("the retry does not ask the old members")
	}
	testenv.ExpectFailure(t, 382, failure)
}

// In a cell of five, ok-to-stop approves the second restart before the first member has copied the logs.
func TestOverlappingRestartsKeepVacanciesOfBareMajority(t *testing.T) {
	const volumeCount = 20
	c := startActiveCluster(t)
	addVacancies(t, c.nodes[:3], "crashed", volumeCount)
	node := c.restartNode(0)
	waitForCatchUp(t, node, 1)
	waitForCatchUp(t, c.restartNode(1), 1)
	_, err := node.copyExpiryLogs(copyProgress{}.planCopy(node.id, node.maps.getView()))
	requireNoError(t, err)
	var failure error
	if vacantCount := countVacancies(t, node, "crashed"); vacantCount != volumeCount {
		failure = fmt.Errorf("the restarted member counts %d vacant volumes, expected %d", vacantCount, volumeCount)
	}
	testenv.ExpectFailure(t, 383, failure)
}
