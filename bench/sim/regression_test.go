package sim

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

// Each file is a reduced random schedule that once broke a promise. Its summary names the cause.
func TestRegressionSchedules(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join("testdata", "*.yaml"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d schedules: %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			parsed, err := scenario.Load(path, scenario.Options{})
			for _, violation := range judgeLayout(t, generateLayout(t, parsed, err)).Violations {
				t.Errorf("%s\n%v", parsed.Summary, violation)
			}
		})
	}
}

func TestContentionUnderJitter(t *testing.T) {
	t.Parallel()
	seeds := []uint64{137}
	for seed := range uint64(24) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			parsed, err := scenario.Load(filepath.Join("testdata", "crash-in-contended-acquisition.yaml"), scenario.Options{Seed: &seed})
			for _, violation := range judgeLayout(t, generateLayout(t, parsed, err)).Violations {
				t.Error(violation)
			}
		})
	}
}

func TestMovedVolumesOutliveTheirPod(t *testing.T) {
	t.Parallel()
	parsed, err := scenario.Parse([]byte(`{schema: 1, duration_s: 100, timing: {lease_s: 3, renew_s: 1, failover_timeout_s: 0.45},
topology: {zones: [{name: a, pods: [{count: 2, racks: [1, 1, 1]}]}], vms: 1},
volumes: {count: 12, secondary: {same_pod: 0, other_pod: 1, other_zone: 0}}, lookups: {vm_per_s: 5},
events: [{at: 1, do: move, volumes: all, pod: a/p1}, {at: 80, do: power_off, hosts: a/p0}]}`), scenario.Options{})
	result := judgeLayout(t, generateLayout(t, parsed, err))
	if report := result.Report; result.HasViolation() || report.VolumesNeverRecovered > 0 || report.TakeoverLagMs.Count == 0 {
		t.Errorf("%d takeovers, %d volumes without a primary at the end, and the violations %v", report.TakeoverLagMs.Count, report.VolumesNeverRecovered, result.Violations)
	}
}
