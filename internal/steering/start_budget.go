package steering

import (
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// startBudgetFraction of steering.media_budget is for HLS joins. By default that is 800 joins/s with three segments of 100 kB.
	// The rest is for first parts, so that neither kind of join can take the other's media.
	startBudgetFraction = 2.0 / 3
	// minBudgetFraction of a second's budget stays for players that have begun.
	minBudgetFraction = 0.5
	// climbBudgetFraction of that budget is for the renditions above the lowest: by default, one segment for about 60 joins/s.
	climbBudgetFraction = 0.16
	// maxStartSegmentCount is an edge's burst for one session. maxStartFileCount bounds the other files: playlists, tracks and initialization sections.
	maxStartSegmentCount, maxStartFileCount = 24, 96
)

// startBudget limits the media that a steering node sends to HLS players, in total and for each ticket. Its zero value allows none.
type startBudget struct {
	// Both count bytes, and hold one second's.
	limiter, climbLimiter rate.Limiter
	fileCounts            recentSessions[*startFileCounts]
}

type startFileCounts struct{ segmentCount, otherCount atomic.Int32 }

// setMediaBudget applies steering.media_budget, in bit/s.
func (b *startBudget) setMediaBudget(now time.Time, mediaBudget float64) {
	byteRate := startBudgetFraction * mediaBudget / 8
	for limiter, limit := range map[*rate.Limiter]float64{&b.limiter: byteRate, &b.climbLimiter: climbBudgetFraction * byteRate} {
		// The change is dated back, so that the node begins with a second's budget.
		limiter.SetLimitAt(now.Add(-time.Second), rate.Limit(limit))
		limiter.SetBurstAt(now.Add(-time.Second), int(limit))
	}
}

// hasRoom reports whether another join, whose first segment has segmentLength bytes, may begin.
func (b *startBudget) hasRoom(now time.Time, segmentLength int) bool {
	return b.limiter.TokensAt(now) > max(minBudgetFraction*float64(b.limiter.Burst()), float64(segmentLength))
}

// chargeFile reports whether session may get the file of request, which has length bytes.
func (b *startBudget) chargeFile(now time.Time, session wire.SessionID, request *http.Request, length int) bool {
	counts, _ := b.fileCounts.addSession(now, session, new(startFileCounts))
	count, maxCount := &counts.otherCount, int32(maxStartFileCount)
	if file, _ := hlsformat.ParseFile(request.PathValue("rendition"), request.PathValue("file")); file.IsRenditionSegment() {
		count, maxCount = &counts.segmentCount, maxStartSegmentCount
	}
	return count.Add(1) <= maxCount && b.limiter.AllowN(now, length)
}
