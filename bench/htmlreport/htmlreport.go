// Package htmlreport renders a checker.Report as one self-contained HTML page without scripts.
// All text from the scenario is escaped. The size of a plot does not depend on the run's length.
package htmlreport

import (
	_ "embed"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/bench/checker"
	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/internal/observability/webstyle"
)

//go:embed report.html
var templateSource string

var reportTemplate = webstyle.MustParse(templateSource)

// page is the template's data.
type page struct {
	*checker.Report
	PeakCount      int64
	UnknownLookups string
	Overview       plot
	// Detail enlarges the peak. It is nil if the overview already shows the peak well.
	Detail        *plot
	Events        []*eventRow
	Checks        []checkRow
	OtherFindings []checker.Caveat
	// HasReportedFindings is set if the run has findings that do not fail it.
	HasReportedFindings bool
	Timings             []timingRow
	ResourceRows        []resourceRow
}

// cell has the Label that replaces its column header on a narrow screen.
type cell struct{ Label, Text string }

type timingRow struct {
	Name, Definition string
	Cells            []cell
}

type resourceRow struct {
	Name  string
	Cells []cell
}

// Write writes the page for report, which is the result of checking h, to output.
func Write(output io.Writer, report *checker.Report, h *history.History) error {
	run := timeRange{0, max(report.DurationS*1000, 1)}
	data := page{
		Report:         report,
		UnknownLookups: fmt.Sprintf("%.3f%%", 100*report.UnknownLookupShare),
		Overview:       buildPlot(report, run),
		Events:         listEvents(report.FaultMarks, h.Faults),
		Checks:         listChecks(report),
		OtherFindings:  report.ListCaveats(),
		Timings: []timingRow{
			newTimingRow("Takeover lag", "previous holder's last valid instant to the next grant", report.TakeoverLagMs),
			newTimingRow("Freeze", "fault until a VM's lookup names the new holder", report.FreezeMs),
			newTimingRow("Suspension", "a term's last valid instant until it resumes", report.SuspensionMs),
			newTimingRow("Handover", "release call to the next grant", report.HandoverMs),
			newTimingRow("Lookup", "call to return", report.LookupMs),
		},
	}
	for _, count := range report.VolumesWithoutPrimary.Counts {
		data.PeakCount = max(data.PeakCount, count)
	}
	if peak, isNarrow := findPeakRange(report.VolumesWithoutPrimary, run); isNarrow {
		data.Detail = new(buildPlot(report, peak))
	}
	data.HasReportedFindings = len(data.OtherFindings) > 0 || slices.ContainsFunc(data.Checks, checkRow.HasReportedFindings)
	data.addResourceRow("CPU, cores", report.CPUCores, func(cores float64) string { return fmt.Sprintf("%.3f", cores) })
	data.addResourceRow("Resident memory, MiB", report.RSSBytes, func(bytes float64) string { return formatRounded(bytes / (1 << 20)) })
	data.addResourceRow("Packets per second", report.PacketsPerS, formatRounded)
	data.addResourceRow("Bytes per second", report.BytesPerS, formatRounded)
	return reportTemplate.Execute(output, data)
}

func newTimingRow(name, definition string, distribution checker.Distribution) timingRow {
	format := func(milliseconds float64) string {
		if distribution.Count == 0 {
			return "–"
		}
		return webstyle.FormatDuration(time.Duration(milliseconds * float64(time.Millisecond)))
	}
	return timingRow{name, definition, []cell{
		{"Count", webstyle.FormatCount(int(distribution.Count))},
		{"p50", format(distribution.P50)},
		{"p99", format(distribution.P99)},
		{"Max", format(distribution.Max)},
	}}
}

// addResourceRow omits a resource that the run's mode does not measure.
func (p *page) addResourceRow(name string, resource checker.Resource, format func(float64) string) {
	if resource != (checker.Resource{}) {
		cells := []cell{{"Acceptors", format(resource.Acceptors)}, {"Servers", format(resource.Servers)}, {"Busiest node", format(resource.BusiestNode)}}
		p.ResourceRows = append(p.ResourceRows, resourceRow{name, cells})
	}
}

func formatRounded(value float64) string { return webstyle.FormatCount(int(math.Round(value))) }
