package telemetry

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// playbackMetric is one series per group of viewers.
type playbackMetric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(*qoe.Group) float64
}

func describePlayback(name, help string, labels prometheus.Labels) *prometheus.Desc {
	return prometheus.NewDesc("spillway_playback_"+name, help, []string{"channel", "player"}, labels)
}

func newPlaybackGauge(name, help string, getValue func(*qoe.Group) int) playbackMetric {
	return playbackMetric{describePlayback(name, help, nil), prometheus.GaugeValue, func(g *qoe.Group) float64 { return float64(getValue(g)) }}
}

// newPlaybackCounter multiplies the result of getValue by scale, to reach base units.
func newPlaybackCounter(name, help string, scale float64, getValue func(*qoe.Group) int64) playbackMetric {
	return playbackMetric{describePlayback(name, help, nil), prometheus.CounterValue, func(g *qoe.Group) float64 { return scale * float64(getValue(g)) }}
}

func newMoveCounter(reason string, getValue func(*qoe.Group) int64) playbackMetric {
	description := describePlayback("moves_total", "Viewers that arrived from another edge.", prometheus.Labels{"reason": reason})
	return playbackMetric{description, prometheus.CounterValue, func(g *qoe.Group) float64 { return float64(getValue(g)) }}
}

var (
	refusalMetric = newPlaybackCounter("refusals_total", "Requests to play that this node refused.", 1, func(g *qoe.Group) int64 { return g.RefusalCount })
	retryMetric   = newPlaybackCounter("retry_seconds_total", "Delays that refused viewers were told to wait. Its rate is the number of waiting viewers.",
		1e-3, func(g *qoe.Group) int64 { return g.RetryMilliseconds })
	detachedMetric = newPlaybackCounter("detached_seconds_total", "Delays for refused viewers that have lost their edge. Its rate is the number of those viewers.",
		1e-3, func(g *qoe.Group) int64 { return g.DetachedMilliseconds })
	startDescription = describePlayback("start_seconds", "Time from a viewer's first request to the start of playback, including retries.", nil)

	sessionMetrics = []playbackMetric{
		refusalMetric, detachedMetric,
		newPlaybackGauge("viewers", "Admitted viewers.", func(g *qoe.Group) int { return g.ViewerCount }),
		newPlaybackGauge("frozen_viewers", "Viewers whose picture is frozen.", func(g *qoe.Group) int { return g.FrozenCount }),
		newPlaybackCounter("watch_seconds_total", "Time since the start of playback, including stalls.", 1e-3, func(g *qoe.Group) int64 { return g.WatchMilliseconds }),
		newPlaybackCounter("stall_seconds_total", "Time for which pictures were frozen or media was skipped.", 1e-3, func(g *qoe.Group) int64 { return g.StallMilliseconds }),
		newPlaybackCounter("stalls_total", "Interruptions of playback.", 1, func(g *qoe.Group) int64 { return g.StallCount }),
		newPlaybackCounter("skipped_segments_total", "Segments that viewers did not play.", 1, func(g *qoe.Group) int64 { return g.SkippedSegmentCount }),
		newPlaybackCounter("jumps_total", "Jumps of a playhead toward the live point.", 1, func(g *qoe.Group) int64 { return g.JumpCount }),
		newPlaybackCounter("refused_starts_total", "Starts of playback that followed a refusal.", 1, func(g *qoe.Group) int64 { return g.RefusedStartCount }),
		newPlaybackCounter("played_bytes_total", "Nominal size of the media that viewers played.", 125, func(g *qoe.Group) int64 { return g.PlayedKilobits }),
		newPlaybackCounter("live_seconds_total", "Watch time of live viewers whose lag is known.", 1e-3, func(g *qoe.Group) int64 { return g.LiveMilliseconds }),
		newPlaybackCounter("lag_integral_total", "Lag in seconds times live watch time in seconds.", 1e-6, func(g *qoe.Group) int64 { return g.LagIntegral }),
		newMoveCounter("failover", func(g *qoe.Group) int64 { return g.FailoverCount }),
		newMoveCounter("leave", func(g *qoe.Group) int64 { return g.LeaveCount }),
		newMoveCounter("rebalance", func(g *qoe.Group) int64 { return g.RebalanceCount }),
	}
)

// NewPlaybackCollector exports the cumulative groups of an edge.
func NewPlaybackCollector(listGroups func() []qoe.Group) prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for _, group := range listGroups() {
			collectGroup(metrics, &group, sessionMetrics...)
		}
	})
}

// NewJoinCollector exports the cumulative groups of a steering node, which has refusals and starts, and no sessions.
func NewJoinCollector(listGroups func() []qoe.Group) prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		// The empty group makes the metrics exist before the first refusal.
		groups := append(listGroups(), qoe.Group{Key: qoe.Key{Channel: qoe.OtherChannels, Player: wire.PlayerNative.String()}})
		for _, group := range qoe.MergeGroups(groups, len(groups)) {
			collectGroup(metrics, &group, refusalMetric, retryMetric, detachedMetric)
		}
	})
}

func collectGroup(metrics chan<- prometheus.Metric, group *qoe.Group, definitions ...playbackMetric) {
	metrics <- prometheus.MustNewConstHistogram(startDescription, uint64(group.StartTimes.GetCount()), float64(group.StartMilliseconds)/1e3,
		group.StartTimes.ListOctaves(), group.Channel, group.Player)
	for _, metric := range definitions {
		metrics <- prometheus.MustNewConstMetric(metric.description, metric.valueType, metric.getValue(group), group.Channel, group.Player)
	}
}
