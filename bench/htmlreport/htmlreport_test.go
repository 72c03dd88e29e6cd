package htmlreport

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const markup = `<img src=x onerror="document.title=1"></svg></title>`

func renderReport(t *testing.T, report *checker.Report, h *history.History) []byte {
	t.Helper()
	var output bytes.Buffer
	if err := Write(&output, report, h); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func TestViolationReportInBrowser(t *testing.T) {
	counts := make([]int64, 6000)
	for index := 3000; index < 3020; index++ {
		counts[index] = 40000
	}
	path := filepath.Join(t.TempDir(), "report.html")
	if err := os.WriteFile(path, renderReport(t, &checker.Report{
		Scenario: markup, Mode: "sim", DurationS: 60,
		Violations:            map[string]int64{"no_overlap": 1200},
		HealthyLeasesLost:     3,
		ViolationExamples:     []checker.Violation{{Check: checker.NoOverlap, At: 30e9, Detail: markup}},
		TakeoverLagMs:         checker.Distribution{Count: 40000, P50: 199, P99: 210, Max: 1500},
		FaultMarks:            []checker.FaultMark{{Label: markup, StartMs: 20000, EndMs: 40000}},
		VolumesWithoutPrimary: checker.Series{StepMs: 10, Counts: counts},
	}, &history.History{}), 0o644); err != nil {
		t.Fatal(err)
	}
	page := testenv.RenderPage(t, "file://"+path)
	for selector, expected := range map[string][]string{
		"h1":             {markup},
		"img":            nil,
		".verdict.error": {"A promise was violated: healthy_leases_lost (3) no_overlap (1,200)"},
		".result":        {"Violations: 3", "Violations: 1,200"},
		".violation":     {"no_overlap at 30.000 s " + markup},
		".fault-label":   {markup, markup},
		"h3":             {"The peak, enlarged"},
	} {
		if difference := cmp.Diff(expected, page.FindTexts(selector)); difference != "" {
			t.Errorf("%s (-expected +actual):\n%s", selector, difference)
		}
	}
	if row := page.FindTexts(".timing")[0]; !strings.HasSuffix(row, "40,000 199 ms 210 ms 1.50 s") {
		t.Errorf("takeover row = %q", row)
	}
	// The enlarged peak covers two thirds of its plot.
	if count := page.CountPixels(0x2563c9); count < plotWidth*plotHeight/2 {
		t.Errorf("%d pixels have the series color, expected at least %d", count, plotWidth*plotHeight/2)
	}
}

func TestEmptyReportHasNoInvalidNumber(t *testing.T) {
	page := string(renderReport(t, &checker.Report{}, &history.History{}))
	if !strings.Contains(page, "Every exercised promise held") || strings.Contains(page, "NaN") || strings.Contains(page, "Inf") {
		t.Errorf("page of an empty report:\n%s", page)
	}
}

func TestReportedFindingsChangeTheVerdict(t *testing.T) {
	violations := map[string]int64{"no_overlap": 0}
	findings := map[string]int64{"no_overlap": 7}
	examples := []checker.Violation{{Detail: "volume 12"}}
	for expected, report := range map[string]checker.Report{
		"Outside the fault model: 7":    {Violations: violations, OutOfModel: findings},
		"volume 12":                     {Violations: violations, OutOfModel: findings, OutOfModelExamples: examples},
		"Outside the fault model: 2":    {OutOfModel: map[string]int64{"healthy_leases_lost": 2}},
		"Where not expected to hold: 7": {Violations: violations, Unchecked: findings},
		"links were slow":               {SlowLinkLateGrants: 1},
		"release did not reach":         {ExcusedByLostRelease: 1},
		"confirm its map":               {ExcusedByCatchUp: 1},
		"a third candidate":             {ExcusedByRival: 1},
		"at the end of the run":         {VolumesNeverRecovered: 1},
		"Pairs of terms":                {Machines: &checker.MachineReport{PairsUnsettled: 1}},
	} {
		page := string(renderReport(t, &report, &history.History{}))
		if !strings.Contains(page, expected) || !strings.Contains(page, `"verdict warning"`) {
			t.Errorf("the page lacks %q or a warning verdict", expected)
		}
	}
}

func TestMissingEvidencePreventsAVerdict(t *testing.T) {
	page := string(renderReport(t, &checker.Report{MissingEvidence: []string{"no term"}}, &history.History{}))
	if !strings.Contains(page, "Not judged: no term") || strings.Contains(page, "promise held") {
		t.Errorf("the page has a verdict:\n%s", page)
	}
}

func TestEmptyRunExercisesNoCheck(t *testing.T) {
	var h history.History
	result, err := checker.Check(&h)
	if err != nil {
		t.Fatal(err)
	}
	rows := listChecks(&result.Report)
	for _, row := range rows {
		if row.Meaning == "" {
			t.Errorf("check %s has no description", row.Name)
		}
	}
	if count := bytes.Count(renderReport(t, &result.Report, &h), []byte("Not exercised")); count != len(rows) {
		t.Errorf("%d checks are marked as not exercised, expected %d", count, len(rows))
	}
}

func TestEventsMergeOnlyWithEqualImpairments(t *testing.T) {
	var marks []checker.FaultMark
	var faults []history.Fault
	for index, loss := range []float64{0.05, 0.3, 0.05} {
		startMs := float64(index) * 2000
		marks = append(marks, checker.FaultMark{Kind: "link", Label: "link rack", StartMs: startMs, EndMs: startMs + 1000})
		faults = append(faults, history.Fault{Label: "link rack", Start: history.Time(startMs * 1e6), Impairment: history.Impairment{Loss: loss}})
	}
	var actual []string
	for _, row := range listEvents(marks, faults) {
		actual = append(actual, fmt.Sprintf("%s, %s, %g-%g s, %d", row.Title, row.Extent, row.StartS, row.EndS, row.MarkCount))
	}
	expected := []string{"Impaired links: rack, loss: up to 5%, 0-5 s, 2", "Impaired links: rack, loss: up to 30%, 2-3 s, 1"}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("events (-expected +actual):\n%s", difference)
	}
}

func TestSingleSamplePeakIsPlottedAtItsTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		counts := make([]int64, rapid.IntRange(2, 50000).Draw(t, "sample count"))
		index := rapid.IntRange(0, len(counts)-1).Draw(t, "index")
		counts[index] = 7
		columns := computeColumns(checker.Series{StepMs: 10, Counts: counts}, timeRange{0, float64(len(counts)-1) * 10})
		expected := float64(index) / float64(len(counts)-1) * plotWidth
		if x := slices.Index(columns, 7); x < 0 || math.Abs(float64(x)-expected) > 1 {
			t.Fatalf("peak is in column %d, expected %.1f", x, expected)
		}
	})
}

func TestFaultLanesAreBounded(t *testing.T) {
	report := &checker.Report{}
	for index := range 100 {
		report.FaultMarks = append(report.FaultMarks, checker.FaultMark{Label: fmt.Sprint(index), StartMs: 500, EndMs: 750})
	}
	lanes := buildPlot(report, timeRange{0, 1000}).Lanes
	if len(lanes) != maxLaneCount || len(lanes[maxLaneCount-1].Marks) != 100-(maxLaneCount-1) {
		t.Errorf("lanes = %v, expected %d with all remaining marks in the last", lanes, maxLaneCount)
	}
	if first := lanes[0].Marks[0]; first.X != plotWidth/2 || first.Width != plotWidth/4 {
		t.Errorf("first mark = %+v, expected the third quarter of the plot", first)
	}
}
