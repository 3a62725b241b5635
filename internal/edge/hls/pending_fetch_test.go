package hls

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// delayedTimeline has no segment before readyTime.
type delayedTimeline struct {
	Timeline
	readyTime time.Time
}

func (t delayedTimeline) GetSegment(ctx context.Context, entry *media.Entry, index int, priority feed.Priority) ([]byte, error) {
	if err := wait.SleepUntil(ctx, t.readyTime); err != nil {
		return nil, err
	}
	return t.Timeline.GetSegment(ctx, entry, index, priority)
}

func TestLeavingEdgeEndsAScriptPlayersWaitForASegment(t *testing.T) {
	const departureDelay = 1500 * time.Millisecond
	for name, test := range map[string]struct {
		origin                    string
		isLeaving                 bool
		fetchDelay, expectedDelay time.Duration
		expectedStatus            int
	}{
		"leaving edge":          {"https://page.test", true, time.Minute, 2 * time.Second, http.StatusServiceUnavailable},
		"fetch during a drain":  {"https://page.test", true, 1800 * time.Millisecond, 1800 * time.Millisecond, http.StatusOK},
		"slow fetch":            {"https://page.test", false, 2500 * time.Millisecond, 2500 * time.Millisecond, http.StatusOK},
		"failed fetch":          {"https://page.test", false, time.Minute, 6 * time.Second, http.StatusTooManyRequests},
		"player without script": {"", true, 2500 * time.Millisecond, 2500 * time.Millisecond, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := newTestSource(3, media.ContainerMPEGTS)
				edge := startTestEdge(t, source, ampleCapacity)
				startTime := time.Now()
				synctest.Wait()
				edge.options.Timeline = delayedTimeline{edge.options.Timeline, startTime.Add(test.fetchDelay)}
				time.AfterFunc(departureDelay, func() { edge.isDraining.Store(test.isLeaving) })
				response := edge.expectStatus(edge.issueTicket(), "0/2.ts", test.expectedStatus, "Origin", test.origin)
				if delay := time.Since(startTime).Round(100 * time.Millisecond); delay != test.expectedDelay {
					t.Errorf("the response took %v, expected %v", delay, test.expectedDelay)
				}
				if test.expectedStatus == http.StatusServiceUnavailable && response.Header().Get(HeaderMove) == "" {
					t.Errorf("the response lacks %s", HeaderMove)
				}
			})
		})
	}
}

// sheddingTimeline refuses every replay before readyTime.
type sheddingTimeline delayedTimeline

func (t sheddingTimeline) GetSegment(ctx context.Context, entry *media.Entry, index int, priority feed.Priority) ([]byte, error) {
	if priority == feed.Replay && time.Now().Before(t.readyTime) {
		return nil, feed.ErrOverloaded
	}
	return t.Timeline.GetSegment(ctx, entry, index, priority)
}

func TestPinnedPlayerWaitsForAReplaySegmentThatWasShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(2*feed.WindowLength, media.ContainerMPEGTS), ampleCapacity)
		synctest.Wait()
		edge.options.Timeline = sheddingTimeline{edge.options.Timeline, time.Now().Add(3 * time.Second)}
		edge.expectStatus(edge.issueTicket(), "0/2.ts", http.StatusOK, ffmpegFields...)
	})
}
