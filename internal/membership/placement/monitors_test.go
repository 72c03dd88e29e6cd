package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// countFirstMonitors returns how many of 800 servers in the ten racks of pod a/p0 select each acceptor.
func countFirstMonitors(t *testing.T, m *Map) map[*Acceptor]int {
	t.Helper()
	counts, random := map[*Acceptor]int{}, rand.New(newTestRandom())
	for server := range 800 {
		location := fmt.Sprintf("a/p0/r%d", server%10)
		monitors := m.ListMonitors(location, random.Uint64())
		if slices.ContainsFunc(monitors, func(a *Acceptor) bool { return a.Location == location || GetPod(a.Location) != "a/p0" }) {
			t.Fatalf("a monitor for %s is in that rack or in another pod", location)
		}
		counts[monitors[0]]++
	}
	return counts
}

func deriveWithSpares(t *testing.T, spareCount int) *Map {
	t.Helper()
	var topology Topology
	for rack := range 10 {
		addAcceptors(&topology, fmt.Sprintf("a/p0/r%d", rack), 1)
		addAcceptors(&topology, fmt.Sprintf("a/p1/r%d", rack), 1)
	}
	m := mustBuildMap(t, topology)
	for rack := range spareCount {
		addAcceptors(&topology, fmt.Sprintf("a/p0/r%d", rack%10), 1)
	}
	next, err := m.DeriveNext(func(next *Map) { next.Acceptors = mustBuildMap(t, topology).Acceptors })
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestMonitorsAreSpreadEvenly(t *testing.T) {
	for _, spareCount := range []int{0, 1, 10} {
		m := deriveWithSpares(t, spareCount)
		for monitor, count := range countFirstMonitors(t, m) {
			if count < 50 || count > 110 {
				t.Errorf("%s monitors %d servers with %d spares, expected about 80", monitor.Name, count, spareCount)
			}
			if spareCount == 10 && m.IsCellMember(monitor.ID) {
				t.Errorf("the cell member %s is preferred to %d spares", monitor.Name, spareCount)
			}
		}
	}
}

func TestMonitorOrderSurvivesAddedAcceptor(t *testing.T) {
	before, after := deriveWithSpares(t, 0), deriveWithSpares(t, 1)
	kept := slices.DeleteFunc(after.ListMonitors("a/p0/r3", 7), func(a *Acceptor) bool { return !after.IsCellMember(a.ID) })
	if !slices.EqualFunc(before.ListMonitors("a/p0/r3", 7), kept, func(a, b *Acceptor) bool { return a.ID == b.ID }) {
		t.Error("an added acceptor has changed the order of the others")
	}
}

func TestSingleRackHasMonitors(t *testing.T) {
	var topology Topology
	addAcceptors(&topology, "r0", 3)
	for _, location := range []string{"r0", "r1", ""} {
		if count := len(mustBuildMap(t, topology).ListMonitors(location, 1)); count != 3 {
			t.Errorf("location %q has %d monitors, expected 3", location, count)
		}
	}
}
