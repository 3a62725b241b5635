// Package steering is the node that answers a viewer's join with a ticket for
// three edges. Package placement makes the decisions.
package steering

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/distribution/revocation"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/placement"
	"github.com/bolero-sports/spillway/internal/steering/subjects"
	"github.com/bolero-sports/spillway/internal/transport/dualstack"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
	"github.com/bolero-sports/spillway/internal/transport/udp"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// server is one steering node.
type server struct {
	// probes keeps one readiness request per edge in flight.
	probes singleflight.Group
	// summaryRequests does the same for each steering node.
	summaryRequests requestTable

	env *node.Environment
	// startTime is the origin of the placer's clock.
	startTime time.Time
	keys      atomic.Pointer[keySet]
	counters  counters
	yields    yieldTable
	// configuredPeers holds every edge of the configuration.
	configuredPeers atomic.Pointer[map[wire.EdgeID]loadreport.Peer]
	// cdnStates maps the result of getCDNKey to a *cdnState.
	cdnStates sync.Map
	// joins holds the refusals and starts of this node, for operators.
	joins qoe.Table

	audienceLog audienceLog
	// relay mirrors the timeline, for the media that steering sends itself.
	relay       *relay.Relay
	revocations *revocation.Follower
	subjects    *subjects.Counter
	// peerIndexes maps a region's name to the index of its steering node that last sent a summary.
	peerIndexes sync.Map
	// mediaBudget limits that media, and startBudget the media of HLS joins.
	mediaBudget  *pacing.Pacer
	startBudget  startBudget
	startCatalog *startCatalog

	// mutex guards the fields below.
	mutex  sync.Mutex
	placer *placement.Placer
	// spillingNodes maps a node of another region to the time of its last summary request as a spilling node.
	spillingNodes map[string]time.Time
	// cancelLookups ends the lookups of the configured edges' names.
	cancelLookups context.CancelFunc
}

// keySet is the keys of one version of the secrets.
type keySet struct {
	verifier     *auth.TokenVerifier
	ticketCipher *auth.TicketCipher
}

// Run serves joins until ctx is cancelled.
func Run(ctx context.Context, env *node.Environment) error {
	s := &server{
		env:           env,
		mediaBudget:   pacing.NewPacer(1),
		startTime:     time.Now(),
		relay:         relay.NewOverShields(env),
		placer:        placement.NewPlacer(placement.Settings{}, rand.Uint64()),
		spillingNodes: map[string]time.Time{},
	}
	if err := s.applyConfig(env.GetConfig()); err != nil {
		return err
	}
	defer s.updatePlacer(func(time.Duration) { s.cancelLookups() })
	env.OnReload(func(deployment *config.Config) {
		if err := s.applyConfig(deployment); err != nil {
			env.Logger.Error("steering keeps its previous configuration", "error", err)
		}
	})
	sockets, err := dualstack.ListenForViewers(ctx, env.GetNode().ViewerAddress, env.GetNode().ViewerListenAddress, 1, udp.Options{
		ReceiveBufferSize: socketBufferSize, SendBufferSize: socketBufferSize, Timestamps: true, LocalAddresses: true, Logger: env.Logger,
	})
	if err != nil {
		return err
	}
	defer sockets.Close()
	quicSockets, err := sockets.ListenForQUIC()
	if err != nil {
		return err
	}
	listener, err := env.ListenForViewers(ctx, viewerhttp.NewListenConfig(env.Logger))
	if err != nil {
		return err
	}

	env.Handle("POST "+loadreport.Path, http.HandlerFunc(s.handleReport), pki.RoleEdge)
	env.Handle("POST "+hlsformat.MovePath, http.HandlerFunc(s.handleHLSMove), pki.RoleEdge)
	s.handlePeerPath(loadreport.PeersPath, s.listPeers)
	s.handlePeerPath(loadreport.LookupPath, s.lookUpPeer)
	s.relay.ServeChannelEnds(env)
	s.registerRights()
	env.Handle("GET "+summaryPath, http.HandlerFunc(s.handleSummaryRequest), pki.RoleSteering)
	env.SetStatusSource(func() any { return s.getFullStatus() })
	s.registerMetrics(sockets.ListSockets())
	s.registerAudienceMetrics()
	env.Metrics.MustRegister(prometheus.CollectorFunc(s.collectCDNMetrics))

	group, ctx := errgroup.WithContext(ctx)
	s.startCatalog = newStartCatalog(ctx, s)
	for index, socket := range sockets.ListSockets() {
		group.Go(func() error { return s.serveJoins(ctx, socket) })
		group.Go(func() error { return s.serveBrowsers(ctx, quicSockets[index]) })
	}
	group.Go(func() error { return s.serveHTTPViewers(ctx, listener) })
	group.Go(func() error { s.runMaintenance(ctx); return nil })
	group.Go(func() error { s.relay.Run(ctx); return nil })
	group.Go(func() error { s.revocations.Run(ctx); return nil })
	group.Go(func() error { s.subjects.Run(ctx); return nil })
	group.Go(func() error { s.probeCDNs(ctx); return nil })
	env.SetReadinessCheck(s.checkReadiness)
	env.SetReady(true)
	return group.Wait()
}

func (s *server) getKeys() *keySet { return s.keys.Load() }

func (s *server) applyConfig(deployment *config.Config) error {
	verifier, err := auth.NewTokenVerifier(s.env.GetTokenKeys())
	if err != nil {
		return err
	}
	ticketCipher, err := auth.NewTicketCipher(s.env.GetTicketKeys())
	if err != nil {
		return err
	}
	s.keys.Store(&keySet{verifier: verifier, ticketCipher: ticketCipher})
	s.mediaBudget.SetCapacity(max((1-startBudgetFraction)*float64(deployment.Steering.MediaBudget), 1))
	s.startBudget.setMediaBudget(time.Now(), float64(deployment.Steering.MediaBudget))

	peers := map[wire.EdgeID]loadreport.Peer{}
	for _, region := range deployment.Regions {
		for _, edge := range region.Edges {
			peers[wire.ComputeEdgeID(edge.Name)] = node.ConvertToPeer(region.Name, &edge)
		}
	}
	s.configuredPeers.Store(&peers)
	remoteRegions, hasParents := listRemoteRegions(deployment, s.env.Region)
	region := deployment.FindRegion(s.env.Region)
	s.updatePlacer(func(now time.Duration) {
		s.placer.SetSettings(placement.Settings{SteeringSettings: deployment.Steering, NodeCount: len(region.Steering), HasParents: hasParents})
		s.configureEdges(now, region.Edges)
		s.placer.SetRemoteRegions(remoteRegions)
	})
	return nil
}

// updatePlacer calls update with exclusive access to s.placer and a reading of the placer's clock.
func (s *server) updatePlacer(update func(now time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(time.Since(s.startTime))
}
