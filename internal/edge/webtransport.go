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
	browserSessionsPerCore = 25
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
	// slotCount is the number of sessions that carry media. A connection alone takes no slot.
	slotCount    atomic.Int64
	maxSlotCount int64
}

func newBrowserService(s *server) (*browserService, error) {
	sockets, err := s.sockets.ListenForQUIC()
	if err != nil {
		return nil, err
	}
	b := &browserService{server: s, sockets: sockets, maxSlotCount: int64(browserSessionsPerCore * runtime.GOMAXPROCS(0))}
	promauto.With(s.env.Metrics).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "spillway_edge_webtransport_viewers", Help: "Viewers that receive media over WebTransport."},
		func() float64 { return float64(b.slotCount.Load()) })
	return b, nil
}

func (b *browserService) serveViewers(ctx context.Context) error {
	options := webtransport.Options{
		TLSConfig: b.server.env.NewViewerTLSConfig(), MaxConnectionCount: connectionsPerBrowserSession * int(b.maxSlotCount),
		IdleTimeout: tunnelIdleTimeout, HasRoom: func() bool { return b.slotCount.Load() < b.maxSlotCount }, ServeSession: b.serveSession,
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, socket := range b.sockets {
		group.Go(func() error { return webtransport.Serve(ctx, socket, options) })
	}
	return group.Wait()
}

// serveSession forwards datagrams that a worker has already charged to the pacer, and charges QUIC's own bytes.
func (b *browserService) serveSession(session *webtransport.Session) {
	shared, byteCount := b.server.shared, 0
	err := tunnel.Bridge(session, b.server.workers[0].socket.GetLocalAddress(), func(wireLength int, _ time.Time) error {
		hadSlot := byteCount >= admittedByteCount
		if byteCount += wireLength; !hadSlot && byteCount >= admittedByteCount && b.slotCount.Add(1) > b.maxSlotCount {
			return errNoBrowserSlot
		}
		overheadLength := (wireLength/(wire.MaxDatagramSize+wire.IPOverhead+1) + 1) * webtransport.DatagramOverhead
		shared.Pacer.Charge(time.Since(shared.Epoch), overheadLength)
		shared.Counters.SentBytes.Add(uint64(overheadLength))
		return nil
	})
	if byteCount >= admittedByteCount {
		b.slotCount.Add(-1)
	}
	b.server.env.Logger.Debug("WebTransport session ended", "error", err)
}
