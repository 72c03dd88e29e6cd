package acceptor

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func TestEvictionKeepsGenerationsInUse(t *testing.T) {
	var records table
	records.insert(slot{key: makeKey(0), state: stateUsed})
	generations := generationTable{byKey: map[placement.VolumeKey]storedGeneration{makeKey(0): {}, makeKey(1): {keepUntil: 11}, makeKey(2): {keepUntil: 10}}}
	generations.evictIdle(10, &records, 2)
	if len(generations.byKey) != 3 {
		t.Fatalf("%d generations remain without memory pressure, expected 3", len(generations.byKey))
	}
	generations.clusterMap, generations.importVersion = &placement.Map{Version: 2}, 2
	if generations.evictIdle(10, &records, 0); len(generations.byKey) != 3 {
		t.Fatalf("%d generations remain during an import, expected 3", len(generations.byKey))
	}
	generations.clusterMap.Version++
	generations.evictIdle(10, &records, 0)
	if _, isKept := generations.byKey[makeKey(2)]; isKept || len(generations.byKey) != 2 {
		t.Fatalf("generations are %v, expected the one with a record and the recent one", generations.byKey)
	}
}

func TestCellChangesMakeGenerationsUnknown(t *testing.T) {
	type members = []placement.MemberID
	var generations generationTable
	for _, step := range []struct {
		name                          string
		version, epoch, expectedFirst uint64
		members, nextMembers          members
	}{
		{"outside", 1, 1, 1, members{2, 3, 4}, nil},
		{"joining", 2, 2, 2, members{2, 3, 4}, members{1, 2, 3, 4, 5}},
		{"joined", 3, 3, 3, members{1, 2, 3, 4, 5}, nil},
		{"other cells change", 6, 3, 3, members{1, 2, 3, 4, 5}, nil},
		{"shrinking", 7, 7, 3, members{1, 2, 3, 4, 5}, members{1, 2, 3}},
		{"shrunk", 8, 8, 8, members{1, 2, 3}, nil},
		{"replacing", 9, 9, 8, members{1, 2, 3}, members{1, 2, 4}},
		{"replaced", 10, 10, 8, members{1, 2, 4}, nil},
		{"skipped", 12, 12, 12, members{1, 2, 5}, nil},
	} {
		generations.configure(1, &placement.Map{Version: step.version, Cells: []placement.Cell{{Epoch: step.epoch, Members: step.members, NextMembers: step.nextMembers}}})
		if epochs := generations.epochs[0]; epochs.First != step.expectedFirst || epochs.Last != step.epoch {
			t.Fatalf("%s: epochs are %+v, expected %d to %d", step.name, epochs, step.expectedFirst, step.epoch)
		}
	}
}

func TestSkippedVersionsKeepGenerationsOfSameMembers(t *testing.T) {
	members, others := []placement.MemberID{1, 2, 3}, []placement.MemberID{1, 2, 4}
	aborted := placement.History{ChangeVersion: 9, IsChangeAborted: true}
	for _, test := range []struct {
		name          string
		cell          placement.Cell
		history       placement.History
		expectedFirst uint64
	}{
		{"joint version", placement.Cell{Epoch: 9, Members: members, NextMembers: others}, placement.History{ChangeVersion: 3}, 3},
		{"abort", placement.Cell{Epoch: 9, Members: members}, aborted, 3},
		{"abort after a completed change", placement.Cell{Epoch: 9, Members: others}, aborted, 9},
		{"reverted change", placement.Cell{Epoch: 9, Members: members}, placement.History{ChangeVersion: 9}, 9},
	} {
		var generations generationTable
		generations.configure(1, &placement.Map{Version: 3, Cells: []placement.Cell{{Epoch: 3, Members: members}}})
		generations.configure(1, &placement.Map{Version: 9, Cells: []placement.Cell{test.cell}, History: test.history})
		if first := generations.epochs[0].First; first != test.expectedFirst {
			t.Errorf("%s: the first epoch is %d, expected %d", test.name, first, test.expectedFirst)
		}
	}
}

func TestJointImportIsKnownOnlyToJoiningMemberInJointConfiguration(t *testing.T) {
	const incarnation = 7
	members, nextMembers := []placement.MemberID{1, 2, 3}, []placement.MemberID{1, 4, 5}
	for _, test := range []struct {
		id          placement.MemberID
		incarnation uint64
		isKnown     bool
	}{{4, incarnation, true}, {1, incarnation, false}, {4, incarnation - 1, false}} {
		e := New(Config{ID: test.id, Incarnation: incarnation, Keyring: keyring.Generate(placement.ClusterID{1})}, 0)
		e.mapVersion = 2
		e.generations.configure(test.id, &placement.Map{Version: 2, Cells: []placement.Cell{{Epoch: 2, Members: members, NextMembers: nextMembers}}})
		err := e.ImportJointGenerations(0, test.incarnation, 2, []wire.VolumeGeneration{{Key: makeKey(0), Generation: paxoslease.Generation{IsSet: true}}})
		if isKnown := e.generations.byKey[makeKey(0)].GetKnown(e.generations.epochs[0], 2).IsSet; isKnown != test.isKnown {
			t.Errorf("%+v: isKnown is %t after an import that returned %v", test, isKnown, err)
		}
		e.generations.configure(test.id, &placement.Map{Version: 3, Cells: []placement.Cell{{Epoch: 3, Members: nextMembers}}})
		if e.generations.byKey[makeKey(0)].GetKnown(e.generations.epochs[0], 3).IsSet {
			t.Errorf("%+v: the generation is known in the final configuration", test)
		}
	}
}
