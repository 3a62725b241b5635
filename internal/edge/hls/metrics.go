package hls

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bolero-sports/spillway/internal/edge/admission"
)

type metrics struct {
	playlistRenders, sentBytes, loweredPlaylists, abortedResponses prometheus.Counter
	errors, moves                                                  *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, ledger *admission.Ledger) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("spillway_edge_hls_", registerer))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sessions", Help: "Admitted HLS viewers."},
		func() float64 { return float64(ledger.GetLoad().TransportViewerCounts[admission.TransportHLS]) })
	return &metrics{
		playlistRenders:  newCounter("playlist_renders_total", "Media playlists rendered."),
		sentBytes:        newCounter("sent_bytes_total", "Bytes of HLS responses, with packet headers."),
		loweredPlaylists: newCounter("lowered_playlists_total", "Playlists whose newest segment was of a lower rendition than requested."),
		moves: factory.NewCounterVec(prometheus.CounterOpts{Name: "moves_total", Help: "Steering manifests that sent a player to another edge."},
			[]string{"reason"}),
		abortedResponses: newCounter("aborted_responses_total", "Responses that the viewer cancelled or read too slowly."),
		errors: factory.NewCounterVec(prometheus.CounterOpts{Name: "errors_total", Help: "HLS requests that were refused or failed."},
			[]string{"reason"}),
	}
}
