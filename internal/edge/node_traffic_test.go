package edge

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

func TestHandshakesWithOtherNodesCountAgainstTheCapacity(t *testing.T) {
	const minHandshakeLength = 1000
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1})
	steering := deployment.StartHandlers("steering-1", func(*node.Environment) {})
	var running atomic.Pointer[server]
	edge := deployment.Start("edge-1", func(ctx context.Context, env *node.Environment) error {
		running.Store(testutil.RequireValue(newServer(env)))
		env.SetReady(true)
		<-ctx.Done() // Until then, the edge sends nothing by itself.
		return running.Load().serveViewers(ctx)
	})
	testutil.WaitUntil(t, "the edge has started", func() bool { return running.Load() != nil })
	s := running.Load()
	for address, client := range map[string]*http.Client{edge.GetNode().Address: deployment.NewClient(pki.RoleEdge), steering.GetNode().Address: s.env.HTTPClient} {
		previousCount := s.shared.Pacer.GetChargedByteCount()
		request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+address+"/", http.NoBody))
		response, err := client.Do(request)
		testutil.RequireSuccess(t, err)
		testutil.RequireSuccess(t, response.Body.Close())
		if chargedLength := s.shared.Pacer.GetChargedByteCount() - previousCount; chargedLength < minHandshakeLength {
			t.Errorf("a connection to %s charged %d bytes, expected at least %d", address, chargedLength, minHandshakeLength)
		}
	}
}

func TestFloodOfHandshakesTakesABoundedShareFromViewers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, duration = 20e6, 20 * time.Second
		pacer, epoch := pacing.NewPacer(capacity), time.Now()
		meter := newNodeTrafficMeter(pacer, epoch)
		for ; time.Since(epoch) < duration; time.Sleep(time.Millisecond) {
			meter.chargeWrite(10_000)
			if delay := pacer.GetSendTime() - time.Since(epoch); delay > 120*time.Millisecond {
				t.Fatalf("viewers wait for %v, expected at most 120ms", delay)
			}
		}
		if fraction := 8 * float64(pacer.GetChargedByteCount()) / duration.Seconds() / capacity; fraction < 0.05 || fraction > 0.06 {
			t.Errorf("%.3f of the capacity was charged, expected 0.05 to 0.06", fraction)
		}
	})
}
