package placement

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"
)

var (
	testClusterID  = ClusterID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}
	testSigningKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testPublicKey  = DerivePublicKey(testSigningKey)
	compareOptions = cmp.Options{cmpopts.IgnoreUnexported(Map{}), cmpopts.EquateComparable(netip.AddrPort{}), cmpopts.EquateEmpty()}
)

// fataler is the part of testing.TB that rapid.T also has.
type fataler interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func newTestRandom() *rand.ChaCha8 { return rand.NewChaCha8([32]byte{}) }

// addAcceptors appends count acceptors at location, each on its own host.
func addAcceptors(topology *Topology, location string, count int) {
	for range count {
		number := 1
		if len(topology.Acceptors) > 0 {
			last := topology.Acceptors[len(topology.Acceptors)-1].Address.Addr().As4()
			number += int(last[2])<<8 | int(last[3])
		}
		topology.Acceptors = append(topology.Acceptors, Acceptor{
			Name:     fmt.Sprintf("acceptor-%d", number),
			Address:  netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(number >> 8), byte(number)}), 7400),
			Location: location,
		})
	}
}

// newEvenTopology has two acceptors in each rack of zone "a".
func newEvenTopology(podCount, racksPerPod int) Topology {
	var topology Topology
	for pod := range podCount {
		for rack := range racksPerPod {
			addAcceptors(&topology, fmt.Sprintf("a/p%d/r%d", pod, rack), 2)
		}
	}
	return topology
}

// drawTopology draws an uneven topology with at least 3 acceptors, some of which share a host.
func drawTopology(t *rapid.T, maxZoneCount, maxPodsPerZone, maxRacksPerPod int) Topology {
	var topology Topology
	for zone := range rapid.IntRange(1, maxZoneCount).Draw(t, "zone_count") {
		for pod := range rapid.IntRange(1, maxPodsPerZone).Draw(t, "pod_count") {
			for rack := range rapid.IntRange(1, maxRacksPerPod).Draw(t, "rack_count") {
				location := fmt.Sprintf("z%d/p%d/r%d", zone, pod, rack)
				count := rapid.IntRange(1, 3).Draw(t, "acceptor_count")
				addAcceptors(&topology, location, count)
				if rapid.IntRange(0, 5).Draw(t, "host_sharing") == 5 {
					for i := range count {
						topology.Acceptors[len(topology.Acceptors)-1-i].Host = location
					}
				}
			}
		}
	}
	addAcceptors(&topology, "z0/p0/r0", max(0, 3-len(topology.Acceptors)))
	return topology
}

func mustBuildMap(t fataler, topology Topology) *Map {
	t.Helper()
	m, _, err := BuildMap(topology, testClusterID)
	if err != nil {
		t.Fatalf("BuildMap: %v", err)
	}
	return m
}

func mustPlanMap(t fataler, current *Map, topology Topology) *Map {
	t.Helper()
	target, _, err := PlanMap(current, topology)
	if err != nil {
		t.Fatalf("PlanMap: %v", err)
	}
	return target
}

func mustGenerateID(t testing.TB, m *Map, name string, locations ...string) VolumeID {
	t.Helper()
	id, err := m.GenerateVolumeID(name, locations, newTestRandom())
	if err != nil {
		t.Fatal(err)
	}
	return id
}

func listMembers(m *Map, cell CellID) []Acceptor {
	var members []Acceptor
	for _, id := range m.Cells[cell].Members {
		acceptor, _ := m.FindAcceptor(id)
		members = append(members, *acceptor)
	}
	return members
}

func countByDomain(acceptors []Acceptor, getDomain func(Acceptor) string) map[string]int {
	counts := map[string]int{}
	for _, acceptor := range acceptors {
		counts[getDomain(acceptor)]++
	}
	return counts
}

func countInLargestDomain(acceptors []Acceptor, getDomain func(Acceptor) string) int {
	largest := 0
	for _, count := range countByDomain(acceptors, getDomain) {
		largest = max(largest, count)
	}
	return largest
}

func getHostOf(a Acceptor) string { return a.Host }
func getRackOf(a Acceptor) string { return a.Location }
func getPodOf(a Acceptor) string  { return GetPod(a.Location) }
func getZoneOf(a Acceptor) string { return GetZone(a.Location) }
