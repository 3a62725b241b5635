package overview

import (
	"math"
	"strconv"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// Scope adds up the edges of a deployment or a region, or is one edge. Rates are in bit/s.
type Scope struct {
	qoe.Summary
	MaxViewers                             int
	Egress, RepairEgress, Demand, Capacity int64
	RenditionViewerCounts                  [media.MaxRenditionCount]int
	// EdgeCount includes MissingEdgeCount, the edges without a current report, which the other fields omit.
	EdgeCount, MissingEdgeCount int
}

func newEdgeScope(edge *placement.EdgeStatus) Scope {
	if !steering.HasCurrentReport(edge) {
		if edge.State == EdgeStopped {
			return Scope{EdgeCount: 1}
		}
		return Scope{EdgeCount: 1, MissingEdgeCount: 1}
	}
	return Scope{
		Summary: qoe.SumGroups(edge.Playback), MaxViewers: edge.MaxViewers, RenditionViewerCounts: edge.RenditionViewerCounts, EdgeCount: 1,
		Egress: edge.Egress, RepairEgress: int64(edge.RepairShare * float64(edge.Egress)), Demand: edge.Demand + edge.WithheldDemand, Capacity: edge.Capacity,
	}
}

func (s *Scope) addScope(other *Scope) {
	s.Add(&other.Summary)
	s.MaxViewers += other.MaxViewers
	s.Egress += other.Egress
	s.RepairEgress += other.RepairEgress
	s.Demand += other.Demand
	s.Capacity += other.Capacity
	s.EdgeCount += other.EdgeCount
	s.MissingEdgeCount += other.MissingEdgeCount
	for index, viewerCount := range other.RenditionViewerCounts {
		s.RenditionViewerCounts[index] += viewerCount
	}
}

// IsUnknown reports whether no edge of the scope has a current report.
func (s *Scope) IsUnknown() bool { return s.MissingEdgeCount > 0 && s.MissingEdgeCount == s.EdgeCount }

// IsDemandBound reports whether Demand is a lower bound: edges know neither the demand of refused viewers, nor what the link of a limited stock player could carry.
func (s *Scope) IsDemandBound() bool {
	return float64(s.Demand) > minGrantedShare*float64(s.Capacity) && s.ModelledMilliseconds+s.RefusalCount > 0
}

// GetFullness returns the higher of the edge's sessions and its demand, each as a fraction of its limit.
func (e *Edge) GetFullness() Figure {
	return max(Divide(float64(e.Status.ViewerCount), float64(e.MaxViewers)), Divide(float64(e.Status.Load), float64(e.Capacity)))
}

// Figure is a number, or NaN if it is unknown, which JSON shows as null.
type Figure float32

// NewUnknownFigure returns the value of a Figure without data.
func NewUnknownFigure() Figure { return Figure(math.NaN()) }

// Divide returns an unknown Figure if divisor is 0.
func Divide(dividend, divisor float64) Figure {
	if divisor == 0 {
		return NewUnknownFigure()
	}
	return Figure(dividend / divisor)
}

// IsKnown reports whether f has a value.
func (f Figure) IsKnown() bool { return !math.IsNaN(float64(f)) }

// MarshalJSON implements json.Marshaler.
func (f Figure) MarshalJSON() ([]byte, error) {
	if !f.IsKnown() {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(f), 'g', -1, 32), nil
}

// Figures is what an operator reads from a qoe.Summary. Times are in milliseconds, and events are per second.
type Figures struct {
	Viewers Figure `json:"viewers"`
	Frozen  Figure `json:"frozen"`
	// Waiting estimates the viewers that were refused and have not retried yet. WaitP99 is their wait so far.
	Waiting  Figure `json:"waiting"`
	WaitP99  Figure `json:"wait_p99"`
	Refusals Figure `json:"refusals"`

	Joins    Figure `json:"joins"`
	Moves    Figure `json:"moves"`
	StartP50 Figure `json:"start_p50"`
	StartP99 Figure `json:"start_p99"`

	// StallRatio covers the fraction StallCoverage of the watch time.
	StallRatio    Figure `json:"stall_ratio"`
	StallCoverage Figure `json:"stall_coverage"`
	Skips         Figure `json:"skips"`
	Jumps         Figure `json:"jumps"`
	// Bitrate, in bit/s, and Lag are means over the watch time.
	Bitrate Figure `json:"bitrate"`
	Lag     Figure `json:"lag"`

	// IsStartBound says that the start times are lower bounds: they include stock players, or omit viewers that were refused.
	IsStartBound bool `json:"start_is_bound,omitempty"`
	// IsStallEstimate says that StallRatio includes stock players, whose model can err in both directions.
	IsStallEstimate bool `json:"stall_is_bound,omitempty"`
	// IsAudienceEstimate says that Viewers and Frozen include stock players, which leave without notice.
	IsAudienceEstimate bool `json:"audience_is_estimate,omitempty"`
}

// ComputeFigures returns the figures of summary. isUnknown says that summary lacks the reports of all its edges.
func ComputeFigures(summary *qoe.Summary, isUnknown bool) Figures {
	unit, seconds := 1.0, qoe.Window.Seconds()
	if isUnknown {
		unit, seconds = 0, 0
	}
	viewerCount, frozenCount := summary.EstimateAudience()
	// A detached viewer reports its stall again if it finds an edge.
	unreported := max(summary.DetachedMilliseconds-summary.StallMilliseconds, 0)
	figures := Figures{
		Viewers: Divide(float64(viewerCount), unit), Frozen: Divide(float64(frozenCount), unit),
		Waiting: Divide(summary.EstimateWaitingCount(), unit), WaitP99: estimateQuantile(&summary.WaitTimes, 0.99),
		Refusals: Divide(float64(summary.RefusalCount), seconds), Joins: Divide(float64(summary.StartTimes.GetCount()), seconds),
		Moves:    Divide(float64(summary.FailoverCount+summary.LeaveCount+summary.RebalanceCount), seconds),
		StartP50: estimateQuantile(&summary.StartTimes, 0.5), StartP99: estimateQuantile(&summary.StartTimes, 0.99),
		StallRatio: min(Divide(float64(summary.StallMilliseconds+unreported), float64(summary.WatchMilliseconds+unreported)), 1),
		Skips:      Divide(float64(summary.SkippedSegmentCount), seconds), Jumps: Divide(float64(summary.JumpCount), seconds),
		Bitrate: Divide(1e6*float64(summary.PlayedKilobits), float64(max(summary.WatchMilliseconds-summary.StallMilliseconds, 0))),
		Lag:     Divide(float64(summary.LagIntegral), float64(summary.LiveMilliseconds)),

		IsStartBound: summary.ModelledStartCount > 0 || summary.RetryMilliseconds > 0, IsStallEstimate: summary.ModelledMilliseconds > 0,
		IsAudienceEstimate: viewerCount > 0 && summary.ModelledMilliseconds > 0,
	}
	// No server sees a stock player's short stalls, so a low ratio omits those players.
	if figures.StallCoverage = 1; figures.IsStallEstimate && figures.StallRatio < stallRatioThreshold {
		reported := float64(summary.WatchMilliseconds - summary.ModelledMilliseconds)
		figures.StallRatio = min(Divide(float64(summary.StallMilliseconds-summary.ModelledStallMilliseconds), reported), 1)
		figures.StallCoverage, figures.IsStallEstimate = Divide(reported, float64(summary.WatchMilliseconds)), false
	}
	if frozenCount > 0 {
		figures.Frozen = Figure(frozenCount)
	}
	if summary.RefusalCount > 0 { // Steering counts refusals without the edges.
		figures.Waiting, figures.Refusals = Figure(summary.EstimateWaitingCount()), Divide(float64(summary.RefusalCount), qoe.Window.Seconds())
	}
	return figures
}

func estimateQuantile(histogram *qoe.Histogram, quantile float64) Figure {
	if estimate, isKnown := histogram.EstimateQuantile(quantile); isKnown {
		return Figure(1000 * estimate.Seconds())
	}
	return NewUnknownFigure()
}
