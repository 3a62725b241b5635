package hls

import (
	"errors"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestScriptPlayerSkipsTheBacklogOfAPauseThatItsReplayKeeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(20, media.ContainerMPEGTS)
		edge := startEdgeWithCDN(t, source)
		ticket, pullPath := edge.issueTicket(), edge.findLivePullPath()
		time.Sleep(4 * feedtest.SegmentDuration)
		for _, interval := range []time.Duration{0, 0, 1500 * time.Millisecond, 0} {
			time.Sleep(interval)
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
		for newest := 24; newest < 34; newest++ {
			synctest.Wait()
			pulledFirst := newest - 5
			if pulledFirst <= 22 {
				pulledFirst = min(pulledFirst, 20)
			}
			for text, expected := range map[string]int{
				edge.getText(ticket, "0/live.m3u8"):               max(23, newest-5),
				edge.sendPull(pullPath).Body.String():             pulledFirst,
				edge.getText(ticket, "0/live.m3u8", "Origin", ""): newest - 5,
				edge.getText(ticket, "0/replay.m3u8"):             1,
			} {
				if playlist := parsePlaylist(text); playlist.firstNumber != expected || len(playlist.files) != newest+1-expected {
					t.Errorf("expected the segments %d to %d in\n%s", expected, newest, text)
				}
			}
			time.Sleep(feedtest.SegmentDuration)
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
	})
}

func TestHeldReloadWaitsForTheWholeBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		edge.getText(ticket, "0/6.ts")
		time.Sleep(3 * time.Second)
		edge.getText(ticket, "0/live.m3u8")
		time.Sleep(time.Second)
		for index := range 4 {
			time.AfterFunc(4*time.Second+time.Duration(index)*300*time.Millisecond, func() { appendEntry(source, media.ContainerMPEGTS, 0) })
		}
		if text := edge.getText(ticket, "0/live.m3u8"); parsePlaylist(text).firstNumber != 5 || !strings.Contains(text, "\n10.ts") || !strings.Contains(text, hlsplaylist.BlockingReloadTag) {
			t.Errorf("expected the segments 5 to 10 and blocking reload in\n%s", text)
		}
		listingTime := time.Now()
		expectListing(t, startTagPattern.ReplaceAllString(edge.getText(ticket, "0/live.m3u8?_HLS_msn=11"), ""), "MEDIA-SEQUENCE:9 9.ts 10.ts")
		for _, file := range []struct {
			name  string
			delay time.Duration
		}{{"9.ts", 0}, {"7.ts", 2800 * time.Millisecond}, {"8.ts", 2800 * time.Millisecond}} {
			if edge.getText(ticket, "0/"+file.name); time.Since(listingTime).Round(100*time.Millisecond) != file.delay {
				t.Errorf("%s came %v after the first playlist, expected %v", file.name, time.Since(listingTime), file.delay)
			}
		}
	})
}

func TestShakaPlayerIsListedTheBacklogOnce(t *testing.T) {
	// After a change of rendition, its next reload is early, and is held.
	for _, directory := range []string{"0", "1"} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(6, media.ContainerMPEGTS)
			edge := startTestEdge(t, source, ampleCapacity)
			ticket := edge.issueTicket()
			edge.getText(ticket, "0/6.ts")
			for range 3 {
				time.Sleep(2 * time.Second)
				edge.getText(ticket, "0/live.m3u8")
			}
			if time.Sleep(time.Second); directory != "0" {
				edge.getText(ticket, directory+"/live.m3u8")
			}
			time.AfterFunc(map[string]time.Duration{"0": 900 * time.Millisecond, "1": 1200 * time.Millisecond}[directory], func() {
				for range 4 {
					appendEntry(source, media.ContainerMPEGTS, 0)
				}
			})
			time.Sleep(time.Second)
			for _, expected := range []int{5, 9} {
				if actual := parsePlaylist(edge.getText(ticket, directory+"/live.m3u8")).firstNumber; actual != expected {
					t.Errorf("the playlist of rendition %s begins at %d, expected %d", directory, actual, expected)
				}
				time.Sleep(2 * time.Second)
			}
		})
	}
}

func TestPulledPlaylistOverlapsThePreviousOneAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(20, media.ContainerMPEGTS)
		edge := startEdgeWithCDN(t, source)
		pullPath := edge.findLivePullPath()
		time.Sleep(8 * feedtest.SegmentDuration)
		for range 8 {
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
		synctest.Wait()
		if text := edge.sendPull(pullPath).Body.String(); parsePlaylist(text).firstNumber > 20 {
			t.Errorf("the playlist shares no segment with the one before the pause:\n%s", text)
		}
	})
}

func TestPlaylistOverlapsThePreviousOneAfterALongPauseAndAJoinInIt(t *testing.T) {
	for _, count := range []int{4, 6, 10} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(20, media.ContainerMPEGTS)
			edge := startTestEdge(t, source, ampleCapacity)
			time.Sleep(time.Duration(count)*feedtest.SegmentDuration - time.Second)
			ticket := edge.issueTicket()
			edge.getText(ticket, "0/live.m3u8")
			time.AfterFunc(time.Second, func() {
				for range count {
					appendEntry(source, media.ContainerMPEGTS, 0)
				}
			})
			if text := edge.getText(ticket, "0/live.m3u8?_HLS_msn=21"); parsePlaylist(text).firstNumber > 20 {
				t.Errorf("after a backlog of %d, the playlist shares no segment with the one before:\n%s", count, text)
			}
			if actual := parsePlaylist(edge.getText(ticket, "0/live.m3u8")).firstNumber; actual != 19+count {
				t.Errorf("after a backlog of %d, the second playlist begins at %d, expected %d", count, actual, 19+count)
			}
		})
	}
}

var skippedFilePattern = regexp.MustCompile(`#EXT-X-SPILLWAY-SKIP:.*"late"\n#EXT-X-GAP\n(?:#.*\n)*(.*)`)

func expectSkippedFiles(t *testing.T, text, expected string) {
	t.Helper()
	var names []string
	for _, match := range skippedFilePattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	if actual := strings.Join(names, " "); actual != expected || strings.Count(text, "#EXT-X-GAP") != len(names) {
		t.Errorf("the playlist skips %q, expected %q and no other gap:\n%s", actual, expected, text)
	}
}

func TestBuiltInPlayerSkipsWhatItHasMissedWhileItsEdgeWasDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(10, media.ContainerMPEGTS)
		earlierTicket := startTestEdge(t, source, ampleCapacity).issueTicket()
		time.Sleep(time.Second)
		edge, otherEdge := startTestEdge(t, source, ampleCapacity), startEdgeWithID(t, source, ampleCapacity, backupID)
		expectSkippedFiles(t, edge.getText(earlierTicket, "0/live.m3u8", "Origin", ""), "5.ts 6.ts 7.ts 8.ts")
		expectSkippedFiles(t, otherEdge.getText(earlierTicket, "0/live.m3u8", "Origin", ""), "")
		expectSkippedFiles(t, edge.getText(edge.issueTicket(), "0/live.m3u8", "Origin", ""), "")
		time.Sleep(time.Second)
		appendEntry(source, media.ContainerMPEGTS, 0)
		synctest.Wait()
		expectSkippedFiles(t, edge.getText(earlierTicket, "0/live.m3u8", "Origin", ""), "6.ts 7.ts 8.ts")
	})
}

func TestNewBuiltInPlayerSkipsNothingOnAnEdgeWhoseClockIsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(10, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		joinChannel := func() string {
			return edge.getText(edge.issueTicketWithClockOffset(-10*time.Minute), "0/live.m3u8", "Origin", "")
		}
		testutil.ExpectFailure(t, "edge-clock-skips-punctual-entries", "lists a gap", func() error {
			if strings.Contains(joinChannel(), "#EXT-X-GAP") {
				return errors.New("the first playlist just after the edge's start lists a gap")
			}
			return nil
		})
		for range maxFirstCandidateTicketAge/feedtest.SegmentDuration + 1 {
			time.Sleep(feedtest.SegmentDuration)
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
		synctest.Wait()
		expectSkippedFiles(t, joinChannel(), "")
	})
}

func TestBuiltInPlayerSkipsTheBacklogOfAPause(t *testing.T) {
	// The newest entry is 0.2 s and 1.8 s late.
	for pause, expected := range map[time.Duration]string{8200 * time.Millisecond: "7.ts 8.ts", 9800 * time.Millisecond: "7.ts 8.ts 9.ts"} {
		synctest.Test(t, func(t *testing.T) {
			source, audio := feedtest.NewSource(), media.Track{Name: "English", Container: media.ContainerMPEGTS}
			appendEntries := func(count int) {
				for range count {
					source.Append(media.Entry{
						Channel: testChannel, Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerMPEGTS,
						Renditions: []media.Rendition{{Bitrate: 8}}, Program: media.Program{Tracks: []media.Track{audio}},
					}, []byte("video"), []byte("audio"))
				}
			}
			appendEntries(6)
			edge := startTestEdge(t, source, ampleCapacity)
			time.Sleep(pause)
			appendEntries(1)
			time.AfterFunc(100*time.Millisecond, func() { appendEntries(3) })
			synctest.Wait()
			// The first request arrives within the burst.
			for _, directory := range []string{presentation.FormatTrackID(&audio), "0"} {
				expectSkippedFiles(t, edge.getText(edge.issueTicket(), directory+"/live.m3u8", "Origin", ""), expected)
				expectSkippedFiles(t, edge.getText(edge.issueTicket(), directory+"/replay.m3u8", "Origin", ""), "")
				expectSkippedFiles(t, edge.getText(edge.issueTicket(), directory+"/live.m3u8", ffmpegFields...), "")
			}
			time.Sleep(time.Second)
			appendEntries(1)
			otherEdge := startTestEdge(t, source, ampleCapacity)
			expectSkippedFiles(t, otherEdge.getText(otherEdge.issueTicket(), "0/live.m3u8", "Origin", ""), expected)
			if actual := edge.getText(edge.issueTicket(), "0/7.ts", "Origin", ""); actual != "video" {
				t.Errorf("a skipped segment has the body %q, expected its media", actual)
			}
		})
	}
}

func TestBuiltInPlayerThatJoinsDuringAPauseLearnsOfTheBacklogAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		time.Sleep(7500 * time.Millisecond)
		ticket := edge.issueTicket()
		if text := edge.getText(ticket, "0/live.m3u8", "Origin", ""); !strings.Contains(text, hlsplaylist.BlockingReloadTag) || !strings.Contains(text, "TIME-OFFSET=-0.400") {
			t.Fatalf("expected blocking reload and a start 0.4s before the end in\n%s", text)
		}
		saveTime := time.Now().Add(500 * time.Millisecond)
		time.AfterFunc(time.Until(saveTime), func() {
			for range 4 {
				appendEntry(source, media.ContainerMPEGTS, 0)
			}
		})
		if expectSkippedFiles(t, edge.getText(ticket, "0/live.m3u8?_HLS_msn=7", "Origin", ""), "7.ts 8.ts"); time.Since(saveTime) > 50*time.Millisecond {
			t.Errorf("the reload ended %v after the backlog's save, expected at once", time.Since(saveTime))
		}
	})
}

func TestPlainReloadOfABuiltInPlayerIsHeldOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(6, media.ContainerMPEGTS), ampleCapacity)
		ticket := edge.issueTicket()
		edge.getText(ticket, "0/6.ts", "Origin", "")
		time.Sleep(4 * time.Second)
		edge.getText(ticket, "0/live.m3u8", "Origin", "")
		startTime := time.Now()
		if edge.getText(ticket, "0/live.m3u8", "Origin", ""); time.Since(startTime).Round(100*time.Millisecond) != 1500*time.Millisecond {
			t.Errorf("the reload took %v, expected 1.5s", time.Since(startTime))
		}
	})
}

// journal/live-after-pause.md shows how such players fail if their playlist does skip it.
func TestPinnedPlayerSkipsTheBacklogOfAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		time.Sleep(5 * feedtest.SegmentDuration)
		for range 5 {
			appendEntry(source, media.ContainerMPEGTS, 0)
		}
		edge := startTestEdge(t, source, ampleCapacity)
		testutil.ExpectFailure(t, "pinned-player-stays-behind-after-pause", `continues with`, func() error {
			if strings.Contains(edge.getText(edge.issueTicket(), "0/live.m3u8", ffmpegFields...), "\n7.ts\n") {
				return errors.New("the player continues with segment 7, five segments behind the live point")
			}
			return nil
		})
	})
}

func TestStreamThatResumesWithoutABacklogLosesNoSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		edge := startTestEdge(t, source, ampleCapacity)
		time.Sleep(10 * time.Second)
		for index := range 4 {
			saveTime := appendEntry(source, media.ContainerMPEGTS, 0).SavedAt
			synctest.Wait()
			if expectSkippedFiles(t, edge.getText(edge.issueTicket(), "0/live.m3u8", "Origin", ""), ""); index > 0 && time.Since(saveTime) > 50*time.Millisecond {
				t.Errorf("the playlist after save %d took %v, expected no delay", index, time.Since(saveTime))
			}
			time.Sleep(time.Until(saveTime.Add(feedtest.SegmentDuration)))
		}
	})
}

func TestScriptPlayerDoesNotJumpToJustBeforeADiscontinuity(t *testing.T) {
	// Each element holds, for each entry between the pause and the discontinuity, the renditions that are filler.
	for _, burst := range [][][]int{{nil, nil}, {nil, {0, 1, 2}, {0, 1, 2}}} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(6, media.ContainerMPEGTS)
			time.Sleep(10 * feedtest.SegmentDuration)
			for _, fillerIndices := range burst {
				appendFiller(source, fillerIndices...)
			}
			expected := int(appendEntry(source, media.ContainerMPEGTS, 1).Sequence) - 5
			edge := startTestEdge(t, source, ampleCapacity)
			if actual := parsePlaylist(edge.getText(edge.issueTicket(), "0/live.m3u8")).firstNumber; actual != expected {
				t.Errorf("the playlist begins at %d after the burst %v, expected %d", actual, burst, expected)
			}
		})
	}
}

func TestScriptPlayerDoesNotJumpToJustBeforeAStepInTheDates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		entry, pauseStart := *source.GetWindow().ListRecent(testChannel)[0], time.Now()
		time.Sleep(22 * time.Second)
		for _, offset := range []time.Duration{0, 2 * time.Second, 20 * time.Second} {
			entry.SavedAt, entry.ProgramTime = time.Now(), pauseStart.Add(offset)
			source.Append(entry)
		}
		edge := startTestEdge(t, source, ampleCapacity)
		if actual := parsePlaylist(edge.getText(edge.issueTicket(), "0/live.m3u8")).firstNumber; actual != 4 {
			t.Errorf("the playlist begins at %d, expected 4", actual)
		}
	})
}

func TestSubtitlesBeginAtAStepInTheDatesOnceItIsListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, track := feedtest.NewSource(), media.Track{Kind: media.TrackSubtitles, Name: "English", Container: media.ContainerWebVTT}
		startTime := time.Now()
		appendEntry := func(discontinuity uint32, offset time.Duration) {
			source.Append(media.Entry{
				Channel: testChannel, Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerMPEGTS, Discontinuity: discontinuity,
				Renditions: []media.Rendition{{Bitrate: 8}}, Program: media.Program{ProgramTime: startTime.Add(offset), Tracks: []media.Track{track}},
			}, []byte("video"), []byte("WEBVTT\n"))
		}
		for index := range 5 {
			appendEntry(0, time.Duration(index)*2*time.Second)
		}
		appendEntry(1, 30*time.Second)
		edge := startEdgeWithCDN(t, source)
		ticket := edge.issueTicket()
		for _, expected := range []int{1, 6} {
			if actual := parsePlaylist(edge.getText(ticket, presentation.FormatTrackID(&track)+"/live.m3u8")).firstNumber; actual != expected {
				t.Errorf("the playlist begins at %d, expected %d", actual, expected)
			}
		}
		// The CDN's playlists of all tracks begin there two entries later.
		videoPath := edge.findLivePullPath()
		for index, expected := range []int{2, 6} {
			appendEntry(1, time.Duration(32+2*index)*time.Second)
			synctest.Wait()
			for _, pullPath := range []string{videoPath, strings.Replace(videoPath, "/0/", "/"+presentation.FormatTrackID(&track)+"/", 1)} {
				if actual := parsePlaylist(edge.sendPull(pullPath).Body.String()).firstNumber; actual != expected {
					t.Errorf("%s begins at %d, expected %d", pullPath, actual, expected)
				}
			}
		}
	})
}

func TestSlowBacklogChangesNoEntryThatABuiltInPlayerWasListed(t *testing.T) {
	for _, interval := range []time.Duration{400 * time.Millisecond, 1100 * time.Millisecond, 1300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(8, media.ContainerMPEGTS)
			edge, gaps := startTestEdge(t, source, ampleCapacity), map[string]bool{}
			for index := range 10 {
				time.AfterFunc(12*time.Second+time.Duration(index)*interval, func() { appendEntry(source, media.ContainerMPEGTS, 0) })
			}
			for ticket, endTime := edge.issueTicket(), time.Now().Add(28*time.Second); time.Now().Before(endTime); time.Sleep(time.Second) {
				isGap := false
				for line := range strings.Lines(edge.getText(ticket, "0/live.m3u8", "Origin", "")) {
					if isGap = isGap || line == "#EXT-X-GAP\n"; strings.HasPrefix(line, "#") {
						continue
					}
					if wasGap, isListed := gaps[line]; isListed && wasGap != isGap {
						t.Errorf("interval %v: EXT-X-GAP of %q has changed to %t", interval, line, isGap)
					}
					gaps[line], isGap = isGap, false
				}
			}
			if len(gaps) != 16 {
				t.Errorf("interval %v: the player was listed %d segments, expected 16", interval, len(gaps))
			}
		})
	}
}
