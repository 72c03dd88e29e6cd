package sim

import (
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
)

// recoveryLimitMs is how soon after a pause or a partition every volume has a primary.
const recoveryLimitMs = 1000

func TestFailoverScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates up to a minute of each scenario")
	}
	t.Parallel()
	for name, check := range map[string]func(*testing.T, *checker.Report){
		"server":                limitFreeze(600, 2000),
		"rack":                  limitFreeze(1000, 2000),
		"rack-with-generations": limitFreeze(1000, 2000),
		"rack-with-watches":     limitFreeze(1000, 2000),
		"rack-per-pod":          limitFreeze(2000, 10_000),
		"short-faults":          checkNoTermExpired,
		"acceptor-faults":       checkNoTermExpired,
		"races":                 checkRacesOccurred,
		"long-faults":           checkRecoveries,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := judgeLayout(t, loadLayout(t, "failover/"+name))
			for _, violation := range result.Violations {
				t.Error(violation)
			}
			for _, reason := range result.Report.MissingEvidence {
				t.Error(reason)
			}
			check(t, &result.Report)
		})
	}
}

func limitFreeze(maxP99Ms, maxMs float64) func(*testing.T, *checker.Report) {
	const minTakeoverCount = 500
	return func(t *testing.T, report *checker.Report) {
		t.Helper()
		if freeze := report.FreezeMs; freeze.Count < minTakeoverCount || freeze.P99 > maxP99Ms || freeze.Max > maxMs {
			t.Errorf("freeze_ms is %+v, expected a count of at least %d, a p99 of at most %g and a maximum of at most %g", freeze, minTakeoverCount, maxP99Ms, maxMs)
		}
		if report.FreezesUnobserved > 0 {
			t.Errorf("no VM observed %d takeovers", report.FreezesUnobserved)
		}
	}
}

func checkRacesOccurred(t *testing.T, report *checker.Report) {
	t.Helper()
	const minCount = 100
	if report.TakeoverLagMs.Count < minCount || report.SuspensionMs.Count < minCount {
		t.Errorf("the run had %d takeovers and %d resumptions, expected at least %d of each", report.TakeoverLagMs.Count, report.SuspensionMs.Count, minCount)
	}
}

func checkNoTermExpired(t *testing.T, report *checker.Report) {
	t.Helper()
	if count := report.Checked.Terms[history.EndExpired.String()]; count > 0 || report.TakeoverLagMs.Count > 0 {
		t.Errorf("%d terms expired and %d were taken over, expected none", count, report.TakeoverLagMs.Count)
	}
}

// checkRecoveries allows for the volumes that churn is creating or handing over, and for those of briefly paused servers.
func checkRecoveries(t *testing.T, report *checker.Report) {
	t.Helper()
	series := report.VolumesWithoutPrimary
	for _, mark := range report.FaultMarks {
		if mark.Label == "pause pausing" || mark.Kind == string(history.FaultLink) {
			continue
		}
		end := int((mark.EndMs + recoveryLimitMs) / series.StepMs)
		if count := slices.Min(series.Counts[int(mark.EndMs/series.StepMs)+1 : end+1]); count > 0 {
			t.Errorf("%d volumes have no primary %d ms after %q ended at %g ms", count, recoveryLimitMs, mark.Label, mark.EndMs)
		}
	}
}
