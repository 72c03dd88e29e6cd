//go:build long

package paxoslease

import "testing"

func TestLongSearchOfSecondAttemptWithRestart(t *testing.T) {
	runSearch(t, &model{leaseTicks: 2, restartCount: 1, candidates: []candidate{
		{owner: 1, firstCounter: 1, lastCounter: 2},
		{owner: 2, firstCounter: 2, lastCounter: 2, isBrief: true},
	}})
}

func TestLongSearchOfTakeoverWithRestartOfWholeCell(t *testing.T) {
	runSearch(t, &model{leaseTicks: 2, restartCount: 3, hasLowStamps: true, candidates: []candidate{
		{owner: 1, firstCounter: 1, lastCounter: 1},
		{owner: 2, firstCounter: 2, lastCounter: 2, skipsPrepare: true},
	}})
}

func TestLongSearchOfGroupWithRejoinAndRestart(t *testing.T) {
	m := newGroupModel(2, 1)
	m.hasLowStamps = true
	runSearch(t, m)
}

func TestLongSearchOfGroupWithRival(t *testing.T) {
	m := newGroupModel(1, 0, candidate{owner: 2, firstCounter: 2, lastCounter: 2, skipsPrepare: true, isBrief: true})
	m.candidates[0].neverEnds = true
	runSearch(t, m)
}
