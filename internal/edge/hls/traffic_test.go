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
	"github.com/bolero-sports/spillway/internal/transport/overload"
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

func TestPriorityAndAddressFollowTheSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(12, media.ContainerMPEGTS), ampleCapacity)
		var observer viewerhttp.PathObserver
		expectPriority := func(state, file string, expected overload.Priority) {
			t.Helper()
			if priority := edge.GetPriority(httptest.NewRequest(http.MethodGet, "/hls/ticket/"+file, nil), observer); priority != expected {
				t.Errorf("%s, %s: priority %+v, expected %+v", state, file, priority, expected)
			}
		}
		ticket := edge.issueTicket()
		fetchSegments := func(first, last int) {
			for sequence := first; sequence <= last; sequence++ {
				edge.expectStatus(ticket, fmt.Sprintf("0/%d.ts", sequence), http.StatusOK)
			}
		}
		expectPriority("without a session", "0/5.ts", overload.Priority{})
		fetchSegments(5, 7)
		observer = *edge.pathObserver.Load()
		expectPriority("playing", "0/8.ts", overload.Priority{MaxQueueTime: maxSegmentQueueTime})
		expectPriority("playing", "0/live.m3u8", overload.Priority{})
		fetchSegments(8, 10)
		expectPriority("ample buffer", "0/11.ts", overload.Priority{Slack: ampleBufferSlack})
		expectPriority("ample buffer", "steering.json", overload.Priority{})

		address := viewerhttp.GetRemoteAddress(httptest.NewRequest(http.MethodGet, "/", nil)).Addr()
		if counts := edge.TakeRequestCounts(); counts.RequestCount != 6 || counts.SessionRequestCount != 6 || !edge.HasViewerAt(address) {
			t.Errorf("counts = %+v and HasViewerAt = %t, expected 6 requests of a session and true", counts, edge.HasViewerAt(address))
		}
		if edge.options.Ledger.Evict(1, wire.RefusalFull); edge.HasViewerAt(address) {
			t.Error("the address of an evicted session still counts as a viewer's")
		}
		expectPriority("evicted", "0/live.m3u8", overload.Priority{})
		edge.options.Ledger.SetLimits(ampleCapacity, 0)
		edge.expectStatus(ticket, "0/11.ts", http.StatusTooManyRequests)
		time.Sleep(2 * promptRefusalDuration)
		expectPriority("refused", "0/11.ts", overload.Priority{Slack: repeatedRefusalSlack})
		observer = nil
		expectPriority("new connection of a refused viewer", "0/11.ts", overload.Priority{Slack: repeatedRefusalSlack})
	})
}

func TestOnlyARequestWithAValidTicketKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
		edge.options.Ledger.SetLimits(ampleCapacity, 1)
		admitted, refused := edge.issueTicket(), edge.issueTicket()
		for _, test := range []struct {
			ticket, target string
			isKept         bool
		}{
			{admitted, "0/live.m3u8", true}, {admitted, "0/99.ts", true}, {refused, "0/live.m3u8", true},
			{"invalid", "0/live.m3u8", false}, {"invalid", "steering.json", false}, {"invalid", "0/unknown", false}, {"invalid", "a/b/c/d", false},
		} {
			if response := edge.sendRequest(test.ticket, test.target); (response.Header().Get("Connection") == "") != test.isKept {
				t.Errorf("GET %.7s/%s: status %d with the header %v, expected isKept=%t", test.ticket, test.target, response.Code, response.Header(), test.isKept)
			}
		}
	})
}
