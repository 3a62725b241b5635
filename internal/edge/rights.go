package edge

import (
	"github.com/bolero-sports/spillway/internal/distribution/overlay"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/edge/sessionlimit"
)

func (s *server) newSessionReporter() *sessionlimit.Reporter {
	client := &overlay.Client{HTTPClient: s.env.HTTPClient, Epoch: s.shared.Epoch}
	client.FollowNode(s.env)
	return &sessionlimit.Reporter{
		Client: client, Edge: s.shared.EdgeID, Ledger: s.shared.Ledger,
		HandleEvictions: func() { postCall(s.workers, (*delivery.Engine).EndEvictedSessions) },
	}
}
