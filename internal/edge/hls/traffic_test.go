package hls

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

func TestProcessorLimitDoesNotPaceListedSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		edge.getText(ticket, "2/live.m3u8")
		edge.options.Ledger.SetProcessorLimits(ampleCapacity, admission.Limits{Capacity: 150_000, MaxViewers: testMaxViewers})
		startTime := time.Now()
		edge.expectStatus(ticket, "2/2.ts", http.StatusOK)
		edge.expectStatus(ticket, "2/3.ts", http.StatusOK)
		if elapsed := time.Since(startTime); elapsed > 100*time.Millisecond {
			t.Errorf("two listed segments took %s, expected the rate of the link", elapsed)
		}
	})
}

func TestTimeInTheEdgesQueuesFreesNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
		edge.options.Ledger.SetLimits(ampleCapacity, 1)
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, "0/2.ts", http.StatusOK)
		edge.SetQueueDelay(3 * time.Second)
		time.Sleep(testIdleTimeout/2 + time.Second)
		if moves := edge.GetStatus().Moves; len(moves) > 0 {
			t.Errorf("Moves = %v, expected none", moves)
		}
		edge.expectStatus(edge.issueTicket(), "0/2.ts", http.StatusTooManyRequests)
		edge.expectStatus(ticket, "0/2.ts", http.StatusOK)
	})
}

func TestEvictedPinnedPlayerIsRedirectedToAnEdgeWithRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithPeer(t, ampleCapacity)
		edge.getNewViewerText("0/live.m3u8")
		ticket := edge.issueTicket()
		edge.getText(ticket, "0/live.m3u8", ffmpegFields...)
		edge.options.Ledger.SetLimits(ampleCapacity, 1)
		edge.options.Ledger.Evict(0.5, wire.RefusalFull)
		edge.expectStatus(ticket, "0/live.m3u8", http.StatusMovedPermanently, ffmpegFields...)
	})
}

func TestSlackAndAddressFollowTheSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(12, media.ContainerMPEGTS), ampleCapacity)
		var observer viewerhttp.PathObserver
		address := viewerhttp.GetRemoteAddress(httptest.NewRequest(http.MethodGet, "/", nil)).Addr()
		expectSlack := func(state, file string, isFull bool, expected time.Duration) {
			t.Helper()
			if slack := edge.GetSlack(httptest.NewRequest(http.MethodGet, "/hls/ticket/"+file, nil), observer, isFull); slack != expected {
				t.Errorf("%s, %s: slack %s, expected %s", state, file, slack, expected)
			}
		}
		expectSlack("unknown", "0/live.m3u8", false, 0)
		expectSlack("unknown on a full edge", "0/live.m3u8", true, deferredSlack)
		expectSlack("unknown on a full edge", "steering.json", true, 0)

		ticket := edge.issueTicket()
		fetchSegments := func(first, last int) {
			for sequence := first; sequence <= last; sequence++ {
				edge.expectStatus(ticket, fmt.Sprintf("0/%d.ts", sequence), http.StatusOK)
			}
		}
		fetchSegments(5, 5)
		expectSlack("new connection of a viewer", "0/6.ts", true, 0)
		observer = *edge.pathObserver.Load()
		fetchSegments(6, 7)
		expectSlack("playing", "0/8.ts", true, 0)
		fetchSegments(8, 10)
		expectSlack("ample buffer", "0/11.ts", false, deferredSlack)
		if counts := edge.TakeRequestCounts(); counts.RequestCount != 6 || counts.SessionRequestCount != 6 || !edge.HasViewerAt(address) {
			t.Errorf("counts = %+v and HasViewerAt = %t, expected 6 requests of a session and true", counts, edge.HasViewerAt(address))
		}

		time.Sleep(testIdleTimeout/2 + time.Second)
		edge.options.Ledger.Evict(1, wire.RefusalFull)
		if expectSlack("evicted", "0/11.ts", false, deferredSlack); edge.HasViewerAt(address) {
			t.Error("the address of an evicted session still counts as a viewer's")
		}
	})
}
