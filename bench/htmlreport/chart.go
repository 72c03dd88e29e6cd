package htmlreport

import (
	_ "embed"
	"html/template"
	"io"
	"time"

	"github.com/jinhae-cloud/volease/bench/checker"
)

//go:embed chart.svg.tmpl
var chartTemplateSource string

var chartTemplate = template.Must(template.New("chart").Parse(chartTemplateSource))

// Panel geometry, in pixels. A panel has a title, a plot area and a time axis.
const (
	panelTitleHeight = 50
	panelHeight      = panelTitleHeight + firstLaneY
)

// Panel is one run in a chart.
type Panel struct {
	Title  string
	Series checker.Series
}

type panelPlot struct {
	plot
	Title string
	Y     int
}

// WriteChart writes a standalone SVG image with one plot of the volumes without a primary per panel. The time axes
// cover duration and count from start, which is an offset into each run.
func WriteChart(output io.Writer, panels []Panel, start, duration time.Duration) error {
	data := struct {
		Height int
		Plots  []panelPlot
	}{Height: len(panels) * panelHeight}
	window := timeRange{float64(start.Milliseconds()), float64((start + duration).Milliseconds())}
	for index, panel := range panels {
		result := buildPlot(&checker.Report{VolumesWithoutPrimary: panel.Series}, window)
		result.XTicks = listTimeTicks(timeRange{0, window.getLength()})
		data.Plots = append(data.Plots, panelPlot{result, panel.Title, index*panelHeight + panelTitleHeight})
	}
	return chartTemplate.Execute(output, data)
}
