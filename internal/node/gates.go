package node

import (
	"bytes"
	"time"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/transport/overload"
)

const (
	// dataProtocol is offered in ALPN by the connections that carry the nodes' own traffic. No server selects it.
	// It marks those, and not the operator's, because Prometheus and health checks cannot mark theirs.
	dataProtocol = "spillway-data"
	// probeProtocol marks the connections of httpcall.ControlPoolIndex likewise. Probes reconnect at each timeout, and would fill the operator's queue.
	probeProtocol = "spillway-probe"
	// maxHandshakeWait is well below connectTimeout. A caller that is refused sooner only dials again.
	maxHandshakeWait = 2 * time.Second
	// maxViewerHandshakeWait is when players give up by themselves. One whose connection is closed sooner retries at once, or stops.
	maxViewerHandshakeWait = 8 * time.Second
	// unadmittedShare of a saturated node's CPU time goes to each kind of new connection.
	unadmittedShare = 0.1
	// edgeHandshakeShare takes the viewers of a failed edge within about 2 s. With more, the requests of all viewers would wait.
	// admittedHandshakeShare is lower, because a backlog makes players abandon requests and replace those connections.
	edgeHandshakeShare, admittedHandshakeShare = 0.4, 0.1
	// surplusHandshakeShare is for connections that their players can do without.
	surplusHandshakeShare = 0.05
	// shieldHandshakeShare is lower, because each further edge costs a saturated shield heartbeats from then on.
	shieldHandshakeShare = 0.01
)

// Gates are a node's queues for work that can wait. None of them delays another.
type Gates struct {
	// OperatorGate admits the connections of commands, monitoring and health probes, NodeGate those of other nodes, and ViewerGate those of viewers.
	OperatorGate, NodeGate, ViewerGate overload.Gate
	probeGate                          overload.Gate
	// At an edge, ReconnectionGate replaces ViewerGate for a playing viewer that has no connection left, as after a takeover,
	// AdmittedGate for the replacement of one of its connections, and SurplusGate for any address that has enough connections.
	ReconnectionGate, AdmittedGate, SurplusGate overload.Gate
	// RequestGate orders the requests for media on open connections.
	RequestGate overload.Gate
}

func (g *Gates) configureGates(role pki.Role) {
	g.OperatorGate.Share, g.NodeGate.Share, g.ViewerGate.Share = unadmittedShare, unadmittedShare, unadmittedShare
	g.OperatorGate.MaxWait, g.NodeGate.MaxWait = maxHandshakeWait, maxHandshakeWait
	g.probeGate.Share, g.probeGate.MaxWait = unadmittedShare, maxHandshakeWait
	if role == pki.RoleShield {
		g.NodeGate.Share = shieldHandshakeShare
	}
	if role == pki.RoleEdge {
		g.ViewerGate.Share, g.AdmittedGate.Share, g.SurplusGate.Share = edgeHandshakeShare, admittedHandshakeShare, surplusHandshakeShare
		g.ViewerGate.MaxWait, g.AdmittedGate.MaxWait, g.SurplusGate.MaxWait = maxViewerHandshakeWait, maxViewerHandshakeWait, maxViewerHandshakeWait
		g.ReconnectionGate.Share, g.ReconnectionGate.MaxWait = edgeHandshakeShare, maxViewerHandshakeWait
	}
}

func (g *Gates) selectNodeGate(clientHello []byte) *overload.Gate {
	if bytes.Contains(clientHello, []byte(dataProtocol)) {
		return &g.NodeGate
	}
	if bytes.Contains(clientHello, []byte(probeProtocol)) {
		return &g.probeGate
	}
	return &g.OperatorGate
}

func (g *Gates) countRefusals() uint64 {
	return g.OperatorGate.RefusalCount.Load() + g.probeGate.RefusalCount.Load() + g.NodeGate.RefusalCount.Load() +
		g.ViewerGate.RefusalCount.Load() + g.ReconnectionGate.RefusalCount.Load() + g.AdmittedGate.RefusalCount.Load() + g.SurplusGate.RefusalCount.Load() + g.RequestGate.RefusalCount.Load()
}
