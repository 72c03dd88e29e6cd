package operator

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/mapstore"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// The store has no origin record, and only the members of cell 1 answer. The first commit changes no cell.
func TestLaterCommitChecksEachCellOnce(t *testing.T) {
	topology := placement.Topology{CellsPerPod: 1, CellSize: 3}
	for index := range 6 {
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{
			Name: fmt.Sprint("a", index), Address: netip.MustParseAddrPort(fmt.Sprintf("127.0.1.%d:7400", index+1)), Location: fmt.Sprintf("p%d/r%d", index/3, index),
		})
	}
	first, _, err := placement.BuildMap(topology, placement.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	e := Operator{
		Store: mapstore.NewFile(filepath.Join(t.TempDir(), "map.store")), SigningKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
	}.newEnvironment(t.Context())
	e.head.Map, e.head.Document = first, placement.SignMap(first, e.SigningKey)
	if err := e.Store.Swap(t.Context(), nil, e.head.Document); err != nil {
		t.Fatal(err)
	}
	for _, acceptor := range first.Acceptors {
		if first.Cells[1].HasMember(acceptor.ID) {
			e.storedVersions[acceptor.ID] = 1
		} else {
			e.isSilent[acceptor.Address.String()] = true
		}
	}
	requireCommitResult := func(expected error, editMap func(*placement.Map)) {
		t.Helper()
		next, err := e.head.Map.DeriveNext(editMap)
		if err == nil {
			err = e.CommitMap(next)
		}
		if !errors.Is(err, expected) {
			t.Fatalf("the commit returned %v, expected %v", err, expected)
		}
	}
	requireCommitResult(nil, func(*placement.Map) {})
	requireCommitResult(ErrUnverifiedStore, func(next *placement.Map) { next.Cells[0].PlannedMembers = first.Cells[1].Members })
	requireCommitResult(nil, func(next *placement.Map) { next.Cells[1].PlannedMembers = first.Cells[0].Members })
	// Old members that fail after the check of their cell do not stop its change.
	clear(e.storedVersions)
	requireCommitResult(nil, func(next *placement.Map) {
		cell := &next.Cells[1]
		cell.NextMembers, cell.PlannedMembers, cell.Epoch = cell.PlannedMembers, nil, next.Version
	})
}
