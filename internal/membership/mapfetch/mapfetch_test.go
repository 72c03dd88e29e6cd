package mapfetch

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func TestRequestsDuringSearchCauseOneMoreSearch(t *testing.T) {
	var policy Policy
	actual := []bool{
		policy.RequestSearch(), policy.RequestSearch(), policy.RequestSearch(),
		policy.FinishSearch(), policy.FinishSearch(), policy.RequestSearch(),
	}
	if expected := []bool{true, false, false, true, false, true}; !slices.Equal(actual, expected) {
		t.Errorf("decisions = %v, expected %v", actual, expected)
	}
}

func TestSilentCellCausesFewerSearchesWhileOtherAcceptorsAnswer(t *testing.T) {
	for isInformed, expectedCount := range map[bool]int{false: 24, true: 2} {
		var policy Policy
		searchCount := 0
		for now := clock.Instant(0); now < clock.Instant(2*time.Minute); now = now.Add(10 * time.Millisecond) {
			if policy.ObserveSilentCell(now, isInformed) {
				searchCount++
				policy.FinishSearch()
			}
		}
		if searchCount != expectedCount {
			t.Errorf("isInformed = %t: %d searches in 2 minutes, expected %d", isInformed, searchCount, expectedCount)
		}
	}
}

func makeAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, 1}), uint16(index))
}

func TestDirectFetchesAreLimitedButDoNotWaitForSearch(t *testing.T) {
	var policy Policy
	policy.RequestSearch()
	const finishTime = 2750 * time.Millisecond
	var startTimes, expected []time.Duration
	for elapsed := time.Duration(0); elapsed < 3*time.Second; elapsed += time.Millisecond {
		if elapsed == finishTime {
			policy.FinishDirectFetch(makeAddress(0), false)
		}
		if policy.ObserveAnnouncement(clock.Instant(elapsed), makeAddress(len(startTimes))) {
			startTimes = append(startTimes, elapsed)
		}
	}
	for index := range MaxDirectFetchCount {
		expected = append(expected, time.Duration(index)*MinInterval)
	}
	if expected = append(expected, finishTime); !slices.Equal(startTimes, expected) {
		t.Errorf("direct fetches start at %v, expected %v", startTimes, expected)
	}
}

func TestAcceptorGetsOneDirectFetchAtATime(t *testing.T) {
	var policy Policy
	policy.ObserveAnnouncement(0, makeAddress(0))
	if policy.ObserveAnnouncement(clock.Instant(time.Second), makeAddress(0)) {
		t.Error("a second fetch from the acceptor started before the first had finished")
	}
	if policy.FinishDirectFetch(makeAddress(0), false); !policy.ObserveAnnouncement(clock.Instant(time.Second), makeAddress(0)) {
		t.Error("no fetch from the acceptor started after the first had finished")
	}
}

func buildMapOfTenPods(t *testing.T) *placement.Map {
	t.Helper()
	var topology placement.Topology
	for index := range 100 {
		pod, rack := byte(index/10), byte(index%10)
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{
			Name: fmt.Sprintf("acceptor-%d", index), Location: fmt.Sprintf("p%d/r%d", pod, rack),
			Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, pod, rack + 1}), 7000),
		})
	}
	current, _, err := placement.BuildMap(topology, placement.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	return current
}

// Bugs 989 and 1000. Any pod may be hung or dead, so none gets a second turn before the others have had one.
func TestLimitedSearchAsksPodsInTurns(t *testing.T) {
	current, random := buildMapOfTenPods(t), rand.New(rand.NewPCG(1, 2))
	for _, seeds := range [][]string{nil, {"a.example:7000", "b.example:7000"}} {
		for range 50 {
			addresses := ListSilentCellAddresses(current, "p3/r0", seeds, random)
			var pods []string
			for _, address := range addresses {
				acceptor, _ := findAcceptor(current, address)
				pod, _, _ := strings.Cut(acceptor.Location, "/")
				pods = append(pods, pod)
			}
			distinctPods := slices.Compact(slices.Sorted(slices.Values(pods)))
			firstTurn := slices.Sorted(slices.Values(pods[:len(distinctPods)]))
			if pods[0] != "p3" || slices.Contains(seeds, addresses[1]) != (seeds != nil) || !slices.Equal(firstTurn, distinctPods) {
				t.Fatalf("addresses = %v, expected one in 10.0.3.0/24, one of %v if any, and then one of each other pod", addresses, seeds)
			}
		}
	}
}

func TestSearchAsksOwnPodAndUnknownSeedFirst(t *testing.T) {
	current := buildMapOfTenPods(t)
	const seed = "seed.example:7000"
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		addresses := ListAddresses(current, "p3/r0", []string{seed}, random)
		isRemote := func(address string) bool { return !strings.HasPrefix(address, "10.0.3.") }
		distinctCount := len(slices.Compact(slices.Sorted(slices.Values(addresses))))
		if isRemote(addresses[0]) || addresses[1] != seed || slices.ContainsFunc(addresses[2:maxNearbyCount+1], isRemote) ||
			distinctCount != len(addresses) || len(addresses) <= maxSampleCount || len(addresses) > maxNearbyCount+maxSampleCount+1 {
			t.Fatalf("addresses = %v, expected 1 in 10.0.3.0/24, %s, 3 more in it, then 12 to 16 others", addresses, seed)
		}
	}
	if addresses := ListAddresses(nil, "p3/r0", []string{seed}, random); !slices.Equal(addresses, []string{seed}) {
		t.Errorf("without a map, addresses = %v, expected only %s", addresses, seed)
	}
}

func TestAnnouncementAfterSuccessfulFetchIsFollowedAtOnce(t *testing.T) {
	for _, hasNewerMap := range []bool{false, true} {
		var policy Policy
		policy.ObserveAnnouncement(0, makeAddress(0))
		policy.FinishDirectFetch(makeAddress(0), hasNewerMap)
		if isStarted := policy.ObserveAnnouncement(clock.Instant(MinInterval/2), makeAddress(0)); isStarted != hasNewerMap {
			t.Errorf("ObserveAnnouncement within MinInterval returned %t after a fetch with hasNewerMap %t", isStarted, hasNewerMap)
		}
	}
}
