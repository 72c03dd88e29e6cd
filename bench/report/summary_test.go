package report

import (
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/bench/checker"
)

func formatSummary(report checker.Report) string {
	var output strings.Builder
	printSummary(&output, &checker.Result{Report: report}, "out/demo")
	return output.String()
}

func TestSummaryNamesThePage(t *testing.T) {
	if text, expected := formatSummary(checker.Report{}), "\nreport: out/demo/report.html\n"; !strings.Contains(text, expected) {
		t.Errorf("the summary is %q, expected it to contain %q", text, expected)
	}
}

func TestMissingEvidenceIsNoPass(t *testing.T) {
	text := formatSummary(checker.Report{MissingEvidence: []string{"no term"}})
	if strings.Contains(text, "PASS") || !strings.Contains(text, "NOT JUDGED: no term") {
		t.Errorf("the summary is %q, expected NOT JUDGED and no PASS", text)
	}
}

func TestVerdictStatesWhatItDoesNotCover(t *testing.T) {
	for expected, report := range map[string]checker.Report{
		"Not exercised: token_order\nPASS: every exercised": {Checked: checker.Coverage{Cases: map[string]int64{"token_order": 0, "no_overlap": 1}}},
		"PASS, except for 10 findings":                      {SlowLinkLateGrants: 1, ExcusedByRival: 2, ExcusedByLostRelease: 3, ExcusedByCatchUp: 4},
		"PASS, except for 3 findings":                       {OutOfModel: map[string]int64{"grant_in_5s": 1}, Unchecked: map[string]int64{"grant_in_5s": 2}},
	} {
		if text := formatSummary(report); !strings.Contains(text, expected) {
			t.Errorf("the summary is %q, expected it to contain %q", text, expected)
		}
	}
}
