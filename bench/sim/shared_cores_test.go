package sim

import (
	"fmt"
	"testing"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/scenario"
)

// BenchmarkSharedCores reports simulated figures of takeovers that saturate one machine (journal/decisions/process-harness.md).
func BenchmarkSharedCores(b *testing.B) {
	const common = `schema: 1
seed: %d
duration_s: 16
clocks: {drift: uniform, ppm: 100}
churn: {create_per_s: 5, delete_per_s: 5, handover_per_s: 5}
`
	const rackFailure = common + `topology: {zones: [{name: a, pods: [{count: 1, racks: [40, 40, 40, 40, 40, 40, 40, 40, 40, 40]}]}], vms: 6000, rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}}
volumes: {count: 200000, skew: {sigma: 0.5, max_x_mean: 4}}
lookups: {vm_per_s: 6000, retry: {after_ms: 250, backoff: 2, limit: 6}}
events: [{at: 2, do: partition, sides: [a/p0/r0, rest]}]
`
	const eightCandidates = common + `timing: {lease_s: 10, renew_s: 0.9}
topology: {zones: [{name: a, pods: [{count: 1, racks: [35, 18, 18, 18, 17, 17, 17]}]}], vms: 1200, rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}}
volumes: {count: 45000, candidates: 8, skew: {sigma: 0.5, max_x_mean: 4}}
lookups: {vm_per_s: 900, retry: {after_ms: 250, backoff: 2, limit: 6}}
events: [{at: 2, do: power_off, hosts: a/p0/r0}]
`
	for _, c := range []struct {
		name, format string
		cores        float64
	}{{"rack", rackFailure, 6.5}, {"rack", rackFailure, 8.5}, {"8-candidates", eightCandidates, 3.5}} {
		b.Run(fmt.Sprintf("%s-on-%g", c.name, c.cores), func(b *testing.B) {
			for b.Loop() {
				parsed, err := scenario.Parse(fmt.Appendf(nil, c.format, *benchmarkSeed), scenario.Options{})
				result, err := checker.Check(recordHistory(b, generateLayout(b, parsed, err), Options{SharedCores: c.cores}))
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(result.Report.HealthyLeasesLost), "lost-leases")
				b.ReportMetric(result.Report.TakeoverLagMs.P50, "lag-p50-ms")
				b.ReportMetric(result.Report.TakeoverLagMs.P99, "lag-p99-ms")
				b.ReportMetric(100*result.Report.UnknownLookupShare, "unknown-%")
			}
		})
	}
}
