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

	"github.com/jinhae-cloud/volease/internal/checker"
	"github.com/jinhae-cloud/volease/internal/testenv"
)

const markup = `<img src=x onerror="document.title=1"></svg></title>`

func renderReport(t *testing.T, report *checker.Report) []byte {
	t.Helper()
	var output bytes.Buffer
	if err := Write(&output, report); err != nil {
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
		ViolationExamples:     []checker.Violation{{Check: checker.NoOverlap, At: 30e9, Detail: markup}},
		TakeoverLagMs:         checker.Distribution{Count: 40000, P50: 199, P99: 210, Max: 1500},
		FaultMarks:            []checker.FaultMark{{Label: markup, StartMs: 20000, EndMs: 40000}},
		VolumesWithoutPrimary: checker.Series{StepMs: 10, Counts: counts},
	}), 0o644); err != nil {
		t.Fatal(err)
	}
	page := testenv.RenderPage(t, "file://"+path)
	for selector, expected := range map[string][]string{
		"h1":             {markup},
		"img":            nil,
		".verdict.error": {"A promise was violated"},
		".check":         {"no_overlap 1,200 0 0"},
		".violation":     {"no_overlap 30.000 s " + markup},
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
	page := string(renderReport(t, &checker.Report{}))
	if !strings.Contains(page, "Every expected promise held") || strings.Contains(page, "NaN") || strings.Contains(page, "Inf") {
		t.Errorf("page of an empty report:\n%s", page)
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
