package scenario

import (
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestBottleneckGroupsHostsByRackOrSingly(t *testing.T) {
	fleet := &Fleet{Racks: []Rack{{Hosts: []HostIndex{0, 1}}, {Hosts: []HostIndex{2}}}}
	for per, expected := range map[string][][]HostIndex{PerRack: {{0, 1}, {2}}, PerHost: {{0}, {1}, {2}}} {
		bottleneck := Bottleneck{Per: per}
		if difference := cmp.Diff(expected, bottleneck.ListHostGroups(fleet)); difference != "" {
			t.Errorf("per %s: %s", per, difference)
		}
	}
}
