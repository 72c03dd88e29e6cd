package sim

import "testing"

func TestUnknownShareOnImpairedPaths(t *testing.T) {
	const fleet = `schema: 1
seed: 1
duration_s: 20
topology: {zones: [{name: a, pods: [{count: 1, racks: [24, 12, 12, 12, 12, 12, 12]}]}], vms: 600, rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}}
volumes: {count: 12000}
lookups: {replica_poll_s: 3, vm_per_s: 600, timeout_ms: 500}
events:
`
	for name, link := range map[string]string{
		"loss on long paths": "from: all, to: all, loss: 0.1, delay_ms: 49",
		"slow rack":          "from: a/p0/r1, to: all, both_ways: true, delay_ms: [100, 1500]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := judgeLayout(t, parseLayout(t, fleet+"  - {at: 1, do: link, "+link+"}\n"))
			if share := result.Report.UnknownLookupShare; share > 0.001 || len(result.Violations) > 0 {
				t.Errorf("the unknown share is %g with violations %v, expected at most 0.001 and none", share, result.Violations)
			}
		})
	}
}
