package hls

import (
	"regexp"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// measurePeakJoinLag returns the lag at each save of a player that starts when its first segment has arrived.
// It joins an edge of capacity at the instant of a save, when 8 other viewers fetch that segment. All play the lowest rendition.
func measurePeakJoinLag(t *testing.T, capacity float64) (peakLag time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(4, media.ContainerMPEGTS), capacity)
		var tickets []string
		for range 8 {
			tickets = append(tickets, edge.issueTicket())
			edge.getText(tickets[len(tickets)-1], "0/live.m3u8")
			edge.options.Ledger.AdvanceTime(time.Minute)
		}
		var viewers sync.WaitGroup
		defer viewers.Wait()
		for _, ticket := range tickets {
			viewers.Go(func() { edge.getText(ticket, "0/4.ts") })
		}
		ticket, startTime := edge.issueTicket(), time.Now()
		playlist := edge.getText(ticket, "0/live.m3u8")
		offset := testutil.RequireValue(time.ParseDuration(regexp.MustCompile(`TIME-OFFSET=-([\d.]+)`).FindStringSubmatch(playlist)[1] + "s"))
		uris := regexp.MustCompile(`\d+\.ts`).FindAllString(playlist, -1)
		slices.Reverse(uris)
		edge.getText(ticket, "0/"+uris[(offset-1)/feedtest.SegmentDuration])
		peakLag = offset + time.Since(startTime)
	})
	return peakLag
}

func TestPlayerThatJoinsABusyEdgeStaysWithinTheLagLimit(t *testing.T) {
	// A viewer may be beyond the limit for 500 ms.
	const maxLag = media.MaxLiveLagSegments*feedtest.SegmentDuration + 500*time.Millisecond
	if lag := measurePeakJoinLag(t, ampleCapacity); lag > maxLag {
		t.Errorf("the lag on an idle edge is %s, expected at most %s", lag, maxLag)
	}
	if lag := measurePeakJoinLag(t, 1.25e6); lag > maxLag {
		t.Errorf("the lag on a busy edge is %s, expected at most %s", lag, maxLag)
	}
}
