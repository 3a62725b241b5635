package hls

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	playlistRenders, sentBytes, redirects, abortedResponses prometheus.Counter
	errors                                                  *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, sessions *sessionTable) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("spillway_edge_hls_", registerer))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sessions", Help: "Admitted HLS viewers."},
		func() float64 { return float64(sessions.countSessions()) })
	return &metrics{
		playlistRenders:  newCounter("playlist_renders_total", "Media playlists rendered."),
		sentBytes:        newCounter("sent_bytes_total", "Bytes of HLS responses, with packet headers."),
		redirects:        newCounter("redirects_total", "Segment requests redirected to a lower rendition."),
		abortedResponses: newCounter("aborted_responses_total", "Responses that the viewer cancelled or read too slowly."),
		errors: factory.NewCounterVec(prometheus.CounterOpts{Name: "errors_total", Help: "HLS requests that were refused or failed."},
			[]string{"reason"}),
	}
}
