package steering

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/player"
	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/transport/overload"
	"github.com/bolero-sports/spillway/internal/transport/tunnel"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// maxHTTPConnectionCount holds an idle timeout's worth of one core's TLS handshakes, in under 2 GiB.
	maxHTTPConnectionCount = 60_000
	// tunnelIdleTimeout outlasts the retries of one join.
	tunnelIdleTimeout = 10 * time.Second
	// shieldTimeout covers a TLS handshake with a shield of another region.
	shieldTimeout = 2 * time.Second
	// unknownChannelRetryAfter is for viewers who arrive before the stream begins.
	unknownChannelRetryAfter = 2 * time.Second
)

// serveHTTPViewers serves HLS joins, the player page and tunnelled joins until ctx is cancelled.
func (s *server) serveHTTPViewers(ctx context.Context, listener net.Listener) error {
	s.env.WarnOfFileLimit(maxHTTPConnectionCount)
	start := newStartServer(s)
	mux := http.NewServeMux()
	mux.HandleFunc(hlsformat.JoinPattern, func(writer http.ResponseWriter, request *http.Request) {
		s.serveHLSJoin(writer, request, start)
	})
	mux.HandleFunc(dashformat.JoinPattern, s.serveDASHJoin)
	mux.HandleFunc("GET "+dashformat.PathPrefix+"{token}/{channel}/{rendition}/{file}", redirectDASHFile)
	mux.HandleFunc(hlsformat.PlacementPattern, s.servePlacement)
	mux.HandleFunc(hlsformat.FirstManifestPattern, start.serveFirstManifest)
	mux.HandleFunc(hlsformat.MediaPattern, func(writer http.ResponseWriter, request *http.Request) {
		// A join URL with another file name matches too, and its token is no invalid ticket.
		if _, isFile := hlsformat.ParseFile(request.PathValue("rendition"), request.PathValue("file")); !isFile {
			http.Error(writer, "no such file; a channel's playlist is "+hlsformat.MultivariantFileName+", and its MPD is "+dashformat.PathPrefix+"TOKEN/CHANNEL/"+dashformat.JoinFileName, http.StatusNotFound)
			return
		}
		start.ServeHTTP(writer, request)
	})
	// GeoDNS and load balancers must also avoid a region that is cut off from the stream.
	node.RegisterHealthChecks(mux, func() bool { return s.env.IsReady() && !s.relay.GetStatus().IsStale(time.Now()) })
	mux.Handle("GET "+tunnel.Path, tunnel.NewHandler(tunnelIdleTimeout, s.serveTunnel))
	mux.Handle("GET "+player.PathPrefix, player.NewHandler(s.listPageSteering))
	mux.Handle("GET /{$}", http.RedirectHandler(player.PathPrefix, http.StatusFound))
	gates := newViewerGates(s.env)
	return viewerhttp.Serve(ctx, overload.NewListener(rawsocket.NewListener(listener), gates.selectGate), s.env.ReturnViewers(gates.recordProbes(mux), func() bool { return true }), viewerhttp.Options{
		TLSConfig: s.env.NewViewerTLSConfig(), GetMaxConnectionCount: func() int { return min(maxHTTPConnectionCount, s.env.FileBudget.ViewerConnections) }, Logger: s.env.Logger,
		ReceivesJoins: true, Metrics: s.env.Metrics,
	})
}

func (s *server) serveTunnel(request *http.Request, conn *tunnel.Conn) {
	handler, address := joinHandler{server: s}, viewerhttp.GetRemoteAddress(request).Addr()
	for buffer := make([]byte, wire.MaxDatagramSize); ; {
		datagram, err := conn.Receive(buffer)
		if err != nil {
			return
		}
		reply := handler.handleDatagram(time.Now(), address, datagram, false)
		if subject := handler.ticket.Subject; subject != "" {
			viewerhttp.SetOwner(request, subject)
		}
		if reply != nil && conn.Send(reply) != nil {
			return
		}
	}
}
