package scenario

import (
	"errors"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

const unevenFile = `schema: 1
seed: 5
duration_s: 20
topology:
  zones:
    - {name: a, pods: [{count: 1, racks: [20, 1, 9]}, {count: 1, racks: [10, 10]}]}
    - {name: b, pods: [{count: 1, racks: [10, 10, 10]}]}
  vms: 3001
volumes:
  count: 40000
  skew: {sigma: 1.5, max_x_mean: 3}
  secondary: {same_pod: 0.6, other_pod: 0.3, other_zone: 0.1}
clocks: {drift: extremes, ppm: 10000}
events:
  - {at: 9, do: add_rack, pod: a/p1, servers: 4}
  - {at: 3, do: add_rack, pod: a/p1, servers: 3}
`

func generateFleet(t *testing.T, content string) *Fleet {
	t.Helper()
	fleet, err := GenerateFleet(parseScenario(t, content, Options{}))
	if err != nil {
		t.Fatal(err)
	}
	return fleet
}

func TestFleetDependsOnlyOnSeed(t *testing.T) {
	first, second := generateFleet(t, unevenFile), generateFleet(t, unevenFile)
	if !cmp.Equal(first.Hosts, second.Hosts) || !cmp.Equal(first.Volumes, second.Volumes) {
		t.Error("equal seeds gave different fleets")
	}
	other := generateFleet(t, strings.Replace(unevenFile, "seed: 5", "seed: 6", 1))
	if cmp.Equal(first.Hosts, other.Hosts) || first.Volumes[0].Name == other.Volumes[0].Name {
		t.Error("different seeds gave equal clocks or names")
	}
}

func TestHostsFollowTopology(t *testing.T) {
	fleet := generateFleet(t, unevenFile)
	acceptorCounts, vmCount := make([]int, len(fleet.Pods)), 0
	for _, host := range fleet.Hosts {
		if host.HasAcceptor && !host.IsAdded {
			acceptorCounts[host.Pod]++
		}
		vmCount += host.VMCount
		if math.Abs(host.ClockPPM) != 10000 {
			t.Errorf("%s has a rate error of %v ppm, expected an extreme", host.Name, host.ClockPPM)
		}
	}
	if !slices.Equal(acceptorCounts, []int{5, 5, 6}) || vmCount != 3001 {
		t.Errorf("acceptors per pod %v and %d VMs, expected [5 5 6] and 3001", acceptorCounts, vmCount)
	}
	if fleet.InitialServerCount != 80 || fleet.ServerCount != 87 {
		t.Errorf("%d initial of %d servers, expected 80 of 87", fleet.InitialServerCount, fleet.ServerCount)
	}
	if earlier := fleet.Racks[fleet.AddedRacks[1][0]]; earlier.Location != "a/p1/r2" || len(earlier.Hosts) != 3 {
		t.Errorf("the rack added first is %+v, expected a/p1/r2 with 3 servers", earlier)
	}
	if host := (Host{Location: "a/p10/r0"}); host.IsIn("a/p1") || !host.IsIn("a/p10") {
		t.Error("IsIn does not compare whole path elements")
	}
}

func TestReplicasFollowSkewAndShares(t *testing.T) {
	fleet := generateFleet(t, unevenFile)
	primaryCounts := make([]int, fleet.InitialServerCount)
	var zoneACount, otherPodCount, otherZoneCount float64
	for _, volume := range fleet.Volumes {
		primary, secondary := fleet.Hosts[volume.Candidates[0]], fleet.Hosts[volume.Candidates[1]]
		if primary.Rack == secondary.Rack || secondary.IsAdded {
			t.Fatalf("volume %s is on %s and %s", volume.Name, primary.Location, secondary.Location)
		}
		primaryCounts[volume.Candidates[0]]++
		if primary.Zone == 0 {
			zoneACount++
		}
		if primary.Zone != secondary.Zone {
			otherZoneCount++
		} else if primary.Pod != secondary.Pod {
			otherPodCount++
		}
	}
	// Zone b has one pod, so only primaries in zone a have secondaries in another pod of their zone.
	if math.Abs(otherPodCount/zoneACount-0.3) > 0.03 || math.Abs(otherZoneCount/40000-0.1) > 0.02 {
		t.Errorf("other_pod share %v, other_zone share %v; expected 0.3 and 0.1", otherPodCount/zoneACount, otherZoneCount/40000)
	}
	if ratio := float64(slices.Max(primaryCounts)) / 500; ratio < 2.6 || ratio > 3.4 {
		t.Errorf("the busiest server has %v times the mean, expected the cap of 3", ratio)
	}
}

func TestPeersLimitsPartners(t *testing.T) {
	fleet := generateFleet(t, strings.Replace(unevenFile, "other_zone: 0.1", "peers: 3", 1))
	partners := map[HostIndex][]HostIndex{}
	for _, volume := range fleet.Volumes {
		if primary, secondary := volume.Candidates[0], volume.Candidates[1]; !slices.Contains(partners[primary], secondary) {
			partners[primary] = append(partners[primary], secondary)
		}
	}
	for primary, list := range partners {
		if len(list) > 3 {
			t.Errorf("server %d has %d partners, expected at most 3", primary, len(list))
		}
	}
}

func TestCandidatesAreDistinctAndEligible(t *testing.T) {
	fleet := generateFleet(t, strings.Replace(minimalFile, "count: 100", "count: 100, candidates: 8", 1))
	for _, volume := range fleet.Volumes {
		if distinct := slices.Compact(slices.Sorted(slices.Values(volume.Candidates))); len(distinct) != 8 {
			t.Fatalf("candidates %v, expected 8 distinct servers", volume.Candidates)
		}
	}
	if _, err := fleet.Generator.DrawCandidates(func(host HostIndex) bool { return host < 9 }); !errors.Is(err, ErrNoPlacement) {
		t.Errorf("with 6 eligible servers outside any rack, the error is %v, expected ErrNoPlacement", err)
	}
}

func TestNamesFollowTemplatesAndAreUnique(t *testing.T) {
	templates := `count: 3000, ids: [{weight: 1, shape: "é {seq:4}/{alnum:1}"}, {weight: 1, shape: "{tenant}:{hex:2}"}, {weight: 1, shape: "pvc-{uuid}"}]`
	const uuid = `[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}`
	pattern := regexp.MustCompile(`^(?:é \d{4}/[[:alnum:]]|(` + uuid + `):[0-9a-f]{2}|pvc-` + uuid + `)$`)
	names, tenants := map[string]bool{}, map[string]bool{}
	for _, volume := range generateFleet(t, strings.Replace(minimalFile, "count: 100", templates, 1)).Volumes {
		match := pattern.FindStringSubmatch(volume.Name)
		if match == nil || names[volume.Name] {
			t.Fatalf("name %q is malformed or repeated", volume.Name)
		}
		names[volume.Name], tenants[match[1]] = true, true
	}
	if delete(tenants, ""); len(tenants) != tenantCount {
		t.Errorf("%d tenants, expected %d", len(tenants), tenantCount)
	}
}

func TestImpossibleTemplatesAreRefused(t *testing.T) {
	for shape, expected := range map[string]string{"{hex:1}": "distinct names", "{hex:256}": "limit is 255", "{word}": "unknown placeholder"} {
		parsed, err := Parse([]byte(strings.Replace(minimalFile, "count: 100", `count: 100, ids: [{weight: 1, shape: "`+shape+`"}]`, 1)), Options{})
		if err == nil {
			_, err = GenerateFleet(parsed)
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("shape %s: error is %v, expected %q", shape, err, expected)
		}
	}
}
