package htmlreport

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jinhae-cloud/volease/bench/checker"
)

// Geometry, from the top left corner of the plot area. Heights are pixels. The width is a number of
// columns, which stretch to the page's width while the text keeps its size.
const (
	plotWidth  = 1000
	plotHeight = 220
	// firstLaneY leaves room for the time axis.
	firstLaneY = plotHeight + 44
	laneHeight = 28
)

const (
	// maxLaneCount limits the rows of fault marks. Further labels share the last row.
	maxLaneCount = 12
	// maxGuideCount is the most fault starts that are also drawn as lines across the plot.
	maxGuideCount = 24
)

// timeRange is a part of the run, in milliseconds from time 0.
type timeRange struct{ startMs, endMs float64 }

func (r timeRange) getLength() float64 { return r.endMs - r.startMs }

// computeX returns the horizontal position of timeMs, clamped to the plot area.
func (r timeRange) computeX(timeMs float64) int {
	return int(math.Round(plotWidth * min(max((timeMs-r.startMs)/r.getLength(), 0), 1)))
}

// plot is the number of volumes without a primary over one time range, with the faults below.
type plot struct {
	AreaWidth, AreaHeight int
	// TotalHeight includes the time axis and the lanes.
	TotalHeight    int
	Path           string
	XTicks, YTicks []tick
	Lanes          []lane
	Guides         []int
}

// FormatX returns the SVG length of x columns.
func (plot) FormatX(x int) string { return fmt.Sprintf("%.1f%%", 100*float64(x)/plotWidth) }

type tick struct {
	Position int
	Label    string
}

// lane holds the marks of one fault label.
type lane struct {
	Y     int
	Label string
	// LabelX is the label's start, or its end if IsRightAligned.
	LabelX         int
	IsRightAligned bool
	Marks          []mark
}

type mark struct {
	X, Width int
	Title    string
}

func buildPlot(report *checker.Report, window timeRange) plot {
	result := plot{AreaWidth: plotWidth, AreaHeight: plotHeight}
	columns := computeColumns(report.VolumesWithoutPrimary, window)
	peak := max(1, float64(slices.Max(columns)))
	countStep := max(1, chooseTickStep(peak, 5))
	top := math.Ceil(peak/countStep) * countStep
	computeY := func(count float64) int { return plotHeight - int(math.Ceil(count/top*plotHeight)) }
	for count := 0.0; count <= top; count += countStep {
		result.YTicks = append(result.YTicks, tick{computeY(count), formatRounded(count)})
	}
	result.XTicks = listTimeTicks(window)

	var path strings.Builder
	fmt.Fprintf(&path, "M0 %d", plotHeight)
	previousCount := int64(0)
	for x, count := range columns {
		if count != previousCount {
			fmt.Fprintf(&path, "H%dV%d", x, computeY(float64(count)))
			previousCount = count
		}
	}
	fmt.Fprintf(&path, "H%dV%d", plotWidth, plotHeight)
	result.Path = path.String()

	result.addFaults(report.FaultMarks, window)
	result.TotalHeight = firstLaneY + len(result.Lanes)*laneHeight - laneHeight/2
	return result
}

func listTimeTicks(window timeRange) (ticks []tick) {
	timeStep := chooseTickStep(window.getLength(), 10)
	for index := math.Ceil(window.startMs / timeStep); index*timeStep <= window.endMs; index++ {
		label := strconv.FormatFloat(index*timeStep/1000, 'f', -1, 32) + " s"
		ticks = append(ticks, tick{window.computeX(index * timeStep), label})
	}
	return ticks
}

// computeColumns returns the largest count in each unit of width, so no peak is lost.
func computeColumns(series checker.Series, window timeRange) []int64 {
	columns := make([]int64, plotWidth)
	for index, count := range series.Counts {
		startMs := float64(index) * series.StepMs
		if startMs+series.StepMs <= window.startMs || startMs > window.endMs {
			continue
		}
		first := min(window.computeX(startMs), plotWidth-1)
		for x := first; x < max(first+1, window.computeX(startMs+series.StepMs)); x++ {
			columns[x] = max(columns[x], count)
		}
	}
	return columns
}

// chooseTickStep returns the smallest of 1, 2 or 5 times a power of ten that divides length
// into at most maxCount steps.
func chooseTickStep(length, maxCount float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(length/maxCount)))
	for _, factor := range []float64{1, 2, 5} {
		if length/(factor*power) <= maxCount {
			return factor * power
		}
	}
	return 10 * power
}

func (p *plot) addFaults(faults []checker.FaultMark, window timeRange) {
	for _, fault := range faults {
		if fault.EndMs < window.startMs || fault.StartMs > window.endMs {
			continue
		}
		x := window.computeX(fault.StartMs)
		title := fmt.Sprintf("%s: %.2f s to %.2f s", formatTitle(fault), fault.StartMs/1000, fault.EndMs/1000)
		row := p.findLane(formatTitle(fault), x, window.computeX(fault.EndMs))
		row.Marks = append(row.Marks, mark{x, max(6, window.computeX(fault.EndMs)-x), title})
		if fault.StartMs >= window.startMs {
			p.Guides = append(p.Guides, x)
		}
	}
	if len(p.Guides) > maxGuideCount {
		p.Guides = nil
	}
}

// findLane returns the lane of label, and adds it if it is new, with its label over the mark from x to endX.
func (p *plot) findLane(label string, x, endX int) *lane {
	if index := slices.IndexFunc(p.Lanes, func(row lane) bool { return row.Label == label }); index >= 0 {
		return &p.Lanes[index]
	}
	if len(p.Lanes) == maxLaneCount {
		p.Lanes[maxLaneCount-1].Label = "other faults"
		return &p.Lanes[maxLaneCount-1]
	}
	row := lane{Y: firstLaneY + len(p.Lanes)*laneHeight, Label: label, LabelX: x}
	if x > plotWidth/2 {
		row.LabelX = endX
		row.IsRightAligned = true
	}
	p.Lanes = append(p.Lanes, row)
	return &p.Lanes[len(p.Lanes)-1]
}

// findPeakRange returns the range around the highest count, and whether it is too narrow to
// read in a plot of the whole run.
func findPeakRange(series checker.Series, run timeRange) (peak timeRange, isNarrow bool) {
	counts := series.Counts
	if len(counts) == 0 || slices.Max(counts) == 0 {
		return timeRange{}, false
	}
	first := slices.Index(counts, slices.Max(counts))
	last, threshold := first, counts[first]/100
	// Leases of one failed rack expire over one renewal interval, with gaps between the servers.
	const maxGapMs = 1000
	maxGap := int(maxGapMs / series.StepMs)
	for index := first; index >= 0 && first-index <= maxGap; index-- {
		if counts[index] > threshold {
			first = index
		}
	}
	for index := last; index < len(counts) && index-last <= maxGap; index++ {
		if counts[index] > threshold {
			last = index
		}
	}
	margin := max(float64(last-first)/5, 5) * series.StepMs
	peak = timeRange{max(run.startMs, float64(first)*series.StepMs-margin), min(run.endMs, float64(last+1)*series.StepMs+margin)}
	return peak, peak.getLength() < run.getLength()/4
}
