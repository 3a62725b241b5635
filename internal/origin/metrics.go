package origin

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

type metrics struct {
	uploads        *prometheus.CounterVec
	uploadDuration prometheus.Histogram
	fetchedBytes   prometheus.Counter
	damagedFiles   prometheus.Counter
	freeSpace      prometheus.Gauge
	requested      requestedSegments
}

var missedSecondsDescription = prometheus.NewDesc("spillway_origin_missed_seconds",
	"Retained media that was saved after the channel's timeline had passed its time.", []string{"channel"}, nil)

// missedMediaCollector has a sample for each channel in the result of its function.
type missedMediaCollector func() map[string]time.Duration

// Describe implements prometheus.Collector.
func (missedMediaCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- missedSecondsDescription
}

// Collect implements prometheus.Collector.
func (measureDurations missedMediaCollector) Collect(samples chan<- prometheus.Metric) {
	for channel, duration := range measureDurations() {
		samples <- prometheus.MustNewConstMetric(missedSecondsDescription, prometheus.GaugeValue, duration.Seconds(), channel)
	}
}

func (s *server) measureMissedMedia() map[string]time.Duration {
	durations := make(map[string]time.Duration)
	s.updateReplica(func() {
		timelines := cmp.Or(s.replica.GetServedTimelines(), &timeline.State{})
		for name := range timelines.Channels {
			name = media.TrimMissedSuffix(name)
			durations[name] = timelines.DescribeMissedMedia(name).Duration
		}
	})
	return durations
}

func newMetrics(registerer prometheus.Registerer, getStatus func() Status) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("spillway_origin_", registerer))
	addGauge := func(name, help string, getValue func(Status) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue(getStatus())) })
	}
	addFlag := func(name, help string, isSet func(Status) bool) {
		addGauge(name, help, func(status Status) int64 {
			if isSet(status) {
				return 1
			}
			return 0
		})
	}
	addFlag("recovered", "1 once the replica votes and serves.", func(s Status) bool { return s.Phase == replica.PhaseActive })
	addFlag("leader", "1 on the leader.", func(s Status) bool { return s.IsLeader })
	addFlag("quorum", "1 if a quorum has recently confirmed that the replica is current.", func(s Status) bool { return s.HasQuorum })
	addFlag("peer_suspended", "1 while a replica is suspended.", func(s Status) bool { return s.SuspendedID != 0 })
	addGauge("archived_logs", "Foreign logs that the data directory holds.", func(s Status) int64 { return int64(s.ArchiveCount) })
	addGauge("term", "Raft term; it rises with every election.", func(s Status) int64 { return int64(s.Term) })
	addGauge("entries", "Retained timeline entries.", func(s Status) int64 { return int64(s.EntryCount) })
	addGauge("missing_files", "Segments that the replica needs and lacks.", func(s Status) int64 { return int64(s.MissingFileCount) })
	addGauge("missing_bytes", "Size of the missing segments.", func(s Status) int64 { return s.MissingBytes })
	addGauge("lost_files", "Missing segments that both peers lack too.", func(s Status) int64 { return int64(s.LostFileCount) })
	addGauge("lost_entries", "Saved entries that the log has recently lost.", func(s Status) int64 { return int64(s.LostEntryCount) })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		uploads: factory.NewCounterVec(prometheus.CounterOpts{Name: "uploads_total", Help: "Upload requests."}, []string{"outcome"}),
		uploadDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "upload_duration_seconds", Help: "Time from an upload's first byte to its committed result.",
			Buckets: prometheus.ExponentialBuckets((5 * time.Millisecond).Seconds(), 2, 11),
		}),
		fetchedBytes: newCounter("fetched_bytes_total", "Segment bytes copied from peers."),
		damagedFiles: newCounter("damaged_files_total", "Segment files that were absent or failed their digest."),
		freeSpace:    factory.NewGauge(prometheus.GaugeOpts{Name: "free_bytes", Help: "Free space in the data directory."}),
		requested: requestedSegments{
			distinctCount: newCounter("segments_requested_distinct_total", "Segments that shields have asked for, not counting repeats."),
		},
	}
}
