// Package shield is the node between the origin and a region's edges. It turns
// their requests for a segment into one upstream fetch, and fans out the timeline.
package shield

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/distribution/revocation"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/transport/overload"
)

// maxTimelineAge is the confirmation age above which a shield is not ready. It outlasts an election at the origin.
// The shield still serves its cache, and edges use the feed's own health check, which is stricter.
const maxTimelineAge = 3 * time.Second

var errNoOrigin = errors.New("no origin replica confirms the timeline")

// Status is a shield's part of /v1/status.
type Status = relay.Report

// gatedSource is a feed.GatedSource.
type gatedSource struct {
	*relay.Relay
	*overload.Gate
}

// Run serves the feed protocol to edges, steering nodes and other shields until ctx is cancelled.
// There is nothing to drain: edges repeat an interrupted request at another shield.
func Run(ctx context.Context, env *node.Environment) error {
	source := relay.NewForShield(env)
	source.Subscribe(func(entry *media.Entry) {
		if shouldPrefetch(env, entry, time.Since(source.GetSavedTime(entry))) {
			source.PrefetchSegment(entry, 0)
		}
	})
	handler := source.GuardHandler(feed.NewHandler(gatedSource{source, &env.RequestGate}, env.Metrics), !node.HasBBR())
	env.Handle(feed.PathPrefix, handler, pki.RoleEdge, pki.RoleSteering, pki.RoleShield)
	source.ServeChannelEnds(env)
	env.SetStatusSource(func() any { return source.GetReport() })
	var group sync.WaitGroup
	group.Go(func() { source.Run(ctx) })
	revocations := revocation.NewFollower(env, source.ListFollowedURLs)
	listHandler := revocation.NewHandler(&revocations.List)
	env.Handle("GET "+revocation.PathPrefix, listHandler, pki.RoleEdge, pki.RoleSteering, pki.RoleShield, pki.RoleOrigin)
	env.Handle("POST "+revocation.LookupPath, revocations.ForwardLookups(listHandler), pki.RoleEdge, pki.RoleShield)
	group.Go(func() { revocations.Run(ctx) })
	env.SetReadinessCheck(func() error {
		if time.Since(source.GetStatus().ConfirmedTime) > maxTimelineAge {
			return errNoOrigin
		}
		return nil
	})
	env.SetReady(source.GetWindow().WaitUntilConfirmed(ctx))
	group.Wait()
	return nil
}

// shouldPrefetch reports whether edges would ask this shield for the lowest
// rendition of entry, and a joining viewer could still start with it.
func shouldPrefetch(env *node.Environment, entry *media.Entry, age time.Duration) bool {
	shields := env.GetRegion().Shields
	return env.GetConfig().Shield.PrefetchLowestRendition && age < entry.TargetDuration &&
		shields[relay.ComputeSegmentKey(entry.Channel, 0)%uint64(len(shields))].Name == env.Name
}
