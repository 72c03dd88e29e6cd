package sim

import "testing"

// Each server hands over 110 leases a second while all paths become longer, and the cell then grows to five members.
const longerPathScenario = `schema: 1
seed: 1
duration_s: 25
topology: {zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1]}]}], vms: 4, acceptors_per_rack: 1}
volumes: {count: 7200}
lookups: {vm_per_s: 0, replica_poll_s: 0}
churn: {handover_per_s: 330}
events:
  - {at: 0.5, do: link, from: all, to: all, delay_ms: 30}
  - {at: 11, do: add_rack, pod: a/p0, servers: 1}
  - {at: 12, do: add_rack, pod: a/p0, servers: 1}
`

func TestBusyServersHandOverInTimeDuringChangeOnLongerPath(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 8,000 handovers")
	}
	t.Parallel()
	for _, violation := range judgeLayout(t, parseLayout(t, longerPathScenario)).Violations {
		t.Error(violation)
	}
}
