package volease

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/mapfetch"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
)

// Bugs 989 and 1000.
func TestLimitedSearchBeginsWithOneAcceptorOfEachPod(t *testing.T) {
	var topology placement.Topology
	for index := range byte(15) {
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{
			Name: fmt.Sprint("a", index), Location: fmt.Sprintf("p%d/r%d", index/5, index),
			Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, index / 5, index + 1}), 7400),
		})
	}
	current, _, err := placement.BuildMap(topology, placement.ClusterID{1})
	if err != nil {
		t.Fatal(err)
	}
	source := &mapSource{client: &Client{config: Config{Location: "p1/r5"}}}
	source.current.Store(current)
	source.seeds.Store(new([]string))
	options := source.planSearch(true)
	for _, prefix := range []string{"127.0.0.", "127.0.1.", "127.0.2."} {
		index := slices.IndexFunc(options.Addresses, func(address string) bool { return strings.HasPrefix(address, prefix) })
		if index >= mapfetch.MaxSilentCellReachedCount || options.MaxReachedCount != mapfetch.MaxSilentCellReachedCount {
			t.Errorf("the search reaches %d of %v, expected 3 with one in %s0/24", options.MaxReachedCount, options.Addresses, prefix)
		}
	}
}

func TestHostNameOfListedAcceptorGetsNoVersionReport(t *testing.T) {
	const listed, unlisted = "127.0.0.1:7400", "127.0.0.1:7500"
	var dialed sync.Map
	harness := &Harness{}
	harness.DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
		dialed.Store(address, true)
		return nil, errors.New("the test refuses all connections")
	}
	source := &mapSource{client: &Client{config: Config{Harness: harness}}}
	source.client.keys.Store(keyring.Generate(placement.ClusterID{1}))
	source.current.Store(&placement.Map{Acceptors: []placement.Acceptor{{Address: netip.MustParseAddrPort(listed)}}})
	for address, expected := range map[string]bool{listed: false, unlisted: true} {
		source.reportVersion(t.Context(), strings.Replace(address, "127.0.0.1", "localhost", 1))
		if _, isDialed := dialed.Load(address); isDialed != expected {
			t.Errorf("%s was dialed: %t, expected %t", address, isDialed, expected)
		}
	}
}
