package placement

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"
)

var safeTextPattern = regexp.MustCompile(`^[A-Za-z0-9._-]+$`)

func TestVolumeIDRoundTrip(t *testing.T) {
	m := mustBuildMap(t, newEvenTopology(2, 3))
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.StringN(1, -1, MaxVolumeNameLength).Draw(t, "name")
		id, err := m.GenerateVolumeID(name, []string{"a/p0/r0"}, newTestRandom())
		if err != nil || id.Name() != name || !safeTextPattern.MatchString(id.String()) {
			t.Fatalf("ID %q with name %q, error %v", id, id.Name(), err)
		}
		if parsed, err := ParseVolumeID(" " + id.String() + "\r\n"); err != nil || parsed != id {
			t.Fatalf("ParseVolumeID = %v, %v; expected %v", parsed, err, id)
		}
		var decoded VolumeID
		if encoded, err := json.Marshal(id); err != nil || json.Unmarshal(encoded, &decoded) != nil || decoded != id {
			t.Fatalf("JSON %s decoded to %v, error %v", encoded, decoded, err)
		}
	})
}

func TestLongestVolumeIDParses(t *testing.T) {
	id := mustGenerateID(t, mustBuildMap(t, newEvenTopology(1, 3)), strings.Repeat("/", MaxVolumeNameLength), "a/p0/r0")
	if _, err := ParseVolumeID(id.String()); err != nil || len(id.String()) != MaxVolumeIDLength {
		t.Errorf("length is %d, expected %d; error %v", len(id.String()), MaxVolumeIDLength, err)
	}
}

func TestParseVolumeIDRefusesEveryTypo(t *testing.T) {
	text := mustGenerateID(t, mustBuildMap(t, newEvenTopology(1, 3)), "Vol/é 1", "a/p0/r0").String()
	invalid := []string{"", "vol-0a1b2c", strings.ToUpper(text), strings.Replace(text, "_2f", "_2F", 1), strings.Replace(text, "V", "_56", 1)}
	for i := range len(text) {
		invalid = append(invalid, text[:i], text[:i]+text[i+1:], text[:i]+"a"+text[i:])
		for c := range 256 {
			if byte(c) != text[i] {
				invalid = append(invalid, text[:i]+string([]byte{byte(c)})+text[i+1:])
			}
		}
	}
	for _, input := range invalid {
		if _, err := ParseVolumeID(input); !errors.Is(err, ErrInvalidVolumeID) {
			t.Errorf("ParseVolumeID(%q) returned %v, expected ErrInvalidVolumeID", input, err)
		}
	}
}

func TestGenerateVolumeIDSelectsTheHome(t *testing.T) {
	m := mustBuildMap(t, newEvenTopology(3, 3))
	for locations, expected := range map[string]string{
		"a/p1/r0":                         "a/p1",
		"a/p1":                            "a/p1",
		"a/p1/r0 a/p1/no-acceptors":       "a/p1",
		"a/p2/r0 a/p0/r0":                 "a/p0+a/p2",
		"a/p1/r0 a/p1/r1 a/p2/r0 a/p0/r0": "a/p1+a/p2",
	} {
		ref, err := m.Resolve(mustGenerateID(t, m, "volume", strings.Fields(locations)...))
		if actual := m.GetHome(ref.Cell).String(); err != nil || actual != expected {
			t.Errorf("replicas %s: home is %s (error %v), expected %s", locations, actual, err, expected)
		}
	}
}

func TestGenerateVolumeIDRefusesBadInput(t *testing.T) {
	m := mustBuildMap(t, newEvenTopology(2, 3))
	for _, test := range []struct{ name, locations, expected string }{
		{"", "a/p0/r0", "has 0 bytes"},
		{strings.Repeat("x", 256), "a/p0/r0", "has 256 bytes"},
		{"\xff", "a/p0/r0", "not valid UTF-8"},
		{"volume", "", "at least one replica location"},
		{"volume", "a/p0/r0 a/p1/r0 a/p7/r0", `unknown home: replica location "a/p7/r0"`},
		{"volume", "a//r0", "does not have the form"},
	} {
		if _, err := m.GenerateVolumeID(test.name, strings.Fields(test.locations), newTestRandom()); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected it to contain %q", err, test.expected)
		}
	}
	if _, err := m.GenerateVolumeID("volume", []string{"a/p0/r0"}, iotest.ErrReader(iotest.ErrTimeout)); !errors.Is(err, iotest.ErrTimeout) {
		t.Errorf("error is %v, expected the random source's error", err)
	}
}

func TestResolveHasNoFallback(t *testing.T) {
	old := mustBuildMap(t, newEvenTopology(1, 3))
	other, _, _ := BuildMap(newEvenTopology(1, 3), ClusterID{9})
	for id, expected := range map[VolumeID]error{
		{}: ErrInvalidVolumeID,
		mustGenerateID(t, other, "volume", "a/p0/r0"):                                      ErrOtherCluster,
		mustGenerateID(t, mustPlanMap(t, old, newEvenTopology(2, 3)), "volume", "a/p1/r0"): ErrUnknownHome,
	} {
		if _, err := old.Resolve(id); !errors.Is(err, expected) {
			t.Errorf("Resolve(%q) returned %v, expected %v", id, err, expected)
		}
	}
}

func TestVolumesOfOneNameSpreadOverCells(t *testing.T) {
	m, random := mustBuildMap(t, newEvenTopology(1, 10)), newTestRandom()
	counts, keys := make([]int, len(m.Cells)), map[VolumeKey]bool{}
	for range 1000 * len(m.Cells) {
		id, _ := m.GenerateVolumeID("volume", []string{"a/p0/r0"}, random)
		ref, _ := m.Resolve(id)
		counts[ref.Cell]++
		keys[ref.Key] = true
	}
	for cell, count := range counts {
		if count < 880 || count > 1120 {
			t.Errorf("cell %d has %d volumes, expected 1000 within 4 standard deviations", cell, count)
		}
	}
	if len(keys) != 1000*len(m.Cells) {
		t.Errorf("%d volumes have %d distinct keys", 1000*len(m.Cells), len(keys))
	}
}

func FuzzParseVolumeID(f *testing.F) {
	m := mustBuildMap(f, newEvenTopology(2, 3))
	for _, name := range []string{"vol-0a1b2c", "テナント/disk_1.img", "_"} {
		f.Add(mustGenerateID(f, m, name, "a/p0/r0", "a/p1/r0").String())
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseVolumeID(text); err == nil && (id.String() != strings.TrimSpace(text) || !safeTextPattern.MatchString(id.String())) {
			t.Fatalf("%q parsed as %q", text, id)
		}
		// The same input as a name reaches the code behind the checksum.
		if id, err := m.GenerateVolumeID(text, []string{"a/p0/r0"}, newTestRandom()); err == nil {
			if parsed, err := ParseVolumeID(id.String()); err != nil || parsed != id || parsed.Name() != text {
				t.Fatalf("the ID of name %q parsed as %q, %v", text, parsed, err)
			}
		}
	})
}

func BenchmarkVolumeID(b *testing.B) {
	m, random := mustBuildMap(b, newEvenTopology(5, 10)), newTestRandom()
	name, locations := fmt.Sprintf("vol-%017x", 12345), []string{"a/p0/r0", "a/p3/r1"}
	id := mustGenerateID(b, m, name, locations...)
	for operation, run := range map[string]func() error{
		"Generate":            func() error { _, err := m.GenerateVolumeID(name, locations, random); return err },
		"GenerateForRackPair": func() error { _, err := m.GenerateVolumeID(name, []string{"a/p0/r0", "a/p0/r1"}, random); return err },
		"Parse":               func() error { _, err := ParseVolumeID(id.String()); return err },
		"Resolve":             func() error { _, err := m.Resolve(id); return err },
	} {
		b.Run(operation, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := run(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
