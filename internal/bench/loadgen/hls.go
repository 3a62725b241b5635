package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/bench/tcppath"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// minHLSVisitsPerShard is about the audience whose packets one thread forwards in time, at the highest rendition.
	minHLSVisitsPerShard = 40
	// coresPerHLSShard leaves the other cores to TLS, the native viewers and the nodes.
	coresPerHLSShard = 2
	// hlsRandomStream separates the draws of HLS shards from those of the others.
	hlsRandomStream = 1 << 16
)

// hlsShard runs stock HLS players, each on its own goroutine, and forwards their packets through their links.
// Unlike a native viewer, they run on the real clock, because the kernel's TCP does.
type hlsShard struct {
	config        *Config
	network       *network
	forwarder     *tcppath.Forwarder
	visits        []visit
	backendClient *http.Client
	backendToken  string
	// viewers holds the latest viewer of each address.
	viewers [tcppath.AddressCount]atomic.Pointer[hlsViewer]
	// random belongs to the forwarder's goroutine.
	random netem.Random

	// mutex serializes the use of observer.
	mutex    sync.Mutex
	observer *observer
}

func (g *Generator) createHLSShards(visits []visit) error {
	if len(visits) == 0 {
		return nil
	}
	backendToken, err := auth.MintToken(g.config.TokenKey, auth.Claims{
		Audience: auth.AudienceBackend, Channels: []string{auth.AllChannels}, ExpiresAt: g.config.Start.Add(g.config.Scenario.Duration + tokenLifetimeMargin),
	})
	if err != nil {
		return err
	}
	shardCount := min(runtime.GOMAXPROCS(0)/coresPerHLSShard, len(visits)/minHLSVisitsPerShard, tcppath.MaxForwarderCount)
	for index, ownVisits := range divideVisits(visits, max(1, shardCount)) {
		s := &hlsShard{
			config: &g.config, network: g.network, visits: ownVisits, observer: newObserver(g.run, g.history),
			random:       netem.NewRandom(g.config.Scenario.Seed, uint64(g.config.MachineIndex)<<machineIDShift|uint64(hlsRandomStream+index)),
			backendToken: backendToken, backendClient: &http.Client{Transport: &http.Transport{TLSClientConfig: g.config.newTLSConfig(), ForceAttemptHTTP2: true}},
		}
		if s.forwarder, err = tcppath.NewForwarder(tcppath.Config{
			MachineIndex: g.config.MachineIndex, Index: index, Start: g.config.Start, Relays: g.config.Relays, TunesServers: !g.config.DefaultTCP,
			SlotDuration: g.config.SlotDuration, ScheduleTrain: s.scheduleTrain, RecordLag: s.observer.recorder.GetResult().Health.PacketLag.AddDuration,
		}); err != nil {
			return fmt.Errorf("HLS viewers need root or a user namespace, and /dev/net/tun: %w", err)
		}
		g.hlsShards = append(g.hlsShards, s)
	}
	return nil
}

func (s *hlsShard) getTime() time.Duration { return time.Since(s.config.Start) }

func (s *hlsShard) runViewers(ctx context.Context) error {
	forwardCtx, stopForwarding := context.WithCancel(ctx)
	var forwarder, viewers sync.WaitGroup
	forwarder.Go(func() { s.forwarder.Run(forwardCtx) })
	defer forwarder.Wait()
	defer stopForwarding()
	defer viewers.Wait()
	// freeIndexes hands out the address that has been unused the longest, for which servers remember the least.
	freeIndexes := make(chan int, tcppath.AddressCount)
	for index := range tcppath.AddressCount {
		freeIndexes <- index
	}
	for position := range s.visits {
		visit := &s.visits[position]
		if err := wait.Sleep(ctx, visit.join-s.getTime()); err != nil {
			return err
		}
		if len(freeIndexes) == 0 {
			return fmt.Errorf("one thread runs at most %d HLS viewers at once", tcppath.AddressCount)
		}
		index := <-freeIndexes
		v, err := newHLSViewer(s, visit, index)
		if err != nil {
			return err
		}
		s.viewers[index].Store(v)
		viewers.Go(func() {
			v.play(ctx)
			freeIndexes <- index
		})
	}
	viewers.Wait()
	return wait.Sleep(ctx, s.network.getCloseDuration())
}

// findMarkedEdge returns nil if region has no edge with mark. Its edges have consecutive indexes, and so different marks.
func (s *hlsShard) findMarkedEdge(mark, region int) *server {
	for edge := mark; edge < s.config.Scenario.EdgeCount; edge += tcppath.EdgeMarkCount {
		if sender := &s.network.servers[edge]; sender.region == region {
			return sender
		}
	}
	return nil
}

// scheduleTrain passes packets through an edge's egress queue, any fault on the path, and the viewer's link.
func (s *hlsShard) scheduleTrain(train *tcppath.Train) {
	server, run := s.network.findServer(train.Server), s.observer.run
	if server == nil || train.ViewerIndex < 0 || train.ViewerIndex >= len(s.viewers) {
		return
	}
	v := s.viewers[train.ViewerIndex].Load()
	if v == nil {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if s.config.HasMarkedEdges && train.MarkedEdge >= 0 {
		v.senders[server] = s.findMarkedEdge(train.MarkedEdge, server.region)
	}
	server = cmp.Or(v.senders[server], server)
	conditions := run.GetConditions(server.node, train.SentAt)
	pathDelay := conditions.Delay + s.config.Scenario.GetRegionRTT(int(v.visit.region), server.region)/2
	if train.IsDownstream && server.isEdge {
		server.lockQueue(conditions.CapacityFactor)
		defer server.mutex.Unlock()
	}
	var byteCount int64
	for index, length := range train.Lengths {
		byteCount += int64(length)
		departure, isDelivered := train.SentAt, true
		if train.IsDownstream && server.isEdge {
			departure, isDelivered = server.queue.Enqueue(train.SentAt, length)
		}
		if !isDelivered || conditions.Loss > 0 && s.random.DrawFraction() < conditions.Loss {
			continue
		}
		send := v.link.SendUpstreamPacket
		if train.IsDownstream {
			send = v.link.SendDownstream
		}
		if arrival, isDelivered := send(departure, length); isDelivered {
			train.Arrivals[index] = arrival + pathDelay
		}
	}
	if train.IsDownstream && server.isEdge {
		run.AddSentBytes(server.node, train.SentAt, byteCount)
		v.sentBytes += byteCount
	} else if train.IsDownstream {
		v.steeringBytes += byteCount
	}
}

// close records the emulation's own losses, and deletes the devices.
func (s *hlsShard) close() error {
	stats, err := s.forwarder.Close()
	health := &s.observer.recorder.GetResult().Health
	health.HasTunedTCP = s.forwarder.IsTuned()
	health.DatagramCount, health.DroppedDatagramCount = stats.PacketCount, stats.DropCount
	return err
}
