package edge

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// stalledSource has a current timeline, but delivers no segment.
type stalledSource struct{ feed.Source }

func (stalledSource) OpenSegment(ctx context.Context, _ feed.SegmentRequest) (io.ReadCloser, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestEdgeWithSlowFetchesLeavesOnlyIfItsPeersAreAhead(t *testing.T) {
	t.Parallel()
	source := feedtest.NewSource()
	go source.SendHeartbeats(t.Context())
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 2, SteeringCount: 1, EdgeCount: 1})
	for _, name := range []string{"shield-1", "shield-2"} {
		deployment.StartHandlers(name, func(env *node.Environment) {
			env.Handle(feed.PathPrefix, feed.NewHandler(stalledSource{source}, env.Metrics), pki.RoleEdge)
		})
	}
	var slowReportCount atomic.Int32
	var arePeersAhead atomic.Bool
	deployment.StartHandlers("steering-1", func(env *node.Environment) {
		env.Handle("POST "+loadreport.Path, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var report loadreport.Report
			if json.NewDecoder(request.Body).Decode(&report) == nil && report.HasSlowFetches {
				slowReportCount.Add(1)
			}
			httpcall.WriteJSON(writer, loadreport.Reply{PeersAhead: arePeersAhead.Load(), ArePeersFaster: arePeersAhead.Load()})
		}), pki.RoleEdge)
	})
	var running atomic.Pointer[server]
	edge := deployment.Start("edge-1", func(ctx context.Context, env *node.Environment) error {
		s, err := newServer(env)
		if err != nil {
			return err
		}
		running.Store(s)
		return s.serveViewers(ctx)
	}).WaitUntilReady()

	entry := source.AppendRandom("final", 400e3)
	waitWhileFetching := func(description string, isDone func() bool) {
		testutil.WaitUntil(t, description, func() bool {
			running.Load().relay.PrefetchSegment(entry, 0)
			return isDone()
		})
	}
	waitWhileFetching("the edge has reported slow fetches twice", func() bool { return slowReportCount.Load() >= 2 })
	if !edge.IsReady() {
		t.Error("the edge is not ready, although no peer is ahead")
	}
	arePeersAhead.Store(true)
	waitWhileFetching("the edge is not ready", func() bool { return !edge.IsReady() })
	waitWhileFetching("the readiness error names the slow fetches", func() bool {
		return strings.Contains(fmt.Sprint(edge.CheckReadiness()), "too slowly")
	})
}

func TestStoppingEdgeRefusesToChangeItsDrain(t *testing.T) {
	t.Parallel()
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, EdgeCount: 1})
	drained := make(chan struct{})
	edge := deployment.Start("edge-1", func(ctx context.Context, env *node.Environment) error {
		s := testutil.RequireValue(newServer(env))
		s.drainBeforeExit(ctx)
		close(drained)
		return s.serveViewers(ctx)
	})
	<-drained
	for _, method := range []string{http.MethodDelete, http.MethodPost} {
		request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), method, "https://"+edge.GetNode().Address+DrainPath, http.NoBody))
		if status, body := testutil.SendRequest(deployment.NewClient(pki.RoleAdmin), request); status != http.StatusConflict {
			t.Errorf("%s: got status %d and %q, expected 409", method, status, body)
		}
	}
}
