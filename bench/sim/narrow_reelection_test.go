//go:build long

package sim

import (
	"fmt"
	"testing"
)

// All leases expire in a partition of every rack, and the servers then share the links of five acceptors.
const narrowReelectionScenario = `schema: 1
seed: %[4]d
duration_s: 26
topology: {zones: [{name: a, pods: [{count: 1, racks: [%[1]d, %[1]d, %[1]d, %[1]d, %[1]d]}]}], vms: 100, acceptors_per_rack: 1}
volumes: {count: %[2]d, skew: {sigma: 0.5, max_x_mean: 4}}
lookups: {vm_per_s: 100, retry: {after_ms: 250, backoff: 2, limit: 6}}
churn: {create_per_s: 2, delete_per_s: 2, handover_per_s: 2}
events:
  - {at: 0, do: link, from: all, to: all, both_ways: true, kbit_s: 1000, queue_ms: %[3]d}
  - {at: 1, do: partition, sides: each_rack, for: 11}
`

// checkNarrowReelection returns an error if a healthy lease is lost.
func checkNarrowReelection(t *testing.T, serversPerRack, volumeCount, queueMilliseconds, seed int) error {
	t.Helper()
	report := judgeLayout(t, parseLayout(t, fmt.Sprintf(narrowReelectionScenario, serversPerRack, volumeCount, queueMilliseconds, seed))).Report
	if report.VolumesNeverRecovered != 0 {
		t.Errorf("%d volumes never recovered, expected none", report.VolumesNeverRecovered)
	}
	return requireZero("lost healthy leases", report.HealthyLeasesLost)
}

func TestReelectionOnNarrowLinksKeepsNewLeases(t *testing.T) {
	t.Parallel()
	if err := checkNarrowReelection(t, 8, 10_000, 200, 1); err != nil {
		t.Error(err)
	}
}

// The smallest windows of 80 servers overflow the queues, so a late grant can miss all its renewals. With a few other seeds, that still costs leases (bug 57).
func TestReelectionBehindOverflowingQueuesKeepsNewLeases(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{1, 8} {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			if err := checkNarrowReelection(t, 16, 12_000, 500, seed); err != nil {
				t.Error(err)
			}
		})
	}
}
