package placement

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

func newJointMap(t testing.TB) *Map {
	t.Helper()
	joint, err := mustBuildMap(t, newEvenTopology(3, 3)).DeriveNext(func(next *Map) { next.Cells[0].NextMembers = next.Cells[7].Members })
	if err != nil {
		t.Fatal(err)
	}
	return joint
}

func TestSignedMapRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := mustPlanMap(t, mustBuildMap(t, drawTopology(t, 2, 2, 3)), drawTopology(t, 2, 2, 3))
		decoded, err := VerifyMap(SignMap(m, testSigningKey), testPublicKey)
		if err != nil {
			t.Fatalf("VerifyMap: %v", err)
		}
		if diff := cmp.Diff(m, decoded, compareOptions); diff != "" || decoded.ComputeHash() != m.ComputeHash() {
			t.Fatalf("the decoded map or its hash differs:\n%s", diff)
		}
	})
}

func TestVerifyMapRefusesEveryAlteration(t *testing.T) {
	document := SignMap(mustBuildMap(t, newEvenTopology(1, 2)), testSigningKey)
	for i := range document {
		altered := slices.Clone(document)
		altered[i] ^= 1
		for description, data := range map[string][]byte{"a flipped bit": altered, "truncation": document[:i]} {
			if _, err := VerifyMap(data, testPublicKey); err == nil {
				t.Fatalf("%s at byte %d was accepted", description, i)
			}
		}
	}
	otherKey := DerivePublicKey(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)))
	for _, key := range []ClusterPublicKey{otherKey, nil} {
		if _, err := VerifyMap(document, key); !errors.Is(err, ErrBadSignature) {
			t.Errorf("key %x: error is %v, expected ErrBadSignature", key, err)
		}
	}
	document[len(mapMagic)] = 6
	if _, err := VerifyMap(document, testPublicKey); err == nil || !strings.Contains(err.Error(), "format version 6") {
		t.Errorf("error is %v, expected one that names format version 6", err)
	}
}

func TestDeriveNextChainsVersionsAndSetsEpochs(t *testing.T) {
	first, joint := mustBuildMap(t, newEvenTopology(3, 3)), newJointMap(t)
	if joint.Version != 2 || joint.PreviousHash != first.ComputeHash() || joint.Cells[0].Epoch != 2 || joint.Cells[1].Epoch != 1 {
		t.Errorf("version %d, previous hash %x, epochs %d and %d", joint.Version, joint.PreviousHash, joint.Cells[0].Epoch, joint.Cells[1].Epoch)
	}
	if err := ValidateSuccessor(first, joint); err != nil {
		t.Error(err)
	}
	if ValidateSuccessor(mustBuildMap(t, newEvenTopology(3, 4)), joint) == nil || ValidateSuccessor(joint, joint) == nil {
		t.Error("a map was accepted as the successor of one that it was not derived from")
	}
}

func TestDeriveNextRefusesInvalidEdits(t *testing.T) {
	current := newJointMap(t)
	hash := current.ComputeHash()
	for expected, edit := range map[string]func(*Map){
		"removes homes": func(m *Map) { m.Homes, m.Cells = m.Homes[:5], m.Cells[:m.Homes[5].FirstCell] },
		"changes home 5": func(m *Map) {
			m.Homes[5].CellCount++
			m.Cells = append(m.Cells, m.Cells[1])
		},
		"changes home 0":          func(m *Map) { m.Homes[0].Pods[0], m.Homes[1].Pods[0] = m.Homes[1].Pods[0], m.Homes[0].Pods[0] },
		"homes cover":             func(m *Map) { m.Cells = m.Cells[1:] },
		"is fixed at":             func(m *Map) { m.Timing.MaxLeaseDuration += time.Second },
		"member count is 4":       func(m *Map) { m.Cells[1].Members = m.Cells[1].Members[:4] },
		"is listed twice":         func(m *Map) { m.Cells[0].NextMembers[0] = m.Cells[0].NextMembers[1] },
		"is not an acceptor":      func(m *Map) { m.Acceptors = m.Acceptors[1:] },
		"does not match the name": func(m *Map) { m.Acceptors[0].Name = "renamed" },
		"unknown or retired":      func(m *Map) { m.Pods[0].ServedBy = "a/p9" },
		"belongs to cluster":      func(m *Map) { m.ClusterID[0]++ },
		"cell 1 has epoch 2":      func(m *Map) { m.Cells[1].Epoch = 2 },
	} {
		if _, err := current.DeriveNext(edit); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
	if current.ComputeHash() != hash {
		t.Error("an edit changed the original map")
	}
}

func TestListNearbyAcceptors(t *testing.T) {
	m, err := mustBuildMap(t, newEvenTopology(3, 3)).DeriveNext(func(next *Map) {
		staged := next.Acceptors[0]
		staged.Name = "in-no-cell"
		staged.ID = ComputeMemberID(staged.Name, staged.Address)
		next.Acceptors = append(next.Acceptors, staged)
	})
	if err != nil {
		t.Fatal(err)
	}
	for location, expectedCount := range map[string]int{"a/p0/r1": 6, "a/p0/unknown": 6, "a/p0": 6, "b/p0/r0": 18, "": 18} {
		if ids := m.ListNearbyAcceptors(location); len(ids) != expectedCount || !slices.IsSorted(ids) {
			t.Errorf("location %q: acceptors are %v, expected %d in ascending order", location, ids, expectedCount)
		}
	}
}

func TestEveryListedPublicKeyVerifies(t *testing.T) {
	m := mustBuildMap(t, newEvenTopology(1, 2))
	newKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	trusted, err := ParsePublicKey(testPublicKey.String() + ", " + DerivePublicKey(newKey).String())
	if err != nil {
		t.Fatal(err)
	}
	for index, key := range []ed25519.PrivateKey{testSigningKey, newKey} {
		if _, err := VerifyMap(SignMap(m, key), trusted); err != nil {
			t.Errorf("key %d: %v", index, err)
		}
	}
}

func TestPublicKeyText(t *testing.T) {
	text := testPublicKey.String()
	if key, err := ParsePublicKey(text); err != nil || key.String() != text {
		t.Errorf("ParsePublicKey(%q) = %x, %v", text, key, err)
	}
	for _, invalid := range []string{"", text[:len(text)-2], strings.TrimPrefix(text, publicKeyPrefix)} {
		if _, err := ParsePublicKey(invalid); err == nil {
			t.Errorf("ParsePublicKey(%q) succeeded", invalid)
		}
	}
}

// FuzzDecodeMap bypasses the signature, which would otherwise stop every mutated input.
func FuzzDecodeMap(f *testing.F) {
	f.Add(mustBuildMap(f, newEvenTopology(1, 2)).encode())
	f.Add(newJointMap(f).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if checkMapHeader(data) != nil {
			return
		}
		m, err := decodeMap(data)
		if err != nil {
			return
		}
		if !bytes.Equal(m.encode(), data) {
			t.Fatal("a map has two encodings")
		}
		m.ListWarnings()
		for _, acceptor := range m.Acceptors {
			if id, err := m.GenerateVolumeID("volume", []string{acceptor.Location}, newTestRandom()); err == nil {
				if ref, err := m.Resolve(id); err != nil || int(ref.Cell) >= len(m.Cells) {
					t.Fatalf("Resolve = %v, %v with %d cells", ref, err, len(m.Cells))
				}
			}
		}
	})
}

func BenchmarkVerifyMap(b *testing.B) {
	for _, podCount := range []int{5, 50} {
		document := SignMap(mustBuildMap(b, newEvenTopology(podCount, 10)), testSigningKey)
		b.Run(fmt.Sprint("pods=", podCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := VerifyMap(document, testPublicKey); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(document)), "map-bytes")
		})
	}
}
