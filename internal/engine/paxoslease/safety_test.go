package paxoslease

import "testing"

// newCompetitor returns a second owner with a single attempt for volume 0. That is enough to cause an overlap.
func newCompetitor(counter uint8) candidate {
	return candidate{owner: 1, firstCounter: counter, lastCounter: counter, neverReleases: true, neverRenews: true}
}

func TestSearchOfCellWithRestart(t *testing.T) {
	runSearch(t, &model{restartCount: 1, candidates: []candidate{
		{firstCounter: 1, lastCounter: 1, neverReleases: true, neverRenews: true},
		newCompetitor(2),
	}})
}

func TestSearchOfCellWithRenewals(t *testing.T) {
	runSearch(t, &model{checksTokenOrder: true, candidates: []candidate{
		{firstCounter: 1, lastCounter: 1, neverReleases: true},
		newCompetitor(2),
	}})
}

func TestSearchOfCellWithEqualCountersAndRestart(t *testing.T) {
	runSearch(t, &model{restartCount: 1, checksTokenOrder: true, candidates: []candidate{
		{firstCounter: 1, lastCounter: 1, neverReleases: true},
		newCompetitor(1),
	}})
}

func TestSearchOfMemberWithTickets(t *testing.T) {
	runSearch(t, &model{isSingleMember: true, delayedReplyCount: 1, hasLowStamps: true, candidates: []candidate{
		{firstCounter: 1, lastCounter: 2, usesTickets: true},
	}})
}

func TestSearchOfMemberWithTwoWaiters(t *testing.T) {
	runSearch(t, &model{isSingleMember: true, candidates: []candidate{
		{firstCounter: 1, lastCounter: 1, usesTickets: true},
		{owner: 1, firstCounter: 2, lastCounter: 2, usesTickets: true},
	}})
}

func TestSearchOfMemberWithMove(t *testing.T) {
	runSearch(t, &model{isSingleMember: true, hasLowStamps: true, candidates: []candidate{
		{firstCounter: 1, lastCounter: 1, lastGroup: 1, neverReleases: true},
		{volume: 1, firstCounter: 1, lastCounter: 1, firstGroup: 1, lastGroup: 1, neverReleases: true},
	}})
}

// listGroupedCandidates returns one owner's candidates for two volumes in one group.
func listGroupedCandidates() []candidate {
	return []candidate{
		{firstCounter: 1, lastCounter: 1, neverReleases: true},
		{volume: 1, firstCounter: 1, lastCounter: 1, neverReleases: true},
	}
}

func TestSearchOfMemberWithRestart(t *testing.T) {
	runSearch(t, &model{isSingleMember: true, restartCount: 1, delayedReplyCount: 1, candidates: listGroupedCandidates()})
}

func TestSearchOfMemberWithSessionEnd(t *testing.T) {
	runSearch(t, &model{isSingleMember: true, sessionEndCount: 1, hasLowStamps: true, candidates: listGroupedCandidates()})
}
