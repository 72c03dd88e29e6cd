package report

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/bench/checker"
	"github.com/jinhae-cloud/volease/internal/bench/history"
)

func TestSummaryNamesThePage(t *testing.T) {
	var output strings.Builder
	printSummary(&output, &checker.Result{}, &history.History{}, "out/demo")
	if expected := "\nreport: out/demo/report.html\n"; !strings.Contains(output.String(), expected) {
		t.Errorf("the summary is %q, expected it to contain %q", output.String(), expected)
	}
}

func TestUnjudgedLookupsAreNoPass(t *testing.T) {
	h := &history.History{Volumes: make([]history.Volume, 2)}
	h.ForecastLookups.UnjudgedVolumes = []history.VolumeIndex{1}
	var output strings.Builder
	printSummary(&output, &checker.Result{}, h, "out")
	if text := output.String(); strings.Contains(text, "PASS") || !strings.Contains(text, "NOT JUDGED: lookup_not_stale for 1 volumes") {
		t.Errorf("the summary is %q, expected NOT JUDGED and no PASS", text)
	}
}
