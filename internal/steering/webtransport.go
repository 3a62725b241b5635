package steering

import (
	"context"
	"net"

	"github.com/bolero-sports/spillway/internal/transport/webtransport"
)

// maxBrowserConnectionCount holds an idle timeout's worth of handshakes, in under 1 GiB.
const maxBrowserConnectionCount = 3000

// serveBrowsers answers joins over WebTransport until ctx is cancelled.
func (s *server) serveBrowsers(ctx context.Context, socket *net.UDPConn) error {
	return webtransport.Serve(ctx, socket, webtransport.Options{
		TLSConfig: s.env.NewViewerTLSConfig(), MaxConnectionCount: maxBrowserConnectionCount, IdleTimeout: tunnelIdleTimeout,
		HasRoom:      func() bool { return true },
		ServeSession: func(session *webtransport.Session) { s.serveTunnelledJoins(session, session.GetRemoteAddress()) },
	})
}
