package edge

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/tunnel"
	"github.com/bolero-sports/spillway/internal/transport/webtransport"
)

const (
	// browserSessionsPerCore at 8 Mbit/s take about half of a core (journal/browser-player.md). The processor meter
	// counts that time against the capacity of all viewers, so the limit keeps a few browsers from displacing many.
	browserSessionsPerCore = 10
	// connectionsPerBrowserSession leaves room for browsers that are still joining, or have left without a word.
	connectionsPerBrowserSession = 4
	// admittedByteCount is more than an edge sends to a viewer that it has not admitted.
	admittedByteCount = 16 << 10
)

var errNoBrowserSlot = errors.New("the edge has its maximum number of WebTransport viewers")

// browserService relays WebTransport sessions to the workers, which admit them like any UDP viewer.
type browserService struct {
	server  *server
	sockets []*net.UDPConn
	slots   browserSlots
}

// browserSlots counts the sessions that carry media. A connection alone takes no slot, because anybody can open one.
type browserSlots struct {
	count    atomic.Int64
	maxCount int64
}

func (s *browserSlots) hasRoom() bool { return s.count.Load() < s.maxCount }

// browserSlot is one session's share of browserSlots.
type browserSlot struct {
	slots     *browserSlots
	byteCount int
}

// addBytes takes a slot once the edge has evidently admitted the viewer, and fails if there is none.
func (s *browserSlot) addBytes(length int) error {
	hadSlot := s.byteCount >= admittedByteCount
	if s.byteCount += length; !hadSlot && s.byteCount >= admittedByteCount && s.slots.count.Add(1) > s.slots.maxCount {
		return errNoBrowserSlot
	}
	return nil
}

func (s *browserSlot) release() {
	if s.byteCount >= admittedByteCount {
		s.slots.count.Add(-1)
	}
}

func newBrowserService(s *server) (*browserService, error) {
	sockets, err := s.sockets.ListenForQUIC()
	if err != nil {
		return nil, err
	}
	b := &browserService{server: s, sockets: sockets, slots: browserSlots{maxCount: int64(browserSessionsPerCore * runtime.GOMAXPROCS(0))}}
	promauto.With(s.env.Metrics).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "spillway_edge_webtransport_viewers", Help: "Viewers that receive media over WebTransport."},
		func() float64 { return float64(b.slots.count.Load()) })
	return b, nil
}

func (b *browserService) serveViewers(ctx context.Context) error {
	options := webtransport.Options{
		TLSConfig: b.server.env.NewViewerTLSConfig(), MaxConnectionCount: connectionsPerBrowserSession * int(b.slots.maxCount),
		IdleTimeout: tunnelIdleTimeout, HasRoom: b.slots.hasRoom, ServeSession: b.serveSession,
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, socket := range b.sockets {
		group.Go(func() error { return webtransport.Serve(ctx, socket, options) })
	}
	return group.Wait()
}

// serveSession forwards datagrams that a worker has already charged to the pacer, and charges QUIC's own bytes.
func (b *browserService) serveSession(session *webtransport.Session) {
	shared, slot := b.server.shared, browserSlot{slots: &b.slots}
	defer slot.release()
	err := tunnel.Bridge(session, b.server.workers[0].socket.GetLocalAddress(), func(wireLength int, _ time.Time) error {
		overheadLength := (wireLength/(wire.MaxDatagramSize+wire.IPOverhead+1) + 1) * webtransport.DatagramOverhead
		shared.Pacer.Charge(time.Since(shared.Epoch), overheadLength)
		shared.Counters.SentBytes.Add(uint64(overheadLength))
		return slot.addBytes(wireLength)
	})
	b.server.env.Logger.Debug("WebTransport session ended", "error", err)
}
