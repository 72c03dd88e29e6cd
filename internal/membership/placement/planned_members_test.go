package placement

import (
	"crypto/ed25519"
	"slices"
	"testing"
)

func TestPlannedMembersNeedMapFormatVersion3AndChangeNoConfiguration(t *testing.T) {
	golden, err := LoadMap(goldenMapFile, testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	first, err := golden.DeriveNext(func(next *Map) { next.Cells[0].NextMembers = nil })
	if err != nil {
		t.Fatal(err)
	}
	cell := first.Cells[0]
	planned := cell.Members[:3]
	probe, err := first.DeriveNext(func(next *Map) { next.Cells[0].PlannedMembers = planned })
	if err != nil {
		t.Fatal(err)
	}
	document := SignMap(probe, testSigningKey)
	decoded, err := VerifyMap(document, testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	if result := decoded.Cells[0]; document[len(mapMagic)] != 3 || !slices.Equal(result.PlannedMembers, planned) ||
		result.Epoch != cell.Epoch || result.ComputeMemberHash() != cell.ComputeMemberHash() {
		t.Errorf("format %d has the cell %+v, expected format 3 and %+v with the planned members %v", document[len(mapMagic)], result, cell, planned)
	}

	withdrawn, err := probe.DeriveNext(func(next *Map) { next.Cells[0].PlannedMembers = nil })
	if err != nil {
		t.Fatal(err)
	}
	body := append(withdrawn.encode(), make([]byte, len(withdrawn.Cells))...)
	body[len(mapMagic)] = 3
	if _, err := VerifyMap(append(body, ed25519.Sign(testSigningKey, body)...), testPublicKey); err == nil {
		t.Error("format 3 without planned members is accepted, so one map has two hashes")
	}
	for name, edit := range map[string]func(*Cell){
		"two members":    func(c *Cell) { c.PlannedMembers = planned[:2] },
		"unknown member": func(c *Cell) { c.PlannedMembers[0] = 1 },
		"joint cell":     func(c *Cell) { c.NextMembers = planned },
	} {
		if _, err := probe.DeriveNext(func(next *Map) { edit(&next.Cells[0]) }); err == nil {
			t.Errorf("%s: the planned members are accepted", name)
		}
	}
}
