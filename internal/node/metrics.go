package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bolero-sports/spillway/internal/node/telemetry"
)

// processMetrics are the metrics that every role has.
type processMetrics struct {
	lastReloadFailed  prometheus.Gauge
	hasBBR            prometheus.Gauge
	forbiddenRequests prometheus.Counter
	connectionErrors  prometheus.Counter
}

func newProcessMetrics(env *Environment) *processMetrics {
	factory := promauto.With(env.Metrics)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "spillway_build_info", Help: "Always 1. The label is the version of the executable.",
		ConstLabels: prometheus.Labels{"version": telemetry.GetVersion()},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "spillway_node_ready", Help: "1 if the node is ready, otherwise 0.",
	}, func() float64 {
		if env.IsReady() {
			return 1
		}
		return 0
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "spillway_node_certificate_expiry_timestamp_seconds", Help: "Unix time at which the role certificate or its authority expires.",
	}, func() float64 { return float64(env.state.Load().identity.ExpiryTime.Unix()) })
	if len(env.state.Load().viewerCertificates) > 0 { // A reload cannot change that.
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "spillway_node_viewer_certificate_expiry_timestamp_seconds", Help: "Unix time at which a viewer certificate or one of its issuers expires.",
		}, func() float64 { return float64(env.state.Load().getViewerExpiryTime().Unix()) })
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "spillway_node_geoip_database_invalid", Help: "1 if the last change of a file of geoip.databases was rejected, otherwise 0.",
		}, func() float64 {
			if env.state.Load().databaseErr != nil {
				return 1
			}
			return 0
		})
	}
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "spillway_node_overload_refusals_total", Help: "New connections, and a shield's transfers, that were refused for lack of CPU time.",
	}, func() float64 { return float64(env.countRefusals()) })
	return &processMetrics{
		lastReloadFailed: factory.NewGauge(prometheus.GaugeOpts{
			Name: "spillway_node_last_reload_failed", Help: "1 if the last reload was rejected, otherwise 0.",
		}),
		hasBBR: factory.NewGauge(prometheus.GaugeOpts{
			Name: "spillway_node_bbr_available", Help: "1 if the kernel lets the node's TCP connections use BBR, otherwise 0.",
		}),
		forbiddenRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "spillway_node_forbidden_requests_total", Help: "Requests refused because of the caller's role.",
		}),
		connectionErrors: factory.NewCounter(prometheus.CounterOpts{
			Name: "spillway_node_connection_errors_total", Help: "Connections that ended in a failed TLS handshake or a server error.",
		}),
	}
}
