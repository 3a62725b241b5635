package edge

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/distribution/revocation"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/edge/delivery"
	"github.com/bolero-sports/spillway/internal/edge/tunnels"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/wallclock"
	"github.com/bolero-sports/spillway/internal/transport/dualstack"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

const (
	// capacityPerWorker, in bit/s, is what one core sends without segmentation offload, about. With it, a core sends five times as much.
	capacityPerWorker = 5e9
	// socketBufferSize holds thousands of reports, or a few milliseconds of bursts.
	socketBufferSize = 4 << 20
)

// server is one running edge.
type server struct {
	env           *node.Environment
	sockets       *dualstack.ViewerSockets
	relay         *relay.Relay
	revocations   *revocation.Follower
	catalog       *catalog
	shared        *delivery.Shared
	workers       []*worker
	tunnels       tunnels.Router
	https         *httpsService
	browsers      *browserService
	departure     lockedPolicy
	statistics    statistics
	sessionLog    *sessionLog
	joinSeconds   prometheus.Histogram
	limits        atomic.Pointer[admission.Limits]
	reportTrigger chan struct{}
}

// Run serves viewers until ctx is cancelled, and returns once they have moved or the drain timeout has passed.
func Run(ctx context.Context, env *node.Environment) error {
	s, err := newServer(env)
	if err != nil {
		return err
	}
	return s.serveViewers(ctx)
}

func (s *server) serveViewers(ctx context.Context) error {
	// Everything keeps running during the drain that follows ctx.
	serveContext, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	group, serveContext := errgroup.WithContext(serveContext)
	for _, w := range s.workers {
		group.Go(func() error { return w.run(serveContext) })
	}
	httpsContext, stopHTTPS := context.WithCancel(serveContext)
	defer stopHTTPS()
	httpsDone := make(chan struct{})
	group.Go(func() error {
		defer close(httpsDone)
		return s.https.serveViewers(httpsContext)
	})
	group.Go(func() error { return s.browsers.serveViewers(serveContext) })
	group.Go(func() error { return newSupervisor(s).run(serveContext) })
	for _, run := range []func(context.Context){s.relay.Run, s.revocations.Run, s.newSessionReporter().Run, s.https.handler.Run, s.runReporter, s.sessionLog.writeRecords} {
		group.Go(func() error {
			run(serveContext)
			return nil
		})
	}
	select {
	case <-ctx.Done():
		if s.https.connections != nil && errors.Is(context.Cause(ctx), node.ErrRestart) {
			s.moveNativeViewers(serveContext)
		} else {
			s.drainBeforeExit(serveContext)
		}
	case <-serveContext.Done():
	}
	if s.https.connections != nil {
		s.https.connections.MarkCleanExit()
	}
	// A handler that lost its relay first would answer with an error, instead of leaving its request to the next process.
	stopHTTPS()
	<-httpsDone
	if s.https.connections != nil {
		s.https.connections.Flush()
	}
	stopServing()
	err := group.Wait()
	s.catalog.waitForFetches()
	s.https.handler.CloseSessions()
	s.sessionLog.flushRecords()
	return err
}

func newServer(env *node.Environment) (*server, error) {
	entry := env.GetNode()
	s := &server{env: env, reportTrigger: make(chan struct{}, 1)}
	s.limits.Store(&admission.Limits{OfferedViewers: entry.MaxViewers})
	var err error
	if s.relay, err = relay.NewForEdge(env); err != nil {
		return nil, err
	}
	s.sessionLog = newSessionLog(env.Logger, func() *config.SessionLogSettings { return &env.GetConfig().Edge.SessionLog })
	s.shared = &delivery.Shared{
		EdgeID: wire.ComputeEdgeID(env.Name), Epoch: time.Now(), RefreshWallTime: wallclock.RefreshReading,
		ObserveJoin: s.observeJoin, SetOwner: s.tunnels.SetOwner, CheckAddress: s.checkAddress,
		Ledger: admission.NewLedger(float64(entry.Capacity), entry.MaxViewers), Pacer: pacing.NewPacer(float64(entry.Capacity)),
	}
	s.revocations = revocation.NewFollower(env, s.relay.ListFollowedURLs)
	s.shared.Ledger.IsRevoked, s.revocations.ListSubjects = s.revocations.IsRevoked, s.shared.Ledger.ListSubjects
	s.sessionLog.epoch, s.sessionLog.manifestBytes = s.shared.Epoch, &s.shared.Audience.ManifestBytes
	s.shared.Audience.Clock, s.shared.Audience.HandleRecord = &s.shared.Clock, s.sessionLog.addRecord
	s.shared.Pacer.WakeInterval = env.GetConfig().Edge.WakeInterval
	env.SetWriteObserver(newNodeTrafficMeter(s.shared.Pacer, s.shared.Epoch).chargeWrite)
	if err := s.applyConfig(env.GetConfig()); err != nil {
		return nil, err
	}
	env.OnReload(func(deployment *config.Config) {
		if err := s.applyConfig(deployment); err != nil {
			env.Logger.Error("reload failed", "error", err)
		}
		s.requestReport()
	})
	if err := s.createWorkers(entry); err != nil {
		return nil, err
	}
	if s.browsers, err = newBrowserService(s); err != nil {
		return nil, err
	}
	if s.https, err = newHTTPSService(env, s.shared, s.relay, &s.tunnels); err != nil {
		return nil, err
	}
	s.catalog = newCatalog(s.relay, env.GetConfig().Edge.Cache.SplitSizes(), s.shared, s.workers)
	s.shared.Catalog = s.catalog
	s.relay.SetResetHandler(s.resetTimeline)
	env.Handle(feed.SegmentsPath, paceResponses(feed.NewHandler(forwardingSource{s.relay, s.shared.Ledger}, env.Metrics), s.shared.Pacer, s.shared.Epoch), pki.RoleEdge)
	s.registerMetrics()
	s.registerDrainHandlers()
	env.SetHeadroomSource(s.countHeadroom)
	env.OnAddressChange(s.requestReport)
	env.SetStatusSource(func() any { return s.getStatus() })
	return s, nil
}

// applyConfig installs the settings and keys. The supervisor follows the node's capacity and max_viewers.
func (s *server) applyConfig(deployment *config.Config) error {
	tickets, err := auth.NewTicketCipher(s.env.GetTicketKeys())
	if err != nil {
		return fmt.Errorf("ticket keys: %w", err)
	}
	s.env.WarnOfFileLimit(countConnections(s.env.GetNode().MaxViewers))
	s.shared.Tickets.Store(tickets)
	s.shared.Settings.Store(&deployment.Edge)
	s.shared.Audience.RecordInterval.Store(int64(deployment.Edge.SessionLog.Interval))
	return nil
}

// checkAddress implements delivery.Shared.CheckAddress.
func (s *server) checkAddress(channel string, address netip.Addr) wire.RefusalReason {
	switch clients := s.env.GetClientMap(); {
	case !clients.MayWatchChannel(channel, address):
		return wire.DenialCountry.GetRefusalReason()
	case !clients.MayUseRegion(s.env.Region, address):
		return wire.RefusalOutsider
	}
	return 0
}

func (s *server) createWorkers(entry config.Node) error {
	workerCount := s.env.GetConfig().Edge.Workers
	if workerCount == 0 {
		workerCount = min(int(math.Ceil(float64(entry.Capacity)/capacityPerWorker)), runtime.GOMAXPROCS(0))
	}
	options := udp.Options{
		ReceiveBufferSize: socketBufferSize, SendBufferSize: socketBufferSize, SendErrors: true, DontFragment: true,
		SecondaryFirstByte: wire.AttachFirstByte, SecondaryBufferSize: socketBufferSize / delivery.AttachQueueDivisor, Logger: s.env.Logger,
	}
	var err error
	if s.sockets, err = dualstack.ListenForViewers(context.Background(), entry.ViewerAddress, entry.ViewerListenAddress, workerCount, options); err != nil {
		return err
	}
	for index, socket := range s.sockets.ListSockets() {
		if err := socket.UseKernelTimer(); err != nil {
			return err
		}
		sender := socket.NewSender()
		if err := sender.SetMethod(udp.SendMethod(s.env.GetConfig().Edge.SendMethod)); err != nil {
			s.env.Logger.Warn("edge.send_method is not available; the worker copies each burst", "error", err)
		}
		s.workers = append(s.workers, newWorker(socket, s.tunnels.NewPort(socket, sender, index < workerCount), s.shared, &s.env.RequestGate))
	}
	return nil
}
