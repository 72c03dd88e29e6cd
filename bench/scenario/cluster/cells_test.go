package cluster

import (
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestJointCellEndsWhenMajorityOfNewMembersHasStoredItsEnd(t *testing.T) {
	c := buildCluster(t, `{schema: 1, duration_s: 1, volumes: {count: 1},
topology: {zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1, 1, 1]}]}]}}`)
	recorder := history.NewMemoryRecorder()
	recorder.SetManifest(c.BuildManifest("test"))
	recorder.MarkStart(0)
	recorder.MarkEnd(100)
	cells, members := c.NewCellRecorder(recorder), c.InitialMap.Cells[0].Members
	cells.ObserveCommit(1, &placement.Map{Version: 1, Cells: []placement.Cell{{Epoch: 1, Members: members}}})
	cells.ObserveCommit(2, &placement.Map{Version: 2, Cells: []placement.Cell{{Epoch: 2, Members: members, NextMembers: members[:3]}}})
	cells.ObserveCommit(3, &placement.Map{Version: 3, Cells: []placement.Cell{{Epoch: 3, Members: members[:3]}}})
	// The two old members store version 3 first, and then one new member at each time.
	hosts, storedVersions := c.ListMemberHosts(members), map[int32]uint64{}
	for step, memberIndex := range []int{4, 3, 2, 1, 0} {
		storedVersions[hosts[memberIndex]] = 3
		hasUnpublished := cells.RecordPublishedCells(history.Time(10+step), func(host int32) uint64 { return storedVersions[host] })
		if hasUnpublished != (step < 3) {
			t.Errorf("step %d: hasUnpublished = %t", step, hasUnpublished)
		}
	}
	recorded, err := history.Merge(recorder)
	if err != nil {
		t.Fatal(err)
	}
	var times []history.Time
	for _, change := range recorded.Cells {
		times = append(times, change.At)
	}
	if expected := []history.Time{1, 2, 13}; !slices.Equal(times, expected) {
		t.Errorf("the cell changes at %v, expected %v", times, expected)
	}
}
