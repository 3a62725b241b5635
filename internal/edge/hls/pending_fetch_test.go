package hls

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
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

func TestLeavingEdgeRedirectsAPinnedPlayerThatWaitsForASegment(t *testing.T) {
	for name, test := range map[string]struct {
		fields                    []string
		isLeaving, hasRoom        bool
		fetchDelay, expectedDelay time.Duration
		expectedStatus            int
	}{
		"leaving edge":         {ffmpegFields, true, true, time.Minute, 2 * time.Second, http.StatusMovedPermanently},
		"fetch during a drain": {ffmpegFields, true, true, 1800 * time.Millisecond, 1800 * time.Millisecond, http.StatusOK},
		"no other edge":        {ffmpegFields, true, false, 4500 * time.Millisecond, 4500 * time.Millisecond, http.StatusOK},
		"slow fetch":           {ffmpegFields, false, true, 2500 * time.Millisecond, 2500 * time.Millisecond, http.StatusOK},
		"failed fetch":         {ffmpegFields, false, true, time.Minute, 6 * time.Second, http.StatusServiceUnavailable},
		"Chromium":             {append([]string{"Origin", ""}, chromiumFields...), true, true, 2500 * time.Millisecond, 2500 * time.Millisecond, http.StatusOK},
	} {
		for _, path := range []string{"0/2.ts", fmt.Sprintf("0/%d.ts", 2*feed.WindowLength)} { // a replay's segment, and a live one
			t.Run(name+"/"+path, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					source := newTestSource(2*feed.WindowLength, media.ContainerMPEGTS)
					edge := startTestEdge(t, source, ampleCapacity)
					edge.peer = startEdgeWithID(t, source, ampleCapacity, backupID)
					edge.peer.isDraining.Store(!test.hasRoom)
					synctest.Wait()
					startTime := time.Now()
					edge.options.Timeline = uncachedTimeline{delayedTimeline{edge.options.Timeline, startTime.Add(test.fetchDelay)}}
					edge.redirects.timeoutTime.Store(&startTime) // It stops the search only for a segment that this edge can serve.
					time.AfterFunc(1500*time.Millisecond, func() { edge.isDraining.Store(test.isLeaving) })
					response := edge.expectStatus(edge.issueTicket(), path, test.expectedStatus, test.fields...)
					if delay := time.Since(startTime).Round(100 * time.Millisecond); delay != test.expectedDelay {
						t.Errorf("the response took %v, expected %v", delay, test.expectedDelay)
					}
					if test.expectedStatus == http.StatusMovedPermanently && response.Header().Get("Retry-After") != "" {
						t.Errorf("a refusal follows the redirect: %s", response.Body)
					}
				})
			})
		}
	}
}

func TestLeavingEdgeRedirectsAPinnedPlayerThatWaitsForAnEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithPeer(t, ampleCapacity)
		synctest.Wait()
		edge.options.Timeline = disconnectedTimeline{edge.options.Timeline}
		startTime := time.Now()
		time.AfterFunc(500*time.Millisecond, func() { edge.isDraining.Store(true) })
		if edge.expectStatus(edge.issueTicket(), "0/13.ts", http.StatusMovedPermanently, ffmpegFields...); time.Since(startTime) >= 2*departureCheckInterval {
			t.Errorf("the redirect took %v, expected under %v", time.Since(startTime), 2*departureCheckInterval)
		}
	})
}

// disconnectedTimeline answers no lookup of an entry.
type disconnectedTimeline struct{ Timeline }

func (disconnectedTimeline) GetEntry(ctx context.Context, _ string, _ uint64) (*media.Entry, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

type uncachedTimeline struct{ Timeline }

func (uncachedTimeline) PeekSegment(*media.Entry, int) []byte { return nil }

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

// failingTimeline fails every fetch at once before readyTime.
type failingTimeline delayedTimeline

func (t failingTimeline) GetSegment(ctx context.Context, entry *media.Entry, index int, priority feed.Priority) ([]byte, error) {
	if time.Now().Before(t.readyTime) {
		return nil, feed.ErrUnavailable
	}
	return t.Timeline.GetSegment(ctx, entry, index, priority)
}

func TestReloadOfChromiumWaitsForItsNewSegmentOrIsRedirected(t *testing.T) {
	for name, test := range map[string]struct {
		fields                    []string
		isLeaving, hasRoom        bool
		fetchDelay, expectedDelay time.Duration
		expectedStatus            int
	}{
		"leaving edge":  {chromiumFields, true, true, time.Minute, 2 * time.Second, http.StatusMovedPermanently},
		"no other edge": {chromiumFields, true, false, 4500 * time.Millisecond, 4500 * time.Millisecond, http.StatusOK},
		"fast fetch":    {chromiumFields, false, true, 0, 0, http.StatusOK},
		"slow fetch":    {chromiumFields, false, true, 2500 * time.Millisecond, 2500 * time.Millisecond, http.StatusOK},
		"failed fetch":  {chromiumFields, false, true, time.Minute, 6 * time.Second, http.StatusOK},
		"ffmpeg":        {ffmpegFields, true, true, time.Minute, 0, http.StatusOK},
	} {
		for _, failsAtOnce := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/failsAtOnce=%t", name, failsAtOnce), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					source := newTestSource(12, media.ContainerMPEGTS)
					edge := startTestEdge(t, source, ampleCapacity)
					edge.peer = startEdgeWithID(t, source, ampleCapacity, backupID)
					edge.peer.isDraining.Store(!test.hasRoom)
					ticket := edge.issueTicket()
					edge.getText(ticket, "0/live.m3u8", test.fields...)
					time.Sleep(feedtest.SegmentDuration)
					appendEntry(source, media.ContainerMPEGTS, 0)
					synctest.Wait()
					startTime := time.Now()
					delayed := delayedTimeline{edge.options.Timeline, startTime.Add(test.fetchDelay)}
					if edge.options.Timeline = (uncachedTimeline{delayed}); failsAtOnce {
						edge.options.Timeline = uncachedTimeline{failingTimeline(delayed)}
					}
					time.AfterFunc(1500*time.Millisecond, func() { edge.isDraining.Store(test.isLeaving) })
					edge.expectStatus(ticket, "0/live.m3u8", test.expectedStatus, test.fields...)
					if delay := time.Since(startTime); delay < test.expectedDelay || delay > test.expectedDelay+feed.HeartbeatInterval {
						t.Errorf("the response took %v, expected %v", delay, test.expectedDelay)
					}
				})
			})
		}
	}
}

func TestLeavingEdgeRedirectsAHeldReloadOfChromium(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithPeer(t, ampleCapacity)
		ticket := edge.issueTicket()
		edge.getText(ticket, "0/live.m3u8", chromiumFields...)
		startTime := time.Now()
		time.AfterFunc(500*time.Millisecond, func() { edge.isDraining.Store(true) })
		if edge.expectStatus(ticket, "0/live.m3u8", http.StatusMovedPermanently, chromiumFields...); time.Since(startTime) >= 2*departureCheckInterval {
			t.Errorf("the redirect took %v, expected under %v", time.Since(startTime), 2*departureCheckInterval)
		}
	})
}
