package edge

import (
	"context"

	"github.com/bolero-sports/spillway/internal/edge/resumption"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

// startResumer returns the store that copies this edge's responses to its successors, and finishes theirs.
func (s *httpsService) startResumer(ctx context.Context) checkpoint.Store {
	resumer := resumption.StartResumer(ctx, resumption.Options{
		DialEdge: s.env.DialPeer, Client: s.env.HTTPClient, SendVerdict: s.env.SendVerdict, Metrics: s.env.Metrics, Logger: s.env.Logger,
		OpenFile: func(name string) ([]byte, error) { return s.openFile(ctx, name) },
		Continue: func(continuation checkpoint.Continuation) { go s.continueConnection(ctx, continuation) },
	})
	s.env.Handle(resumption.Path, resumer, pki.RoleEdge)
	s.env.SetOrphanHandler(resumer)
	s.resumer.Store(resumer)
	return resumer
}
