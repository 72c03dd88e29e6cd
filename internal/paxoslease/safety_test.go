package paxoslease

import (
	"slices"
	"testing"
)

// The race detector makes a search ten times slower, and would find nothing in these plain values.
func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("the exhaustive search is too slow for -short")
	}
}

func TestSearchOfContestWithRestart(t *testing.T) {
	skipIfShort(t)
	runSearch(t, &model{leaseTicks: 2, restartCount: 1, hasLowStamps: true, candidates: []candidate{
		{owner: 1, firstCounter: 1, lastCounter: 1},
		{owner: 2, firstCounter: 2, lastCounter: 2, neverEnds: true},
	}})
}

func TestSearchOfTakeoversWithEqualCounters(t *testing.T) {
	skipIfShort(t)
	runSearch(t, &model{leaseTicks: 2, candidates: []candidate{
		{owner: 1, firstCounter: 1, lastCounter: 1, skipsPrepare: true},
		{owner: 2, firstCounter: 1, lastCounter: 1, skipsPrepare: true, neverEnds: true},
	}})
}

func TestSearchOfAttemptAfterReleasedTerm(t *testing.T) {
	skipIfShort(t)
	runSearch(t, &model{leaseTicks: 2, candidates: []candidate{
		{owner: 1, releasedCounter: 1, firstCounter: 2, lastCounter: 2, skipsPrepare: true, neverEnds: true},
		{owner: 2, firstCounter: 3, lastCounter: 3, skipsPrepare: true, isBrief: true},
	}})
}

func TestSearchOfGroup(t *testing.T) {
	skipIfShort(t)
	runSearch(t, newGroupModel(1, 0))
}

// The first volume starts free. Its propose attaches it, whether or not the attempt wins.
func TestSearchOfProposeInGroup(t *testing.T) {
	skipIfShort(t)
	m := newGroupModel(1, 0)
	m.candidates[0].skipsPrepare, m.candidates[0].attachesAtPropose = true, true
	m.initialEvents = m.initialEvents[slices.Index(m.initialEvents, event{kind: eventBegin, candidate: 1}):]
	runSearch(t, m)
}

// newGroupModel returns an owner that holds two volumes, and rivals for the first. The second term is
// in the group throughout. The first may join it joinCount times, leave it and end.
func newGroupModel(joinCount, restartCount int, rivals ...candidate) *model {
	m := &model{leaseTicks: 2, restartCount: restartCount, joinCount: joinCount, candidates: []candidate{
		{owner: 1, volume: 0, firstCounter: 1, lastCounter: 1, mayGroup: true},
		{owner: 1, volume: 1, firstCounter: 1, lastCounter: 1, mayGroup: true, neverEnds: true},
	}}
	m.candidates = append(m.candidates, rivals...)
	exchange := func(request, reply event) {
		for acceptor := range uint8(acceptorCount) {
			request.acceptor, reply.acceptor = acceptor, acceptor
			m.initialEvents = append(m.initialEvents, request, reply)
		}
	}
	for index := range uint8(2) {
		reply := event{kind: eventVote, candidate: index}
		m.initialEvents = append(m.initialEvents, event{kind: eventBegin, candidate: index})
		exchange(event{kind: eventRequest, candidate: index, request: requestPrepare, counter: 1}, reply)
		exchange(event{kind: eventRequest, candidate: index, request: requestPropose, counter: 1}, reply)
	}
	m.initialEvents = append(m.initialEvents, event{kind: eventJoin, candidate: 1})
	exchange(event{kind: eventRequest, candidate: 1, request: requestJoin, counter: 1, age: oldAge}, event{kind: eventVote, candidate: 1})
	m.initialEvents = append(m.initialEvents, event{kind: eventSendGroup})
	exchange(event{kind: eventGroupRequest, members: 1 << 1}, event{kind: eventGroupVote})
	return m
}
