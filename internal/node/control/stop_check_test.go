package control

import (
	"errors"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestJoiningMemberCountsOnlyIfHolderRenewsWithIt(t *testing.T) {
	settled := buildCensus(true, LeaseCounts{Renewed: 7, Settled: 7}, "a")
	heardOnly := buildCensus(true, LeaseCounts{}, "a")
	for name, test := range map[string]struct {
		remaining, joining Result[Census]
		isReached, mayStop bool
	}{
		"all members have the records":     {settled, settled, true, true},
		"joining member misses the holder": {settled, buildCensus(false, LeaseCounts{}), false, false},
		"joining member has no records":    {settled, heardOnly, false, false},
		"joining member has no census":     {settled, Result[Census]{Err: errors.New("timeout")}, false, false},
		"remaining member has no records":  {heardOnly, settled, true, false},
	} {
		censuses := []Result[Census]{settled, settled, test.remaining, test.joining}
		survey := buildFleetSurvey(make([]Result[Census], len(censuses))...)
		survey.Map.Cells[0] = placement.Cell{Members: []placement.MemberID{1, 2, 3}, NextMembers: []placement.MemberID{2, 3, 4}}
		survey.AddCensuses(censuses)
		health := survey.ComputeHealth()
		if isReached, mayStop := health.HoldersReachJoiningMembers(0), health.ListCellsAtRisk([]placement.MemberID{2}) == nil; isReached != test.isReached || mayStop != test.mayStop {
			t.Errorf("%s: isReached = %t and mayStop = %t, expected %t and %t", name, isReached, mayStop, test.isReached, test.mayStop)
		}
	}
}

func TestStopNeedsPassThatHasReadEveryRunningPeer(t *testing.T) {
	for name, test := range map[string]struct {
		hasBegunPass bool
		unreadPeers  []placement.MemberID
		mayStop      bool
	}{
		"all peers are read":          {true, nil, true},
		"the request has failed":      {false, nil, false},
		"the stopping peer is unread": {true, []placement.MemberID{4}, false},
		"a dead peer is unread":       {true, []placement.MemberID{5}, true},
	} {
		survey := buildFleetSurvey([]Result[Census]{4: {Err: errors.New("timeout")}}...)
		survey.Map.Cells[0].Epoch = 1
		for index := range 4 {
			survey.Statuses[index].Value.MapVersion = 1
		}
		survey.Statuses[0].Value.UnreadPeers = test.unreadPeers
		evidence := survey.excludeUnrecoveredMembers(map[placement.MemberID]bool{1: test.hasBegunPass, 2: true, 3: true})
		if mayStop := evidence.ComputeHealth().ListCellsAtRisk([]placement.MemberID{4}) == nil; mayStop != test.mayStop {
			t.Errorf("%s: mayStop = %t, expected %t", name, mayStop, test.mayStop)
		}
	}
}

// Only the first three of seven acceptors are in a cell. The fourth has a new directory.
func TestStopKeepsMajorityForCommits(t *testing.T) {
	survey := buildFleetSurvey(make([]Result[Census], 7)...)
	survey.Map.Cells[0].Members = []placement.MemberID{1, 2, 3}
	survey.Map.Membership.States = map[placement.MemberID]placement.AcceptorState{}
	for index := range survey.Statuses {
		status := &survey.Statuses[index].Value
		status.DirectoryID = placement.DirectoryID{1}
		survey.Map.Membership.States[status.ID] = placement.AcceptorState{DirectoryID: status.DirectoryID}
	}
	survey.Statuses[3].Value.DirectoryID = placement.DirectoryID{2}
	for expected, stopping := range map[bool][]placement.MemberID{false: {4, 5, 6}, true: {5, 6, 7}} {
		if result := NewStopCheck(&Client{}, 0).Assess(t.Context(), survey, stopping); !result.IsFinal || result.LosesCommitMajority != expected {
			t.Errorf("stop of %v: IsFinal = %t and LosesCommitMajority = %t, expected true and %t", stopping, result.IsFinal, result.LosesCommitMajority, expected)
		}
	}
}
