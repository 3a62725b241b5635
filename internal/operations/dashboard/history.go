package dashboard

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/operations/overview"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// The deployment and each region keep 10 minutes of samples, and each of thousands of edges 2 minutes.
	maxHistoryLength     = 600
	maxEdgeHistoryLength = 120
)

// sample holds the figures of a deployment, a region or an edge at one time. Rates are in bit/s.
type sample struct {
	UnixMilliseconds int64 `json:"time"`
	overview.Figures
	// IsIncomplete says that the figures omit at least one edge.
	IsIncomplete bool `json:"incomplete,omitempty"`
	// IsDemandBound says that Demand is a lower bound.
	IsDemandBound bool `json:"demand_is_bound,omitempty"`

	MaxViewers overview.Figure `json:"max_viewers"`
	Egress     overview.Figure `json:"egress"`
	Demand     overview.Figure `json:"demand"`
	Capacity   overview.Figure `json:"capacity"`
	// RepairShare is the fraction of Egress that is repair data or retransmission.
	RepairShare           overview.Figure                `json:"repair_share"`
	RenditionViewerCounts [media.MaxRenditionCount]int32 `json:"renditions"`
}

func newSample(now time.Time, scope *overview.Scope) sample {
	toFigure := func(value int64) overview.Figure {
		if scope.IsUnknown() {
			return overview.NewUnknownFigure()
		}
		return overview.Figure(value)
	}
	created := sample{
		UnixMilliseconds: now.UnixMilli(), Figures: overview.ComputeFigures(&scope.Summary, scope.IsUnknown()), IsIncomplete: scope.MissingEdgeCount > 0,
		MaxViewers: toFigure(int64(scope.MaxViewers)), Egress: toFigure(scope.Egress), Demand: toFigure(scope.Demand), Capacity: toFigure(scope.Capacity),
		RepairShare: overview.Divide(float64(scope.RepairEgress), float64(scope.Egress)), IsDemandBound: scope.IsDemandBound(),
	}
	for index, viewerCount := range scope.RenditionViewerCounts {
		created.RenditionViewerCounts[index] = int32(viewerCount)
	}
	return created
}

// scopeKey is empty for the deployment, and has no edge for a region.
type scopeKey struct{ region, edge string }

// monitor turns successive overviews into what the pages show. It does no I/O.
type monitor struct {
	latest     *overview.Overview
	latestTime time.Time
	verdict    overview.Verdict
	// histories holds only the scopes of latest.
	histories map[scopeKey][]sample
	periods   []period
	events    eventLog
	shields   shieldRates
}

// period is the deployment's totals at one poll, for players that report and for stock players.
type period struct {
	apps, stock  qoe.Totals
	refusalCount int64
	// weight is the fraction of qoe.Window since the previous poll.
	weight float64
}

func newPeriod(latest *overview.Overview, elapsed time.Duration) period {
	created := period{refusalCount: latest.CountWaits(), weight: elapsed.Seconds() / qoe.Window.Seconds()}
	for index := range latest.Groups {
		if group := &latest.Groups[index]; group.Player == wire.PlayerHLS.String() {
			created.stock.Add(&group.Totals)
		} else {
			created.apps.Add(&group.Totals)
		}
	}
	return created
}

// addOverview adds a poll. configError says why the configuration file could not be read again.
func (m *monitor) addOverview(now time.Time, latest *overview.Overview, configError error) {
	elapsed := min(now.Sub(m.latestTime), qoe.Window)
	if m.latest == nil {
		elapsed = pollInterval
	}
	m.latest, m.latestTime, m.verdict = latest, now, latest.Assess()
	if configError != nil {
		m.verdict.AddAlarm(overview.Alarm{Name: "configuration", Severity: overview.SeverityWarning}, "The dashboard keeps its previous list of nodes: %v", configError)
	}
	m.events.addOverview(now, latest, &m.verdict)
	m.shields.addNodes(latest.Nodes, now)
	m.periods = appendBounded(m.periods, newPeriod(latest, elapsed), maxHistoryLength)

	previous := m.histories
	m.histories = make(map[scopeKey][]sample, len(previous))
	addSample := func(key scopeKey, scope *overview.Scope, maxLength int) {
		m.histories[key] = appendBounded(previous[key], newSample(now, scope), maxLength)
	}
	addSample(scopeKey{}, &latest.Scope, maxHistoryLength)
	for regionIndex := range latest.Regions {
		region := &latest.Regions[regionIndex]
		addSample(scopeKey{region: region.Name}, &region.Scope, maxHistoryLength)
		for index := range region.Edges {
			addSample(scopeKey{region.Name, region.Edges[index].Status.Name}, &region.Edges[index].Scope, maxEdgeHistoryLength)
		}
	}
}

// appendBounded appends value, and drops the oldest values beyond maxLength.
func appendBounded[Value any](values []Value, value Value, maxLength int) []Value {
	return append(values[max(0, len(values)-maxLength+1):], value)
}

// historyTotals covers the deployment's whole history.
type historyTotals struct {
	Seconds  float64 `json:"seconds"`
	Joins    float64 `json:"joins"`
	Refusals float64 `json:"refusals"`
	// RefusedJoins counts the joins that followed a refusal.
	RefusedJoins float64 `json:"refused_joins"`
	// The start times cover the fraction StartCoverage of the joins.
	StartP50      overview.Figure `json:"start_p50"`
	StartP99      overview.Figure `json:"start_p99"`
	StartCoverage overview.Figure `json:"start_coverage"`
	// These are as in overview.Figures.
	StallRatio      overview.Figure `json:"stall_ratio"`
	StallCoverage   overview.Figure `json:"stall_coverage"`
	IsStartBound    bool            `json:"start_is_bound,omitempty"`
	IsStallEstimate bool            `json:"stall_is_bound,omitempty"`
}

// sumPeriods weights the counts, because each event is in the windows of several polls. That cancels out of ratios and quantiles.
// An event therefore counts in full only after qoe.Window.
func (m *monitor) sumPeriods() historyTotals {
	var all, apps, stock qoe.Summary
	history := m.histories[scopeKey{}]
	totals := historyTotals{Seconds: m.latestTime.Sub(time.UnixMilli(history[0].UnixMilliseconds)).Seconds(), StartCoverage: 1}
	for index := range m.periods {
		current := &m.periods[index]
		totals.Refusals += current.weight * float64(current.refusalCount)
		apps.Totals.Add(&current.apps)
		stock.Totals.Add(&current.stock)
		for _, part := range []*qoe.Totals{&current.apps, &current.stock} {
			all.Totals.Add(part)
			totals.Joins += current.weight * float64(part.StartTimes.GetCount())
			totals.RefusedJoins += current.weight * float64(part.RefusedStartCount)
		}
	}
	figures := overview.ComputeFigures(&all, false)
	totals.StallRatio, totals.StallCoverage, totals.IsStallEstimate = figures.StallRatio, figures.StallCoverage, figures.IsStallEstimate
	// No server learns for how long a stock player has been refused.
	if stock.RetryMilliseconds > 0 {
		figures, totals.StartCoverage = overview.ComputeFigures(&apps, false), overview.Divide(float64(apps.StartTimes.GetCount()), float64(all.StartTimes.GetCount()))
	}
	totals.StartP50, totals.StartP99, totals.IsStartBound = figures.StartP50, figures.StartP99, figures.IsStartBound
	return totals
}
