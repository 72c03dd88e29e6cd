package reconfig_test

import (
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/membership/reconfig"
)

// makeChain returns a map of ABCDE, the joint map of ABCDE and ABCFG, and the map of ABCFG, at
// the indexes 1 to 3.
func makeChain(t *testing.T) [4]*placement.Map {
	t.Helper()
	first, _, err := placement.BuildMap(makeCell("ABCDE"), placement.ClusterID{1})
	requireNoError(t, err)
	joint, err := first.DeriveNext(func(next *placement.Map) {
		for _, name := range "FG" {
			added := makeAcceptor(name)
			added.Host = added.Name
			next.Acceptors = append(next.Acceptors, added)
		}
		next.Cells[0].NextMembers = listMembers("ABCFG")
	})
	requireNoError(t, err)
	last, err := reconfig.DeriveFinished(joint)
	requireNoError(t, err)
	return [4]*placement.Map{nil, first, joint, last}
}

func TestCatchUpRule(t *testing.T) {
	chain := makeChain(t)
	for _, test := range []struct {
		name                        string
		self                        rune
		storedVersion, knownVersion int
		// reports has the stored version of each peer that answered.
		reports                 map[rune]uint64
		canVote, storesKnownMap bool
	}{
		{"stored map and one peer", 'A', 1, 1, map[rune]uint64{'B': 1}, false, false},
		{"stored map and two peers", 'A', 1, 1, map[rune]uint64{'B': 1, 'C': 1}, true, false},
		{"a peer without a stored map", 'A', 1, 1, map[rune]uint64{'B': 1, 'C': 0}, false, false},
		{"a peer's newer map is not fetched yet", 'A', 1, 1, map[rune]uint64{'B': 2, 'C': 1}, false, false},
		{"a peer outside the cell", 'A', 1, 1, map[rune]uint64{'B': 1, 'F': 1}, false, false},
		{"wiped, with two peers", 'A', 0, 1, map[rune]uint64{'A': 1, 'D': 1, 'E': 1}, false, false},
		{"wiped, with three peers", 'A', 0, 1, map[rune]uint64{'B': 1, 'D': 1, 'E': 1}, true, true},
		{"joint, with the old majority only", 'A', 1, 2, map[rune]uint64{'D': 2, 'E': 2}, false, true},
		{"joint, with both majorities", 'A', 1, 2, map[rune]uint64{'B': 2, 'E': 2, 'F': 2}, true, true},
		{"peers that lack the cell's configuration", 'A', 2, 2, map[rune]uint64{'B': 1, 'C': 1}, false, false},
		{"wiped, with a map that predates its membership", 'F', 0, 1, map[rune]uint64{'A': 1, 'D': 1, 'E': 1}, false, false},
		{"a cell that the stored map lacks, with two peers", 'F', 1, 3, map[rune]uint64{'A': 3, 'B': 3}, false, false},
		{"a cell that the stored map lacks, with three peers", 'F', 1, 3, map[rune]uint64{'A': 3, 'B': 3, 'G': 3}, true, true},
		{"a retired member", 'E', 1, 3, map[rune]uint64{'A': 3, 'B': 3, 'C': 3}, false, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			catchUp := reconfig.NewCatchUp(makeAcceptor(test.self).ID, chain[test.storedVersion], true)
			requireNoError(t, catchUp.ObserveMap(chain[test.knownVersion]))
			for name, version := range test.reports {
				catchUp.ObserveReport(makeAcceptor(name).ID, version)
			}
			canVote, stores := catchUp.CanVote(0), catchUp.GetMapToStore() == chain[test.knownVersion]
			if canVote != test.canVote || stores != test.storesKnownMap {
				t.Fatalf("votes: %t, stores the map: %t; expected %t and %t", canVote, stores, test.canVote, test.storesKnownMap)
			}
			if isPending := len(catchUp.ListPendingPeers()) > 0; isPending != (catchUp.CountCells() > 0 && !canVote) {
				t.Fatalf("pending peers are %v while the vote is %t", catchUp.ListPendingPeers(), canVote)
			}
		})
	}
}

func TestPushedDirectoryCountsInCellThatItJoinedLater(t *testing.T) {
	chain := makeChain(t)
	catchUp := reconfig.NewCatchUp(makeAcceptor('F').ID, chain[1], false)
	requireNoError(t, catchUp.ObserveMap(chain[3]))
	for _, peer := range listMembers("AB") {
		catchUp.ObserveReport(peer, 3)
	}
	if catchUp.GetMapToStore() != chain[3] {
		t.Fatal("version 3 is withheld")
	}
	catchUp.MarkStored(chain[3])
	if !catchUp.CanVote(0) {
		t.Fatal("the acceptor does not vote after comparing versions with a majority that includes it")
	}
}

func TestVoteContinuesThroughLaterVersions(t *testing.T) {
	chain := makeChain(t)
	compared, pushed := reconfig.NewCatchUp(makeAcceptor('A').ID, chain[1], true), reconfig.NewCatchUp(makeAcceptor('F').ID, nil, false)
	for _, peer := range listMembers("BC") {
		compared.ObserveReport(peer, 1)
	}
	requireNoError(t, pushed.ObservePush(chain[1]))
	if pushed.GetMapToStore() != chain[1] {
		t.Fatal("a pushed acceptor that is in no cell yet does not store the map")
	}
	for _, version := range []int{2, 3, 1} {
		for _, catchUp := range []*reconfig.CatchUp{compared, pushed} {
			requireNoError(t, catchUp.ObserveMap(chain[version]))
			if !slices.Equal(catchUp.ListVotingCells(), []placement.CellID{0}) || catchUp.GetMap() == chain[1] {
				t.Fatalf("after version %d: version %d is in force, voting in %v", version, catchUp.GetMap().Version, catchUp.ListVotingCells())
			}
		}
	}
}

func TestForkedMapIsRejected(t *testing.T) {
	chain := makeChain(t)
	fork, err := chain[1].DeriveNext(func(*placement.Map) {})
	requireNoError(t, err)
	for _, stored := range chain[2:] {
		catchUp := reconfig.NewCatchUp(makeAcceptor('A').ID, stored, true)
		requireError(t, catchUp.ObservePush(fork), placement.ErrForkedChain)
		if catchUp.CanVote(0) {
			t.Fatal("a rejected push gave the acceptor a vote")
		}
	}
}
