package steering

import (
	"context"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/firstpart"
	"github.com/bolero-sports/spillway/internal/transport/udp"
	"github.com/bolero-sports/spillway/internal/transport/webtransport"
)

const (
	// maxBrowserConnectionCount holds an idle timeout's worth of handshakes, in under 1 GiB.
	maxBrowserConnectionCount = 3000
	// maxBrowserRequestCount is several joins' worth of copies. It bounds the work for one handshake, and a viewer that needs more reconnects.
	maxBrowserRequestCount = 64
	// denialFlushDelay lets the reply to a denied token leave before its connection closes.
	denialFlushDelay = 100 * time.Millisecond
	// A first segment leaves in bursts of segmentBurstCount datagrams, at about 12 Mbit/s.
	segmentBurstCount    = 10
	segmentBurstInterval = 8 * time.Millisecond
)

// serveBrowsers answers joins over WebTransport until ctx is cancelled.
func (s *server) serveBrowsers(ctx context.Context, socket *udp.Socket) error {
	return webtransport.Serve(ctx, socket, webtransport.Options{
		TLSConfig: s.env.NewViewerTLSConfig(), GetMaxConnectionCount: func() int { return maxBrowserConnectionCount }, IdleTimeout: tunnelIdleTimeout,
		HasRoom:      func() bool { return true },
		ServeSession: s.serveBrowserJoins,
	})
}

// serveBrowserJoins sends at most one first segment, with the first ticket that asks for media.
func (s *server) serveBrowserJoins(session *webtransport.Session) {
	handler := joinHandler{server: s}
	var segment *firstpart.WholeSegment
	buffer := make([]byte, wire.MaxDatagramSize)
	for range maxBrowserRequestCount {
		datagram, err := session.Receive(buffer)
		if err != nil {
			return
		}
		if !handler.parseRequest(datagram) {
			continue
		}
		now, join := time.Now(), &handler.responder.Request
		handler.decideJoin(now, session.GetRemoteAddress(), false)
		if segment == nil && join.NeedsFirstPart && handler.status == wire.JoinAccepted && handler.canSendMedia() {
			if segment = firstpart.BeginWholeSegment(now.Sub(s.startTime), s.mediaBudget, join.Session, s.startCatalog.listSegments(now, join.Channel, join.Tracks)); segment != nil {
				go s.sendFirstSegment(session, segment)
			}
		}
		if session.Send(handler.buildReply(segment.AnnounceSegment(now.Sub(s.startTime), join.Session))) != nil {
			return
		}
		if handler.status != wire.JoinAccepted && handler.status != wire.JoinNoCapacity {
			time.Sleep(denialFlushDelay)
			return
		}
	}
}

func (s *server) sendFirstSegment(session *webtransport.Session, segment *firstpart.WholeSegment) {
	s.counters.firstParts.Add(1)
	for burst := range slices.Chunk(segment.ListDatagrams(), segmentBurstCount) {
		if session.Send(burst...) != nil {
			return
		}
		s.counters.mediaBytes.Add(uint64(len(burst) * (wire.IPOverhead + webtransport.DatagramOverhead + len(burst[0]))))
		time.Sleep(segmentBurstInterval)
	}
}
