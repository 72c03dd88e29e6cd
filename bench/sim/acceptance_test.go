//go:build long

package sim

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/checker"
)

// The limits for ten times the load that a bottleneck can carry.
const (
	minOverloadThroughputShare = 0.8
	maxRecoveryTime            = 5 * time.Second
	// maxVacantShare of the volumes may still be between holders after maxRecoveryTime.
	maxVacantShare = 0.01
)

func TestAcceptanceScenarios(t *testing.T) {
	overloadChecks := map[string]func(*testing.T, *checker.Report){
		"overload-lookups":   checkLookupOverload,
		"overload-handovers": checkHandoverOverload,
	}
	paths, err := filepath.Glob(filepath.Join("..", "..", "scenarios", "acceptance", "*.yaml"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenario files with error %v, expected some", len(paths), err)
	}
	t.Parallel()
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".yaml")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := judgeLayout(t, loadLayout(t, filepath.Join("acceptance", name)))
			for _, violation := range result.Violations {
				t.Error(violation)
			}
			report := &result.Report
			if report.HealthyLeasesLost != 0 || report.VolumesNeverRecovered != 0 {
				t.Errorf("%d leases were lost and %d volumes never recovered, expected none", report.HealthyLeasesLost, report.VolumesNeverRecovered)
			}
			if check := overloadChecks[name]; check != nil {
				check(t, report)
			}
		})
	}
}

func checkLookupOverload(t *testing.T, report *checker.Report) {
	t.Helper()
	surgeRate := report.Figures["surge_vm_answers_per_s"]
	peakRate := report.Figures["peak_vm_answers_per_s"]
	if surgeRate <= minOverloadThroughputShare*peakRate {
		t.Errorf("the surge got %.0f answers a second, expected more than %g of the peak of %.0f", surgeRate, minOverloadThroughputShare, peakRate)
	}
	if seconds := report.Figures["surge_recovery_s"]; seconds > maxRecoveryTime.Seconds() {
		t.Errorf("lookups recovered after %g s, expected at most %s", seconds, maxRecoveryTime)
	}
}

func checkHandoverOverload(t *testing.T, report *checker.Report) {
	t.Helper()
	series := report.VolumesWithoutPrimary
	recoveredMs := report.FaultMarks[0].EndMs + float64(maxRecoveryTime.Milliseconds())
	vacantCount := slices.Max(series.Counts[int(recoveredMs/series.StepMs):])
	if limit := maxVacantShare * float64(report.VolumeCount); float64(vacantCount) > limit {
		t.Errorf("%d volumes have no primary %s after the load, expected at most %g", vacantCount, maxRecoveryTime, limit)
	}
}
