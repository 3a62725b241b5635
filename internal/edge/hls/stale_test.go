package hls

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// staleTimeline has had no confirmation for a minute once isStale is set.
type staleTimeline struct {
	Timeline
	isStale atomic.Bool
}

func (e *testEdge) wrapTimeline() *staleTimeline {
	timeline := &staleTimeline{Timeline: e.store.timeline}
	e.store.timeline = timeline
	return timeline
}

func (s *staleTimeline) GetStatus() feed.Status {
	status := s.Timeline.GetStatus()
	if s.isStale.Load() {
		status.ConfirmedTime = time.Now().Add(-time.Minute)
	}
	return status
}

func TestEdgeWithoutFeedResolvesNoPlacedReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(20, media.ContainerMPEGTS), ampleCapacity)
		edge.wrapTimeline().isStale.Store(true)
		placed := hlsformat.Multivariant{ReplayOffset: 10 * time.Second}
		placed.IssueTicket(edge.cipher, &auth.Ticket{Channel: testChannel, IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Minute)}, []wire.Candidate{{ID: primaryID, HTTPSHost: "primary.test"}})
		_, target, _ := strings.Cut(placed.BuildPlacement().URL, placed.Ticket+"/")
		if text := edge.getText(placed.Ticket, target); !strings.Contains(text, "live_end=40s&replay=10s") {
			t.Errorf("expected a replay while the origin has no quorum, got\n%s", text)
		}
		edge.isDraining.Store(true)
		edge.expectStatus(placed.Ticket, target, http.StatusTooManyRequests)
		edge.placement = []wire.Candidate{spareEdge}
		edge.expectStatus(placed.Ticket, target, http.StatusTooManyRequests)
	})
}

func TestEdgeWithoutFeedDeniesNoLaterSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startDASHEdge(t, newDASHEncoder(10), ampleCapacity)
		ticket, timeline := edge.issueTicket(), edge.wrapTimeline()
		last := parseMPD(edge.getText(ticket, edge.formatMPDName(dashformat.Live, 0, 0))).listSegments("0")[0]
		laterTargets := []string{"0/30.m4s", "0/init-5.mp4", strings.Replace(last.uri, ".m4s", "0.m4s", 1)}
		for _, target := range laterTargets {
			edge.expectStatus(ticket, target, http.StatusNotFound)
		}
		edge.expectStatus(ticket, edge.formatMPDName(dashformat.Clip, 10*time.Second, 30*time.Second), http.StatusServiceUnavailable)
		timeline.isStale.Store(true)
		edge.expectStatus(ticket, "0/replay.m3u8?live_end=60s&replay=10s", http.StatusServiceUnavailable)
		for _, target := range append(laterTargets, edge.formatMPDName(dashformat.Replay, 50*time.Second, 0)) {
			edge.expectStatus(ticket, target, http.StatusTooManyRequests)
		}
		edge.expectStatus(ticket, last.uri, http.StatusOK)
	})
}
