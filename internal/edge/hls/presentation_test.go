package hls

import (
	"flag"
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

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func formatRenditionName(entry *media.Entry) string { return new(hlsformat.File).FormatName(entry) }

// listedFile is what a media playlist says of one segment.
type listedFile struct {
	uri             string
	period          int
	start, end      time.Time
	isGap, isFiller bool
}

type parsedPlaylist struct {
	firstNumber int
	files       []listedFile
	hasEnded    bool
}

func parsePlaylist(text string) (playlist parsedPlaylist) {
	var file listedFile
	for line := range strings.FieldsSeq(text) {
		switch name, value, _ := strings.Cut(line, ":"); name {
		case "#EXT-X-MEDIA-SEQUENCE":
			playlist.firstNumber = testutil.RequireValue(strconv.Atoi(value))
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			file.period = testutil.RequireValue(strconv.Atoi(value))
		case "#EXT-X-DISCONTINUITY":
			file.period++
		case "#EXT-X-GAP":
			file.isGap = true
		case "#EXT-X-SPILLWAY-FILLER":
			file.isFiller = true
		case "#EXT-X-PROGRAM-DATE-TIME":
			file.start = testutil.RequireValue(time.Parse(time.RFC3339, value))
		case "#EXTINF":
			file.end = file.start.Add(testutil.RequireValue(time.ParseDuration(strings.TrimSuffix(value, ",") + "s")))
		case "#EXT-X-ENDLIST":
			playlist.hasEnded = true
		}
		if !strings.HasPrefix(line, "#") {
			file.uri = line
			playlist.files, file = append(playlist.files, file), listedFile{period: file.period}
		}
	}
	return playlist
}

// randomEncoder saves entries in each stored form: with gaps, filler, late renditions, audio in later entries, remainders and ends.
type randomEncoder struct {
	random *rand.Rand
	source *feedtest.Source
	// end is the media time after the newest entry, and audioEnd that after the newest audio file.
	end, audioEnd  time.Duration
	period         uint32
	sequenceOffset int64
	// incomplete is an entry whose highest rendition may still arrive, or nil.
	incomplete *media.Entry
}

// saveEntry saves an entry of duration, with the audio up to audioEnd.
func (e *randomEncoder) saveEntry(duration, audioEnd time.Duration, isEnd bool) {
	entry := media.Entry{Channel: testChannel, Duration: duration, TargetDuration: feedtest.SegmentDuration, Container: media.ContainerMPEGTS, Discontinuity: e.period}
	entry.IsEnd, entry.ProgramTime = isEnd, time.Unix(1e9, 0).Add(e.end)
	segments := make([][]byte, 3)
	for index := range 2 {
		kind := e.random.IntN(8)
		entry.Renditions = append(entry.Renditions, media.Rendition{Bitrate: testBitrates[index]})
		if kind > 0 && duration > media.RemainderDuration {
			segments[index], entry.Renditions[index].IsFiller = fmt.Append(nil, "video ", index, e.end), kind == 1
		}
	}
	audio := media.Track{Name: "en", Container: media.ContainerMPEGTS, SequenceOffset: e.sequenceOffset, IsDeferred: !isEnd}
	for e.audioEnd < audioEnd {
		file := media.File{StartOffset: e.audioEnd - e.end, Duration: min(audioEnd-e.audioEnd, time.Second)}
		if kind := e.random.IntN(8); kind > 0 {
			data := fmt.Append(nil, "audio ", e.audioEnd)
			file.Length, file.IsFiller, segments[2] = len(data), kind == 1, append(segments[2], data...)
		}
		audio.Files, audio.IsDeferred, e.audioEnd = append(audio.Files, file), false, e.audioEnd+file.Duration
	}
	entry.Tracks = []media.Track{audio}
	e.sequenceOffset += int64(audio.CountFiles()) - 1
	saved := e.source.Append(entry, segments...)
	if e.end = saved.GetEnd(); !saved.Renditions[1].HasMedia() && duration > media.RemainderDuration {
		e.incomplete = saved
	}
}

// advanceTimeline saves one segment, which a splice, an end or a late rendition can follow.
func (e *randomEncoder) advanceTimeline() {
	e.saveEntry(feedtest.SegmentDuration, e.end+feedtest.SegmentDuration*time.Duration(e.random.IntN(2)), false)
	switch kind := e.random.IntN(16); {
	case kind < 3:
		if e.audioEnd < e.end {
			e.saveEntry(media.RemainderDuration, e.end, false)
		}
		if kind == 0 {
			e.saveEntry(time.Millisecond, 0, true)
		}
		e.period, e.audioEnd = e.period+1, e.end
	case kind < 10 && e.incomplete != nil:
		replaceFiller(e.source, e.incomplete, 1, fmt.Append(nil, "late ", e.incomplete.Sequence))
		e.incomplete = nil
	}
	time.Sleep(feedtest.SegmentDuration)
}

func replaceFiller(source *feedtest.Source, entry *media.Entry, renditionIndex int, segment []byte) {
	revision := *entry
	revision.Renditions = slices.Clone(entry.Renditions)
	revision.Renditions[renditionIndex].IsFiller, revision.Renditions[renditionIndex].ReplacedFiller = false, entry.DescribeFiller(renditionIndex)
	source.AddLateSegment(&revision, renditionIndex, segment)
}

// checkReload compares two successive playlists of one URL. Late media may replace a replay's gap or filler.
func checkReload(t *testing.T, target string, previous, current parsedPlaylist) {
	t.Helper()
	isReplay, previousEnd, currentEnd := strings.Contains(target, "replay"), previous.firstNumber+len(previous.files), current.firstNumber+len(current.files)
	if current.firstNumber < previous.firstNumber || currentEnd < previousEnd || isReplay && previous.hasEnded && (!current.hasEnded || currentEnd != previousEnd) {
		t.Fatalf("%s has changed from\n%+v\nto\n%+v", target, previous, current)
	}
	for number := current.firstNumber; number < previousEnd; number++ {
		before, after := previous.files[number-previous.firstNumber], current.files[number-current.firstNumber]
		if isReplay && !after.isGap && !after.isFiller {
			before.uri, before.isGap, before.isFiller = strings.TrimSuffix(before.uri, "?v=filler"), false, false
		}
		if before != after {
			t.Fatalf("segment %d of %s has changed from %+v to %+v", number, target, before, after)
		}
	}
}

// checkCoverage requires that audio covers the time of video, apart from what has not been saved yet.
func checkCoverage(t *testing.T, target string, video, audio parsedPlaylist) {
	t.Helper()
	const tolerance = 2 * media.RemainderDuration
	for _, files := range [][]listedFile{video.files, audio.files} {
		for index := 1; index < len(files); index++ {
			if files[index].start.Sub(files[index-1].end).Abs() > tolerance {
				t.Fatalf("%s has a hole between %+v and %+v", target, files[index-1], files[index])
			}
		}
	}
	audioStart, audioEnd, maxLag := video.files[0].start, video.files[0].start, tolerance
	if len(audio.files) > 0 {
		audioStart, audioEnd = audio.files[0].start, audio.files[len(audio.files)-1].end
	}
	if !video.hasEnded {
		maxLag += feedtest.SegmentDuration
	}
	if lag := video.files[len(video.files)-1].end.Sub(audioEnd); audioStart.Sub(video.files[0].start).Abs() > tolerance || lag < 0 || lag > maxLag || audio.hasEnded != video.hasEnded {
		t.Fatalf("%s has the video\n%+v\nand the audio\n%+v", target, video, audio)
	}
}

var timelineCount = flag.Uint64("timelines", 3, "the number of random timelines")

var pulledVersionPattern = regexp.MustCompile(`\?v=\w+?(filler)?\n`)

func TestRandomTimelinesHaveOneRegularPresentation(t *testing.T) {
	audioDirectory := presentation.FormatTrackID(&media.Track{Name: "en"})
	for seed := range *timelineCount {
		synctest.Test(t, func(t *testing.T) {
			t.Log("seed", seed)
			encoder := randomEncoder{random: rand.New(rand.NewPCG(seed, 0)), source: feedtest.NewSource()}
			encoder.advanceTimeline()
			first, second := startEdgeWithCDN(t, encoder.source), startEdgeWithID(t, encoder.source, ampleCapacity, backupID)
			// pullNames holds the CDN's name of each playlist on an edge.
			ticket, pullNames, playlists, bodies := first.issueTicket(), map[string]string{"live.m3u8": "live.m3u8"}, map[string]parsedPlaylist{}, map[string]string{}
			for step := range 30 {
				if encoder.advanceTimeline(); step%10 == 5 {
					multivariant := first.getPlacedPlaylist(fmt.Sprintf("replay=%ds", 1+encoder.random.IntN(30)), 0, "Origin", "")
					pullNames[path.Base(findReplayTarget(multivariant))] = path.Base(findPullPath(multivariant))
				}
				for name, pullName := range pullNames {
					for _, directory := range []string{"1", audioDirectory} {
						target := directory + "/" + name
						current := parsePlaylist(first.getText(ticket, target, "Origin", ""))
						pulled := first.sendVersionedPull(path.Join(testChannel, directory, pullName)).Body.String()
						pulled = strings.ReplaceAll(pulledVersionPattern.ReplaceAllString(pulled, "?v=$1\n"), "?v=\n", "\n")
						for _, text := range []string{second.getText(ticket, target, "Origin", ""), pulled} {
							if other := parsePlaylist(text); other.firstNumber != current.firstNumber || other.hasEnded != current.hasEnded || !slices.Equal(other.files, current.files) {
								t.Fatalf("%s is\n%+v\non one edge, and\n%+v\non another or on the CDN", target, current, other)
							}
						}
						checkReload(t, target, playlists[target], current)
						playlists[target] = current
						for _, file := range current.files[max(0, len(current.files)-3):] {
							address := directory + "/" + file.uri
							if body := second.getText(ticket, address, "Origin", ""); !file.isGap {
								if body == "" || bodies[address] != "" && bodies[address] != body {
									t.Fatalf("%s has the body %q, and had %q", address, body, bodies[address])
								}
								bodies[address] = body
							}
						}
					}
					checkCoverage(t, name, playlists["1/"+name], playlists[audioDirectory+"/"+name])
				}
			}
		})
	}
}

func TestFillerIsMarkedAndKeepsItsURIAfterLateMedia(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerMPEGTS)
		entry := *source.GetWindow().ListRecent(testChannel)[0]
		entry.Renditions = slices.Clone(entry.Renditions)
		entry.Renditions[0].IsFiller, entry.Renditions[2].IsFiller = true, true
		saved := source.Append(entry, []byte("filler 0"), []byte("media 1"), []byte("filler 2"))
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		if actual := edge.expectStatus(ticket, "0/2.ts", http.StatusOK).Header().Get("Cache-Control"); actual != "no-store" {
			t.Errorf("filler under the URI of media has the Cache-Control %q, expected no-store", actual)
		}
		replaceFiller(source, saved, 0, []byte("media 0"))
		synctest.Wait()
		for target, expected := range map[string]string{"0/live.m3u8": "filler 0", "0/replay.m3u8": "media 0", "2/live.m3u8": "media 1", "2/replay.m3u8": "media 1"} {
			file := parsePlaylist(edge.getText(ticket, target)).files[1]
			if body := edge.getText(ticket, path.Join(path.Dir(target), file.uri)); body != expected || file.isFiller != strings.HasPrefix(expected, "filler") {
				t.Errorf("%s lists %+v with the body %q, expected %q", target, file, body, expected)
			}
		}
		edge.expectStatus(ticket, "1/2.ts?v=filler", http.StatusNotFound)
	})
}

func TestStartTagIsTheSameInEachReload(t *testing.T) {
	for _, target := range []string{"0/live.m3u8", "0/replay.m3u8?replay=5s&live_end=16s"} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(8, media.ContainerMPEGTS)
			edge := startTestEdge(t, source, ampleCapacity)
			ticket := edge.issueTicket()
			expected := startTagPattern.FindString(edge.getText(ticket, target))
			for range 3 {
				appendEntry(source, media.ContainerMPEGTS, 0)
				time.Sleep(1300 * time.Millisecond)
				if actual := startTagPattern.FindString(edge.getText(ticket, target)); actual != expected || actual == "" {
					t.Errorf("a reload of %s has %q, expected %q", target, actual, expected)
				}
			}
		})
	}
}

func TestReplayOfAPinnedPlayerHasTheLateAudioOfItsOwnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encoder := randomEncoder{random: rand.New(rand.NewPCG(1, 0)), source: feedtest.NewSource()}
		for range 10 {
			encoder.saveEntry(feedtest.SegmentDuration, encoder.end, false)
		}
		edge := startTestEdge(t, encoder.source, ampleCapacity)
		const name = "/replay.m3u8?replay=13s&live_end=20s"
		video := parsePlaylist(edge.getText(edge.issueTicket(), "0"+name, ffmpegFields...)).files
		audio := parsePlaylist(edge.getText(edge.issueTicket(), presentation.FormatTrackID(&media.Track{Name: "en"})+name, ffmpegFields...)).files
		if len(video) != 3 || len(audio) != 6 || !audio[0].start.Equal(video[0].start) || !audio[5].end.Equal(video[2].end) {
			t.Errorf("the video is\n%+v\nand the audio\n%+v", video, audio)
		}
	})
}

func TestPlayerOfTheJoinOutranksTheHeadersOfLaterRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(3, media.ContainerMPEGTS), ampleCapacity)
		ticket := &auth.Ticket{Channel: testChannel, IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Minute), Candidates: []wire.EdgeID{primaryID}, Player: uint8(hlsformat.PlayerChromium)}
		text := hlsformat.SealTicket(edge.cipher, ticket, ticket.ExpiresAt)
		if playlist := edge.getText(text, "0/live.m3u8"); strings.Contains(playlist, "PROGRAM-DATE-TIME") {
			t.Errorf("expected Chromium's playlist without dates, got\n%s", playlist)
		}
		time.Sleep(2 * time.Minute)
		edge.expectStatus(text, "0/live.m3u8", http.StatusForbidden)
	})
}
