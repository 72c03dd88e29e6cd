package placement

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

func readSampleTopology(t testing.TB) string {
	t.Helper()
	data, err := os.ReadFile("testdata/topology_v1.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestTopologyAsEditorsSaveIt(t *testing.T) {
	clean := readSampleTopology(t)
	expected, err := parseTopology("topology.yaml", []byte(clean), Topology.Validate)
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := expected.Encode()
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"BOM and CRLF":             "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"trailing spaces":          strings.ReplaceAll(clean, "\n", "  \n"),
		"comments and blank lines": "# fleet\n---\n" + strings.ReplaceAll(clean, "\n", " # note\n\n"),
		"encoded again":            string(encoded),
	} {
		actual, err := parseTopology("topology.yaml", []byte(text), Topology.Validate)
		if diff := cmp.Diff(expected, actual, compareOptions); err != nil || diff != "" {
			t.Errorf("%s: error %v, difference:\n%s", name, err, diff)
		}
	}
}

func TestTopologyErrorsNameTheLineAndTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"schema: 1", "schema: 2", `:1: schema: version 2 is not supported`},
		{"schema: 1", "", `:2: schema: key is missing`},
		{"6s", "6", `:3: timing.lease_duration: expected a duration with a unit`},
		{"6s", "11s", `:3: timing.lease_duration: 11s exceeds max_lease_duration 10s`},
		{"1500ms", "2500ms", `:4: timing.renew_interval: 2.5s exceeds a third`},
		{"cells_per_pod: 2", "cell_size: 4", `:6: cell_size: 4 is neither 3 nor 5`},
		{"cells_per_pod: 2", "cells_per_pod: -1", `:6: cells_per_pod: -1 is outside`},
		{"cells_per_pod: 2", "cells_per_pod: 0", `:6: cells_per_pod: value is 0 or empty`},
		{"cells_per_pod: 2", "cells_per_pod_pair: 0x0", `:6: cells_per_pod_pair: value is 0 or empty`},
		{"cells_per_pod: 2", "cell_size:", `:6: cell_size: value is 0 or empty`},
		{"6s", "0s", `:3: timing.lease_duration: value is 0 or empty`},
		{"1500ms", "null", `:4: timing.renew_interval: value is 0 or empty`},
		{"  a/p2: a/p0\n", "", `:7: served_by: value is 0 or empty`},
		{"storage-17", `""`, `:20: acceptors[7].host: value is 0 or empty`},
		{"a/p2: a/p0", "a/p1: a/p0", `:8: served_by.a/p1: pod "a/p1" has acceptors of its own`},
		{"a/p2: a/p0", "a/p2: a/p7", `:8: served_by.a/p2: "a/p7" is not a pod with acceptors`},
		{"name: a2", "name: a1", `:11: acceptors[1].name: "a1" is also the name of acceptors[0]`},
		{"name: a2", "name: ../a2", `:11: acceptors[1].name: "../a2" is used as a file name`},
		{"name: a2", `name: "a2 "`, `:11: acceptors[1].name: "a2 " contains whitespace`},
		{"name: a2, ", "", `:11: acceptors[1].name: value is missing`},
		{"10.0.1.2:7400", "10.0.1.1:7402", `:11: acceptors[1].address: acceptor "a1" also uses 10.0.1.1:7402`},
		{"10.0.1.2:7400", "10.0.1.2", `:11: acceptors[1].address: expected IP:PORT`},
		{"10.0.1.2:7400", "storage-2:7400", `:11: acceptors[1].address: expected IP:PORT`},
		{"10.0.1.2:7400", "0.0.0.0:7400", `:11: acceptors[1].address: 0.0.0.0 is not a plain unicast`},
		{"10.0.1.2:7400", "10.0.1.2:65534", `:11: acceptors[1].address: port 65534 is outside 1 to 65533`},
		{"10.0.1.2:7400", "[fd00::2]:7400", `:11: acceptors[1].address: [fd00::2]:7400 and 10.0.1.1:7400 have different IP versions`},
		{"10.0.1.2:7400", "[fe80::2]:7400", `:11: acceptors[1].address: fe80::2 is link-local`},
		{"a/p1/r3", "p1/r3", `:19: acceptors[7].location: "p1/r3" and "a/p0/r1" have different numbers of levels`},
		{"a/p1/r3", "a/p1/", `:19: acceptors[7].location: "a/p1/" does not have the form`},
		{"host:", "hostname:", `:20: acceptors[7]: unknown key "hostname"; the valid keys are address, host, location, name`},
	} {
		_, err := parseTopology("topology.yaml", []byte(strings.Replace(readSampleTopology(t), test.old, test.replacement, 1)), Topology.Validate)
		if err == nil || !strings.HasPrefix(err.Error(), "topology.yaml"+test.expected) {
			t.Errorf("error is %v\nexpected topology.yaml%s", err, test.expected)
		}
	}
}

func TestTopologyAcceptsDigitZeroAsName(t *testing.T) {
	topology, err := parseTopology("topology.yaml", []byte(strings.Replace(readSampleTopology(t), "name: a1", "name: 0", 1)), Topology.Validate)
	if err != nil || topology.Acceptors[0].Name != "0" {
		t.Errorf("ParseTopology = %+v, %v; expected an acceptor with the name 0", topology, err)
	}
}

func TestPlanKeepsOmittedLeaseDurationBelowDefault(t *testing.T) {
	text := strings.Replace(readSampleTopology(t), "max_lease_duration: 10s", "max_lease_duration: 6s", 1)
	path := filepath.Join(t.TempDir(), "topology.yaml")
	if err := os.WriteFile(path, []byte(strings.Replace(text, "  lease_duration: 6s\n", "", 1)), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadTopology(path); err == nil || !strings.HasPrefix(err.Error(), path+":") {
		t.Errorf("the error for a new cluster is %v, expected one that names the file", err)
	}
	topology, err := LoadTopologyChange(path)
	if err != nil {
		t.Fatal(err)
	}
	initial := topology
	initial.Timing.LeaseDuration = 6 * time.Second
	current, _, err := BuildMap(initial, ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	if target, _, err := PlanMap(current, topology); err != nil || target.Timing != current.Timing {
		t.Errorf("PlanMap = %+v, %v; expected the timing %+v", target, err, current.Timing)
	}
}

func TestTimingBounds(t *testing.T) {
	const second, millisecond = time.Second, time.Millisecond
	for timing, isValid := range map[Timing]bool{
		{}: true,
		{LeaseDuration: second, RenewInterval: 300 * millisecond}:       true,
		{LeaseDuration: 500 * millisecond}:                              true,
		{LeaseDuration: 60 * second}:                                    true,
		{LeaseDuration: 12 * second, RenewInterval: 3 * second}:         true,
		{LeaseDuration: 13 * second, RenewInterval: 3 * second}:         false,
		{LeaseDuration: 10 * second, RenewInterval: 3100 * millisecond}: false,
		{LeaseDuration: 499 * millisecond}:                              false,
		{LeaseDuration: -second}:                                        false,
		{RenewInterval: 49 * millisecond}:                               false,
		{MaxLeaseDuration: time.Hour}:                                   false,
	} {
		if err := timing.ApplyDefaults().Validate(); (err == nil) != isValid {
			t.Errorf("%+v: error is %v, expected valid=%t", timing, err, isValid)
		}
	}
}

func FuzzParseTopology(f *testing.F) {
	f.Add([]byte(readSampleTopology(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		topology, err := parseTopology("topology.yaml", data, Topology.Validate)
		if err != nil {
			if !strings.HasPrefix(err.Error(), "topology.yaml:") {
				t.Fatalf("error %q does not name the file", err)
			}
			return
		}
		if max(topology.CellsPerPod, topology.CellsPerPodPair) <= 16 { // larger counts only slow the search
			if _, err := VerifyMap(SignMap(mustBuildMap(t, topology), testSigningKey), testPublicKey); err != nil {
				t.Fatal(err)
			}
		}
	})
}
