package hls

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var skipPattern = regexp.MustCompile(`#EXT-X-SKIP:SKIPPED-SEGMENTS=(\d+)\n`)

// newLongSource returns an origin with duration of small entries, of which the newest was just saved.
func newLongSource(duration time.Duration) *feedtest.Source {
	source := feedtest.NewSource()
	for age := duration - feedtest.SegmentDuration; age >= 0; age -= feedtest.SegmentDuration {
		source.Append(media.Entry{
			Channel: testChannel, Duration: feedtest.SegmentDuration, TargetDuration: feedtest.SegmentDuration, Container: media.ContainerMPEGTS,
			SavedAt: time.Now().Add(-age), Renditions: []media.Rendition{{Bitrate: testBitrates[0]}},
		}, []byte("video"))
	}
	return source
}

// checkDelta requires that delta is the end of whole, from over six target durations before it. It
// returns how many discontinuities of whole are missing in delta.
func checkDelta(t *testing.T, whole, delta string) (skippedPeriodCount int) {
	t.Helper()
	match := skipPattern.FindStringSubmatch(delta)
	if match == nil {
		if delta != whole {
			t.Fatalf("a response without EXT-X-SKIP is\n%s\ninstead of\n%s", delta, whole)
		}
		return 0
	}
	expected, actual := parsePlaylist(whole), parsePlaylist(delta)
	tail := expected.files[testutil.RequireValue(strconv.Atoi(match[1])):]
	skippedPeriodCount = tail[0].period - actual.files[0].period
	for index := range actual.files {
		actual.files[index].period += skippedPeriodCount
	}
	if !slices.Equal(actual.files, tail) || actual.firstNumber != expected.firstNumber || actual.hasEnded || !strings.Contains(delta, "#EXT-X-VERSION:9\n") ||
		tail[len(tail)-1].end.Sub(tail[0].start) <= 6*feedtest.SegmentDuration {
		t.Fatalf("the delta update\n%s\ndoes not complete\n%s", delta, whole)
	}
	return skippedPeriodCount
}

func TestRewindPlaylistsOfRandomTimelinesOnlySlide(t *testing.T) {
	audioDirectory := presentation.FormatTrackID(&media.Track{Name: "en"})
	for seed := range *timelineCount {
		synctest.Test(t, func(t *testing.T) {
			t.Log("seed", seed)
			encoder := randomEncoder{random: rand.New(rand.NewPCG(seed, 0)), source: feedtest.NewSource()}
			encoder.advanceTimeline()
			first, second := startEdgeWithCDN(t, encoder.source), startEdgeWithID(t, encoder.source, ampleCapacity, backupID)
			origins, tickets, playlists := []string{"", "https://page.test"}, []string{first.issueTicket(), first.issueTicket()}, map[string]parsedPlaylist{}
			for range 60 {
				encoder.advanceTimeline()
				for _, directory := range []string{"1", audioDirectory} {
					target := directory + "/dvr-1.m3u8"
					for index, origin := range origins {
						whole := first.getText(tickets[index], target, "Origin", origin)
						if count := checkDelta(t, whole, first.getText(tickets[index], target+"?_HLS_skip=YES", "Origin", origin)); count > 0 && origin != "" {
							t.Fatalf("a script's delta update lacks %d discontinuities of\n%s", count, whole)
						}
						current := parsePlaylist(whole)
						if other := parsePlaylist(second.getText(tickets[index], target, "Origin", origin)); other.firstNumber != current.firstNumber || !slices.Equal(other.files, current.files) {
							t.Fatalf("%s is\n%+v\non one edge, and\n%+v\non another", target, current, other)
						}
						checkReload(t, target, playlists[origin+target], current)
						playlists[origin+target] = current
					}
					for _, name := range []string{"dvr-1.m3u8", "replay.m3u8"} {
						pullPath := path.Join(testChannel, directory, name)
						checkDelta(t, first.sendVersionedPull(pullPath).Body.String(), first.sendVersionedPull(pullPath+"?_HLS_skip=YES").Body.String())
					}
				}
				checkCoverage(t, "dvr-1.m3u8", playlists["1/dvr-1.m3u8"], playlists[audioDirectory+"/dvr-1.m3u8"])
			}
		})
	}
}

func TestDeltaUpdatesOfTwoHoursTakeUnderTenKilobitsPerSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newLongSource(3*time.Hour), ampleCapacity)
		const responseHeaderLength = 400
		for target, expectedCount := range map[string]int{"0/dvr-120.m3u8?": 3600, "0/replay.m3u8?replay=1m&": 5400} {
			ticket := edge.issueTicket()
			whole, delta := edge.getText(ticket, target), edge.getText(ticket, target+"_HLS_skip=YES", "Accept-Encoding", "identity")
			checkDelta(t, whole, delta)
			if count := strings.Count(whole, "#EXTINF"); count != expectedCount || strings.Count(whole, "#EXT-X-SERVER-CONTROL:CAN-SKIP-UNTIL=12\n") != 1 {
				t.Errorf("%s has %d segments, expected %d and an offer of delta updates in\n%.300s", target, count, expectedCount, whole)
			}
			if rate := 8 * float64(len(delta)+responseHeaderLength) / feedtest.SegmentDuration.Seconds(); rate >= 10e3 {
				t.Errorf("the delta updates of %s take %.0f bit/s", target, rate)
			}
		}
	})
}

func TestDeltaUpdateKeepsDateRangesAndRepeatsTheMapAndKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dateRange, key = "#EXT-X-DATERANGE:ID=\"a\",START-DATE=\"2000-01-01T00:00:00Z\"\n", "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k\"\n"
		source := feedtest.NewSource()
		entry := media.Entry{Channel: testChannel, Duration: time.Second, TargetDuration: time.Second, Container: media.ContainerFMP4, Renditions: []media.Rendition{{Bitrate: 8, InitLength: 1, Keys: key}}}
		edge := startTestEdge(t, source, ampleCapacity)
		appendEntries := func(count int) string {
			for range count {
				source.Append(entry, []byte("video"))
				entry.Tags = ""
			}
			synctest.Wait()
			return edge.getText(edge.issueTicket(), "0/dvr-1.m3u8?_HLS_skip=YES")
		}
		entry.Tags = dateRange + "#EXT-X-CUE-OUT\n"
		if delta := appendEntries(20); !strings.Contains(delta, dateRange+"#EXT-X-SKIP:SKIPPED-SEGMENTS=13\n"+key+"#EXT-X-MAP:") || strings.Contains(delta, "CUE-OUT") {
			t.Errorf("unexpected delta update:\n%s", delta)
		}
		entry.Renditions[0].Keys = ""
		if delta := appendEntries(7); !strings.Contains(delta, "SEGMENTS=20\n#EXT-X-KEY:METHOD=NONE\n") {
			t.Errorf("the key of the skipped segments stays in effect in\n%s", delta)
		}
	})
}

func TestDeltaUpdateSkipsOnlyWhatThePreviousPlaylistHad(t *testing.T) {
	for _, backlogLength := range []int{1, 7, 12, 40} {
		// The origin has saved the backlog in time if only the edge was cut off.
		for _, wasSavedInTime := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				source := newLongSource(time.Minute)
				edge := startEdgeWithCDN(t, source)
				ticket, entry := edge.issueTicket(), *source.GetWindow().ListRecent(testChannel)[0]
				loaders := []func(query string) string{
					func(query string) string { return edge.getText(ticket, "0/dvr-5.m3u8?"+query) },
					func(query string) string { return edge.getText(ticket, "0/replay.m3u8?replay=30s&"+query) },
					func(query string) string {
						return edge.sendVersionedPull(testChannel + "/0/dvr-5.m3u8?" + query).Body.String()
					},
				}
				time.Sleep(time.Duration(backlogLength) * feedtest.SegmentDuration)
				knownCount := len(parsePlaylist(loaders[0]("")).files)
				for index := range backlogLength {
					if entry.SavedAt = time.Now(); wasSavedInTime {
						entry.SavedAt = entry.SavedAt.Add(time.Duration(index+1-backlogLength) * feedtest.SegmentDuration)
					}
					source.Append(entry, []byte("video"))
				}
				time.Sleep(3 * feedtest.SegmentDuration)
				for index, loadPlaylist := range loaders {
					delta := loadPlaylist("_HLS_skip=YES")
					checkDelta(t, loadPlaylist(""), delta)
					if firstNumber := parsePlaylist(delta).firstNumber; len(parsePlaylist(delta).files) < backlogLength || firstNumber != 1 {
						t.Errorf("playlist %d: the player has %d segments, and lacks %d, but got\n%s", index, knownCount, backlogLength, delta)
					}
					if backlogLength < feed.WindowLength && !skipPattern.MatchString(delta) {
						t.Errorf("playlist %d: nothing is skipped after a backlog of %d entries", index, backlogLength)
					}
				}
			})
		}
	}
}

func TestOnlyRepeatedWholePlaylistsCountInTheGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newLongSource(2 * time.Hour)
		measureGrant := func(reloadQuery string) (rate float64, length int) {
			edge := startTestEdge(t, source, ampleCapacity)
			ticket := edge.issueTicket()
			for _, query := range []string{"", reloadQuery, reloadQuery} {
				length = len(edge.getText(ticket, "0/dvr-120.m3u8"+query, "Accept-Encoding", "identity"))
			}
			return edge.options.Ledger.GetLoad().Granted - getWireRate(source.GetWindow().ListRecent(testChannel)[0], 0), length
		}
		if rate, _ := measureGrant("?_HLS_skip=YES"); rate != 0 {
			t.Errorf("delta updates add %.0f bit/s to the grant, expected 0", rate)
		}
		if rate, length := measureGrant(""); rate < 4*float64(length) {
			t.Errorf("a playlist of %d bytes every 2 s adds only %.0f bit/s to the grant", length, rate)
		}
	})
}

func TestRewindViewerHasLivePriorityOnlyAtTheLivePoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newLongSource(10*time.Minute), ampleCapacity)
		ticket := edge.issueTicket()
		for _, step := range []struct {
			target   string
			isReplay bool
		}{{"0/dvr-5.m3u8", false}, {"0/298.ts", false}, {"0/200.ts", true}, {"0/dvr-5.m3u8?_HLS_skip=YES", true}, {"0/299.ts", false}} {
			edge.expectStatus(ticket, step.target, http.StatusOK)
			var actual []bool
			edge.options.Ledger.VisitSessions(func(s *admission.Session) { actual = append(actual, s.IsReplay) })
			if !slices.Equal(actual, []bool{step.isReplay}) {
				t.Errorf("after %s, IsReplay of the sessions is %v, expected one with %v", step.target, actual, step.isReplay)
			}
		}
	})
}

func TestRewindPlaylistDropsExpiredEntriesWhileTheStreamHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newLongSource(time.Minute)
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		edge.getText(ticket, "0/dvr-1.m3u8")
		source.ExpireBefore(testChannel, 5)
		var playlist parsedPlaylist
		for range 4 {
			time.Sleep(feedtest.SegmentDuration)
			playlist = parsePlaylist(edge.getText(ticket, "0/dvr-1.m3u8"))
		}
		if playlist.firstNumber != 5 {
			t.Errorf("the playlist begins with %d, expected 5", playlist.firstNumber)
		}
	})
}

func TestFirstRewindPlaylistAfterAnIdlePeriodListsNoExpiredEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newLongSource(time.Minute)
		edge := startTestEdge(t, source, ampleCapacity)
		edge.getText(edge.issueTicket(), "0/dvr-1.m3u8")
		source.ExpireBefore(testChannel, 5)
		time.Sleep(time.Minute)
		if playlist := parsePlaylist(edge.getText(edge.issueTicket(), "0/dvr-1.m3u8")); playlist.firstNumber != 5 {
			t.Errorf("the playlist begins with %d, expected 5", playlist.firstNumber)
		}
	})
}

func TestRewindDurationReachesEveryPathway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newLongSource(time.Minute))
		multivariant := edge.getPlacedPlaylist("dvr=90s", 0)
		if !strings.Contains(multivariant, "/0/dvr-2-1.m3u8\n") || !strings.Contains(multivariant, "steering.json?dvr=2m0s&next_period=1") || path.Base(findPullPath(multivariant)) != "dvr-2-1-script.m3u8" {
			t.Errorf("a pathway lacks the rewind playlist in\n%s", multivariant)
		}
		for _, name := range []string{"dvr.m3u8", "dvr-0.m3u8", "dvr-01.m3u8", "dvr-1441.m3u8", "dvr-1-0.m3u8", "dvr-1-3.m3u8", "clip-5-5.m3u8", "clip--1-5.m3u8", "clip-1-99999999999999999.m3u8"} {
			edge.expectStatus(edge.issueTicket(), "0/"+name, http.StatusNotFound)
		}
	})
}

func TestRewindPlaylistStaysEndedWhenTheChannelStartsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newLongSource(3 * feedtest.SegmentDuration)
		edge := startEdgeWithCDN(t, source)
		appendEntry := func(discontinuity uint32, isEnd bool) {
			entry, body := *source.GetWindow().ListRecent(testChannel)[0], []byte("video")
			if isEnd {
				entry.Duration, body = time.Millisecond, nil
			}
			entry.Renditions, entry.Discontinuity, entry.IsEnd, entry.SavedAt = []media.Rendition{{Bitrate: testBitrates[0]}}, discontinuity, isEnd, time.Now()
			source.Append(entry, body)
			synctest.Wait()
		}
		expectSegments := func(multivariant, expected string) {
			t.Helper()
			target := regexp.MustCompile(`0/dvr-[\d-]+\.m3u8`).FindString(multivariant)
			for _, text := range []string{edge.getText(edge.issueTicket(), target), edge.sendPull(findPullPath(multivariant)).Body.String()} {
				if actual := strings.Join(regexp.MustCompile(`\d+\.ts|ENDLIST`).FindAllString(text, -1), " "); actual != expected {
					t.Errorf("%s lists %q, expected %q", target, actual, expected)
				}
			}
		}
		first := edge.getPlacedPlaylist("dvr=1m", 0)
		appendEntry(1, false)
		expectSegments(first, "1.ts 2.ts 3.ts 4.ts")
		appendEntry(1, true)
		appendEntry(2, false)
		expectSegments(first, "1.ts 2.ts 3.ts 4.ts ENDLIST")
		expectSegments(edge.getPlacedPlaylist("dvr=1m", 0), "6.ts")
		source.ExpireBefore(testChannel, 6)
		time.Sleep(10 * expiryLookupInterval) // The relay caches the origin's last answer.
		if response := edge.sendPull(findPullPath(first)); response.Code != http.StatusNotFound {
			t.Errorf("the playlist of an expired stream has status %d, expected 404:\n%s", response.Code, response.Body)
		}
	})
}

func TestClipIsTheSameFinishedPlaylistOnAnEdgeAndOnTheCDN(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newLongSource(time.Minute)
		edge := startEdgeWithCDN(t, source)
		for _, agent := range []string{"Lavf/61", "unknown"} {
			fields := []string{"Origin", "", "User-Agent", agent}
			multivariant := edge.getPlacedPlaylist("replay=49s&live_end=1m&clip_end=16s", 0, fields...)
			clip := edge.getText(edge.issueTicket(), findReplayTarget(multivariant), fields...)
			if expectListing(t, clip, "OFFSET=-5.000 MEDIA-SEQUENCE:6 6.ts 7.ts 8.ts ENDLIST"); !strings.Contains(clip, "#EXT-X-PLAYLIST-TYPE:VOD\n") {
				t.Errorf("expected the type VOD in\n%s", clip)
			}
		}
		pullPath := findPullPath(edge.getPlacedPlaylist("replay=49s&live_end=1m&clip_end=16s", 0))
		expectListing(t, edge.sendPull(pullPath).Body.String(), "MEDIA-SEQUENCE:6 6.ts 7.ts 8.ts ENDLIST")
		source.ExpireBefore(testChannel, 9)
		time.Sleep(2 * expiryLookupInterval)
		if status := edge.sendPull(pullPath).Code; status != http.StatusNotFound {
			t.Errorf("an expired clip has status %d, expected 404", status)
		}
	})
}

func TestRewindPlaylistEndsAtAChangeOfContainer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(2, media.ContainerFMP4)
		edge := startTestEdge(t, source, ampleCapacity)
		expectSegments := func(target, expected string) {
			t.Helper()
			if actual := strings.Join(regexp.MustCompile(`\d+\.(ts|m4s)|ENDLIST`).FindAllString(edge.getText(edge.issueTicket(), target), -1), " "); actual != expected {
				t.Errorf("%s lists %q, expected %q", target, actual, expected)
			}
		}
		for index, container := range []media.Container{media.ContainerFMP4, media.ContainerMPEGTS, media.ContainerFMP4, media.ContainerMPEGTS} {
			appendEntry(source, container, uint32(index+1))
			if synctest.Wait(); index > 0 {
				expectSegments("0/dvr-1-1.m3u8", "1.m4s 2.m4s 3.m4s ENDLIST")
			}
		}
		expectSegments("0/dvr-1-3.m3u8", "4.ts 5.m4s ENDLIST")
		expectSegments("0/dvr-1-5.m3u8", "6.ts")
		source.ExpireBefore(testChannel, 4)
		time.Sleep(10 * expiryLookupInterval) // The relay caches the origin's last answer.
		edge.expectStatus(edge.issueTicket(), "0/dvr-1-1.m3u8", http.StatusNotFound)
	})
}

func TestInventedClipsOnTheCDNAreRefusedBeforeTheirRendering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newLongSource(2*time.Hour))
		pullClip := func(start, end time.Duration) int {
			return edge.sendPull(fmt.Sprintf("%s/0/clip-%d-%d.m3u8", testChannel, start.Milliseconds(), end.Milliseconds())).Code
		}
		startTime, servedCount := time.Now(), 0
		for index := range 100 {
			if pullClip(time.Duration(index)*feedtest.SegmentDuration, 2*time.Hour) == http.StatusOK {
				servedCount++
			}
		}
		if maxCount := (pulledClipEntryBurst + time.Since(startTime).Seconds()*pulledClipEntryRate) / 3500; servedCount < 20 || servedCount == 100 || float64(servedCount) > maxCount {
			t.Errorf("%d of 100 long clips were served, expected 20 to %.0f", servedCount, maxCount)
		}
		time.Sleep(10 * time.Millisecond)
		if status := pullClip(0, time.Minute); status != http.StatusOK {
			t.Errorf("a short clip has status %d, expected 200", status)
		}
	})
}

func TestFirstPlaylistOfATrackOnAnEdgeIsNoDeltaUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newLongSource(time.Minute), ampleCapacity)
		ticket := edge.issueTicket()
		time.Sleep(30 * time.Second)
		for _, target := range []string{"0/dvr-5.m3u8?_HLS_skip=YES", "1/replay.m3u8?replay=30s&_HLS_skip=YES"} {
			for _, expectsSkip := range []bool{false, true} {
				if text := edge.getText(ticket, target); skipPattern.MatchString(text) != expectsSkip {
					t.Errorf("%s: expected EXT-X-SKIP only after a playlist of this edge, got\n%s", target, text)
				}
			}
		}
	})
}
