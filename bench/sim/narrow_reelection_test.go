//go:build long

package sim

import "testing"

// All leases expire in a partition of every rack, and 80 servers then share the links of five acceptors.
const narrowReelectionScenario = `schema: 1
seed: 1
duration_s: 26
topology: {zones: [{name: a, pods: [{count: 1, racks: [16, 16, 16, 16, 16]}]}], vms: 100, acceptors_per_rack: 1}
volumes: {count: 12000, skew: {sigma: 0.5, max_x_mean: 4}}
lookups: {vm_per_s: 100, retry: {after_ms: 250, backoff: 2, limit: 6}}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 2}
events:
  - {at: 0, do: link, from: all, to: all, both_ways: true, kbit_s: 1000, queue_ms: 500}
  - {at: 1, do: partition, sides: each_rack, for: 11}
`

func TestReelectionOnNarrowLinksKeepsNewLeases(t *testing.T) {
	t.Parallel()
	report := judgeLayout(t, parseLayout(t, narrowReelectionScenario)).Report
	if report.HealthyLeasesLost != 0 || report.VolumesNeverRecovered != 0 {
		t.Errorf("%d leases were lost and %d volumes never recovered, expected none", report.HealthyLeasesLost, report.VolumesNeverRecovered)
	}
}
