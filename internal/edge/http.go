package edge

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/cache"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/tunnel"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// connectionsPerViewer covers playlists and segments, and the steering manifest of a viewer whose backup this edge is.
	connectionsPerViewer = 4
	// spareConnectionCount lets a full edge still send refusals.
	spareConnectionCount = 1024
	// tunnelIdleTimeout is above the longest silence of a session with 10 s segments.
	tunnelIdleTimeout = 15 * time.Second

	// A peer's readiness is probed at most once per peerProbeLifetime, however many viewers ask.
	peerProbeLifetime = 500 * time.Millisecond
	peerProbeTimeout  = 750 * time.Millisecond
	maxPeerCount      = 4096
)

// httpsService serves HLS and tunnels on the viewer port. It implements hls.Edge.
type httpsService struct {
	env           *node.Environment
	shared        *delivery.Shared
	listener      net.Listener
	udpAddress    netip.AddrPort
	meter         *viewerhttp.Meter
	handler       *hls.Handler
	peerReadiness *cache.Cache[wire.EdgeID, bool]
}

func newHTTPSService(env *node.Environment, shared *delivery.Shared, source *relay.Relay, udpAddress netip.AddrPort) (*httpsService, error) {
	listener, err := viewerhttp.Listen(context.Background(), env.GetNode().ViewerListenAddress, env.Logger)
	if err != nil {
		return nil, err
	}
	s := &httpsService{
		env: env, shared: shared, listener: listener, udpAddress: udpAddress,
		peerReadiness: cache.New[wire.EdgeID](cache.Options[bool]{
			Capacity: maxPeerCount, Lifetime: peerProbeLifetime, GetSize: func(bool) int64 { return 1 },
		}),
	}
	s.meter = viewerhttp.NewMeter(viewerhttp.MeterOptions{Pacer: shared.Pacer, Epoch: shared.Epoch, RecordRetransmission: s.RecordEgress})
	s.handler = hls.NewHandler(hls.Options{
		ID: shared.EdgeID, Edge: s, Timeline: source, Ledger: shared.Ledger, Meter: s.meter,
		ReplayWindow: env.GetConfig().Origin.Retention, Metrics: env.Metrics,
	})
	return s, nil
}

func (s *httpsService) serveViewers(ctx context.Context) error {
	mux := http.NewServeMux()
	mux.Handle(hlsformat.PathPrefix, s.handler)
	mux.Handle("GET "+tunnel.Path, tunnel.NewHandler(tunnelIdleTimeout, s.serveTunnel))
	return viewerhttp.Serve(ctx, s.listener, mux, viewerhttp.Options{
		TLSConfig: s.env.NewViewerTLSConfig(), Meter: s.meter, Logger: s.env.Logger,
		MaxConnectionCount: connectionsPerViewer*s.env.GetNode().MaxViewers + spareConnectionCount,
	})
}

// serveTunnel forwards datagrams that a worker has already charged to the pacer.
func (s *httpsService) serveTunnel(request *http.Request, conn *tunnel.Conn) {
	err := tunnel.Bridge(conn, s.udpAddress, func(wireLength int, chargeTime time.Time) error {
		return s.meter.WaitToWrite(request, wireLength, chargeTime)
	})
	s.env.Logger.Debug("tunnel ended", "error", err)
}

func (s *httpsService) GetTicketCipher() *auth.TicketCipher { return s.shared.Tickets.Load() }
func (s *httpsService) GetTime() time.Duration              { return time.Since(s.shared.Epoch) }
func (s *httpsService) ShouldViewersMove() bool             { return s.shared.IsLeaving.Load() }
func (s *httpsService) RecordArrival()                      { s.shared.Counters.Arrivals.Add(1) }
func (s *httpsService) RecordEgress(byteCount int) {
	s.shared.Counters.SentBytes.Add(uint64(byteCount))
}

func (s *httpsService) IsEdgeReady(ctx context.Context, id wire.EdgeID) bool {
	if id == s.shared.EdgeID {
		return s.env.IsReady()
	}
	isReady, _ := s.peerReadiness.Get(ctx, id, func() (bool, error) { return s.probePeer(id), nil }) // fails only if the viewer has left
	return isReady
}

// probePeer assumes that an edge is ready if this edge's configuration does not list it yet.
func (s *httpsService) probePeer(id wire.EdgeID) bool {
	for _, peer := range s.env.GetConfig().ListNodes() {
		if wire.ComputeEdgeID(peer.Name) != id {
			continue
		}
		client := http.Client{Transport: s.env.HTTPClient.Transport, Timeout: peerProbeTimeout}
		response, err := client.Head("https://" + peer.Address + node.ReadinessPath)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	return true
}
