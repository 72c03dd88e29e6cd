package inventory

import (
	"context"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// buildAnswers has one letter of records for each member: "r" for a renewed record of key, "d" for an overdue one, "l" for another live one,
// "-" for none, "w" for none during the restart wait, "o" for none under an old map, and "x" for no answer.
func buildAnswers(m *placement.Map, key placement.VolumeKey, records string) (results []control.Result[answer[control.LiveKeys]]) {
	for index, letter := range records {
		status := control.Status{ID: placement.MemberID(index + 1), State: control.StateReady, MapVersion: m.Version}
		var keys control.LiveKeys
		switch letter {
		case 'x':
			continue
		case 'w':
			status.State = control.StateRestartWait
		case 'o':
			status.MapVersion--
		case 'r', 'l', 'd':
			state := map[rune]control.RecordState{'r': control.RecordRenewed, 'l': control.RecordLive, 'd': control.RecordOverdue}[letter]
			keys = keys.AppendKey(placement.VolumeKey{}, control.RecordRenewed).AppendKey(key, state)
		}
		results = append(results, control.Result[answer[control.LiveKeys]]{Value: answer[control.LiveKeys]{value: keys, votes: listVotes(m, status)}})
	}
	return results
}

func TestCheckClaimsOnlyWhatVotingMajorityOrHolderConfirms(t *testing.T) {
	for _, test := range []struct {
		records string
		// holder is the answer to a lookup, or "none" if there must be no lookup.
		holder   string
		expected State
	}{
		{"rrrxx", "none", StateHeld},
		{"---xx", "none", StateFree},
		{"--xxx", "none", StateNoMajority},
		{"--www", "none", StateNoMajority},
		{"--ooo", "none", StateNoMajority},
		{"rr---", "", StateUnconfirmed},
		{"ddd-x", "none", StateOverdue},
		{"ddddl", "b", StateHeld},
		{"ddxxx", "a", StateHeld},
		{"lllll", "", StateUnconfirmed},
		{"lll--", "a", StateHeld},
		{"rrwww", "a", StateHeld},
		{"rrwww", "", StateNoMajority},
		{"rrrrr" + "rr-", "none", StateHeld},
		{"rrrrr" + "r--", "", StateUnconfirmed},
		{"-----" + "-xx", "none", StateNoMajority},
	} {
		file := newFile(t)
		for index := range file.Map.Cells {
			if file.Map.Cells[index].Members = []placement.MemberID{1, 2, 3, 4, 5}; len(test.records) > 5 {
				file.Map.Cells[index].NextMembers = []placement.MemberID{6, 7, 8}
			}
		}
		id := generateID(t, file, "disk")
		volumes, err := newVolumeIndex(file.Map, []placement.VolumeID{id, id})
		requireNoError(t, err)
		results := buildAnswers(file.Map, placement.GetVolumeKey(id), test.records)
		quorums := findQuorums(file.Map, results)
		volumes.compareKeys(file.Map, results, quorums)
		lookupCount := 0
		requireNoError(t, volumes.confirmHolders(t.Context(), func(context.Context, []placement.VolumeID) ([]volease.Holder, error) {
			lookupCount++
			return []volease.Holder{{Server: test.holder}}, nil
		}))
		report := volumes.buildReport(quorums)
		if actual := append(report.Findings, Finding{})[0].State; actual != test.expected || report.VolumeCount != 1 || (lookupCount == 0) != (test.holder == "none") {
			t.Errorf("%s: state = %v after %d lookups, expected %v", test.records, actual, lookupCount, test.expected)
		}
	}
}

func TestDerivedIDDependsOnlyOnPodsOfReplicas(t *testing.T) {
	first, err := buildMap(t, 1, 3).DeriveVolumeID("disk", []string{"p0/r0", "p1/r1", "p2/r2"}, "key")
	requireNoError(t, err)
	m := buildMap(t, 1, 3)
	if second, err := m.DeriveVolumeID("disk", []string{"p2/r2", "p1/r4", "p0/r3"}, "key"); second != first {
		t.Errorf("DeriveVolumeID = %v, %v; expected %v", second, err, first)
	}
	if id, err := m.DeriveVolumeID("disk", nil, "key"); err == nil {
		t.Errorf("DeriveVolumeID without locations = %v, expected an error", id)
	}
}
