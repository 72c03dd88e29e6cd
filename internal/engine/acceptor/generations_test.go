package acceptor

import (
	"testing"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

func TestEvictionKeepsGenerationsInUse(t *testing.T) {
	e := New(Config{Keyring: keyring.Generate(placement.ClusterID{1})}, 0)
	e.store.table.insert(slot{key: makeKey(0), state: stateUsed})
	e.generations.cells = make([]paxoslease.CellKnowledge, 1)
	generations := &e.generations.byKey
	for index, keepUntil := range []clock.Instant{0, 11, 10} {
		generations.set(makeKey(index), storedGeneration{keepUntil: keepUntil})
	}
	if e.evictIdleGenerations(10, 2); generations.countEntries() != 3 {
		t.Fatalf("%d generations remain without memory pressure, expected 3", generations.countEntries())
	}
	e.recovery.peers = []*recoveryPeer{{sentAt: 9}}
	if e.evictIdleGenerations(10, 0); generations.countEntries() != 3 {
		t.Fatalf("%d generations remain while an older recovery request is in flight, expected 3", generations.countEntries())
	}
	e.recovery.peers = nil
	pass := &recoveryPass{tallies: map[placement.VolumeKey]paxoslease.RecoveryTally{makeKey(2): {Sources: 1}}}
	e.recovery.passes = []*recoveryPass{pass}
	e.evictIdleGenerations(10, 0)
	if _, isKept := generations.positions[makeKey(2)]; isKept || generations.countEntries() != 2 || len(pass.tallies) > 0 {
		t.Fatalf("generations are %v with tallies %v, expected the one with a record, the recent one and no tally", generations.pages, pass.tallies)
	}
}

func TestCellChangesMakeGenerationsUnknown(t *testing.T) {
	type members = []placement.MemberID
	makeCell := func(epoch uint64, current, next members) placement.Cell {
		return placement.Cell{Epoch: epoch, Members: current, NextMembers: next}
	}
	three, replaced, five, others := members{1, 2, 3}, members{1, 2, 4}, members{1, 2, 3, 4, 5}, members{2, 3, 4}
	for name, test := range map[string]struct {
		previous, next               placement.Cell
		keepsRenewed, keepsRecovered bool
	}{
		"becomes joint":        {makeCell(3, three, nil), makeCell(4, three, replaced), true, true},
		"remains":              {makeCell(3, three, replaced), makeCell(4, replaced, nil), true, true},
		"grows":                {makeCell(3, three, five), makeCell(4, five, nil), true, true},
		"joins":                {makeCell(3, others, three), makeCell(4, three, nil), false, true},
		"shrinks":              {makeCell(3, five, three), makeCell(4, three, nil), false, true},
		"aborts a shrink":      {makeCell(3, five, three), makeCell(4, five, nil), true, true},
		"skips other versions": {makeCell(3, others, three), placement.Cell{Epoch: 9, PreviousEpoch: 3, Members: three}, false, true},
		"skips to joint":       {makeCell(3, three, nil), makeCell(9, three, replaced), true, true},
		"skips an abort":       {makeCell(3, three, nil), makeCell(9, three, nil), true, true},
		"skips to another set": {makeCell(3, three, nil), makeCell(9, replaced, nil), false, false},
		"skips from joint":     {makeCell(3, three, replaced), makeCell(9, three, nil), false, false},
	} {
		var generations generationTable
		generations.configure(1, &placement.Map{Version: 3, Cells: []placement.Cell{test.previous}})
		generation := paxoslease.Generation{IsSet: true}
		var renewed, recovered paxoslease.GenerationRecord
		renewed.ObserveAcceptance(generation, generations.cells[0], true)
		recovered.Recover(paxoslease.RecoveryTally{Highest: generation, Sources: 1}, 1, generations.cells[0])
		generations.configure(1, &placement.Map{Version: test.next.Epoch, Cells: []placement.Cell{test.next}})
		keepsRenewed, keepsRecovered := renewed.GetKnown(generations.cells[0]).IsSet, recovered.GetKnown(generations.cells[0]).IsSet
		if keepsRenewed != test.keepsRenewed || keepsRecovered != test.keepsRecovered {
			t.Errorf("%s: keepsRenewed = %t and keepsRecovered = %t, expected %t and %t", name, keepsRenewed, keepsRecovered, test.keepsRenewed, test.keepsRecovered)
		}
	}
}
