package report

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/checker"
	"github.com/jinhae-cloud/volease/internal/history"
)

func TestUnjudgedLookupsAreNoPass(t *testing.T) {
	h := &history.History{Volumes: make([]history.Volume, 2)}
	h.ForecastLookups.UnjudgedVolumes = []history.VolumeIndex{1}
	var output strings.Builder
	printSummary(&output, &checker.Result{}, h)
	if text := output.String(); strings.Contains(text, "PASS") || !strings.Contains(text, "NOT JUDGED: lookup_not_stale for 1 volumes") {
		t.Errorf("the summary is %q, expected NOT JUDGED and no PASS", text)
	}
}
