package linkmeter

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// recordedReport is a report, and the runs that were sent since the previous one.
type recordedReport struct {
	runs     []sentRun
	arrivals wire.Arrivals
}

// recordReports returns the reports on symbolCount symbols in bursts of 55.
func recordReports(symbolCount int, spacing, jitter time.Duration) (reports []recordedReport) {
	random := rand.New(rand.NewPCG(1, 0))
	var p path
	var inFlight []wire.Arrival
	for now := time.Duration(0); p.sentCount < symbolCount; {
		for _, position := range p.sendBurst(now, 55) {
			now += spacing
			inFlight = append(inFlight, wire.Arrival{Time: now + time.Duration(random.Int64N(int64(jitter)+1)), Position: wire.SymbolPosition(position)})
		}
		slices.SortFunc(inFlight, func(a, b wire.Arrival) int { return cmp.Compare(a.Time, b.Time) })
		for ; len(inFlight) > 0 && inFlight[0].Time <= now; inFlight = inFlight[1:] {
			if dueTime, isPending := p.GetReportTime(); p.IsFull() || isPending && dueTime <= inFlight[0].Time {
				arrivals := p.TakeArrivals(inFlight[0].Time)
				arrivals.Log = slices.Clone(arrivals.Log)
				reports, p.history.runs = append(reports, recordedReport{p.history.runs, arrivals}), nil
			}
			p.receiveSymbols(inFlight[0].Time, 0, 7, int(inFlight[0].Position))
		}
	}
	return reports
}

// BenchmarkMeasure has too many symbols for a branch predictor to learn their order.
func BenchmarkMeasure(b *testing.B) {
	const symbolCount = 200_000
	for _, link := range [][2]int{{60, 0}, {60, 1000}, {330, 3000}, {830, 10_000}} {
		spacing, jitter := time.Duration(link[0])*time.Microsecond, time.Duration(link[1])*time.Microsecond
		b.Run(fmt.Sprintf("spacing=%v/jitter=%v", spacing, jitter), func(b *testing.B) {
			reports := recordReports(symbolCount, spacing, jitter)
			for b.Loop() {
				var meter Meter
				for index := range reports {
					for _, run := range reports[index].runs {
						meter.AddRun(run.Run)
					}
					meter.Measure(&reports[index].arrivals)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*symbolCount), "ns/symbol")
		})
	}
}
