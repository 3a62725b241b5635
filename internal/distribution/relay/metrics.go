package relay

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bolero-sports/spillway/internal/distribution/cache"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
)

const metricPrefix = "spillway_relay_"

// readyBuckets has a boundary at 30 ms, the target from saved to ready.
var readyBuckets = []float64{.002, .005, .01, .015, .02, .03, .05, .1, .25, .5, 1, 2}

type metrics struct {
	attemptCount *prometheus.CounterVec
	fetchedBytes prometheus.Counter
	shedCount    prometheus.Counter
	feedCount    prometheus.Counter
	readySeconds prometheus.Histogram
}

func newMetrics(r *Relay) *metrics {
	factory := promauto.With(r.options.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "timeline_position", Help: "Index into the origin's log that this node has reached.",
	}, func() float64 { return float64(r.GetStatus().Position) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "confirmation_age_seconds", Help: "Time since a quorum of replicas confirmed this node's timeline.",
	}, func() float64 { return time.Since(r.GetStatus().ConfirmedTime).Seconds() })
	registerCacheMetrics(factory, Live, r.liveSegments.GetStatistics)
	registerCacheMetrics(factory, Replay, r.replaySegments.GetStatistics)
	return &metrics{
		attemptCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "fetch_attempts_total", Help: "Segment requests sent upstream, by result.",
		}, []string{"result"}),
		fetchedBytes: newCounter("fetched_bytes_total", "Verified segment bytes received from upstream."),
		shedCount:    newCounter("replay_shed_total", "Replay fetches refused to protect live fetches."),
		feedCount:    newCounter("timeline_connections_total", "Attempts to open a timeline stream."),
		readySeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    metricPrefix + "segment_ready_seconds",
			Help:    "Delay of a live segment's entry from the origin, without propagation delay, plus the duration of its fetch.",
			Buckets: readyBuckets,
		}),
	}
}

func registerCacheMetrics(factory promauto.Factory, priority feed.Priority, getStatistics func() cache.Statistics) {
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "cache_bytes", Help: "Size of the cached segments.",
		ConstLabels: prometheus.Labels{"priority": priority.String()},
	}, func() float64 { return float64(getStatistics().Size) })
	for result, getCount := range map[string]func() uint64{
		"hit":    func() uint64 { return getStatistics().HitCount },
		"merged": func() uint64 { return getStatistics().MergedCount },
		"fetch":  func() uint64 { return getStatistics().LoadCount },
	} {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: metricPrefix + "cache_requests_total", Help: "Segment requests to the cache, by result.",
			ConstLabels: prometheus.Labels{"priority": priority.String(), "result": result},
		}, func() float64 { return float64(getCount()) })
	}
}

// observeReady ignores an entry that arrived while catching up, since its delay measures an outage or this node's start.
func (m *metrics) observeReady(record feed.Record, fetchDuration time.Duration) {
	if entryDelay := record.ArrivalTime.Sub(record.SavedTime); entryDelay < record.Entry.TargetDuration {
		m.readySeconds.Observe((entryDelay + fetchDuration).Seconds())
	}
}

func (m *metrics) countAttempt(byteCount int, err error) {
	result := "refused"
	switch {
	case err == nil:
		result = "success"
	case isReferral(err):
		result = "referred"
	case errors.Is(err, context.Canceled):
		result = "cancelled"
	case errors.Is(err, feed.ErrCorrupt):
		result = "corrupt"
	case isNodeFailure(err):
		result = "failed"
	}
	m.attemptCount.WithLabelValues(result).Inc()
	m.fetchedBytes.Add(float64(byteCount))
}

// Report is a Relay's part of a node's status.
type Report struct {
	Timeline         feed.Status      `json:"timeline"`
	IsStale          bool             `json:"is_stale"`
	SuspectUpstreams []string         `json:"suspect_upstreams,omitempty"`
	LiveCache        cache.Statistics `json:"live_cache"`
	ReplayCache      cache.Statistics `json:"replay_cache"`
}

// GetReport returns the current Report.
func (r *Relay) GetReport() Report {
	report := Report{
		Timeline:    r.GetStatus(),
		LiveCache:   r.liveSegments.GetStatistics(),
		ReplayCache: r.replaySegments.GetStatistics(),
	}
	report.IsStale = report.Timeline.IsStale(time.Now())
	for _, upstream := range r.getUpstreams() {
		if upstream.isSuspect() {
			report.SuspectUpstreams = append(report.SuspectUpstreams, upstream.Name)
		}
	}
	return report
}
