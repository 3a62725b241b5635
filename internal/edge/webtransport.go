package edge

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/udp"
	"github.com/bolero-sports/spillway/internal/transport/webtransport"
)

// browserService connects WebTransport sessions to the workers, which admit them like any UDP viewer.
type browserService struct {
	server      *server
	sockets     []*udp.Socket
	viewerCount prometheus.Gauge
}

func newBrowserService(s *server) (*browserService, error) {
	sockets, err := s.sockets.ListenForQUIC()
	return &browserService{server: s, sockets: sockets, viewerCount: promauto.With(s.env.Metrics).NewGauge(
		prometheus.GaugeOpts{Name: "spillway_edge_webtransport_viewers", Help: "Viewers that receive media over WebTransport."},
	)}, err
}

func (b *browserService) serveViewers(ctx context.Context) error {
	options := webtransport.Options{
		TLSConfig: b.server.env.NewViewerTLSConfig(), GetMaxConnectionCount: func() int { return b.server.env.GetNode().MaxViewers + spareConnectionCount },
		IdleTimeout: tunnelIdleTimeout, HasRoom: func() bool { return !b.server.shared.IsBehind.Load() }, ServeSession: b.serveSession,
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, socket := range b.sockets {
		group.Go(func() error { return webtransport.Serve(ctx, socket, options) })
	}
	return group.Wait()
}

// serveSession forwards datagrams that a worker has already charged to the pacer, and charges QUIC's own bytes.
func (b *browserService) serveSession(session *webtransport.Session) {
	shared, hasMedia := b.server.shared, false
	address, client := session.GetRemoteAddress(), audience.NewClient("webtransport", session.Request)
	err := b.server.tunnels.Serve(session, address, client, func(datagramCount, wireLength int, _ time.Time, sentBytes *atomic.Int64) error {
		if sentBytes != nil {
			sentBytes.Add(int64(wireLength + datagramCount*(webtransport.DatagramOverhead+wire.GetIPOverhead(address)-wire.IPOverhead)))
		}
		// Only a burst of symbols has several datagrams.
		if datagramCount > 1 && !hasMedia {
			hasMedia = true
			b.viewerCount.Inc()
		}
		shared.Pacer.Charge(time.Since(shared.Epoch), datagramCount*webtransport.DatagramOverhead)
		shared.Counters.SentBytes.Add(uint64(datagramCount * webtransport.DatagramOverhead))
		return nil
	}, nil)
	if hasMedia {
		b.viewerCount.Dec()
	}
	b.server.env.Logger.Debug("WebTransport session ended", "error", err)
}
