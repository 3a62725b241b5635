package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// The geometry of a chart, in SVG user units.
const (
	chartWidth, chartHeight = 560, 260
	plotLeft, plotRight     = 58, 545
	plotTop, plotBottom     = 50, 222
	legendCharacterWidth    = 6.5
	legendSwatchWidth       = 34
	markLabelSpacing        = 12
	targetAxisTickCount     = 5
)

// lineColors can be told apart with the common kinds of color blindness.
var lineColors = [...]string{"#0072b2", "#d55e00", "#009e73", "#cc79a7"}

// MaxOverlayCount is the number of reports that one plot can show.
const MaxOverlayCount = len(lineColors)

// line is the values of one report at x = 0, 1, 2 and so on. A nil value is a gap.
type line struct {
	label    string
	color    string
	isDashed bool
	values   []*float64
}

// chart is the data of the SVG template, in plot coordinates.
type chart struct {
	Name, Title, XLabel                     string
	Width, Height, Left, Right, Top, Bottom int
	XTicks, YTicks                          []axisTick
	Marks                                   []chartMark
	// HasUnfinished is set if any path has crosses.
	HasUnfinished bool
	Paths         []chartPath
}

type axisTick struct {
	Position float64
	Label    string
}

// chartMark is a fault. Its label runs along its line, and moves right if an earlier label is there.
type chartMark struct {
	Position, LabelPosition float64
	Label                   string
}

type chartPath struct {
	Label, Color, Data string
	// Crosses marks, above the plot area, the values that stand for unfinished joins.
	Crosses  string
	IsDashed bool
	LegendX  float64
}

// axis maps [0, limit] to [start, end].
type axis struct{ limit, start, end float64 }

func (a axis) getPosition(value float64) float64 {
	return math.Round(10*(a.start+(a.end-a.start)*min(value/a.limit, 1))) / 10
}

func (a axis) listTicks() []axisTick {
	var ticks []axisTick
	step := chooseTickStep(a.limit)
	for index := range int(a.limit/step+1e-9) + 1 {
		value := float64(index) * step
		ticks = append(ticks, axisTick{a.getPosition(value), formatAxisValue(value)})
	}
	return ticks
}

// chooseTickStep returns 1, 2 or 5 times a power of ten.
func chooseTickStep(limit float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(limit/targetAxisTickCount)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power*(targetAxisTickCount+1) >= limit {
			return factor * power
		}
	}
	return 10 * power
}

func formatAxisValue(value float64) string {
	suffix := ""
	switch {
	case value >= 1e6:
		value, suffix = value/1e6, "M"
	case value >= 1e4:
		value, suffix = value/1e3, "k"
	}
	return strconv.FormatFloat(roundSignificant(value), 'f', -1, 64) + suffix
}

// layOutChart scales lines to the plot area.
func layOutChart(name, title, xLabel string, lines []line, marks []FaultMark) chart {
	x, y := axis{1, plotLeft, plotRight}, axis{0, plotBottom, plotTop}
	for _, line := range lines {
		x.limit = max(x.limit, float64(len(line.values)-1))
		for _, value := range line.values {
			if value != nil && *value < UnfinishedMilliseconds {
				y.limit = max(y.limit, *value)
			}
		}
	}
	if y.limit == 0 {
		y.limit = 1
	}
	step := chooseTickStep(y.limit)
	y.limit = step * math.Ceil(y.limit/step)
	result := chart{
		Name: name, Title: title, XLabel: xLabel, XTicks: x.listTicks(), YTicks: y.listTicks(),
		Width: chartWidth, Height: chartHeight, Left: plotLeft, Right: plotRight, Top: plotTop, Bottom: plotBottom,
	}
	legendX := float64(plotLeft)
	for _, line := range lines {
		data, crosses := formatPath(line.values, x, y)
		result.Paths = append(result.Paths, chartPath{line.label, line.color, data, crosses, line.isDashed, legendX})
		result.HasUnfinished = result.HasUnfinished || crosses != ""
		legendX += legendSwatchWidth + legendCharacterWidth*float64(len(line.label))
	}
	var labelPosition float64
	for _, mark := range marks {
		position := x.getPosition(mark.AtSeconds)
		labelPosition = max(position, labelPosition+markLabelSpacing)
		result.Marks = append(result.Marks, chartMark{position, labelPosition, mark.describe(1)})
	}
	return result
}

func formatPath(values []*float64, x, y axis) (data, crosses string) {
	var path, crossPath strings.Builder
	for index, value := range values {
		switch {
		case value == nil:
		case *value >= UnfinishedMilliseconds:
			fmt.Fprintf(&crossPath, "M%g %dm-3-3l6 6m0-6l-6 6", x.getPosition(float64(index)), plotTop-7)
		case index == 0 || values[index-1] == nil || *values[index-1] >= UnfinishedMilliseconds:
			// The empty line makes an isolated value visible as a dot.
			fmt.Fprintf(&path, "M%g %gh0", x.getPosition(float64(index)), y.getPosition(*value))
		default:
			fmt.Fprintf(&path, "L%g %g", x.getPosition(float64(index)), y.getPosition(*value))
		}
	}
	return path.String(), crossPath.String()
}
