// Package relaytest connects relays to an in-memory origin for tests.
package relaytest

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
)

// Start returns a running edge relay that has caught up with source, over an
// in-memory network. It works inside and outside testing/synctest.
func Start(t testing.TB, source *feedtest.Source) *relay.Relay {
	network := feedtest.NewNetwork(t)
	network.Serve("upstream", feed.NewHandler(source, prometheus.NewRegistry()))
	started := relay.New(relay.Options{
		Name:       "edge",
		Upstreams:  []relay.Upstream{{Name: "upstream", URL: "http://upstream"}},
		Cache:      config.NewDefault().Edge.Cache,
		HTTPClient: network.NewClient("edge"),
		Logger:     slog.New(slog.DiscardHandler),
		Metrics:    prometheus.NewRegistry(),
	})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { source.SendHeartbeats(t.Context()) })
	group.Go(func() { started.Run(t.Context()) })
	if !started.GetWindow().WaitUntilConfirmed(t.Context()) {
		t.Fatal("the test ended before the relay's first confirmation")
	}
	return started
}

// ServeSource returns the RunFunc of a node that serves source in place of a shield or an origin replica.
func ServeSource(source *feedtest.Source) node.RunFunc {
	return func(ctx context.Context, env *node.Environment) error {
		env.Handle(feed.PathPrefix, feed.NewHandler(source, env.Metrics), pki.RoleShield, pki.RoleEdge, pki.RoleSteering)
		env.SetReady(true)
		source.SendHeartbeats(ctx)
		return nil
	}
}
