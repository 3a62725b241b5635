package edge

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/edge/resumption"
	"github.com/bolero-sports/spillway/internal/edge/tunnels"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/clientmap"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/system/connkeeper"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
	"github.com/bolero-sports/spillway/internal/transport/overload"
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
)

// httpsService serves HLS and tunnels on the viewer port. It implements hls.Edge.
type httpsService struct {
	env      *node.Environment
	shared   *delivery.Shared
	relay    *relay.Relay
	listener net.Listener
	tunnels  *tunnels.Router
	meter    *viewerhttp.Meter
	handler  *hls.Handler
	// connections is nil without a supervisor. inherited is from the previous process, until serveViewers.
	connections   *connkeeper.Store
	inherited     []checkpoint.Continuation
	continuations chan checkpoint.Continuation
	// isRestarting is set while only the native viewers must leave.
	isRestarting atomic.Bool
	// isHandingOver is a result of departure.Handover.
	isHandingOver atomic.Bool
	// These two are set if native viewers' media, or requests, have waited for a processor in the latest observation interval.
	hasLateDatagrams, hasLateRequests atomic.Bool
	// resumer is nil without a service address.
	resumer atomic.Pointer[resumption.Resumer]
	peers   atomic.Pointer[peerNodes]
	// staleTime is when the edge last missed the origin's heartbeats, or nil.
	staleTime      atomic.Pointer[time.Time]
	takeovers      *takeoverWatcher
	directory      peerDirectory
	inquiries      inquiryTable
	statusRequests statusRequestTable
}

func newHTTPSService(env *node.Environment, shared *delivery.Shared, source *relay.Relay, router *tunnels.Router) (*httpsService, error) {
	listener, err := env.ListenForViewers(context.Background(), viewerhttp.NewListenConfig(env.Logger))
	if err != nil {
		return nil, err
	}
	s := &httpsService{env: env, shared: shared, relay: source, listener: listener, tunnels: router, takeovers: newTakeoverWatcher(env.Network)}
	if s.connections, s.inherited, err = connkeeper.Inherit(); err != nil {
		return nil, err
	}
	s.continuations = make(chan checkpoint.Continuation)
	s.peers.Store(newPeerNodes(env.GetConfig(), env.Name))
	env.OnReload(func(deployment *config.Config) { s.replacePeers(newPeerNodes(deployment, env.Name)) })
	s.meter = viewerhttp.NewMeter(viewerhttp.MeterOptions{
		Pacer: shared.Pacer, Epoch: shared.Epoch, RecordRetransmission: s.RecordEgress, IsOvercommitted: shared.Ledger.IsOvercommitted,
		GetCapacity: func() float64 { return float64(env.GetNode().Capacity) },
	})
	s.handler = hls.NewHandler(hls.Options{
		RadioLinks: &s.shared.Networks.RadioLinks,
		ID:         shared.EdgeID, Edge: s, Timeline: source, Ledger: shared.Ledger, Meter: s.meter,
		GetRetention: env.GetConfig().Origin.GetRetention, Metrics: env.Metrics,
		IsHandingOver: s.isHandingOver.Load, IsReturning: s.isReturning, InquireVerdict: s.serveVerdicts().InquireVerdict,
		IsAdopted: func(request *http.Request) bool { return env.FindAdoptedAddress(request) != nil },
	})
	s.inheritSessions()
	env.Handle("GET "+hls.StatusPath, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		status := s.handler.GetStatus()
		status.HasInvalidCertificate, status.HasServiceAddress = env.CheckViewerCertificate() != nil, env.GetNode().HasServiceAddress()
		s.applyAddressStatus(&status)
		httpcall.WriteJSON(writer, status)
	}), pki.RoleEdge)
	env.Handle("GET "+hls.StatusPath+"/{edge}", http.HandlerFunc(s.serveWitnessRequest), pki.RoleEdge)
	return s, nil
}

func (s *httpsService) serveViewers(ctx context.Context) error {
	go s.followPeerList(ctx)
	mux := http.NewServeMux()
	node.RegisterHealthChecks(mux, s.env.IsReady)
	mux.HandleFunc(addressProbePattern, s.serveAddressProbe)
	mux.Handle(overflow.PullPrefix, s.handler)
	mux.HandleFunc(hlsformat.PathPrefix, s.servePlayback)
	mux.Handle("GET "+tunnel.Path, tunnel.NewHandler(tunnelIdleTimeout, s.serveTunnel))
	s.env.ReconnectionGate.HasSpareTime = s.hasSpareTime
	listener := overload.NewQueuedListener(s.listener, overload.QueueOptions{SelectGate: s.selectGate, SurplusGate: &s.env.SurplusGate, IsProxy: s.handler.HasCDNAt, GetMaxCount: s.getMaxSocketCount})
	router := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// mux would only redirect a path that is not clean, and otherwise select the same handler.
		if path := request.URL.Path; strings.HasPrefix(path, hlsformat.PathPrefix) && request.URL.RawPath == "" && !strings.Contains(path, "//") && !strings.Contains(path, "/.") {
			s.servePlayback(writer, request)
		} else {
			mux.ServeHTTP(writer, request)
		}
	})
	return viewerhttp.Serve(ctx, listener, s.env.ReturnViewers(router, s.isOverloaded), viewerhttp.Options{
		TLSConfig: s.env.NewViewerTLSConfig(), Meter: s.meter, Metrics: s.env.Metrics, Logger: s.env.Logger, Checkpoints: s.newCheckpointOptions(ctx),
		GetMaxConnectionCount: s.getMaxConnectionCount, RequestGate: &s.env.RequestGate, GetPriority: s.getPriority,
	})
}

// countConnections returns the HTTPS connections that an edge with maxViewers needs.
func countConnections(maxViewers int) int {
	return connectionsPerViewer*maxViewers + spareConnectionCount
}

// limitViewersByConnections lowers maxViewers so that the HLS viewers fit maxConnectionCount. It evicts nobody, and UDP viewers need no connection.
func limitViewersByConnections(maxViewers, maxConnectionCount int, load *admission.Load) int {
	maxHLSCount := (maxConnectionCount - min(spareConnectionCount, maxConnectionCount/4)) / connectionsPerViewer
	return min(maxViewers, load.ViewerCount+max(maxHLSCount-load.TransportViewerCounts[admission.TransportHLS], 0))
}

// selectGate keeps the connections of playing viewers and of CDNs from waiting behind those of newcomers, which steering sends to no adopted address.
func (s *httpsService) selectGate(client, server netip.Addr, isFirst bool) *overload.Gate {
	switch {
	case !s.handler.HasViewerAt(client) && !s.handler.HasCDNAt(client) && s.env.GetAddressStatus().FindAdopted(server) == nil:
		return &s.env.ViewerGate
	case isFirst:
		return &s.env.ReconnectionGate
	}
	return &s.env.AdmittedGate
}

// hasSpareTime reports whether the connected viewers are served at once. Some goroutine can be runnable throughout, above all with several processors.
func (s *httpsService) hasSpareTime() bool {
	return !s.hasLateDatagrams.Load() && !s.env.RequestGate.HasQueue()
}

func (s *httpsService) getMaxConnectionCount() int {
	return min(countConnections(s.env.GetNode().MaxViewers), s.env.FileBudget.ViewerConnections)
}

// getMaxSocketCount includes the connections that wait for a handshake. Behind a backlog, a player has up to 6 to each host, and dials again if one is closed.
func (s *httpsService) getMaxSocketCount() int {
	return min(2*countConnections(s.env.GetNode().MaxViewers), s.env.FileBudget.ViewerConnections)
}

// getPriority lets the requests of CDNs, health checks and tunnels overtake a backlog.
func (s *httpsService) getPriority(request *http.Request) overload.Priority {
	if !strings.HasPrefix(request.URL.Path, hlsformat.PathPrefix) {
		return overload.Priority{MaxQueueTime: overload.MinQueueTime}
	}
	return s.handler.GetPriority(request, viewerhttp.GetPathObserver(request))
}

func (s *httpsService) servePlayback(writer http.ResponseWriter, request *http.Request) {
	// A client that has only ended its own direction looks like one that has left, so that counts only behind a backlog.
	if s.hasLateRequests.Load() && request.Context().Err() != nil {
		panic(http.ErrAbortHandler) // Returning would send status 200.
	}
	s.handler.ServeHTTP(writer, request)
}

// serveTunnel forwards datagrams that a worker has already charged to the pacer.
func (s *httpsService) serveTunnel(request *http.Request, conn *tunnel.Conn) {
	err := s.tunnels.Serve(conn, viewerhttp.GetRemoteAddress(request).Addr(), audience.NewClient("tunnel", request), func(_, wireLength int, chargeTime time.Time, sentBytes *atomic.Int64) error {
		if sentBytes != nil {
			viewerhttp.CountSentBytes(request, sentBytes)
		}
		return s.meter.WaitToWrite(request, wireLength, chargeTime)
	}, func(subject string) { viewerhttp.SetOwner(request, subject) })
	s.env.Logger.Debug("tunnel ended", "error", err)
}

func (s *httpsService) GetTicketCipher() *auth.TicketCipher { return s.shared.Tickets.Load() }
func (s *httpsService) ListCDNs() overflow.List             { return s.env.ListCDNs() }
func (s *httpsService) GetClientMap() *clientmap.Map        { return s.env.GetClientMap() }
func (s *httpsService) GetAudience() *audience.Collector    { return &s.shared.Audience }
func (s *httpsService) GetTime() time.Duration              { return time.Since(s.shared.Epoch) }
func (s *httpsService) ShouldViewersMove() bool {
	return s.shared.IsLeaving.Load() && !s.isHandingOver.Load() && !s.isRestarting.Load()
}
func (s *httpsService) RecordArrival() { s.shared.Counters.Arrivals.Add(1) }
func (s *httpsService) RecordEgress(byteCount int) {
	s.shared.Counters.SentBytes.Add(uint64(byteCount))
}

func (s *httpsService) RecordQuality(network uint32, rtt time.Duration, loss float64) {
	s.shared.Networks.RecordQuality(network, rtt, loss)
}
