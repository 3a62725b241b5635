package hls

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// listGapStates returns whether each segment of a media playlist is a gap.
func listGapStates(playlist string) map[string]bool {
	states, isGap := map[string]bool{}, false
	for line := range strings.Lines(playlist) {
		if isGap = isGap || line == "#EXT-X-GAP\n"; !strings.HasPrefix(line, "#") {
			states[strings.TrimSpace(line)], isGap = isGap, false
		}
	}
	return states
}

func TestAnotherEdgeKeepsTheMediaThatABuiltInPlayerWasListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(8, media.ContainerMPEGTS)
		edge, otherEdge := startTestEdge(t, source, ampleCapacity), startEdgeWithID(t, source, ampleCapacity, backupID)
		ticket := edge.issueTicket()
		for index := range 5 {
			time.AfterFunc(12*time.Second+time.Duration(index)*1300*time.Millisecond, func() { appendEntry(source, media.ContainerMPEGTS, 0) })
		}
		time.Sleep(12100 * time.Millisecond)
		listed := listGapStates(edge.getText(ticket, "0/live.m3u8", "Origin", ""))
		time.Sleep(5 * time.Second)
		later := listGapStates(otherEdge.getText(ticket, "0/live.m3u8", "Origin", ""))
		testutil.ExpectFailure(t, "listed-media-becomes-gap-on-other-edge", "has become a gap", func() error {
			for name, wasGap := range listed {
				if !wasGap && later[name] {
					return fmt.Errorf("%s has become a gap", name)
				}
			}
			return nil
		})
	})
}

func TestRecorderThatObeysGapsGetsTheBacklogOfAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		time.Sleep(4 * feedtest.SegmentDuration)
		for range 4 {
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
		synctest.Wait()
		text := edge.getText(edge.issueTicket(), "0/live.m3u8", "Origin", "")
		testutil.ExpectFailure(t, "backlog-is-listed-as-gaps", "is listed as a gap", func() error {
			if listGapStates(text)["7.ts"] {
				return errors.New("the saved segment 7.ts is listed as a gap")
			}
			return nil
		})
	})
}

// A backlog and the viewer's own pause look the same to the CDN's playlist.
func TestPulledPlaylistAddsNoMoreFilesThanChromiumTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		edge := startEdgeWithCDN(t, source)
		paths := []string{testChannel + "/0/undated-live.m3u8", testChannel + "/0/undated-dvr-5.m3u8"}
		time.Sleep(5 * feedtest.SegmentDuration)
		for range 5 {
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
		synctest.Wait()
		for _, path := range paths {
			testutil.ExpectFailure(t, "chromium-skips-files-on-cdn", "adds 5 files", func() error {
				if count := findLastSequence(edge.sendPull(path).Body.String()) - 6; count > maxAddedFileCount {
					return fmt.Errorf("%s adds %d files, of which the player takes the last %d", path, count, maxAddedFileCount)
				}
				return nil
			})
		}
	})
}

func TestDASHSegmentHasTheSameBytesForEveryViewer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(3)
		edge, fullEdge := startDASHEdge(t, encoder, ampleCapacity), startDASHEdge(t, encoder, 600_000)
		parsed, _ := edge.getMPD(edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0))
		uri := parsed.listSegments("2")[1].uri
		testutil.ExpectFailure(t, "dash-url-has-different-bytes", "has other bytes", func() error {
			if edge.getText(edge.issueTicket(), uri) != fullEdge.getText(fullEdge.issueTicket(), uri) {
				return fmt.Errorf("%s has other bytes on a full edge", uri)
			}
			return nil
		})
	})
}

func TestMPDListsNoMediaForTheTimeOfAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(2)
		encoder.gapIndexes = []int{0, 1, 2}
		encoder.appendEntries(1)
		encoder.gapIndexes = nil
		encoder.appendEntries(2)
		edge := startDASHEdge(t, encoder, ampleCapacity)
		parsed, _ := edge.getMPD(edge.issueTicket(), edge.formatMPDName(dashformat.Live, 0, 0))
		testutil.ExpectFailure(t, "dash-gap-is-not-marked", "is listed with 4s", func() error {
			if segment := parsed.listSegments("0")[1]; segment.end-segment.start != feedtest.SegmentDuration {
				return fmt.Errorf("the segment of 2 s before a gap is listed with %v", segment.end-segment.start)
			}
			return nil
		})
	})
}

func TestPulledSubtitleSegmentHasTheLateCuesOfItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := newDASHEncoder(3)
		encoder.cueDelay = 4 * time.Second
		encoder.appendEntries(1)
		encoder.cueDelay = 0
		encoder.appendEntries(4)
		edge := startEdgeWithCDN(t, encoder.source)
		segments := parseMPD(edge.sendPull(testChannel + "/" + edge.formatMPDName(dashformat.Replay, time.Millisecond, 0)).Body.String()).listSegments("subtitles")
		own, late := edge.sendPull(testChannel+"/"+segments[1].uri), edge.sendPull(testChannel+"/"+segments[3].uri)
		testutil.ExpectFailure(t, "dash-js-misses-late-cues-on-cdn", "lacks its late cue", func() error {
			if own.Code != http.StatusOK || late.Code != http.StatusOK {
				return fmt.Errorf("got the statuses %d and %d, expected 200", own.Code, late.Code)
			}
			if !strings.HasSuffix(own.Body.String(), late.Body.String()) {
				return errors.New("segment 1 lacks its late cue")
			}
			return nil
		})
	})
}

func TestRestartedEdgeKeepsTheEndOfAPinnedPlayersReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name = "0/replay.m3u8?replay=24s&live_end=24s"
		source := newTestSource(12, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, name, http.StatusOK, ffmpegFields...)
		edge.expectStatus(ticket, "0/1.ts", http.StatusOK, ffmpegFields...)
		time.Sleep(feedtest.SegmentDuration)
		expected := strings.Count(edge.getText(ticket, name, ffmpegFields...), "#EXTINF")
		count := strings.Count(startTestEdge(t, source, ampleCapacity).getText(ticket, name, ffmpegFields...), "#EXTINF")
		testutil.ExpectFailure(t, "restarted-edge-shortens-replay", "lists 3 segments", func() error {
			if count < expected {
				return fmt.Errorf("the restarted edge lists %d segments, expected %d", count, expected)
			}
			return nil
		})
	})
}
