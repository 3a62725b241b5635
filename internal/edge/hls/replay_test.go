package hls

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// appendStream saves three entries and an end, with a separate audio track for each of audioNames.
func appendStream(source *feedtest.Source, container media.Container, renditionCount int, audioNames ...string) {
	entry := media.Entry{Channel: testChannel, Duration: feedtest.SegmentDuration, TargetDuration: feedtest.SegmentDuration, Container: container}
	if recent := source.GetWindow().ListRecent(testChannel); recent != nil {
		entry.Discontinuity = recent[len(recent)-1].Discontinuity + 1
	}
	var segments [][]byte
	for _, bitrate := range testBitrates[:renditionCount] {
		entry.Renditions, segments = append(entry.Renditions, media.Rendition{Bitrate: bitrate}), append(segments, []byte("video"))
	}
	for _, name := range audioNames {
		entry.Tracks, segments = append(entry.Tracks, media.Track{Name: name, Container: container}), append(segments, []byte(name))
	}
	for range 3 {
		source.Append(entry, segments...)
	}
	entry.IsEnd, entry.Duration = true, time.Millisecond
	source.Append(entry)
	synctest.Wait()
}

// expectListing compares the media sequence number, start, gaps, URIs and end of playlist.
func expectListing(t *testing.T, playlist, expected string) {
	t.Helper()
	lines := regexp.MustCompile(`(?m)(MEDIA-SEQUENCE|OFFSET|GAP|ENDLIST|^[^#]).*$`).FindAllString(playlist, -1)
	if actual := strings.Join(lines, " "); actual != expected {
		t.Errorf("the playlist has %q, expected %q", actual, expected)
	}
}

func startEdgeWithCDN(t *testing.T, source *feedtest.Source) *testEdge {
	edge := startTestEdge(t, source, ampleCapacity)
	edge.cdn = &overflow.CDN{Address: "cdn.test", PullKey: "key"}
	// The fixture's meter needs the path observer of a session.
	edge.getText(edge.issueTicket(), "0/live.m3u8")
	return edge
}

// getPlacedPlaylist returns the multivariant playlist of a URL that was placed with query, and is opened after delay.
func (e *testEdge) getPlacedPlaylist(query string, delay time.Duration, fields ...string) string {
	var placed hlsformat.Multivariant
	placed.IssueTicket(e.cipher, &auth.Ticket{Channel: testChannel, IssuedAt: time.Now().Add(-delay), ExpiresAt: time.Now().Add(time.Minute)}, []wire.Candidate{{ID: primaryID, HTTPSHost: "primary.test"}})
	_, target, _ := strings.Cut(placed.BuildPlacement().URL, placed.Ticket+"/")
	return e.getText(placed.Ticket, target+"&"+query, fields...)
}

// findReplayTarget returns the path and query of the lowest variant of multivariant on an edge.
func findReplayTarget(multivariant string) string {
	return regexp.MustCompile(`/(0/replay.*)`).FindStringSubmatch(multivariant)[1]
}

// findPullPath returns the path at which the CDN pulls the lowest variant of multivariant.
func findPullPath(multivariant string) string {
	return regexp.MustCompile(`\nhttps://cdn.test/hls/\d+\.[^.]+\.([^?\n]+)`).FindStringSubmatch(multivariant)[1]
}

// sendPull is sendVersionedPull without the versions in a playlist's URIs.
func (e *testEdge) sendPull(path string) *httptest.ResponseRecorder {
	recorder := e.sendVersionedPull(path)
	recorder.Body = bytes.NewBuffer(segmentVersionPattern.ReplaceAll(recorder.Body.Bytes(), nil))
	return recorder
}

func (e *testEdge) sendVersionedPull(path string) *httptest.ResponseRecorder {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, overflow.PullPrefix+path, nil)
	request.Header.Set("Spillway-Pull-Key", e.cdn.PullKey)
	e.ServeHTTP(recorder, request)
	return recorder
}

// Such a URL counts its position from the end of the newest stream.
func TestReplayURLOfThePreviousReleaseContinuesUpToTheStreamOfItsJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		for range 3 {
			appendStream(source, media.ContainerMPEGTS, 1)
		}
		edge := startEdgeWithCDN(t, source)
		// A segment keeps its number while the end expires.
		for index, expected := range []string{"2 1.ts 2.ts 3.ts", "3 2.ts 3.ts", "4 3.ts", "5", "5"} {
			source.ExpireBefore(testChannel, uint64(index+1))
			time.Sleep(5 * time.Second)
			expected = "MEDIA-SEQUENCE:" + expected + " 5.ts 6.ts 7.ts ENDLIST"
			expectListing(t, edge.getText(edge.issueTicket(), "0/replay.m3u8?replay=11s&live_end=12.002s"), "OFFSET=-11.000 "+expected)
			expectListing(t, edge.sendPull(testChannel+"/0/replay-0-1.m3u8").Body.String(), expected)
		}
	})
}

func TestReplayBelongsToTheStreamAtItsPosition(t *testing.T) {
	for _, laterContainer := range []media.Container{media.ContainerFMP4, media.ContainerMPEGTS} {
		synctest.Test(t, func(t *testing.T) {
			source := feedtest.NewSource()
			appendStream(source, media.ContainerFMP4, 3, "en", "es")
			appendStream(source, laterContainer, 1)
			edge := startEdgeWithCDN(t, source)
			multivariant := edge.getPlacedPlaylist("replay=10s", 0)
			if !strings.Contains(multivariant, `NAME="es"`) || !strings.Contains(multivariant, "/2/replay") {
				t.Errorf("expected the tracks and renditions of the first stream in\n%s", multivariant)
			}
			const expected = "MEDIA-SEQUENCE:1 1.m4s 2.m4s 3.m4s ENDLIST"
			expectListing(t, edge.getText(edge.issueTicket(), findReplayTarget(multivariant)), "OFFSET=-3.999 "+expected)
			expectListing(t, edge.sendPull(findPullPath(multivariant)).Body.String(), expected)
		})
	}
}

func TestPlaylistsBeginAfterAChangeFromFMP4(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerFMP4)
		appendStream(source, media.ContainerMPEGTS, 1)
		edge := startTestEdge(t, source, ampleCapacity)
		for _, target := range []string{"0/live.m3u8", "0/replay.m3u8", "0/channel-1.m3u8"} {
			expectListing(t, edge.getText(edge.issueTicket(), target), "MEDIA-SEQUENCE:3 3.ts 4.ts 5.ts ENDLIST")
		}
		expectListing(t, edge.getText(edge.issueTicket(), "0/channel-0.m3u8"), "MEDIA-SEQUENCE:1 1.m4s 2.m4s ENDLIST")
		edge.expectStatus(edge.issueTicket(), "0/channel-2.m3u8", http.StatusNotFound)
		expectListing(t, edge.getText(edge.issueTicket(), "0/replay.m3u8?replay=9001ms"), "OFFSET=-3.000 MEDIA-SEQUENCE:1 1.m4s 2.m4s ENDLIST")
	})
}

func TestPlacedReplayKeepsItsPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(10, media.ContainerMPEGTS), ampleCapacity)
		if multivariant := edge.getPlacedPlaylist("replay=5s&live_end=8s", 0); !strings.Contains(multivariant, "TIME-OFFSET=-17.000") {
			t.Errorf("expected a start at 3 s of 20 s in\n%s", multivariant)
		}
	})
}

func TestCDNPathChangesWithTheTimeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		source.ReplaceTimeline()
		appendStream(source, media.ContainerMPEGTS, 1)
		edge := startEdgeWithCDN(t, source)
		earlierPath := findPullPath(edge.getPlacedPlaylist("", 0))
		source.ReplaceTimeline()
		appendStream(source, media.ContainerMPEGTS, 1)
		time.Sleep(time.Second)
		path := findPullPath(edge.getPlacedPlaylist("", 0))
		if earlierStatus, status := edge.sendPull(earlierPath).Code, edge.sendPull(path).Code; earlierStatus != http.StatusNotFound || status != http.StatusOK {
			t.Errorf("%s has status %d and %s status %d, expected 404 and 200", earlierPath, earlierStatus, path, status)
		}
	})
}

func TestPullNeedsATrackOfTheReplayWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		for _, name := range []string{"renamed", "en", "en", "en", "en", "en"} {
			appendStream(source, media.ContainerMPEGTS, 1, name)
		}
		edge := startEdgeWithCDN(t, source)
		for name, expected := range map[string]int{"en": http.StatusOK, "renamed": http.StatusOK, "invented": http.StatusNotFound} {
			if status := edge.sendPull(testChannel + "/" + presentation.FormatTrackID(&media.Track{Name: name}) + "/21.ts").Code; status != expected {
				t.Errorf("the track %s has status %d, expected %d", name, status, expected)
			}
		}
	})
}

func TestPlacedViewerOfAFullEdgeGoesToTheCDN(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newTestSource(2, media.ContainerMPEGTS))
		for range testMaxViewers {
			edge.sendRequest(edge.issueTicket(), "0/live.m3u8")
		}
		time.Sleep(time.Second)
		if multivariant := edge.getPlacedPlaylist("", 2*placementLifetime); strings.Contains(multivariant, "primary.test") || !strings.Contains(multivariant, "cdn.test") {
			t.Errorf("expected only the CDN in\n%s", multivariant)
		}
	})
}

func TestGapOfAnotherContainerDoesNotDivideTheReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerFMP4)
		appendEntry(source, media.ContainerMPEGTS, 0, 0, 1, 2)
		appendEntry(source, media.ContainerFMP4, 0)
		startTestEdge(t, source, ampleCapacity).expectFirstReplaySequence(1)
	})
}

var chromiumFields = []string{"Sec-Fetch-Dest", "video", "User-Agent", "Chrome/156.0", "Accept-Encoding", ""}

func TestReplayOfChromiumBeginsWithAShortPlaylist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(8, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		for _, expected := range []string{"", " 6.ts", " 6.ts 7.ts", " 6.ts 7.ts 8.ts"} {
			response := edge.sendRequest(ticket, "0/replay.m3u8?replay=12s&live_end=16s", chromiumFields...)
			expectListing(t, startTagPattern.ReplaceAllString(response.Body.String(), ""), "MEDIA-SEQUENCE:3 3.ts 4.ts 5.ts"+expected)
			edge.expectStatus(ticket, "0/3.ts", http.StatusOK)
			// A reload of another variant does not block.
			edge.sendRequest(ticket, "1/replay.m3u8?replay=12s&live_end=16s", chromiumFields...)
			time.Sleep(1500 * time.Millisecond)
		}
	})
}

// On a long path, the player's requests take longer than the media that they bring.
func TestReplayOfChromiumAddsNoMoreFilesToEitherTrackThanItTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, audio := feedtest.NewSource(), media.Track{Name: "en", Container: media.ContainerMPEGTS}
		for range 60 {
			source.Append(media.Entry{
				Channel: testChannel, Duration: feedtest.SegmentDuration, TargetDuration: feedtest.SegmentDuration, Container: media.ContainerMPEGTS,
				Renditions: []media.Rendition{{Bitrate: testBitrates[0]}}, Program: media.Program{Tracks: []media.Track{audio}},
			}, []byte("video"), []byte("audio"))
		}
		edge := startTestEdge(t, source, ampleCapacity)
		ticket, lastSequences := edge.issueTicket(), map[string]uint64{}
		for range 6 {
			for _, directory := range []string{"0", presentation.FormatTrackID(&audio)} {
				last := findLastSequence(edge.getText(ticket, directory+"/replay.m3u8?replay=116s&live_end=120s", chromiumFields...))
				if previous, isReload := lastSequences[directory]; isReload && (last <= previous || last > previous+maxAddedFileCount) {
					t.Fatalf("the playlist of %s has grown from %d to %d, expected 1 to %d new files", directory, previous, last, maxAddedFileCount)
				}
				lastSequences[directory] = last
				edge.expectStatus(ticket, fmt.Sprintf("%s/%d.ts", directory, last-2), http.StatusOK)
				time.Sleep(3700 * time.Millisecond)
			}
		}
	})
}

func TestReplayOfChromiumFromTheOldestEntryAdvancesInRealTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(20, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		ticket, target := edge.issueTicket(), findReplayTarget(edge.getPlacedPlaylist("replay=10h", 0, chromiumFields...))
		edge.expectStatus(ticket, "0/1.ts", http.StatusOK)
		source.ExpireBefore(testChannel, 4)
		time.Sleep(3 * feedtest.SegmentDuration)
		expectListing(t, startTagPattern.ReplaceAllString(edge.getText(ticket, target, chromiumFields...), ""), "MEDIA-SEQUENCE:4 4.ts 5.ts 6.ts 7.ts")
	})
}

func TestReplayOfAPinnedPlayerBeginsAtOnePositionInAllStreams(t *testing.T) {
	for _, agent := range []string{"Chrome/156.0", "Lavf/59", "libmpv", "VLC/3.0", "GStreamer"} {
		synctest.Test(t, func(t *testing.T) {
			source := feedtest.NewSource()
			for range 8 {
				appendLanguages(source, "en", "es")
			}
			edge := startTestEdge(t, source, ampleCapacity)
			ticket := edge.issueTicket()
			for _, directory := range []string{"0", presentation.FormatTrackID(&media.Track{Name: "en"})} {
				for _, expected := range []string{"", " 8.bin"} {
					text := edge.getText(ticket, directory+"/replay.m3u8?replay=4s&live_end=8s", "Sec-Fetch-Dest", "video", "User-Agent", agent)
					expectListing(t, startTagPattern.ReplaceAllString(text, ""), "MEDIA-SEQUENCE:5 5.bin 6.bin 7.bin"+expected)
					edge.expectStatus(ticket, directory+"/5.bin", http.StatusOK)
				}
			}
		})
	}
}

var startTagPattern = regexp.MustCompile("#EXT-X-START.*\n")

func TestReplayOfChromiumOnTheCDNIsALiveWindowAtItsPlayhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		appendStream(source, media.ContainerMPEGTS, 1)
		edge := startEdgeWithCDN(t, source)
		edge.isDraining.Store(true)
		path := findPullPath(edge.getPlacedPlaylist("replay=15s", 0, chromiumFields...))
		edge.isDraining.Store(false)
		for _, expected := range []string{"1 1.ts 2.ts 3.ts 4.ts", "2 2.ts 3.ts 4.ts 5.ts 6.ts 7.ts", "5 5.ts 6.ts 7.ts 8.ts 9.ts ENDLIST"} {
			expectListing(t, edge.sendPull(path).Body.String(), "MEDIA-SEQUENCE:"+expected)
			time.Sleep(3 * feedtest.SegmentDuration)
		}
	})
}

func TestRangesOfReplaySegmentsPayForTheirFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fetchCount = burstSegmentCount*minVariantCount + 10
		edge := startTestEdge(t, newTestSource(fetchCount+feed.WindowLength, media.ContainerMPEGTS), ampleCapacity)
		ticket, startTime := edge.issueTicket(), time.Now()
		for sequence := range fetchCount {
			for _, ranges := range []string{"bytes=0-0", "bytes=1-1"} {
				if status := edge.sendRequest(ticket, fmt.Sprintf("0/%d.ts", sequence+1), "Range", ranges).Code; status != http.StatusPartialContent {
					t.Fatalf("segment %d has status %d, expected 206", sequence+1, status)
				}
			}
		}
		if actual, expected := time.Since(startTime).Round(time.Second), 16*time.Second; actual != expected {
			t.Errorf("10 segments after the burst took %v, expected %v", actual, expected)
		}
	})
}

func TestEndedReplayStaysEndedOnEveryEdgeAndOnTheCDN(t *testing.T) {
	for _, offset := range []string{"4s", "10.001s"} {
		synctest.Test(t, func(t *testing.T) {
			source := feedtest.NewSource()
			for range 2 {
				appendStream(source, media.ContainerMPEGTS, 2, "en")
			}
			if offset != "4s" {
				appendStream(source, media.ContainerMPEGTS, 2, "en")
			}
			first := startEdgeWithCDN(t, source)
			multivariant, ticket := first.getPlacedPlaylist("replay="+offset, 0), first.issueTicket()
			target, pullPath := findReplayTarget(multivariant), findPullPath(multivariant)
			const expected = "MEDIA-SEQUENCE:5 5.ts 6.ts 7.ts ENDLIST"
			for _, edge := range []*testEdge{first, startEdgeWithCDN(t, source), first} {
				for _, directory := range []string{"0", "1", presentation.FormatTrackID(&media.Track{Name: "en"})} {
					expectListing(t, edge.getText(ticket, directory+target[1:]), "OFFSET=-4.000 "+expected)
					expectListing(t, edge.sendPull(strings.Replace(pullPath, "/0/", "/"+directory+"/", 1)).Body.String(), expected)
				}
				appendStream(source, media.ContainerMPEGTS, 2, "en")
			}
			source.ExpireBefore(testChannel, 9)
			time.Sleep(5 * time.Second)
			first.expectStatus(ticket, target, http.StatusNotFound)
			if status := first.sendPull(pullPath).Code; status != http.StatusNotFound {
				t.Errorf("the expired stream has status %d on the CDN, expected 404", status)
			}
		})
	}
}

func TestReplayThatWouldStartInAGapStartsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerMPEGTS)
		appendEntry(source, media.ContainerMPEGTS, 0, 0, 1, 2)
		appendEntry(source, media.ContainerMPEGTS, 0)
		if multivariant := startTestEdge(t, source, ampleCapacity).getPlacedPlaylist("replay=3s", 0); !strings.Contains(multivariant, "TIME-OFFSET=-1.990\n") {
			t.Errorf("expected a start in the last segment in\n%s", multivariant)
		}
	})
}

func TestReplayStartCountsFromTheEndOfItsPlaylist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		appendStream(source, media.ContainerFMP4, 1)
		appendStream(source, media.ContainerMPEGTS, 1)
		if multivariant := startEdgeWithCDN(t, source).getPlacedPlaylist("replay=10s", 0); !strings.Contains(multivariant, "TIME-OFFSET=-3.999\n") {
			t.Errorf("expected a start 3.999 s before the end of the first stream in\n%s", multivariant)
		}
	})
}

type timelineWithoutStatus struct{ Timeline }

func (timelineWithoutStatus) GetStatus() feed.Status { return feed.Status{} }

func TestEdgeWithoutTimelineLetsTheCDNTryAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newTestSource(1, media.ContainerMPEGTS))
		edge.options.Timeline = timelineWithoutStatus{edge.options.Timeline}
		if status := edge.sendPull(overflow.FormatDirectory(testChannel, 7) + "/0/live.m3u8").Code; status != http.StatusServiceUnavailable {
			t.Errorf("the pull has status %d, expected 503", status)
		}
	})
}

func TestPullOfARenamedTrackOutlastsTheReplayWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		appendStream(source, media.ContainerMPEGTS, 1, "renamed")
		edge := startEdgeWithCDN(t, source)
		for index := range uint64(7) {
			if status := edge.sendPull(testChannel + "/" + presentation.FormatTrackID(&media.Track{Name: "renamed"}) + "/live.m3u8").Code; status != http.StatusOK {
				t.Errorf("after %d later streams the playlist has status %d, expected 200", index, status)
			}
			appendStream(source, media.ContainerMPEGTS, 1, "en")
			source.ExpireBefore(testChannel, 5)
			time.Sleep(5 * time.Second)
		}
	})
}

func TestReplayOfChromiumFollowsTheClockWhileTheLiveStreamIsLateOrHasEnded(t *testing.T) {
	for _, hasEnd := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(12, media.ContainerMPEGTS)
			edge := startTestEdge(t, source, ampleCapacity)
			ticket, target := edge.issueTicket(), findReplayTarget(edge.getPlacedPlaylist("replay=24s", 0, chromiumFields...))
			edge.expectStatus(ticket, "0/1.ts", http.StatusOK)
			if hasEnd {
				appendStream(source, media.ContainerMPEGTS, 1)
			}
			startTime := time.Now()
			for _, expected := range []string{"", " 5.ts", " 5.ts 6.ts"} {
				expectListing(t, startTagPattern.ReplaceAllString(edge.getText(ticket, target, chromiumFields...), ""), "MEDIA-SEQUENCE:1 1.ts 2.ts 3.ts 4.ts"+expected)
			}
			if duration := time.Since(startTime); duration > 2*feedtest.SegmentDuration {
				t.Errorf("hasEnd %t: two further entries took %s", hasEnd, duration)
			}
		})
	}
}

func TestReplayOfAPinnedPlayerOnTheCDNKeepsItsEntriesDuringAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newTestSource(40, media.ContainerMPEGTS))
		edge.isDraining.Store(true)
		pullPath := findPullPath(edge.getPlacedPlaylist("replay=70s", 0, "User-Agent", "libmpv"))
		edge.isDraining.Store(false)
		for _, expectedLastName := range []string{"8.ts", "18.ts", "40.ts"} {
			response := edge.sendPull(pullPath)
			if response.Code == http.StatusFound {
				response = edge.sendPull(pullPath[:strings.LastIndex(pullPath, "/")+1] + response.Header().Get("Location"))
			}
			if text := response.Body.String(); !strings.Contains(text, "\n6.ts\n") || !strings.HasSuffix(text, "\n"+expectedLastName+"\n") {
				t.Errorf("expected the entries from 6.ts to %s, got\n%s", expectedLastName, text)
			}
			time.Sleep(20 * time.Second)
		}
	})
}

func TestReplayOfChromiumAtTheLivePointWaitsThroughAnEncoderOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		ticket, target := edge.issueTicket(), findReplayTarget(edge.getPlacedPlaylist("replay=5s", 0, chromiumFields...))
		edge.expectStatus(ticket, "0/4.ts", http.StatusOK)
		edge.getText(ticket, target, chromiumFields...)
		for _, delay := range []time.Duration{21 * time.Second, 23 * time.Second} {
			time.AfterFunc(delay, func() { appendEntry(source, media.ContainerMPEGTS, 0) })
		}
		expectListing(t, startTagPattern.ReplaceAllString(edge.getText(ticket, target, chromiumFields...), ""), "MEDIA-SEQUENCE:4 4.ts 5.ts 6.ts 7.ts 8.ts")
	})
}

func TestReplayOfGStreamerOnTheCDNGainsNoEarlierEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newTestSource(40, media.ContainerMPEGTS))
		edge.isDraining.Store(true)
		pullPath := findPullPath(edge.getPlacedPlaylist("replay=70s", 0, "User-Agent", "GStreamer"))
		edge.isDraining.Store(false)
		time.Sleep(40 * time.Second)
		if response := edge.sendPull(pullPath); response.Code != http.StatusOK || strings.Contains(response.Body.String(), "\n1.ts\n") {
			t.Errorf("expected a playlist without 1.ts, got status %d and\n%s", response.Code, response.Body)
		}
	})
}

func TestReplayURLWithoutAStreamKeepsTheNumbersOfTheOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		appendStream(source, media.ContainerMPEGTS, 1)
		appendStream(source, media.ContainerMPEGTS, 1)
		edge := startTestEdge(t, source, ampleCapacity)
		for _, fields := range [][]string{nil, ffmpegFields} {
			expectListing(t, edge.getText(edge.issueTicket(), "0/replay.m3u8?replay=9s", fields...), "OFFSET=-9.000 MEDIA-SEQUENCE:1 1.ts 2.ts 3.ts GAP 4.ts 5.ts 6.ts 7.ts ENDLIST")
		}
	})
}

func TestViewerOfAnEndedReplayIsNotMovedAfterItsLastSegment(t *testing.T) {
	for _, test := range []struct {
		hasEnded     bool
		segmentPath  string
		expectedMove bool
	}{{false, "0/3.ts", true}, {true, "0/5.ts", true}, {true, "0/6.ts", false}} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(3, media.ContainerMPEGTS)
			if test.hasEnded {
				appendStream(source, media.ContainerMPEGTS, 1)
			}
			edge := startTestEdge(t, source, ampleCapacity)
			ticket := edge.issueTicket()
			edge.getText(ticket, "0/replay.m3u8?replay=5s&live_end=6s")
			edge.getText(ticket, test.segmentPath)
			time.Sleep(feedtest.SegmentDuration + overdueMargin + 600*time.Millisecond)
			if moves := edge.GetStatus().Moves; (len(moves) > 0) != test.expectedMove {
				t.Errorf("%+v: the edge reports the moves %v", test, moves)
			}
		})
	}
}
