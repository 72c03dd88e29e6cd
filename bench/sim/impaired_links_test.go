package sim

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/scenario"
)

var benchmarkSeed = flag.Int("benchmark-seed", 1, "the seed of the benchmarks' scenarios")

// podFleet is one pod with 500 volumes per server.
type podFleet struct {
	racks                           string
	serverCount, vmCount, churnRate int
	clocks                          string
}

var (
	fleetOf64  = podFleet{"16, 8, 8, 8, 8, 8, 8", 64, 600, 3, "drift: extremes, ppm: 10000"}
	fleetOf320 = podFleet{"80, 40, 40, 40, 40, 40, 40", 320, 4800, 8, "drift: uniform, ppm: 100"}
)

// linkCase is a scenario in which a burst of work meets narrow, lossy or long links (journal/decisions/narrow-links.md).
type linkCase struct {
	name            string
	fleet           podFleet
	durationSeconds int
	// link holds the keys of a link event at 1 s, and events further events.
	link   string
	events []string
}

func limitLinks(hosts string, kbitPerSecond any, queueMilliseconds int) string {
	return fmt.Sprintf("from: %s, to: all, both_ways: true, kbit_s: %v, queue_ms: %d", hosts, kbitPerSecond, queueMilliseconds)
}

func limitRack(kbitPerSecond, queueMilliseconds int) string {
	return strings.Replace(limitLinks("a/p0/r3", kbitPerSecond, queueMilliseconds), "to: all", "to: rest", 1)
}

func powerOffRack(index int) []string {
	return []string{fmt.Sprintf("at: 5, do: power_off, hosts: a/p0/r%d", index)}
}

func drainHosts(hosts string) []string {
	return []string{"at: 8, do: drain, forced: true, hosts: " + hosts}
}

var linkCases = []linkCase{
	{"all-1M-takeover", fleetOf320, 22, limitLinks("all", 1000, 200), powerOffRack(4)},
	{"all-5M-takeover", fleetOf320, 21, limitLinks("all", 5000, 1000), powerOffRack(0)},
	{"all-1M-steady", fleetOf320, 14, limitLinks("all", 1000, 200), nil},
	{"rack-1M-takeover", fleetOf320, 21, limitRack(1000, 500), powerOffRack(0)},
	{"quarter-takeover", fleetOf320, 21, limitLinks("quarter", "[1000, 4000]", 800), powerOffRack(4)},
	{"drain-to-1M", fleetOf320, 13, limitRack(1000, 500), drainHosts("a/p0/r4")},
	{"drain-from-1M", fleetOf320, 13, limitLinks("tenth", 1000, 200), drainHosts("tenth")},
	{"small-all-1M", fleetOf64, 22, limitLinks("all", 1000, 200), powerOffRack(0)},
	{"small-all-1M-short", fleetOf64, 22, limitLinks("all", 1000, 30), powerOffRack(4)},
	{"small-all-1M-long", fleetOf64, 22, limitLinks("all", 1000, 2000), powerOffRack(0)},
	{"small-drain-all-5M", fleetOf64, 13, limitLinks("all", 5000, 300), drainHosts("a/p0/r4")},
	{"small-lossy-takeover", fleetOf64, 21, "from: all, to: all, loss: 0.1, delay_ms: 45", powerOffRack(0)},
	{"small-lossy-drain", fleetOf64, 13, "from: all, to: all, loss: 0.1, delay_ms: [5, 45]", drainHosts("a/p0/r4")},
	{"small-jitter-takeover", fleetOf64, 22, "from: all, to: all, delay_ms: [150, 240]", powerOffRack(0)},
	{"small-slow-takeover", fleetOf64, 22, "from: all, to: all, loss: 0.1, delay_ms: [200, 240]", powerOffRack(0)},
	{"lossy-takeover", fleetOf320, 21, "from: all, to: all, loss: 0.1, delay_ms: [5, 45]", powerOffRack(4)},
}

func (c *linkCase) formatScenario(seed int) string {
	text := fmt.Sprintf(`schema: 1
seed: %d
duration_s: %d
topology: {zones: [{name: a, pods: [{count: 1, racks: [%s]}]}], vms: %[4]d, rtt_ms: {rack: 0.1, pod: 0.25, zone: 0.6, region: 2}}
volumes: {count: %[5]d, skew: {sigma: 0.5, max_x_mean: 4}}
clocks: {%[6]s}
lookups: {vm_per_s: %[4]d, hot: {keys: 5, share: 0.1}, missing_share: 0.001, retry: {after_ms: 250, backoff: 2, limit: 6}}
churn: {create_per_s: %[7]d, delete_per_s: %[7]d, handover_per_s: %[7]d}
host_sets: {tenth: {share: 0.1}, quarter: {share: 0.25}}
events:
`, seed, c.durationSeconds, c.fleet.racks, c.fleet.vmCount, 500*c.fleet.serverCount, c.fleet.clocks, c.fleet.churnRate)
	if c.link != "" {
		text += "  - {at: 1, do: link, " + c.link + "}\n"
	}
	if len(c.events) > 0 {
		text += "  - {" + strings.Join(c.events, "}\n  - {") + "}\n"
	}
	return text
}

func (c *linkCase) judgeRun(tb testing.TB, seed int) *checker.Report {
	tb.Helper()
	parsed, err := scenario.Parse([]byte(c.formatScenario(seed)), scenario.Options{})
	layout := generateLayout(tb, parsed, err)
	result, err := checker.Check(recordHistory(tb, layout, Options{IsSequential: true}))
	if err != nil {
		tb.Fatal(err)
	}
	return &result.Report
}

// BenchmarkImpairedLinks reports simulated figures, which do not depend on the machine. Some cases exceed
// what their links can carry within P4 or P5.
func BenchmarkImpairedLinks(b *testing.B) {
	for _, c := range linkCases {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				report := c.judgeRun(b, *benchmarkSeed)
				b.ReportMetric(float64(report.HealthyLeasesLost), "lost-leases")
				b.ReportMetric(float64(report.Violations["grant_in_5s"]), "late-grants")
				b.ReportMetric(float64(report.Violations["release_at_once"]), "late-handovers")
				b.ReportMetric(report.TakeoverLagMs.P99, "lag-p99-ms")
				b.ReportMetric(report.HandoverMs.P99, "handover-p99-ms")
				b.ReportMetric(100*report.UnknownLookupShare, "unknown-%")
			}
		})
	}
}
