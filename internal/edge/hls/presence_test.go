package hls

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestSilentPlayerLosesItsSlotOnlyToAnotherViewer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silence = testIdleTimeout/2 + 2*sweepInterval
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
		edge.options.Ledger.SetLimits(ampleCapacity, 1)
		first, second := edge.issueTicket(), edge.issueTicket()
		edge.expectStatus(first, "0/2.ts", http.StatusOK)
		time.Sleep(testIdleTimeout / 2)
		edge.expectStatus(second, "0/2.ts", http.StatusTooManyRequests)
		time.Sleep(2 * sweepInterval)
		edge.expectStatus(second, "0/2.ts", http.StatusOK)
		edge.expectStatus(first, "0/2.ts", http.StatusTooManyRequests)

		// After one return, the same silence no longer frees the slot.
		time.Sleep(silence)
		edge.expectStatus(second, "0/2.ts", http.StatusOK)
		time.Sleep(silence)
		edge.expectStatus(first, "0/2.ts", http.StatusTooManyRequests)
		time.Sleep(testIdleTimeout)
		if load := edge.options.Ledger.GetLoad(); load.ViewerCount != 0 || load.Floor != 0 || load.Granted != 0 {
			t.Errorf("the edge without viewers has the load %+v", load)
		}
	})
}

func TestPlayerThatClosesItsConnectionFreesItsSlotWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
		edge.options.Ledger.SetLimits(ampleCapacity, 1)
		edge.expectStatus(edge.issueTicket(), "0/2.ts", http.StatusOK)
		s := edge.sessions.listSessions()[0]
		s.mutex.Lock()
		s.presence.isConnectionClosed = func() bool { return true }
		s.mutex.Unlock()
		time.Sleep(reconnectTimeout)
		edge.expectStatus(edge.issueTicket(), "0/2.ts", http.StatusTooManyRequests)
		time.Sleep(time.Second - reconnectTimeout)
		edge.expectStatus(edge.issueTicket(), "0/2.ts", http.StatusOK)
	})
}
