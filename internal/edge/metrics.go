package edge

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

const metricPrefix = "spillway_edge_"

func (s *server) registerMetrics() {
	factory := promauto.With(s.env.Metrics)
	s.registerLoadMetrics(factory)
	s.registerCounterMetrics(factory)
	s.registerSocketMetrics(factory)
	s.env.Metrics.MustRegister(telemetry.NewPlaybackCollector(func() []qoe.Group { return s.shared.Audience.ListCumulative(time.Since(s.shared.Epoch)) }))
	s.joinSeconds = factory.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "join_seconds", Buckets: []float64{0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.75, 1, 2, 5},
		Help: "Time from an attach request to the first complete segment, plus one round trip for steering.",
	})
}

func (s *server) observeJoin(joinTime time.Duration) {
	s.joinSeconds.Observe(joinTime.Seconds())
}

func (s *server) registerLoadMetrics(factory promauto.Factory) {
	addGauge := func(name, help string, getValue func(admission.Load) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 {
			return getValue(s.shared.Ledger.GetLoad())
		})
	}
	addGauge("viewers", "Admitted viewers.", func(load admission.Load) float64 { return float64(load.ViewerCount) })
	addGauge("max_viewers", "Lower of the configured limit on viewers and the number that the CPU allows.", func(load admission.Load) float64 { return float64(load.MaxViewers) })
	addGauge("capacity_bits_per_second", "Lowest of the configured capacity, the uplink's and the CPU's.",
		func(load admission.Load) float64 { return load.Capacity })
	addGauge("cpu_utilization_ratio", "Busy fraction of the busiest worker, or of the available cores if that is higher.",
		func(admission.Load) float64 { return s.shared.GetUtilization() })
	addGauge("floor_bits_per_second", "Rate reserved for the viewers' lowest renditions.",
		func(load admission.Load) float64 { return load.Floor })
	addGauge("demand_bits_per_second", "Rate that the viewers would use without a limit.",
		func(load admission.Load) float64 { return load.Demand })
	addGauge("granted_bits_per_second", "Rate of the viewers' current renditions.",
		func(load admission.Load) float64 { return load.Granted })
}

func (s *server) registerCounterMetrics(factory promauto.Factory) {
	addCounter := func(name, help string, labels prometheus.Labels, counter *atomic.Uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name, Help: help, ConstLabels: labels}, func() float64 {
			return float64(counter.Load())
		})
	}
	counters := &s.shared.Counters
	addCounter("sent_bytes_total", "IP bytes sent to viewers.", nil, &counters.SentBytes)
	addCounter("repair_bytes_total", "IP bytes of repair symbols sent to viewers.", nil, &counters.RepairBytes)
	addCounter("challenges_total", "Address challenges sent.", nil, &counters.Challenges)
	addCounter("invalid_datagrams_total", "Datagrams that were malformed or failed authentication.", nil, &counters.InvalidDatagrams)
	addCounter("ignored_requests_total", "Probes and attach requests that were not answered, because media came first.", nil, &counters.IgnoredRequests)
	addCounter("skipped_segments_total", "Segments that viewers jumped over.", nil, &counters.SkippedSegments)
	addCounter("dropped_session_records_total", "Session records that were not logged, because the log was too slow.", nil, &s.sessionLog.droppedCount)
	for kind, counter := range map[string]*atomic.Uint64{"new": &counters.Joins, "failover": &counters.Resumes} {
		addCounter("joins_total", "UDP viewers admitted.", prometheus.Labels{"kind": kind}, counter)
	}
	for result, counter := range map[string]*atomic.Uint64{
		"complete": &counters.CompletedTransfers, "abandoned": &counters.AbandonedTransfers, "corrupt": &counters.CorruptTransfers,
	} {
		addCounter("transfers_total", "Segment transfers that ended.", prometheus.Labels{"result": result}, counter)
	}
	for reason := wire.RefusalFull; int(reason) < len(counters.Refusals); reason++ {
		if reason <= wire.RefusalExpired || reason.GetDenial() != 0 || reason == wire.RefusalOutsider {
			addCounter("refusals_total", "UDP viewers refused or sent away.", prometheus.Labels{"reason": reason.String()}, &counters.Refusals[reason])
		}
	}
}

func (s *server) registerSocketMetrics(factory promauto.Factory) {
	for direction, getDrops := range map[string]func(udp.Stats) uint64{
		"receive": func(stats udp.Stats) uint64 { return stats.ReceiveDrops },
		"send":    func(stats udp.Stats) uint64 { return stats.SendDrops },
	} {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: metricPrefix + "socket_drops_total", Help: "Datagrams dropped in this machine's own sockets and queueing disciplines.",
			ConstLabels: prometheus.Labels{"direction": direction},
		}, func() float64 {
			var dropCount uint64
			for _, w := range s.workers {
				dropCount += getDrops(w.socket.GetStats())
			}
			return float64(dropCount)
		})
	}
}
