package client

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/viewer"
)

// Stream is the playback of one channel. Its methods are safe for concurrent use.
type Stream struct {
	codecs     []string
	epoch      time.Time
	goroutines sync.WaitGroup
	// wakeup holds a token when the queue or err may have changed.
	wakeup chan struct{}

	// lifetime ends with the stream.
	lifetime    context.Context
	endLifetime context.CancelFunc
	fetchToken  func(context.Context) (string, error)

	unpacker unpacker

	mutex   sync.Mutex
	viewer  *viewer.Viewer
	network *network
	queue   eventQueue
	// err is set once the stream has ended.
	err error
	// isRefreshing lasts during a call of fetchToken.
	isRefreshing bool
	timer        *time.Timer
	timerTime    time.Duration
}

// OpenStream starts playback and returns without waiting for a server. ctx limits
// only the resolution of host names. The caller must call Close.
func OpenStream(ctx context.Context, options Options) (*Stream, error) {
	return openStream(ctx, options, openSocket, false)
}

// Prepare is like OpenStream, but plays nothing and takes no room on an edge until Play. Meanwhile
// it chooses the region and proves the viewer's address, which shortens the start for 20 minutes.
func Prepare(ctx context.Context, options Options) (*Stream, error) {
	return openStream(ctx, options, openSocket, true)
}

func openStream(ctx context.Context, options Options, openSocket socketOpener, isPrepared bool) (*Stream, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	config, peers, err := options.resolveConfig(ctx)
	if err != nil {
		return nil, err
	}
	s := &Stream{
		epoch: time.Now(), wakeup: make(chan struct{}, 1), fetchToken: options.RefreshToken, timerTime: viewer.NoDeadline,
	}
	s.codecs = slices.Clone(options.Codecs)
	s.unpacker.logger, s.unpacker.bundles.KeepsAudioSeparate = options.Logger, options.SeparateAudio
	if s.viewer, err = viewer.NewViewer(config, (*host)(s)); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.network, err = openNetwork(s, &options, peers, openSocket); err != nil {
		return nil, err
	}
	s.timer = time.AfterFunc(viewer.NoDeadline, s.handleTimeout)
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.updatePath(0)
	s.refreshRegions(false)
	if isPrepared {
		s.viewer.Prepare(0)
	} else {
		s.viewer.Start(0)
	}
	s.finishUpdate(0)
	return s, nil
}

// ReadEvent waits for the next event. Apart from ctx's, an error is final, and
// follows all earlier events. If live segments stay unread they become a Skip and
// a Jump; a replay pauses instead.
func (s *Stream) ReadEvent(ctx context.Context) (Event, error) {
	for {
		s.unpacker.mutex.Lock()
		s.mutex.Lock()
		if s.err == nil {
			s.queue.recoverDroppedTags(s.viewer.RefetchTags)
		}
		event, hasEvent := s.queue.readEvent(time.Now())
		err := s.err
		if err == nil && hasEvent {
			s.finishUpdate(time.Since(s.epoch))
		}
		if len(s.queue.events) > 0 || err != nil {
			s.notifyReader() // Another reader may be waiting too.
		}
		s.mutex.Unlock()
		event = s.unpacker.unpackEvent(event)
		s.unpacker.mutex.Unlock()
		if event != nil {
			return event, nil
		} else if hasEvent {
			continue
		}
		if err != nil {
			return nil, err
		}
		select {
		case <-s.wakeup:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Close tells the edge that the viewer leaves, discards unread events, and waits for the stream's goroutines.
func (s *Stream) Close() {
	s.updateViewer(time.Now(), func(now time.Duration) {
		s.viewer.Stop(now)
		s.err = ErrClosed
	})
	s.mutex.Lock()
	s.queue = eventQueue{}
	s.mutex.Unlock()
	s.goroutines.Wait()
}

// updateViewer calls the viewer through action, unless the stream has ended.
func (s *Stream) updateViewer(at time.Time, action func(now time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		now := at.Sub(s.epoch)
		action(now)
		s.finishUpdate(now)
	}
}

// finishUpdate does what the viewer's callbacks may not, and schedules its next timeout.
func (s *Stream) finishUpdate(now time.Duration) {
	if s.err != nil {
		s.timer.Stop()
		s.endLifetime()
		s.network.close()
		s.notifyReader()
		return
	}
	s.updatePath(now)
	s.viewer.SetPaused(now, s.queue.isFull())
	// Most datagrams postpone the deadline. Letting the timer fire early is cheaper than resetting it for each.
	if deadline := s.viewer.GetDeadline(); deadline < s.timerTime {
		s.timerTime = deadline
		s.timer.Reset(max(deadline, now) - time.Since(s.epoch)) // The difference from a deadline far in the past would overflow.
	}
}

func (s *Stream) updatePath(now time.Duration) {
	if n := s.network; n.viewerPath != n.active {
		n.viewerPath = n.active
		s.viewer.ChangePath(now, n.active != TransportUDP)
	}
}

func (s *Stream) handleTimeout() {
	// A report must not count as lost what is waiting in the socket.
	if socket := s.network.socket.Load(); socket != nil {
		(*socket).drainDatagrams(s.network.handleUDP)
	}
	s.updateViewer(time.Now(), func(now time.Duration) {
		s.timerTime = viewer.NoDeadline
		s.viewer.HandleTimeout(now)
	})
}

func (s *Stream) handleDatagram(at time.Time, transport Transport, from netip.AddrPort, datagram []byte) {
	s.updateViewer(at, func(now time.Duration) {
		if s.network.selectTransport(transport, from, datagram) {
			s.pushEvent(TransportChange{Transport: transport})
		}
		s.viewer.HandleDatagram(now, s.network.peers.ids[from], datagram)
		s.network.probeUDP(at, func() { s.viewer.ChangePath(now, true) })
	})
}

func (s *Stream) pushEvent(event Event) {
	selection := s.viewer.GetSelection()
	s.queue.pushEvent(event, selection.IsReplay())
	s.notifyReader()
}

func (s *Stream) notifyReader() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}
