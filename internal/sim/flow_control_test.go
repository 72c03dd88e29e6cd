package sim

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/checker"
	"github.com/jinhae-cloud/volease/internal/scenario"
)

var flowSeed = flag.Int("flow-seed", 1, "the seed of the scenarios of BenchmarkFlowControl")

// flowFleet is one pod with 500 volumes per server.
type flowFleet struct {
	racks                           string
	serverCount, vmCount, churnRate int
	clocks                          string
}

var (
	fleetOf64  = flowFleet{"16, 8, 8, 8, 8, 8, 8", 64, 600, 3, "drift: extremes, ppm: 10000"}
	fleetOf120 = flowFleet{"40, 16, 16, 16, 16, 16", 120, 600, 3, "drift: extremes, ppm: 10000"}
	fleetOf320 = flowFleet{"80, 40, 40, 40, 40, 40, 40", 320, 4800, 8, "drift: uniform, ppm: 100"}
	fleetOf800 = flowFleet{"80, 80, 80, 80, 80, 80, 80, 80, 80, 80", 800, 2400, 20, "drift: uniform, ppm: 100"}
)

// flowCase is a scenario in which a burst of work meets a bottleneck (journal/narrow-links.md).
type flowCase struct {
	name            string
	fleet           flowFleet
	durationSeconds int
	// link holds the keys of a link event at 1 s, and events further events.
	link                 string
	events               []string
	acceptorDatagramRate int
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

func drainHosts(hosts string) []string { return []string{"at: 8, do: drain, hosts: " + hosts} }

const lookupSurge = "at: 8, do: lookup_surge, volumes: all, x: 10, for: 8"

var flowCases = []flowCase{
	{"rate-14000", fleetOf800, 21, "", powerOffRack(4), 14000},
	{"rate-7000", fleetOf320, 21, "", powerOffRack(4), 7000},
	{"all-1M-takeover", fleetOf320, 22, limitLinks("all", 1000, 200), powerOffRack(4), 0},
	{"all-5M-takeover", fleetOf320, 21, limitLinks("all", 5000, 1000), powerOffRack(0), 0},
	{"all-1M-steady", fleetOf320, 14, limitLinks("all", 1000, 200), nil, 0},
	{"rack-1M-takeover", fleetOf320, 21, limitRack(1000, 500), powerOffRack(0), 0},
	{"quarter-takeover", fleetOf320, 21, limitLinks("quarter", "[1000, 4000]", 800), powerOffRack(4), 0},
	{"tenth-surge", fleetOf320, 18, limitLinks("tenth", 1000, 2000), []string{lookupSurge}, 0},
	{"drain-to-1M", fleetOf320, 13, limitRack(1000, 500), drainHosts("a/p0/r4"), 0},
	{"drain-from-1M", fleetOf320, 13, limitLinks("tenth", 1000, 200), drainHosts("tenth"), 0},
	{"small-rack-takeover", fleetOf120, 22, limitRack(1000, 1000), powerOffRack(0), 0},
	{"small-short-queue", fleetOf64, 22, limitRack(1000, 40), powerOffRack(4), 0},
	{"small-all-1M", fleetOf64, 22, limitLinks("all", 1000, 200), powerOffRack(0), 0},
	{"small-all-1M-short", fleetOf64, 22, limitLinks("all", 1000, 30), powerOffRack(4), 0},
	{"small-all-1M-long", fleetOf64, 22, limitLinks("all", 1000, 2000), powerOffRack(0), 0},
	{"small-drain-to-2M", fleetOf64, 13, limitRack(2000, 200), drainHosts("a/p0/r4"), 0},
	{"small-drain-from-2M", fleetOf64, 13, limitRack(2000, 200), drainHosts("a/p0/r3"), 0},
	{"small-drain-all-5M", fleetOf64, 13, limitLinks("all", 5000, 300), drainHosts("a/p0/r4"), 0},
	{"small-lossy-takeover", fleetOf64, 21, "from: all, to: all, loss: 0.1, delay_ms: 45", powerOffRack(0), 0},
	{"small-lossy-drain", fleetOf64, 13, "from: all, to: all, loss: 0.1, delay_ms: [5, 45]", drainHosts("a/p0/r4"), 0},
	{"small-jitter-takeover", fleetOf64, 22, "from: all, to: all, delay_ms: [150, 240]", powerOffRack(0), 0},
	{"small-slow-takeover", fleetOf64, 22, "from: all, to: all, loss: 0.1, delay_ms: [200, 240]", powerOffRack(0), 0},
	{"lossy-takeover", fleetOf320, 21, "from: all, to: all, loss: 0.1, delay_ms: [5, 45]", powerOffRack(4), 0},
	{"small-wide-takeover", fleetOf64, 18, "", powerOffRack(0), 0},
}

func (c *flowCase) formatScenario(seed int) string {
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

func (c *flowCase) judgeRun(tb testing.TB, seed int) *checker.Report {
	tb.Helper()
	parsed, err := scenario.Parse([]byte(c.formatScenario(seed)), scenario.Options{})
	options := Options{IsSequential: true, AcceptorDatagramRate: c.acceptorDatagramRate}
	result, err := checker.Check(recordHistory(tb, generateLayout(tb, parsed, err), options))
	if err != nil {
		tb.Fatal(err)
	}
	return &result.Report
}

// BenchmarkFlowControl reports simulated figures, which do not depend on the machine. Some cases exceed
// what their links can carry within P4 or P5.
func BenchmarkFlowControl(b *testing.B) {
	for _, c := range flowCases {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				report := c.judgeRun(b, *flowSeed)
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
