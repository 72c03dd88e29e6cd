package volease

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/mapfetch"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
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
