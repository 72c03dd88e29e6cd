package placement

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

func buildMapOfTwoPods(t *testing.T) (m *Map, firstPod, secondPod []string) {
	t.Helper()
	m, _, err := BuildFirstMap(newEvenTopology(2, 5), ClusterID{1}, DeriveSigner(testSigningKey))
	if err != nil {
		t.Fatal(err)
	}
	return m, []string{m.Pods[0].Name + "/rack"}, []string{m.Pods[1].Name + "/rack"}
}

func mustMove(t *testing.T, m *Map, volumes []VolumeRef, locations []string) *Map {
	t.Helper()
	next, err := m.DeriveMoved(volumes, locations)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestMoveIsIdempotentAndReversible(t *testing.T) {
	m, firstPod, secondPod := buildMapOfTwoPods(t)
	volumes := []VolumeRef{{Key: VolumeKey{2}}, {Key: VolumeKey{1}, Cell: 1}, {Key: VolumeKey{2}}}
	moved := mustMove(t, m, volumes, secondPod)
	if count := moved.CountMovingVolumes(); count != 2 || moved.selectFormatVersion() != 4 {
		t.Errorf("the map has %d moving volumes and format %d, expected 2 and 4", count, moved.selectFormatVersion())
	}
	if !moved.HasSameContent(mustMove(t, moved, volumes, secondPod)) {
		t.Error("a repeated move changes the map")
	}
	if reverted := mustMove(t, moved, volumes, firstPod); !m.HasSameContent(reverted) || reverted.selectFormatVersion() != 4 {
		t.Error("a reverted move leaves a trace in the map")
	}
}

func TestForwardingSurvivesEncodingWithHomesAfterTransitCell(t *testing.T) {
	m, _, secondPod := buildMapOfTwoPods(t)
	volume, transit := VolumeRef{Key: VolumeKey{1}}, CellID(len(m.Cells))
	m, err := mustMove(t, m, []VolumeRef{volume}, secondPod).DeriveNext(func(next *Map) {
		next.Cells = append(next.Cells, next.Cells[volume.Cell])
		next.Forwarding.TransitTargets[transit], next.Forwarding.Volumes[0].Cell = next.Forwarding.Volumes[0].Target, transit
	})
	if err != nil {
		t.Fatal(err)
	}
	m = mustPlanMap(t, m, newEvenTopology(3, 5))
	decoded, err := VerifyMap(SignMap(m, testSigningKey), testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(m, decoded, compareOptions); diff != "" || decoded.FindCell(volume) != transit {
		t.Errorf("the volume is in cell %d, expected %d, or the decoded map differs:\n%s", decoded.FindCell(volume), transit, diff)
	}
}

func TestForwardedVolumesAreLimited(t *testing.T) {
	m, _, secondPod := buildMapOfTwoPods(t)
	volumes := make([]VolumeRef, MaxForwardedCount+1)
	for index := range volumes {
		binary.BigEndian.PutUint32(volumes[index].Key[:], uint32(index))
	}
	full := mustMove(t, m, volumes[1:], secondPod)
	if _, err := VerifyMap(SignMap(full, testSigningKey), testPublicKey); err != nil {
		t.Errorf("the full map is refused: %v", err)
	}
	if _, err := full.DeriveMoved(volumes[:1], secondPod); !errors.Is(err, ErrTooManyForwarded) {
		t.Errorf("error is %v, expected ErrTooManyForwarded", err)
	}
}

func TestRebindingsAreTheDifferencesOfFindCell(t *testing.T) {
	const keyCount = 8
	rapid.Check(t, func(t *rapid.T) {
		var previous, next Map
		var expected []Rebinding
		for index := range byte(keyCount) {
			ref := VolumeRef{Key: VolumeKey{index}, Cell: CellID(index % 3)}
			for _, m := range []*Map{&previous, &next} {
				if rapid.Bool().Draw(t, "isListed") {
					m.Forwarding.Volumes = append(m.Forwarding.Volumes, ForwardedVolume{Key: ref.Key, HomeCell: ref.Cell, Cell: CellID(rapid.IntRange(0, 3).Draw(t, "cell"))})
				}
			}
			if from, to := previous.FindCell(ref), next.FindCell(ref); from != to {
				expected = append(expected, Rebinding{ref.Key, from, to})
			}
		}
		if diff := cmp.Diff(expected, ListRebindings(&previous, &next)); diff != "" {
			t.Fatal(diff)
		}
	})
}
