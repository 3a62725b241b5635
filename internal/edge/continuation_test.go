package edge

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// sessionStore is a checkpoint.Store that keeps only the latest session.
type sessionStore struct{ session atomic.Pointer[[]byte] }

func (s *sessionStore) OpenLog(checkpoint.Socket, checkpoint.Offsets) checkpoint.Log { return s }
func (*sessionStore) Close()                                                         {}

func (s *sessionStore) Save(saved *checkpoint.Checkpoint, _ bool) error {
	if saved != nil && len(saved.Session) > 0 {
		s.session.Store(new(slices.Clone(saved.Session)))
	}
	return nil
}

func TestInheritedSessionIsAdmittedBeforeANativeViewer(t *testing.T) {
	t.Parallel()
	deployment, store := startShieldedDeployment(t, 1), new(sessionStore)
	former, edge := startServer(deployment, func(*server) {})
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		_ = viewerhttp.Serve(ctx, listener, former.https.handler, viewerhttp.Options{
			TLSConfig: former.env.NewViewerTLSConfig(), Meter: former.https.meter, Metrics: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
			Checkpoints: viewerhttp.CheckpointOptions{Stores: []checkpoint.Store{store}}, GetMaxConnectionCount: former.https.getMaxConnectionCount,
		})
	}()
	admitHLSViewer(t, deployment, former, listener.Addr().String())
	edge.Stop()

	next, _ := startServer(deployment, func(s *server) {
		s.https.inherited = []checkpoint.Continuation{{Checkpoint: &checkpoint.Checkpoint{Session: *store.session.Load()}}}
		s.https.inheritSessions()
	})
	// An engine calls PrepareAdmission before it admits a native viewer.
	if next.shared.PrepareAdmission == nil {
		t.Fatal("PrepareAdmission is nil")
	}
	if next.shared.PrepareAdmission(); next.shared.Ledger.GetLoad().ViewerCount != 1 {
		t.Errorf("got the load %+v, expected the inherited session", next.shared.Ledger.GetLoad())
	}
}
