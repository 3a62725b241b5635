package hls

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestExitingEdgeRefusesPlayersThatCanFailOverBeforeItsPortCloses(t *testing.T) {
	androidFields := []string{"User-Agent", "Dalvik/2.1.0", "Origin", ""}
	for drainSeconds, noticeSeconds := range map[int]int{30: 6, 4: 2} {
		synctest.Test(t, func(t *testing.T) {
			// No other edge has room, so the pinned player is not redirected.
			edge := startTestEdge(t, newTestSource(2, media.ContainerMPEGTS), ampleCapacity)
			edge.failedEdge.Store(uint64(backupID))
			ticket, pinnedTicket := edge.issueTicket(), edge.issueTicket()
			edge.getText(ticket, "0/live.m3u8", androidFields...)
			edge.isDraining.Store(true)
			edge.AnnounceExit(time.Now().Add(time.Duration(drainSeconds) * time.Second))
			for range drainSeconds - noticeSeconds {
				edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK, androidFields...)
				time.Sleep(time.Second)
			}
			edge.expectStatus(ticket, "0/live.m3u8", http.StatusServiceUnavailable, androidFields...)
			edge.expectStatus(ticket, "1/2.ts", http.StatusServiceUnavailable, androidFields...)
			edge.expectStatus(pinnedTicket, "0/2.ts", http.StatusOK, chromiumFields...)
		})
	}
}
