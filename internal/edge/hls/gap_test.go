package hls

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// findLivePullPath returns the path at which the CDN pulls the lowest variant of a player with fields.
func (e *testEdge) findLivePullPath(fields ...string) string {
	e.isDraining.Store(true)
	defer e.isDraining.Store(false)
	return findPullPath(e.getPlacedPlaylist("", 0, fields...))
}

func TestScriptPlayerIsListedAGapOnlyWithTheEntryAfterIt(t *testing.T) {
	for name, test := range map[string]struct {
		gapIndices            []int
		expectedDeferredCount int
	}{"all renditions": {[]int{0, 1, 2}, 10}, "one rendition": {[]int{0}, 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := newTestSource(20, media.ContainerMPEGTS)
				edge := startEdgeWithCDN(t, source)
				pullPath := edge.findLivePullPath()
				expectGapCounts := func(expectedCount, savedCount int) {
					t.Helper()
					synctest.Wait()
					ticket := edge.issueTicket()
					for _, text := range []string{edge.getText(ticket, "0/live.m3u8"), edge.sendPull(pullPath).Body.String()} {
						if strings.Count(text, "#EXT-X-GAP") != min(expectedCount, 6) || strings.Count(text, "#EXTINF") < 5 {
							t.Errorf("expected %d of %d gaps in a whole window, got\n%s", expectedCount, savedCount, text)
						}
					}
					if text := edge.getText(ticket, "0/live.m3u8?reload=blocking"); strings.Count(text, "#EXT-X-GAP") != min(savedCount, 6) {
						t.Errorf("expected %d gaps with blocking reloads, got\n%s", savedCount, text)
					}
				}
				appendEntry(source, media.ContainerMPEGTS, 0, test.gapIndices...)
				expectGapCounts(0, 1)
				appendEntry(source, media.ContainerMPEGTS, 0)
				expectGapCounts(1, 1)
				for range 6 {
					appendEntry(source, media.ContainerMPEGTS, 0)
				}
				for range test.expectedDeferredCount {
					appendEntry(source, media.ContainerMPEGTS, 0, test.gapIndices...)
				}
				expectGapCounts(0, test.expectedDeferredCount)
				appendEntry(source, media.ContainerMPEGTS, 0, test.gapIndices...)
				expectGapCounts(test.expectedDeferredCount+1, test.expectedDeferredCount+1)
			})
		})
	}
}

func TestScriptPlayerOnTheCDNGetsALowerRenditionInPlaceOfAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(20, media.ContainerMPEGTS)
		edge := startEdgeWithCDN(t, source)
		scriptPath := strings.Replace(edge.findLivePullPath(), "/0/", "/2/", 1)
		applePath := strings.Replace(edge.findLivePullPath("X-Playback-Session-Id", "1"), "/0/", "/2/", 1)
		gap := appendEntry(source, media.ContainerMPEGTS, 0, 2)
		// The URI stays until the entry is the first of the window, and after its segment has arrived.
		for index := range 6 {
			synctest.Wait()
			if text := edge.sendPull(scriptPath).Body.String(); !strings.Contains(text, "\n../1/21.ts\n") || strings.Count(text, "../") != 1 || strings.Contains(text, "GAP") {
				t.Errorf("after %d further entries, expected ../1/21.ts and no gap, got\n%s", index, text)
			}
			if text := edge.sendPull(applePath).Body.String(); !strings.Contains(text, "GAP") {
				t.Errorf("expected the gap for Apple's player, got\n%s", text)
			}
			if appendEntry(source, media.ContainerMPEGTS, 0); index == 1 {
				source.AddLateSegment(gap, 2, []byte("late"))
			}
		}
	})
}

func TestEndedPlaylistOfAScriptPlayerEndsWithMedia(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerMPEGTS)
		appendEntry(source, media.ContainerMPEGTS, 0, 0, 1, 2)
		gap := appendEntry(source, media.ContainerMPEGTS, 0, 0, 1, 2)
		end := media.Entry{Channel: testChannel, Duration: time.Millisecond, TargetDuration: gap.TargetDuration, Renditions: slices.Clone(gap.Renditions)}
		end.IsEnd = true
		source.Append(end)
		edge := startTestEdge(t, source, ampleCapacity)
		for _, target := range []string{"0/live.m3u8", "0/replay.m3u8"} {
			expectListing(t, edge.getText(edge.issueTicket(), target), "MEDIA-SEQUENCE:1 1.ts ENDLIST")
			expectListing(t, edge.getText(edge.issueTicket(), target, ffmpegFields...), "MEDIA-SEQUENCE:1 1.ts GAP 2.ts GAP 3.ts ENDLIST")
		}
	})
}
