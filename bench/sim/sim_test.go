package sim

import (
	"context"
	"errors"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
)

func generateLayout(tb testing.TB, parsed *scenario.Scenario, err error) *scenario.Fleet {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
	layout, err := scenario.GenerateFleet(parsed)
	if err != nil {
		tb.Fatal(err)
	}
	return layout
}

func parseLayout(t *testing.T, text string) *scenario.Fleet {
	t.Helper()
	parsed, err := scenario.Parse([]byte(text), scenario.Options{})
	return generateLayout(t, parsed, err)
}

func loadLayout(t *testing.T, name string) *scenario.Fleet {
	t.Helper()
	parsed, err := scenario.Load(filepath.Join("..", "..", "scenarios", name+".yaml"), scenario.Options{})
	return generateLayout(t, parsed, err)
}

func recordHistory(tb testing.TB, layout *scenario.Fleet, options Options) *history.History {
	tb.Helper()
	recorders, err := Run(tb.Context(), layout, options)
	if err != nil {
		tb.Fatal(err)
	}
	recorded, err := history.Merge(recorders...)
	if err != nil {
		tb.Fatal(err)
	}
	return recorded
}

func judgeLayout(t *testing.T, layout *scenario.Fleet) *checker.Result {
	t.Helper()
	result, err := checker.Check(recordHistory(t, layout, Options{IsSequential: true}))
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// expectation holds lower bounds that show that a scenario's faults took effect.
type expectation struct {
	takeoverCount, handoverCount int64
	// A run starts with mapVersion 2. Adding or retiring a rack takes at least 4 versions, a loss 1, and retiring a pod 13.
	mapVersion float64
}

func checkScenarioFiles(t *testing.T, expectations map[string]expectation) {
	t.Helper()
	t.Parallel()
	for name, expected := range expectations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := judgeLayout(t, loadLayout(t, name))
			for _, violation := range result.Violations {
				t.Error(violation)
			}
			report := &result.Report
			for _, reason := range report.MissingEvidence {
				t.Error(reason)
			}
			if report.VolumesNeverRecovered != 0 || report.Figures["unfinished_map_changes"] != 0 {
				t.Errorf("%d volumes never recovered, figures %v", report.VolumesNeverRecovered, report.Figures)
			}
			actual := expectation{report.TakeoverLagMs.Count, report.HandoverMs.Count, report.Figures["map_version"]}
			if actual.takeoverCount < expected.takeoverCount || actual.handoverCount < expected.handoverCount || actual.mapVersion < expected.mapVersion {
				t.Errorf("the run had %+v, expected at least %+v", actual, expected)
			}
		})
	}
}

func TestScenarioFiles(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates a minute of each scenario")
	}
	checkScenarioFiles(t, map[string]expectation{
		"one-way-partition":      {takeoverCount: 1000},
		"flapping-partition":     {takeoverCount: 400},
		"pod-isolation":          {takeoverCount: 200, handoverCount: 500},
		"heavy-loss":             {takeoverCount: 1000},
		"slow-links":             {takeoverCount: 1000},
		"narrow-links":           {takeoverCount: 3000},
		"narrow-takeover":        {takeoverCount: 17_000},
		"narrow-drain":           {handoverCount: 8000},
		"pauses":                 {takeoverCount: 500},
		"replay-across-restarts": {takeoverCount: 4000, handoverCount: 3000},
		"clock-faults":           {takeoverCount: 1000},
		"cold-start":             {},
		"hot-volume-churn":       {takeoverCount: 100, handoverCount: 10_000},
		"acceptor-restart":       {takeoverCount: 3500, handoverCount: 4000},
		"stale-replicas":         {takeoverCount: 1000, mapVersion: 10},
		"replace-rack":           {takeoverCount: 500, mapVersion: 11},
		"retire-pod":             {handoverCount: 1000, mapVersion: 19},
		"grow-and-shrink":        {takeoverCount: 300, handoverCount: 3000, mapVersion: 27},
		"zone-outage":            {takeoverCount: 2000, handoverCount: 1000},
		"tiny-pods":              {takeoverCount: 2000},
		"gray-network":           {takeoverCount: 1000},
	})
}

// shardedScenario has three shards.
const shardedScenario = `
schema: 1
duration_s: 3
timing: {lease_s: 1, renew_s: 0.3}
topology: {zones: [{name: a, pods: [{count: 1, racks: [24, 24, 24, 24, 24]}]}], vms: 4, rtt_ms: {rack: 1, pod: 4, zone: 4, region: 4}}
volumes: {count: 300}
clocks: {drift: uniform, ppm: 10000}
lookups: {vm_per_s: 200}
churn: {create_per_s: 20, delete_per_s: 20, handover_per_s: 20}
events:
  - {at: 0.2, do: link, from: all, to: all, loss: 0.01, delay_ms: [0, 5], duplicate: 0.1}
  - {at: 0.5, do: power_off, hosts: a/p0/r0, for: 1.5, wipe_disk: true}
  - {at: 0.5, do: add_rack, pod: a/p0, servers: 2}
`

func TestSeedDeterminesHistoryOnAnyNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	parallel := recordHistory(t, parseLayout(t, shardedScenario), Options{})
	runtime.GOMAXPROCS(1)
	if !reflect.DeepEqual(parallel, recordHistory(t, parseLayout(t, shardedScenario), Options{})) {
		t.Error("the histories on 3 cores and on 1 core differ")
	}
	if reflect.DeepEqual(parallel.Terms, recordHistory(t, parseLayout(t, shardedScenario+"seed: 1\n"), Options{}).Terms) {
		t.Error("another seed gives the same terms")
	}
}

const tinyScenario = `
schema: 1
duration_s: 30
topology: {zones: [{name: a, pods: [{count: 1, racks: [1, 1, 1, 1, 1]}]}], vms: 1, rtt_ms: {rack: 0.1, pod: 0.25}}
volumes: {count: 20}
lookups: {vm_per_s: 10}
`

// The simulator must be able to show a violation. Each of these faults is outside the model.
func TestClockOutsideModelBreaksExclusion(t *testing.T) {
	for name, events := range map[string]string{
		"stopped": "[{at: 1, do: pause, hosts: a/p0/r0, clock: stops, for: 15}]",
		"slow":    "[{at: 1, do: clock_rate, hosts: a/p0/r0, ppm: -200000}, {at: 2, do: partition, sides: [a/p0/r0, rest]}]",
	} {
		violations := judgeLayout(t, parseLayout(t, tinyScenario+"events: "+events)).Report.Violations
		if violations["no_overlap"] == 0 || violations["stops_first"] == 0 {
			t.Errorf("%s clock: violations are %v, expected some of no_overlap and stops_first", name, violations)
		}
	}
}

func TestCPULimitStarvesRenewals(t *testing.T) {
	control := strings.Replace(tinyScenario, "count: 20", "count: 2000", 1) + "timing: {lease_s: 1, renew_s: 0.3}\n"
	if count := judgeLayout(t, parseLayout(t, control)).Report.TakeoverLagMs.Count; count != 0 {
		t.Errorf("%d takeovers without a CPU limit, expected 0", count)
	}
	result := judgeLayout(t, parseLayout(t, control+"events: [{at: 1, do: cpu_limit, hosts: a/p0/r0, cores: 0.0001}]"))
	if report := &result.Report; result.HasViolation() || report.TakeoverLagMs.Count == 0 {
		t.Errorf("%d takeovers from a starved server and violations %v, expected some and none", report.TakeoverLagMs.Count, result.Violations)
	}
}

func TestTraceNamesNodesAndVolumes(t *testing.T) {
	var trace strings.Builder
	recordHistory(t, parseLayout(t, tinyScenario+"events: [{at: 1, do: handover, volumes: all}]"), Options{Trace: &trace})
	for _, expected := range []string{"> acceptor-4 ", "> vm-5 ", " is volume=19\n", ` promise .* volume=19\n`, ` accept .* volume=19\n`} {
		if !regexp.MustCompile(expected).MatchString(trace.String()) {
			t.Errorf("the trace does not contain %q", expected)
		}
	}
}

func TestCancellationEndsRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(ctx, parseLayout(t, tinyScenario), Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("Run returned %v, expected context.Canceled", err)
	}
}
