package loadgen

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/bench/usage"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/publisher"
)

// Playback changes how viewers join and play, to measure what each gains.
type Playback struct {
	// WholeSegments and FixedSpeed clear viewer.Config.PlaysParts and AdjustsSpeed. They are off because
	// both features shorten starts or prevent stalls. Turn one on to measure that gain: see journal/parts.md and journal/playhead.md.
	WholeSegments, FixedSpeed bool
	// DefaultTCP leaves the nodes without the kernel settings of `spillway tune`. It is off because the package
	// applies them. Turn it on to measure their gain: see journal/hls-join.md.
	DefaultTCP bool
	// BackendPlacement gives HLS viewers a URL on an edge, from the placement API, which spares steering their media.
	// It is off because it adds a round trip. Turn it on for a deployment that joins so: see journal/hls-join.md.
	BackendPlacement bool
	// LimitsSessions lets each viewer's token open one session. It is off because the scenarios define no limit.
	// Turn it on to measure the cost of counting, and to check for false denials: see journal/session-limit.md.
	LimitsSessions bool
}

func (p Playback) getTokenLimits() (limits auth.Limits) {
	if p.LimitsSessions {
		limits.MaxSessions = 1
	}
	return limits
}

// Config describes one generator's part of a run.
type Config struct {
	Scenario *scenario.Scenario
	Playback
	// Start is time 0 of the scenario.
	Start time.Time
	// ViewerAddresses holds the UDP address of each edge and steering node, by node index.
	ViewerAddresses []netip.AddrPort
	// HasMarkedEdges is set if tcppath.Train.MarkedEdge, and not the address, says which edge has accepted a TCP connection.
	HasMarkedEdges bool
	// TokenKey signs a playback token for each viewer.
	TokenKey []byte
	// RegionShares is the part of each region's audience that this generator runs; nil means all of it.
	RegionShares []float64
	// MachineIndex separates the random draws and viewer IDs of a run's generators.
	MachineIndex int
	// BindAddress is the viewers' IP address. The default is 127.0.0.1.
	BindAddress netip.Addr
	// ViewerPrefix holds IPv4 addresses of this machine, of which each viewer then has its own instead of BindAddress.
	// Without it viewers share addresses, and edges must copy their symbols. On loopback it has a default.
	ViewerPrefix netip.Prefix
	// ShardCount is the number of event loops; 0 derives it from the audience and GOMAXPROCS.
	ShardCount int
	// TimerSlack lengthens the sleeps of the event loops, so that each system call moves more datagrams.
	TimerSlack time.Duration
	// SlotDuration is tcppath.Config.SlotDuration.
	SlotDuration time.Duration
	// Router, if not nil, moves each joining viewer to the generator on its edge's machine.
	Router Router
	// TrustedAuthorities verifies the servers of HLS viewers.
	TrustedAuthorities *x509.CertPool
	// Relays is tcppath.Config.Relays.
	Relays map[netip.Addr]netip.AddrPort
	// History receives every observation, for `spillway check`. It may be nil.
	History io.Writer
}

// Generator runs viewers, and checks and measures what they observe. Its Record
// methods, CountViewersByEdge and GetProgress may be called during Run.
type Generator struct {
	config    Config
	run       *history.Run
	network   *network
	arena     *arena
	shards    []*shard
	hlsShards []*hlsShard
	history   *history.Writer
	readBacks []history.ReadBack
	copies    history.Copies
	// cpuTime is the CPU time of this process during Run.
	cpuTime time.Duration
}

// New draws the audience and opens the sockets, which Run closes.
func New(config Config) (*Generator, error) {
	plan := config.Scenario
	if config.RegionShares == nil {
		config.RegionShares = slices.Repeat([]float64{1}, len(plan.Regions))
	}
	if len(config.RegionShares) != len(plan.Regions) || len(config.ViewerAddresses) != len(plan.Nodes) {
		return nil, fmt.Errorf("RegionShares and ViewerAddresses must have %d and %d elements, got %d and %d",
			len(plan.Regions), len(plan.Nodes), len(config.RegionShares), len(config.ViewerAddresses))
	}
	if !config.BindAddress.IsValid() {
		config.BindAddress = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	if !config.ViewerPrefix.IsValid() && config.BindAddress.Is4() && config.BindAddress.IsLoopback() && config.Router == nil {
		config.ViewerPrefix = loopbackViewerPrefix
	}
	// Adding an interval to the present gives Start a monotonic clock reading.
	now := time.Now()
	config.Start = now.Add(config.Start.Sub(now))
	generator := &Generator{config: config, run: history.NewRun(plan)}
	generator.network = newNetwork(&generator.config)
	if config.History != nil {
		generator.history = history.NewWriter(config.History, plan)
	}
	var nativeVisits, hlsVisits []visit
	for _, visit := range drawVisits(plan, config.RegionShares, config.MachineIndex) {
		if visit.isHLS(plan) {
			hlsVisits = append(hlsVisits, visit)
		} else {
			nativeVisits = append(nativeVisits, visit)
		}
	}
	err := generator.createHLSShards(hlsVisits)
	if err == nil {
		err = generator.createShards(nativeVisits)
	}
	for index := 0; err != nil && index < len(generator.hlsShards); index++ {
		err = errors.Join(err, generator.hlsShards[index].close())
	}
	return generator, err
}

// divideVisits assigns visits to shardCount shards in turn.
func divideVisits(visits []visit, shardCount int) [][]visit {
	shares := make([][]visit, shardCount)
	for position := range visits {
		shares[position%shardCount] = append(shares[position%shardCount], visits[position])
	}
	return shares
}

func (g *Generator) listObservers() (observers []*observer) {
	for _, shard := range g.shards {
		observers = append(observers, shard.observer)
	}
	for _, shard := range g.hlsShards {
		observers = append(observers, shard.observer)
	}
	return observers
}

func (g *Generator) createShards(visits []visit) error {
	if g.config.ShardCount <= 0 {
		g.config.ShardCount = chooseShardCount(len(visits))
	}
	shardCount := g.config.ShardCount
	g.arena = newArena(int64(estimateBufferBytes(g.config.Scenario, g.config.RegionShares)) + int64(shardCount)*chunkSize)
	for index, ownVisits := range divideVisits(visits, shardCount) {
		shard, err := newShard(g, index, ownVisits)
		if err != nil {
			for _, opened := range g.shards {
				err = errors.Join(err, closePorts(opened.ports))
			}
			return err
		}
		g.shards = append(g.shards, shard)
	}
	return nil
}

// minVisitsPerShard keeps a small run from waking an event loop on every core each millisecond.
const minVisitsPerShard = 200

func chooseShardCount(visitCount int) int {
	return max(1, min(runtime.GOMAXPROCS(0), visitCount/minVisitsPerShard))
}

// shardsPerPreparer leaves most threads to the shards while memory is made resident.
const shardsPerPreparer = 3

// denseGCPercent trades memory for CPU time on a machine that is short of the latter. Unlike HLS
// viewers, native ones keep their segments outside the heap.
const denseGCPercent = 300

// Run plays the audience until the scenario's duration has passed or ctx is
// cancelled. Every remaining viewer then leaves.
func (g *Generator) Run(ctx context.Context) error {
	if forwarderCount := len(g.hlsShards); forwarderCount > 0 {
		// A forwarder keeps its scheduler processor while it sleeps in the kernel, which would starve a shard.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + forwarderCount))
	}
	if g.config.TimerSlack > 0 && len(g.hlsShards) == 0 {
		defer debug.SetGCPercent(debug.SetGCPercent(denseGCPercent))
	}
	startCPUTime, startErr := usage.GetCPUTime(os.Getpid())
	var preparers sync.WaitGroup
	group, ctx := errgroup.WithContext(ctx)
	for index, shard := range g.shards {
		if index%shardsPerPreparer == 0 {
			preparers.Go(func() { g.arena.prepareChunks(ctx) })
		}
		group.Go(func() error { return errors.Join(shard.runLoop(ctx), shard.close()) })
	}
	for _, shard := range g.hlsShards {
		group.Go(func() error { return errors.Join(shard.runViewers(ctx), shard.close()) })
	}
	err := group.Wait()
	preparers.Wait()
	endCPUTime, endErr := usage.GetCPUTime(os.Getpid())
	g.cpuTime = endCPUTime - startCPUTime
	return errors.Join(err, startErr, endErr)
}

// RecordFault applies the viewer-side effects of fault on nodes, from fault.At
// until it ends, and tells the checker of it. Call it for every fault.
func (g *Generator) RecordFault(fault scenario.Fault, nodes []int) {
	injected := history.NewFault(&fault, nodes)
	g.writeHistory(history.Record{Fault: injected})
	g.run.AddFault(injected)
}

// RecordPublisherEvent tells the checker of an upload or acknowledgement. The
// live lag is evaluated against acknowledgements that arrive here within 500 ms.
func (g *Generator) RecordPublisherEvent(event publisher.Event) {
	channel := slices.IndexFunc(g.config.Scenario.Channels, func(channel scenario.Channel) bool { return channel.Name == event.Channel })
	if channel < 0 || event.Type == publisher.EventRefused {
		return
	}
	upload := history.Upload{
		Time: event.Time.Sub(g.config.Start), Channel: channel, Sequence: event.Sequence,
		StartTime: event.StartedAt.Sub(g.config.Start), IsAcknowledged: event.Type == publisher.EventAcknowledged,
	}
	for _, segment := range event.ListSegments() {
		upload.Digests = append(upload.Digests, segment.Digest)
	}
	g.writeHistory(history.Record{Upload: &upload})
	g.run.AddUpload(upload)
}

// RecordTruncatedUploads tells the checker that RecordPublisherEvent has missed the last events.
func (g *Generator) RecordTruncatedUploads() { g.run.HasTruncatedUploads.Store(true) }

// RecordReadBack tells the checker what the origin returned after Run. Each
// acknowledged segment that is absent or different violates durability. One
// generator of a run must get this call, before Finish.
func (g *Generator) RecordReadBack(readBacks []history.ReadBack) {
	g.readBacks = append([]history.ReadBack{}, readBacks...)
}

// RecordCopies tells the checker what the data directories of this machine's origin replicas held.
func (g *Generator) RecordCopies(copies history.Copies) { g.copies = copies }

// IsInReplayWindow reports whether the origin must still hold a sequence number of the channel with this index.
func (g *Generator) IsInReplayWindow(channel int, sequence uint64) bool {
	return checker.IsInReplayWindow(g.run, channel, sequence)
}

// CountViewersByEdge returns the number of this generator's attached viewers, by edge index.
func (g *Generator) CountViewersByEdge() []int { return g.run.CountViewersByEdge() }

// GetProgress returns the running totals.
func (g *Generator) GetProgress() report.Progress {
	progress := report.Progress{Time: time.Since(g.config.Start)}
	for _, observer := range g.listObservers() {
		observer.addProgress(&progress)
	}
	return progress
}

// Finish frees the buffers, completes the history and returns the result. Run must have returned.
func (g *Generator) Finish() (*report.Result, error) {
	if err := g.arena.close(); err != nil {
		return nil, err
	}
	result := report.NewResult()
	var checkers []*checker.Checker
	for _, observer := range g.listObservers() {
		checkers = append(checkers, observer.checker)
		if err := result.Merge(observer.recorder.GetResult()); err != nil {
			return nil, err
		}
	}
	result.Checks = *checker.Finish(g.run, checkers, g.readBacks)
	result.Copies = g.copies
	result.SetSharedResults(g.run)
	result.Health.CPUSeconds = g.cpuTime.Seconds()
	if g.history == nil {
		return result, nil
	}
	trailer := &history.Trailer{SentBytes: make(map[int]history.Series), ReadBacks: g.readBacks, Copies: g.copies, HasTruncatedUploads: g.run.HasTruncatedUploads.Load()}
	for edge, load := range result.Edges {
		trailer.SentBytes[edge] = load.SentBytes
	}
	g.history.Write(history.Record{Trailer: trailer})
	if err := g.history.Flush(); err != nil {
		return result, fmt.Errorf("write history: %w", err)
	}
	return result, nil
}

func (g *Generator) writeHistory(record history.Record) {
	if g.history != nil {
		g.history.Write(record)
	}
}
