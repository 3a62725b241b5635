package ingest

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher"
)

// timedTrack is a sliding playlist of opaque files, each of which contains its start time.
type timedTrack struct {
	name string
	// boundaries holds the start of each segment, and the end of the last.
	boundaries []time.Duration
	// startTime is zero if the playlist has no dates.
	startTime time.Time
}

func encodeStart(start time.Duration) []byte { return fmt.Appendf(nil, "%032d", start) }

func decodeStart(file []byte) time.Duration {
	start, _ := time.ParseDuration(string(file) + "ns") // Each file is from encodeStart.
	return start
}

// newTimedTrack returns a track that has reached end with segmentCount segments, of which the first is the longest.
func newTimedTrack(name string, end time.Duration, segmentCount int) *timedTrack {
	track := &timedTrack{name: name, boundaries: []time.Duration{0}}
	for index := range segmentCount {
		track.boundaries = append(track.boundaries, end-time.Duration(segmentCount-1-index)*2*time.Second)
	}
	return track
}

// cutSegment returns the segment that ends at end, and the playlist that lists it.
func (t *timedTrack) cutSegment(end time.Duration) []upload {
	t.boundaries = append(t.boundaries, end)
	last := len(t.boundaries) - 2
	playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n%s", max(0, last-4), initKey)
	for index := max(0, last-4); index <= last; index++ {
		if !t.startTime.IsZero() {
			playlist = fmt.Appendln(playlist, "#EXT-X-PROGRAM-DATE-TIME:"+t.startTime.Add(t.boundaries[index]).Format(time.RFC3339Nano))
		}
		playlist = fmt.Appendf(playlist, "#EXTINF:%f,\n%d.ts\n", (t.boundaries[index+1] - t.boundaries[index]).Seconds(), index)
	}
	return []upload{{path: fmt.Sprintf("%s/%d.ts", t.name, last), body: encodeStart(t.boundaries[last])}, {path: t.name + "/index.m3u8", body: playlist}}
}

func (e *encoder) putFiles(files []upload) {
	for _, file := range files {
		e.putFile(file.path, file.body)
	}
}

// checkPositions requires that every file of timedTrack lies at its own start time in one continuous timeline of 2 s entries.
// It returns the start times of each rendition's files.
func (e *encoder) checkPositions() (starts [2][]time.Duration) {
	e.t.Helper()
	var position time.Duration
	var shifts []time.Duration
	for index, entry := range e.sink.listSubmissions() {
		if (entry.Duration-2*time.Second).Abs() > maxUploadSkew || entry.TargetDuration != 2*time.Second || entry.Discontinuity != (index == 0) {
			e.t.Fatalf("entry %d of %q has the target duration %v, expected continuous entries of 2s", index, e.sink.formatTimeline(), entry.TargetDuration)
		}
		for rendition, file := range entry.Segments[:2] {
			if file != nil {
				starts[rendition], shifts = append(starts[rendition], decodeStart(file)), append(shifts, decodeStart(file)-position)
			}
		}
		audio := bytes.NewBuffer(slices.Concat(entry.Segments[2:]...))
		for _, track := range entry.Tracks {
			for _, file := range track.Files {
				if file.Length > 0 {
					shifts = append(shifts, decodeStart(audio.Next(file.Length))-position-file.StartOffset)
				}
			}
		}
		position += entry.Duration
	}
	if spread := slices.Max(shifts) - slices.Min(shifts); spread > 2*maxUploadSkew {
		e.t.Fatalf("files of %q are displaced by %v: %v", e.sink.formatTimeline(), spread, shifts)
	}
	return starts
}

// simulateFFmpeg uploads encryptedLadder as ffmpeg does: in one thread, and without a cut where it cannot connect. The
// publisher starts while the encoder sends a backlog. The result holds the start times of each rendition's intact segments.
func simulateFFmpeg(target *encoder, random *rand.Rand) (intactStarts [2][]time.Duration) {
	const firstCut, roundCount = time.Minute, 40
	var tracks []*timedTrack
	for _, name := range []string{"audio", "low", "high"} {
		tracks = append(tracks, newTimedTrack(name, firstCut-2*time.Second, 20+random.IntN(4)))
	}
	epoch, outageCount := time.Now().Add(-firstCut), random.IntN(20)
	for round := range roundCount {
		end := firstCut + time.Duration(round)*2*time.Second
		for index, track := range tracks {
			time.Sleep(max(0, time.Until(epoch.Add(end))) + time.Duration(random.IntN(20))*time.Millisecond)
			if round%10 == 5 && round > 10 && random.IntN(3) == 0 {
				outageCount = random.IntN(8)
			}
			if outageCount--; outageCount >= 0 {
				// The connection times out. Until the publisher runs, it can be refused at once instead.
				if round > 10 || random.IntN(2) == 0 {
					time.Sleep(2 * time.Second)
				}
				continue
			}
			if start := end - 2*time.Second; index > 0 && slices.Contains(track.boundaries, start) {
				intactStarts[index-1] = append(intactStarts[index-1], start)
			}
			target.putFiles(track.cutSegment(end))
		}
	}
	time.Sleep(maxLateness)
	return intactStarts
}

func TestOpaqueSegmentsKeepTheirPositionsThroughFailedUploads(t *testing.T) {
	t.Parallel()
	for seed := range *broadcastCount / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := newEncoder(t)
				source.channel.reporter.logger = slog.New(slog.DiscardHandler)
				source.putFile("master.m3u8", []byte(encryptedLadder))
				expected := simulateFFmpeg(source, rand.New(rand.NewPCG(seed, 0)))
				for rendition, starts := range source.checkPositions() {
					if !slices.Equal(starts, expected[rendition]) {
						t.Errorf("rendition %d of %q has the segments at %v, expected %v", rendition, source.sink.formatTimeline(), starts, expected[rendition])
					}
				}
			})
		})
	}
}

// After a pause, a publisher reads the files in its queue of connections at once and in any order.
func TestReorderedBacklogLosesNoSegment(t *testing.T) {
	t.Parallel()
	for seed := range *broadcastCount / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source, random := newEncoder(t), rand.New(rand.NewPCG(seed, 0))
				source.channel.reporter.logger = slog.New(slog.DiscardHandler)
				source.putFile("master.m3u8", []byte(encryptedLadder))
				var tracks []*timedTrack
				for _, name := range []string{"audio", "low", "high"} {
					tracks = append(tracks, newTimedTrack(name, time.Minute, 20+random.IntN(4)))
				}
				var queued []upload
				pauseRound, pauseCount := random.IntN(4), 1+random.IntN(8)
				for round := range 20 {
					time.Sleep(2 * time.Second)
					for _, track := range tracks {
						queued = append(queued, track.cutSegment(time.Minute+time.Duration(round+1)*2*time.Second)...)
					}
					if round < pauseRound || round >= pauseRound+pauseCount {
						random.Shuffle(len(queued), func(a, b int) { queued[a], queued[b] = queued[b], queued[a] })
						source.putFiles(queued)
						queued = nil
					}
				}
				time.Sleep(maxLateness)
				for _, starts := range source.checkPositions() {
					if len(starts) != 20 {
						t.Errorf("a pause from round %d for %d rounds lost a segment: %q", pauseRound, pauseCount, source.sink.formatTimeline())
						break
					}
				}
			})
		})
	}
}

func TestPunctualOpaqueSegmentOfDoubleDurationIsAnOutageOnlyIfAnotherTrackShowsIt(t *testing.T) {
	for uncutTracks, expected := range map[string]string{"low high": "4xx", "high": "2x- 2x-", "audio low high": "2-- 2--"} {
		synctest.Test(t, func(t *testing.T) {
			source, tracks := newEncoder(t), []*timedTrack{newTimedTrack("audio", 0, 0), newTimedTrack("low", 0, 0), newTimedTrack("high", 0, 0)}
			source.putFile("master.m3u8", []byte(encryptedLadder))
			for end := 2 * time.Second; end <= 10*time.Second; end += 2 * time.Second {
				time.Sleep(2 * time.Second)
				for _, track := range tracks {
					if end != 6*time.Second || !strings.Contains(uncutTracks, track.name) {
						source.putFiles(track.cutSegment(end))
					}
				}
			}
			time.Sleep(time.Second)
			if timeline := source.sink.formatTimeline(); timeline != "|2xx 2xx "+expected+" 2xx" {
				t.Errorf("without a cut in %s, the timeline is %q, expected %q in it", uncutTracks, timeline, expected)
			}
		})
	}
}

// A restarted publisher gets listings whose files it has missed. A later encoder uses the same names with other keys.
func TestFileOfARestartedEncoderMatchesNoEarlierListing(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			source := newEncoder(t)
			source.putFile("master.m3u8", []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nlow/index.m3u8\n"))
			for _, file := range newTimedTrack("low", 10*time.Second, 5-int(pause/time.Minute)).cutSegment(12 * time.Second) {
				source.putFile(file.path, bytes.ReplaceAll(file.body, []byte("keys.test"), []byte("earlier.test")))
			}
			time.Sleep(pause)
			restarted := newTimedTrack("low", 0, 0)
			for end := 2 * time.Second; end <= 10*time.Second; end += 2 * time.Second {
				time.Sleep(2 * time.Second)
				source.putFiles(restarted.cutSegment(end))
			}
			hasOtherKey := slices.ContainsFunc(source.sink.listSubmissions()[1:], func(entry *publisher.Submission) bool { return entry.Renditions[0].Keys != initKey })
			if timeline, expected := source.sink.formatTimeline(), "|2x |2x 2x 2x 2x 2x"; timeline != expected || hasOtherKey {
				t.Errorf("after a pause of %v, the timeline is %q and has another key: %t, expected %q", pause, timeline, hasOtherKey, expected)
			}
		})
	}
}

func TestOpaqueRenditionThatIsAlwaysLateKeepsItsPosition(t *testing.T) {
	for name, testCase := range map[string]struct {
		missedCount int
		startTime   time.Time
	}{"from the beginning": {}, "with dates": {50, time.Unix(1e9, 0)}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source, end := newEncoder(t), time.Duration(testCase.missedCount)*2*time.Second
				source.putFile("master.m3u8", []byte(twoVariants))
				low, high := newTimedTrack("low", end, testCase.missedCount), newTimedTrack("high", end, testCase.missedCount)
				low.startTime, high.startTime = testCase.startTime, testCase.startTime
				for round := range 5 {
					if source.putFiles(low.cutSegment(end + 2*time.Second)); round > 0 {
						source.putFiles(high.cutSegment(end))
					}
					end += 2 * time.Second
					time.Sleep(2 * time.Second)
				}
				source.checkPositions()
				if timeline, expected := source.sink.formatTimeline(), "|2xx+ 2xx+ 2xx+ 2xx+ 2x-"; timeline != expected {
					t.Errorf("timeline is %q, expected %q", timeline, expected)
				}
			})
		})
	}
}

// A publisher that starts while ffmpeg catches up can first get two renditions' playlists that end one segment apart.
func TestOpaqueRenditionsWhoseFirstPlaylistsEndApartAreAligned(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		// After a pause of the backlog, the first entry has left before anything shows the difference.
		for pause, expected := range map[time.Duration]string{0: "|2x- 2xx 2xx 2xx 2xx 2xx", 500 * time.Millisecond: "|2xx 2x- 2xx 2xx 2xx 2xx"} {
			synctest.Test(t, func(t *testing.T) {
				source, tracks := newEncoder(t), []*timedTrack{newTimedTrack("low", 100*time.Second, 50), newTimedTrack("high", 102*time.Second, 51)}
				source.putFile("master.m3u8", []byte(twoVariants))
				source.putFiles(tracks[0].cutSegment(102 * time.Second))
				source.putFiles(tracks[1].cutSegment(104 * time.Second))
				time.Sleep(pause)
				source.putFiles(tracks[0].cutSegment(104 * time.Second))
				for end := 106 * time.Second; end <= 112*time.Second; end += 2 * time.Second {
					time.Sleep(2 * time.Second)
					source.putFiles(slices.Concat(tracks[order[0]].cutSegment(end), tracks[order[1]].cutSegment(end)))
				}
				if timeline := source.sink.formatTimeline(); timeline != expected {
					t.Errorf("order %v, pause %v: timeline is %q, expected %q", order, pause, timeline, expected)
				}
			})
		}
	}
}

// A player reads the list of tracks once, so no entry may lack the languages that only the multivariant playlist names.
func TestPublisherThatHasMissedTheBeginningAwaitsTheMultivariantPlaylist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		putRound := func(target *encoder, index int) {
			for name, body := range map[string][]byte{"low": encodeVideo(t, 2*index, 2, 2), "high": encodeVideo(t, 2*index, 2, 2), "audio": encodeAudio(t, 2000*index, 2000)} {
				target.putFile(fmt.Sprintf("%s/%d.ts", name, index), body)
				target.putFile(name+"/index.m3u8", fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:2,\n%[1]d.ts\n#EXTINF:2,\n%d.ts\n", index-1, index))
			}
			time.Sleep(2 * time.Second)
		}
		declaring, silent := newEncoder(t), newEncoder(t)
		for index := 50; index < 54; index++ {
			putRound(declaring, index)
		}
		declaring.putFile("master.m3u8", []byte(strings.Replace(encryptedLadder, "NAME", `LANGUAGE="es",NAME`, 1)))
		time.Sleep(maxLateness)
		if timeline, expected := declaring.sink.formatTimeline(), "|2xx 2xx 2xx 2xx"; timeline != expected || declaring.sink.listSubmissions()[0].Tracks[0].Language != "es" {
			t.Errorf("timeline is %q, expected %q with the language from the first entry on", timeline, expected)
		}
		for index := 50; index < 57; index++ {
			putRound(silent, index)
		}
		// A restart after a crash does not wait again for an encoder that sends none.
		silent.channel = newChannel("final", silent.channel.options, silent.channel.reporter, &memoryBudget{freeLength: maxHeldMemory})
		putRound(silent, 57)
		if timeline, expected := silent.sink.formatTimeline(), "|2xx"+strings.Repeat(" 2xx", 6)+" |2xx"; timeline != expected {
			t.Errorf("timeline without a multivariant playlist is %q, expected %q", timeline, expected)
		}
	})
}

// A publisher that has lost its spool gets the multivariant playlist with every fifth segment.
func TestEncryptedAudioIsNoRenditionWhileTheMultivariantPlaylistIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newEncoder(t)
		for _, name := range []string{"low", "high", "audio"} {
			go opaqueTrack{name: name, duration: 2 * time.Second, firstIndex: 50}.pushFiles(source, 100*time.Second, 114*time.Second)
		}
		time.Sleep(10*time.Second + time.Millisecond)
		source.putFile("master.m3u8", []byte(encryptedLadder))
		time.Sleep(5 * time.Second)
		if timeline, expected := source.sink.formatTimeline(), "|2xx"+strings.Repeat(" 2xx", 6); timeline != expected {
			t.Errorf("timeline is %q, expected %q", timeline, expected)
		}
	})
}

func TestEncryptedSegmentThatSpansAnOutageBecomesGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, track := newEncoder(t), opaqueTrack{name: "video"}
		playlist := fmt.Appendln(nil, "#EXTM3U\n"+track.formatKey(0))
		for index, seconds := range []int{2, 2, 6, 2, 2, 18, 2} {
			time.Sleep(time.Duration(seconds) * time.Second)
			playlist = fmt.Appendf(playlist, "#EXTINF:%d,\n%d.ts\n", seconds, index)
			source.putFile(fmt.Sprint(index, ".ts"), track.getFile(index))
			source.putFile("index.m3u8", playlist)
		}
		time.Sleep(time.Second)
		if timeline, expected := source.sink.formatTimeline(), "|2x 2x 2- 2- 2- 2x 2x"+strings.Repeat(" 2-", 9)+" 2x"; timeline != expected {
			t.Errorf("timeline is %q, expected %q", timeline, expected)
		}
	})
}

func TestEncryptedSegmentOfDoubleDurationIsAnOutageOnlyIfFirstOrLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, track := newEncoder(t), opaqueTrack{name: "video"}
		source.putFile("master.m3u8", []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nindex.m3u8\n"))
		playlist := fmt.Appendln(nil, "#EXTM3U\n"+track.formatKey(0)+"\n#EXTINF:2,\nearlier.ts")
		for index, seconds := range []int{4, 2, 2, 4, 2, 2, 4, 2} {
			time.Sleep(time.Duration([]int{4, 2, 2, 4, 2, 2, 6, 0}[index]) * time.Second)
			playlist = fmt.Appendf(playlist, "#EXTINF:%d,\n%d.ts\n", seconds, index)
			source.putFile(fmt.Sprint(index, ".ts"), track.getFile(index))
			source.putFile("index.m3u8", playlist)
		}
		time.Sleep(time.Second)
		if timeline, expected := source.sink.formatTimeline(), "|2- 2- 2x 2x 4x 2x 2x 2- 2- 2x"; timeline != expected {
			t.Errorf("timeline is %q, expected %q", timeline, expected)
		}
	})
}

// ffmpeg does not count a segment that it fails to upload, so an earlier outage can have shifted one rendition's numbers.
func TestEncryptedRenditionsWithShiftedNumbersStayAligned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newEncoder(t)
		source.putFile("master.m3u8", []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\n0.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2000\n1.m3u8\n"))
		for index := range 3 {
			time.Sleep(2 * time.Second)
			for shift := range 2 {
				track, first := opaqueTrack{name: fmt.Sprint(shift)}, 50+index+shift
				playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n%s\n", first, track.formatKey(0))
				for offset := range 5 {
					playlist = fmt.Appendf(playlist, "#EXTINF:2,\n%d-%d.ts\n", shift, first+offset)
				}
				source.putFile(fmt.Sprintf("%d-%d.ts", shift, first+4), track.getFile(index))
				source.putFile(track.name+".m3u8", playlist)
			}
		}
		time.Sleep(time.Second)
		if timeline, expected := source.sink.formatTimeline(), "|2xx 2xx 2xx"; timeline != expected {
			t.Errorf("timeline is %q, expected %q", timeline, expected)
		}
	})
}

// A lagging rendition sends the same playlists as one whose numbers an outage has shifted, so only dates can align it.
func TestLaggingEncryptedRenditionOfAJoinedStreamNeedsDates(t *testing.T) {
	for hasDates, expected := range map[bool]string{true: "|p10 p11", false: "|p9 p10 p11"} {
		runScheduled(t, hasDates, func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, 192)
			for index := range segments {
				if hasDates {
					segments[index].tags = fmt.Sprintln("#EXT-X-PROGRAM-DATE-TIME:" + time.Now().Add(time.Duration(index)*roundDuration).Format(time.RFC3339Nano))
				}
			}
			uploads := scheduleBroadcast(t, segments, testTrack{name: "low", isEncrypted: true}, testTrack{name: "high", isEncrypted: true, delay: roundDuration})
			source.pushUploads(slices.DeleteFunc(uploads, func(next timedUpload) bool { return next.offset > 0 && next.offset < 11*roundDuration }))
			source.checkLabels(expected, "high")
		})
	}
}
