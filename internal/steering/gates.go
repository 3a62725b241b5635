package steering

import (
	"net"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/system/expiring"
	"github.com/bolero-sports/spillway/internal/transport/overload"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// handshakeShare is larger than at other nodes, because HLS joins consist of new connections. Native joins get the rest.
	handshakeShare = 0.5
	// maxHandshakeWait spaces the retries of refused players, and still lets an admitted one start within 2 s.
	maxHandshakeWait = 700 * time.Millisecond
	// An address counts as a health checker's for proberLifetime after its last check.
	proberLifetime, maxProberCount = 2 * time.Minute, 1024
	// maxProbeRate, in connections per second, bounds what other clients gain by such a request.
	maxProbeRate = 50
)

// viewerGates admits the health checks of GeoDNS and load balancers, which would otherwise withdraw an overloaded node, and overload the next.
type viewerGates struct {
	env          *node.Environment
	probeGate    overload.Gate
	probers      *expiring.Map[netip.Addr, struct{}]
	probeLimiter *rate.Limiter
}

func newViewerGates(env *node.Environment) *viewerGates {
	env.ViewerGate.Share, env.ViewerGate.MaxWait = handshakeShare, maxHandshakeWait
	return &viewerGates{
		env: env, probeGate: overload.Gate{MaxWait: proberLifetime},
		probers: expiring.NewMap[netip.Addr, struct{}](proberLifetime, maxProberCount), probeLimiter: rate.NewLimiter(maxProbeRate, maxProbeRate),
	}
}

func (g *viewerGates) recordProbes(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == node.ReadinessPath || request.URL.Path == node.HealthPath {
			g.probers.SetValue(viewerhttp.GetRemoteAddress(request).Addr().Unmap(), struct{}{})
		}
		handler.ServeHTTP(writer, request)
	}
}

func (g *viewerGates) selectGate(client net.Addr) *overload.Gate {
	if address, _ := client.(*net.TCPAddr); g.probers.HasKey(address.AddrPort().Addr().Unmap()) && g.probeLimiter.Allow() {
		return &g.probeGate
	}
	return &g.env.ViewerGate
}
