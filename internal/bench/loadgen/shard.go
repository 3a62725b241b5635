package loadgen

import (
	"context"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// pollInterval is the loop's period while it keeps up. Arriving datagrams
	// wake nothing: they carry a kernel timestamp, and still have a link to cross.
	pollInterval = 500 * time.Microsecond
	// maxLoopDelay is how late a loop that keeps up handles a timer: its sleep, which Go rounds up to 1 ms, and a wheel slot.
	maxLoopDelay = 1500 * time.Microsecond
	// maxBacklogAge bounds the datagrams that wait in memory. Beyond it they wait in the socket.
	maxBacklogAge = 250 * time.Millisecond
)

// shard is one event loop with its own sockets and viewers.
//
// Viewers run on emulated time: a datagram is handled at exactly its emulated
// arrival time, and a timer at exactly its deadline, however late the loop is.
type shard struct {
	config   *Config
	plan     *scenario.Scenario
	run      *history.Run
	network  *network
	observer *observer
	random   netem.Random
	buffers  *bufferPool
	digests  digestCache
	parts    partCache

	ports []*port
	// createdViewerCount assigns viewers to ports in turn.
	createdViewerCount int

	// pendingVisits holds the viewers that have not joined, in order of join time.
	pendingVisits    []visit
	handoffs         chan *Handoff
	viewers          map[*emulatedViewer]struct{}
	sessions         map[wire.SessionID]*emulatedViewer
	viewersByAddress map[[4]byte]*emulatedViewer
	wakeUps          *timerWheel[*emulatedViewer]
	backlog          backlog
	upstream         *timerWheel[*message]
	// browserContext ends the sessions of browsers with the loop.
	browserContext context.Context
	browserOutputs chan browserOutput
	// horizon is the emulated time up to which every datagram has been read from the socket.
	horizon      time.Duration
	freeMessages []*message
	// event and departures are scratch space.
	event      history.Event
	departures []time.Duration

	receivedMessageCount, receivedDatagramCount, sentDatagramCount int64
}

func newShard(generator *Generator, index int, visits []visit) (*shard, error) {
	config := &generator.config
	address := config.BindAddress
	if config.ViewerPrefix.IsValid() {
		address = netip.IPv4Unspecified()
	}
	ports, err := openPorts(address, shardBufferSize, config.ShardCount)
	if err != nil {
		return nil, err
	}
	now := time.Since(config.Start)
	return &shard{
		config: config, plan: config.Scenario, run: generator.run, network: generator.network,
		observer:       newObserver(generator.run, generator.history),
		random:         netem.NewRandom(config.Scenario.Seed, uint64(config.MachineIndex)<<machineIDShift|uint64(index)),
		buffers:        newBufferPool(generator.arena, listBufferSizes(config.Scenario)),
		ports:          ports,
		browserOutputs: make(chan browserOutput, browserOutputQueueLength),
		handoffs:       make(chan *Handoff, handoffQueueLength),
		pendingVisits:  visits, viewers: make(map[*emulatedViewer]struct{}), sessions: make(map[wire.SessionID]*emulatedViewer),
		viewersByAddress: make(map[[4]byte]*emulatedViewer),
		wakeUps:          newTimerWheel[*emulatedViewer](now), upstream: newTimerWheel[*message](now), horizon: now,
	}, nil
}

func (s *shard) getTime() time.Duration { return time.Since(s.config.Start) }

func (s *shard) runLoop(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.browserContext = ctx
	defer s.stopViewers()
	for s.horizon < s.plan.Duration+s.network.getCloseDuration() {
		if err := ctx.Err(); err != nil {
			return err
		}
		start := s.getTime()
		isIdle, err := s.runIteration()
		if err != nil {
			return err
		}
		if isIdle {
			time.Sleep(start + pollInterval + s.config.TimerSlack - s.getTime())
		}
	}
	return nil
}

// runIteration does a bounded amount of work, and reports whether none is left.
// The socket and the joining viewers come before the backlog of playing viewers,
// so that a join does not wait for the segments of others.
func (s *shard) runIteration() (isIdle bool, err error) {
	isDrained, isBacklogFull := false, s.backlog.getAge(s.horizon) > maxBacklogAge
	if !isBacklogFull {
		if isDrained, err = s.receiveDatagrams(); err != nil {
			return false, err
		}
	}
	if err := s.startDueViewers(); err != nil {
		return false, err
	}
	s.handleBrowserOutputs()
	s.wakeUps.expireItems(s.horizon, s.wakeViewer)
	if isDrained || isBacklogFull {
		s.runBacklog()
	}
	s.sendDueDatagrams(s.getTime())
	return isDrained && s.backlog.isEmpty(), nil
}

func (s *shard) startDueViewers() error {
	now := s.getTime()
	for len(s.pendingVisits) > 0 && s.pendingVisits[0].join <= now {
		if err := s.startViewer(&s.pendingVisits[0]); err != nil {
			return err
		}
		s.pendingVisits = s.pendingVisits[1:]
	}
	return s.resumeHandoffs()
}

func (s *shard) wakeViewer(slot int64, viewer *emulatedViewer) {
	// An entry is stale if the viewer was since scheduled for an earlier slot.
	switch {
	case viewer.wakeSlot != slot:
	case viewer.observed.session.SegmentCount == 0:
		s.runViewer(viewer)
	default:
		viewer.wakeSlot = inBacklog
		s.backlog.pushViewer(viewer, s.horizon)
	}
}

// runBacklog runs playing viewers, in the order in which they became due, for up to pollInterval.
func (s *shard) runBacklog() {
	for end := s.getTime() + pollInterval; !s.backlog.isEmpty() && s.getTime() < end; {
		s.runViewer(s.backlog.popViewer())
	}
}

func (s *shard) runViewer(viewer *emulatedViewer) {
	viewer.wakeSlot = notScheduled
	viewer.runUntil(s.horizon)
}

func (s *shard) sendDueDatagrams(now time.Duration) {
	s.upstream.expireItems(now, func(_ int64, message *message) {
		message.port.sender.Add(message.server.address, message.data)
		message.port.sender.SetSource(message.source)
		s.releaseMessage(message)
		s.sentDatagramCount++
	})
	for _, port := range s.ports {
		port.sender.Flush()
	}
}

// stopViewers ends the run for the remaining viewers. Their last datagrams are not sent.
func (s *shard) stopViewers() {
	for viewer := range s.viewers {
		viewer.leaveTime = min(viewer.leaveTime, max(viewer.clock, s.horizon))
		viewer.runUntil(viewer.leaveTime)
	}
}

// close records the sockets' losses and closes them.
func (s *shard) close() error {
	// The kernel counts a dropped message once, however many datagrams it held.
	datagramsPerMessage := max(1, float64(s.receivedDatagramCount)/float64(max(1, s.receivedMessageCount)))
	health := &s.observer.recorder.GetResult().Health
	health.DatagramCount = s.receivedDatagramCount + s.sentDatagramCount
	for _, port := range s.ports {
		stats := port.socket.GetStats()
		receiveDropCount := int64(float64(stats.ReceiveDrops+stats.TruncatedMessages) * datagramsPerMessage)
		health.DatagramCount += receiveDropCount
		health.DroppedDatagramCount += receiveDropCount + int64(stats.SendDrops)
	}
	return closePorts(s.ports)
}
