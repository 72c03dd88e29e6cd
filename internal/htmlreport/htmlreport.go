// Package htmlreport renders a checker.Report as one self-contained HTML page without scripts.
// All text from the scenario is escaped. The size of a plot does not depend on the run's length.
package htmlreport

import (
	_ "embed"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/checker"
	"github.com/jinhae-cloud/volease/internal/webstyle"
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
	Detail       *plot
	Checks       []checkRow
	Timings      []timingRow
	ResourceRows []resourceRow
}

type checkRow struct {
	Name                                string
	Violations, OutOfModel, NotExpected int64
}

type timingRow struct {
	Name, Definition string
	Count            int64
	Values           []time.Duration // p50, p99, max
}

type resourceRow struct {
	Name   string
	Values []string // acceptors, servers, busiest node
}

// Write writes the page for report to output.
func Write(output io.Writer, report *checker.Report) error {
	run := timeRange{0, max(report.DurationS*1000, 1)}
	data := page{
		Report:         report,
		UnknownLookups: fmt.Sprintf("%.3f%%", 100*report.UnknownLookupShare),
		Overview:       buildPlot(report, run),
		Timings: []timingRow{
			newTimingRow("Takeover lag", "previous holder's deadline to the next grant", report.TakeoverLagMs),
			newTimingRow("Freeze", "fault until a VM's lookup names the new holder", report.FreezeMs),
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
	for _, name := range slices.Sorted(maps.Keys(report.Violations)) {
		data.Checks = append(data.Checks, checkRow{name, report.Violations[name], report.OutOfModel[name], report.Unchecked[name]})
	}
	data.addResourceRow("CPU, cores", report.CPUCores, func(cores float64) string { return fmt.Sprintf("%.3f", cores) })
	data.addResourceRow("Resident memory, MiB", report.RSSBytes, func(bytes float64) string { return formatRounded(bytes / (1 << 20)) })
	data.addResourceRow("Packets per second", report.PacketsPerS, formatRounded)
	data.addResourceRow("Bytes per second", report.BytesPerS, formatRounded)
	return reportTemplate.Execute(output, data)
}

func newTimingRow(name, definition string, distribution checker.Distribution) timingRow {
	row := timingRow{Name: name, Definition: definition, Count: distribution.Count}
	for _, milliseconds := range []float64{distribution.P50, distribution.P99, distribution.Max} {
		row.Values = append(row.Values, time.Duration(milliseconds*float64(time.Millisecond)))
	}
	return row
}

// addResourceRow omits a resource that the run's mode does not measure.
func (p *page) addResourceRow(name string, resource checker.Resource, format func(float64) string) {
	if resource != (checker.Resource{}) {
		values := []string{format(resource.Acceptors), format(resource.Servers), format(resource.BusiestNode)}
		p.ResourceRows = append(p.ResourceRows, resourceRow{name, values})
	}
}

func formatRounded(value float64) string { return webstyle.FormatCount(int(math.Round(value))) }
