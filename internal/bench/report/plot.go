package report

import (
	"bytes"
	_ "embed" // For the templates.
	"fmt"
	"html/template"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed plot.html
var templateText string

var templates = template.Must(template.New("page").Parse(templateText))

// timePlots lists the plots whose x axis is the run's time.
var timePlots = []struct {
	name, title string
	getValues   func(*TimeSeries) []*float64
}{
	{"viewers", "Viewers playing", (*TimeSeries).listPlayingCounts},
	{"joins", "Joins per second", func(s *TimeSeries) []*float64 { return s.JoinCount }},
	{"stalls", "Viewers stalled (mean of each second)", func(s *TimeSeries) []*float64 { return s.StalledViewerCount }},
	{"bitrate", "Played share of the possible bitrate", func(s *TimeSeries) []*float64 { return s.BitrateRatio }},
	{"egress", "Edge egress (Gbit/s)", func(s *TimeSeries) []*float64 { return s.SentGbps }},
	{"load", "Load of the fullest edge / its region's average", func(s *TimeSeries) []*float64 { return s.MaxLoadRatio }},
	{"refusals", "Refusals per second", func(s *TimeSeries) []*float64 { return s.RefusalCount }},
	{"moves", "Moves to another edge per second", func(s *TimeSeries) []*float64 { return s.MoveCount }},
}

// listPlayingCounts subtracts the stalled viewers from the audience of each second.
func (s *TimeSeries) listPlayingCounts() []*float64 {
	counts := slices.Clone(s.ViewerCount)
	for index, stalledCount := range s.StalledViewerCount[:min(len(counts), len(s.StalledViewerCount))] {
		if counts[index] != nil && stalledCount != nil {
			counts[index] = new(max(*counts[index]-*stalledCount, 0))
		}
	}
	return counts
}

// WriteSVGFiles writes each plot of reports, overlaid, to its own file in directory.
func WriteSVGFiles(directory string, reports ...*Report) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, chart := range buildCharts(reports) {
		var image bytes.Buffer
		if err := templates.ExecuteTemplate(&image, "chart", chart); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(directory, chart.Name+".svg"), image.Bytes(), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func buildCharts(reports []*Report) []chart {
	if len(reports) == 0 {
		return nil
	}
	const timeLabel = "seconds"
	faults := reports[0].Faults
	joinLines := slices.Concat(
		listLines(reports, "p99", false, func(r *Report) []*float64 { return r.TimeSeries.JoinP99 }),
		listLines(reports, "p50", true, func(r *Report) []*float64 { return r.TimeSeries.JoinP50 }))
	startLines := slices.Concat(
		listLines(reports, "p99", false, func(r *Report) []*float64 { return r.TimeSeries.StartP99 }),
		listLines(reports, "p50", true, func(r *Report) []*float64 { return r.TimeSeries.StartP50 }))
	var charts []chart
	// An older report file lacks this series.
	if slices.ContainsFunc(startLines, func(drawn line) bool { return len(drawn.values) > 0 }) {
		charts = append(charts, layOutChart("start-time", "Time to the start of playback (ms)", timeLabel, startLines, faults))
	}
	charts = append(charts, layOutChart("join-time", "Time to the first complete segment (ms)", timeLabel, joinLines, faults))
	for _, plot := range timePlots {
		lines := listLines(reports, "", false, func(r *Report) []*float64 { return plot.getValues(&r.TimeSeries) })
		charts = append(charts, layOutChart(plot.name, plot.title, timeLabel, lines, faults))
	}
	for index, window := range reports[0].listWindowNames() {
		if metrics := reports[0].Windows[window]; metrics.JoinCount > 0 && len(metrics.EdgeJoinCounts) > 0 {
			lines := listLines(reports, "", false, func(r *Report) []*float64 { return r.rankEdgeJoinCounts(window) })
			charts = append(charts, layOutChart(fmt.Sprintf("edge-joins-%d", index), "Joins per edge in window "+window, "edges, busiest first", lines, nil))
		}
	}
	return charts
}

// listLines returns one line for each report. A single report needs no name in the legend.
func listLines(reports []*Report, label string, isDashed bool, getValues func(*Report) []*float64) []line {
	var lines []line
	for index, report := range reports {
		fullLabel := label
		if len(reports) > 1 {
			fullLabel = strings.TrimSpace(report.Name + " " + label)
		}
		lines = append(lines, line{fullLabel, lineColors[index%MaxOverlayCount], isDashed, getValues(report)})
	}
	return lines
}

func (r *Report) rankEdgeJoinCounts(windowName string) []*float64 {
	window := r.Windows[windowName]
	if window == nil {
		return nil
	}
	var values []*float64
	for _, count := range slices.Backward(slices.Sorted(maps.Values(window.EdgeJoinCounts))) {
		values = append(values, new(float64(count)))
	}
	return values
}
