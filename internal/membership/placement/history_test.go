package placement

import (
	"crypto/sha256"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func deriveOrFail(t *testing.T, m *Map, edit func(*Map)) *Map {
	t.Helper()
	next, err := m.DeriveNext(edit)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func loadGoldenMap(t *testing.T) *Map {
	t.Helper()
	m, err := LoadMap(goldenMapFile, testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// Each version replaces one acceptor that is in no cell.
func TestHistoryIsBoundedAndSurvivesEncoding(t *testing.T) {
	first := loadGoldenMap(t)
	chain := []*Map{first}
	for index := range uint16(MaxEarlierHashCount + 5) {
		spare := Acceptor{Name: "spare", Address: netip.AddrPortFrom(netip.IPv6Loopback(), 1+index), Location: first.Acceptors[0].Location, Host: "spare"}
		spare.ID = ComputeMemberID(spare.Name, spare.Address)
		chain = append(chain, deriveOrFail(t, chain[index], func(next *Map) { next.Acceptors = append(slices.Clone(first.Acceptors), spare) }))
	}
	last := chain[len(chain)-1]
	decoded, err := VerifyMap(SignMap(last, testSigningKey), testPublicKey)
	if err != nil || !reflect.DeepEqual(decoded.History, last.History) {
		t.Fatalf("the history changed in its encoding (error %v)", err)
	}
	if len(last.History.Retired) != MaxRetiredCount || len(last.ListRetiredSince(last.Version)) != 1 {
		t.Errorf("the map lists %d retired acceptors, expected %d with one of its own version", len(last.History.Retired), MaxRetiredCount)
	}
	for _, m := range chain {
		isRecorded := last.Version-m.Version <= MaxEarlierHashCount+1
		if CheckSameChain(m, decoded) != nil || decoded.Contradicts(m.Version, [sha256.Size]byte{}) != isRecorded {
			t.Fatalf("version %d, recorded: %t, is misjudged by version %d", m.Version, isRecorded, last.Version)
		}
	}
	fork := deriveOrFail(t, chain[500], func(*Map) {})
	if err := CheckSameChain(decoded, fork); !errors.Is(err, ErrForkedChain) {
		t.Errorf("CheckSameChain returned %v for a fork, expected ErrForkedChain", err)
	}
}

func TestPlanRefusesAnotherIPVersion(t *testing.T) {
	topology := Topology{}
	for index, name := range []string{"a", "b", "c"} {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(index + 1)}), 7400)
		topology.Acceptors = append(topology.Acceptors, Acceptor{Name: name, Address: address, Location: name})
	}
	m, _, err := BuildMap(topology, ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	for index := range topology.Acceptors {
		topology.Acceptors[index].Address = netip.AddrPortFrom(netip.AddrFrom16([16]byte{0: 0xfd, 15: byte(index + 1)}), 7400)
	}
	if _, _, err := PlanMap(m, topology); err == nil || !strings.Contains(err.Error(), "IP version") {
		t.Fatalf("PlanMap returned %v, expected a refusal of the IP version", err)
	}
}

func TestForkIsRejectedAtEveryDistance(t *testing.T) {
	base := loadGoldenMap(t)
	fork := deriveOrFail(t, base, func(next *Map) { next.DeniedServers = []string{"other"} })
	for distance, m := 0, base; distance < 4; distance++ {
		m = deriveOrFail(t, m, func(*Map) {})
		if !errors.Is(CheckSameChain(m, fork), ErrForkedChain) || !errors.Is(CheckSameChain(fork, m), ErrForkedChain) {
			t.Errorf("CheckSameChain accepts a fork at distance %d", distance)
		}
	}
}
