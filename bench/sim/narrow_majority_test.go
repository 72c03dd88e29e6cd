package sim

import (
	"fmt"
	"testing"
)

// The link event also makes the VMs start watches on all volumes that it may affect.
const narrowMajorityScenario = `schema: 1
seed: %d
duration_s: 16
topology: {zones: [{name: a, pods: [{count: 1, racks: [8, 8, 8, 8, 8]}]}], vms: 600, acceptors_per_rack: 1}
volumes: {count: 20000}
lookups: {replica_poll_s: 3, vm_per_s: 600, timeout_ms: 500, retry: {after_ms: 250, backoff: 2, limit: 6}}
churn: {create_per_s: 8, delete_per_s: 8, handover_per_s: 8}
volume_sets: {one: {count: 1}}
host_sets: {narrow: {cell_of: one, part: majority}}
events:
  - {at: 2, do: link, from: narrow, to: all, both_ways: true, kbit_s: 1000, queue_ms: 2000}
  - {at: 6, do: lookup_surge, volumes: all, x: 10, for: 6}
`

func TestLookupsLeaveRoomForLeasesOfMajorityOnNarrowLinks(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 20,000 volumes")
	}
	t.Parallel()
	for _, seed := range []int{4, 5} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			for _, violation := range judgeLayout(t, parseLayout(t, fmt.Sprintf(narrowMajorityScenario, seed))).Violations {
				t.Error(violation)
			}
		})
	}
}
