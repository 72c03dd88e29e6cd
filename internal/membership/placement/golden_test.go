package placement

import (
	"bytes"
	"encoding/hex"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

// The values in this file are stored by running clusters. A failure here means that an
// upgrade would give a volume a second lease or make a map unreadable: add a format version
// instead of editing them.

const goldenMapFile = "testdata/map_v1.bin"

func TestMapFormatVersion1(t *testing.T) {
	m, err := LoadMap(goldenMapFile, testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	hash := m.ComputeHash()
	actual := []any{hex.EncodeToString(hash[:]), m.ClusterID, m.Version, m.Timing, m.Acceptors[7], m.Pods, m.Homes, m.Cells[0]}
	expected := []any{
		"10aaab4ec2ab2ee373855fe4f1c2177aedb8fd54d9e046dd0014732156473822", testClusterID, uint64(2),
		Timing{LeaseDuration: 6 * time.Second, RenewInterval: 1500 * time.Millisecond, MaxLeaseDuration: 10 * time.Second},
		Acceptor{ID: 16238877475715940991, Name: "b3", Address: netip.MustParseAddrPort("10.1.3.1:7400"), Location: "a/p1/r3", Host: "storage-17"},
		[]Pod{{"a/p0", "a/p0"}, {"a/p1", "a/p1"}, {"a/p2", "a/p0"}},
		[]Home{{[]string{"a/p0"}, 0, 2}, {[]string{"a/p1"}, 2, 2}, {[]string{"a/p0", "a/p1"}, 4, 1}},
		Cell{
			Epoch:       2,
			Members:     []MemberID{3635257141328914134, 9306496023161493576, 10552690716237418861, 11016135216883809719, 15450767974983999110},
			NextMembers: []MemberID{3635257141328914134, 6066518866101549489, 10552690716237418861, 15354922909444642179, 15450767974983999110},
		},
	}
	if diff := cmp.Diff(expected, actual, compareOptions); diff != "" {
		t.Errorf("decoded map (-expected +actual):\n%s", diff)
	}
	if document, err := os.ReadFile(goldenMapFile); err != nil || !bytes.Equal(document, SignMap(m, testSigningKey)) {
		t.Errorf("signing the decoded map does not reproduce %s (error %v)", goldenMapFile, err)
	}
}

func TestVolumeIDFormatVersion1(t *testing.T) {
	m, err := LoadMap(goldenMapFile, testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	random := newTestRandom()
	for _, test := range []struct {
		name, locations, text, key string
		cell                       CellID
	}{
		{"vol-0a1b2c", "a/p0/r1", "vl1.vol-0a1b2c.aebagbaaadmyo7wonu3ivla2n4wqss5z", "a3dd940afbd7d4810f404f79", 1},
		{"tenant/disk_1.img", "a/p1/r1", "vl1.tenant_2fdisk_5f1_2eimg.aebagbaaafaz5rrhy5vrx6y7uoeqvobn", "6d604326ed80e917ffbb7107", 3},
		{"é", "a/p0/r1 a/p1/r1", "vl1._c3_a9.aebagbaaaj6edii6urvn22si3atfrojb", "78dd240235fe64f9bbeefc54", 4},
	} {
		id, err := ParseVolumeID(test.text)
		if err != nil {
			t.Fatal(err)
		}
		if ref, err := m.Resolve(id); err != nil || hex.EncodeToString(ref.Key[:]) != test.key || ref.Cell != test.cell {
			t.Errorf("%s resolves to key %x in cell %d (error %v), expected %s in %d", id, ref.Key, ref.Cell, err, test.key, test.cell)
		}
		if generated, err := m.GenerateVolumeID(test.name, strings.Fields(test.locations), random); err != nil || generated != id {
			t.Errorf("generated %v (error %v), expected %v", generated, err, id)
		}
	}
}
