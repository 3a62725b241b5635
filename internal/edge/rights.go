package edge

import (
	"context"
	"errors"
	"net/http"

	"github.com/bolero-sports/spillway/internal/distribution/overlay"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/edge/sessionlimit"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func (s *server) newSessionReporter() *sessionlimit.Reporter {
	client := &overlay.Client{HTTPClient: s.env.HTTPClient, Epoch: s.shared.Epoch}
	client.FollowNode(s.env)
	return &sessionlimit.Reporter{
		Client: client, Edge: s.shared.EdgeID, Ledger: s.shared.Ledger,
		HandleEvictions: func() { postCall(s.workers, (*delivery.Engine).EndEvictedSessions) },
	}
}

// serveVerdicts registers the Inquirer that it returns.
func (s *httpsService) serveVerdicts() *sessionlimit.Inquirer {
	inquirer := &sessionlimit.Inquirer{Edge: s.shared.EdgeID, StartTime: s.shared.Epoch, Ledger: s.shared.Ledger}
	inquirer.CallEdge = func(ctx context.Context, id wire.EdgeID, target string, reply any) error {
		peers, _ := s.resolvePeer(ctx, id, s.directory.findPeer(id).Region)
		if len(peers) == 0 {
			return errors.New("the edge's address is unknown")
		}
		return s.callPeer(ctx, http.MethodGet, peers[0].NodeAddress+target, nil, reply)
	}
	s.env.Handle("GET "+sessionlimit.VerdictPath, inquirer, pki.RoleEdge)
	return inquirer
}
