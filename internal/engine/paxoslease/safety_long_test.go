//go:build long

package paxoslease

import "testing"

func TestLongSearchOfCellWithThreeRestarts(t *testing.T) {
	runSearch(t, &model{restartCount: 3, candidates: []candidate{
		{firstCounter: 1, lastCounter: 1, neverReleases: true, neverRenews: true},
		newCompetitor(2),
	}})
}

func TestLongSearchOfCellWithDelayedReply(t *testing.T) {
	runSearch(t, &model{delayedReplyCount: 1, checksTokenOrder: true, candidates: []candidate{
		{firstCounter: 2, lastCounter: 2, neverReleases: true},
		newCompetitor(1),
	}})
}

func TestLongSearchOfCellWithReleaseAndRestart(t *testing.T) {
	runSearch(t, &model{restartCount: 1, checksTokenOrder: true, candidates: []candidate{
		{firstCounter: 2, lastCounter: 2},
		newCompetitor(1),
	}})
}

func TestLongSearchOfCellWithEqualCountersAndTwoRestarts(t *testing.T) {
	runSearch(t, &model{restartCount: 2, checksTokenOrder: true, candidates: []candidate{
		{firstCounter: 1, lastCounter: 1, neverReleases: true},
		newCompetitor(1),
	}})
}

func TestLongSearchOfMemberWithTwoWaitersAndTwoCounters(t *testing.T) {
	runSearch(t, &model{isSingleMember: true, candidates: []candidate{
		{firstCounter: 1, lastCounter: 1, usesTickets: true},
		{owner: 1, firstCounter: 1, lastCounter: 2, usesTickets: true},
	}})
}

func TestLongSearchOfMemberWithThreeSessions(t *testing.T) {
	runSearch(t, &model{
		isSingleMember: true, restartCount: 1, sessionEndCount: 1, delayedReplyCount: 1, hasLowStamps: true,
		candidates: listGroupedCandidates(),
	})
}

func TestLongSearchOfMemberWithTwoDelayedReplies(t *testing.T) {
	runSearch(t, &model{isSingleMember: true, delayedReplyCount: 2, hasLowStamps: true, candidates: listGroupedCandidates()})
}

func TestLongSearchOfMemberWithTwoBallotsAndMoves(t *testing.T) {
	runSearch(t, &model{isSingleMember: true, hasLowStamps: true, candidates: []candidate{
		{firstCounter: 1, lastCounter: 2, lastGroup: 1, usesTickets: true},
	}})
}

func TestLongSearchOfMemberWithMoveAndSessionEnd(t *testing.T) {
	runSearch(t, &model{isSingleMember: true, sessionEndCount: 1, hasLowStamps: true, candidates: []candidate{
		{firstCounter: 1, lastCounter: 1, lastGroup: 1},
		{volume: 1, firstCounter: 1, lastCounter: 1, firstGroup: 1, lastGroup: 1, neverReleases: true},
	}})
}
