package ingest

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"

	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// replaceInPlaylists changes every playlist of uploads.
func replaceInPlaylists(uploads []timedUpload, replace func(playlist string) string) []timedUpload {
	for index, next := range uploads {
		if strings.HasSuffix(next.path, ".m3u8") {
			uploads[index].body = []byte(replace(string(next.body)))
		}
	}
	return uploads
}

func TestOversizeSegmentIsSplitInEveryRendition(t *testing.T) {
	runScheduled(t, "after a smaller rendition", func(t *testing.T, source *encoder) {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 32), testTrack{name: "a"}, testTrack{name: "low", width: 160}, testTrack{name: "high", width: 320})
		var buffer seekablebuffer.Buffer
		samples := slices.Repeat([]*fmp4.Sample{{Duration: uint32(tick.Milliseconds()), Payload: make([]byte, 1100<<10)}}, segmentTicks)
		testutil.RequireSuccess(t, (&fmp4.Part{Tracks: []*fmp4.PartTrack{{ID: 1, BaseTime: uint64(roundDuration.Milliseconds()), Samples: samples}}}).Marshal(&buffer))
		uploads[len(uploads)-2].body = buffer.Bytes()
		source.pushUploads(uploads)
		if timeline, expected := source.sink.formatTimeline(), "|2xx 1xx 1xx"; timeline != expected {
			t.Errorf("timeline is %q, expected %q", timeline, expected)
		}
		source.checkLabels("|p0 p1 -", "a", "low")
	})
}

func TestCuesKeepTheirTimesUnderChangingTimestampMaps(t *testing.T) {
	runScheduled(t, "subtitles ahead of longer video segments", func(t *testing.T, source *encoder) {
		video, text := testTrack{name: "v", delay: 2500 * time.Millisecond}, testTrack{name: "s"}
		source.putFile("master.m3u8", formatMultivariant(video, text))
		source.pushUploads(video.scheduleUploads(t, []testSegment{{"p0", 0, 32, ""}, {"p2", 32, 32, ""}}), text.scheduleUploads(t, cutPeriod("p", 0, 64)))
		var starts []time.Duration
		for _, entry := range source.sink.listSubmissions() {
			for _, cue := range remux.ParseWebVTT(entry.Segments[1], 0).Cues {
				starts = append(starts, cue.Start-10*time.Millisecond)
			}
		}
		if expected := []time.Duration{0, roundDuration, 2 * roundDuration, 3 * roundDuration}; !slices.Equal(starts, expected) {
			t.Errorf("the cues start at %v, expected %v", starts, expected)
		}
	})
}

func TestGroupsThatShareAPlaylistEachGetItsMedia(t *testing.T) {
	runScheduled(t, "subtitles", func(t *testing.T, source *encoder) {
		uploads := scheduleBroadcast(t, cutPeriod("p", 0, 32), testTrack{name: "s"}, testTrack{name: "v"})
		uploads[0].body = append(uploads[0].body, `#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="hd",NAME="s",STABLE-RENDITION-ID="s",URI="s/index.m3u8"`...)
		source.pushUploads(uploads)
		source.checkLabels("|p0+p0 p1+p1", "s")
		if entry := source.sink.listSubmissions()[0]; entry.Tracks[1].Attributes != "" || len(entry.Omissions) != 1 {
			t.Errorf("the track has the attributes %q and the entry names %q, expected the stable ID only in the latter", entry.Tracks[1].Attributes, entry.Omissions)
		}
	})
}

func TestDateRangeAfterTheLastSegmentIsSentWhileItApplies(t *testing.T) {
	const dateRange = "#EXT-X-DATERANGE:ID=\"break\",START-DATE=\"2030-01-01T00:00:00Z\",DURATION=20\n"
	runScheduled(t, "20 s", func(t *testing.T, source *encoder) {
		segments := cutPeriod("p", 0, 320)
		segments[0].tags = "#EXT-X-PROGRAM-DATE-TIME:2030-01-01T01:00:00+01\n"
		source.pushUploads(replaceInPlaylists(testTrack{name: "v"}.scheduleUploads(t, segments), func(playlist string) string { return playlist + dateRange }))
		for index, entry := range source.sink.listSubmissions() {
			if expected := map[int]string{0: dateRange, 6: dateRange}[index]; entry.Tags != expected {
				t.Errorf("entry %d has the tags %q, expected %q", index, entry.Tags, expected)
			}
		}
	})
}

func TestTagThatOnlyATrackHasIsNamed(t *testing.T) {
	for _, name := range []string{"a", "s"} {
		runScheduled(t, name, func(t *testing.T, source *encoder) {
			segments := cutPeriod("p", 0, 64)
			source.putFile("master.m3u8", formatMultivariant(testTrack{name: "v"}, testTrack{name: name}))
			segments[1].tags = "#EXT-X-CUE-OUT:4\n"
			video := testTrack{name: "v"}.scheduleUploads(t, segments)
			segments[1].tags += "#EXT-X-ASSET:CAID=1\n"
			source.pushUploads(video, testTrack{name: name}.scheduleUploads(t, segments))
			if omissions := source.getStatus().Omissions; len(omissions) != 1 || !strings.Contains(omissions[0], "EXT-X-ASSET") {
				t.Errorf("the status names %q, expected only EXT-X-ASSET", omissions)
			}
		})
	}
}

func TestBaseURLOfAPlaylistIsIgnored(t *testing.T) {
	for _, base := range []string{"https://cdn.test/final/", "https://cdn.test/live/", "/live/", "../../final/"} {
		for _, directory := range []string{"", "v/"} {
			runScheduled(t, base+directory, func(t *testing.T, source *encoder) {
				source.pushUploads(replaceInPlaylists(scheduleBroadcast(t, cutPeriod("p", 0, 32), testTrack{name: "v", width: 160}),
					strings.NewReplacer(",\n", ",\n"+base+directory, "init.mp4", base+directory+"init.mp4", "v/index", base+"v/index").Replace))
				source.checkLabels("|p0 p1", "v")
			})
		}
	}
}

func TestEmptyPathSegmentIsNoRedirect(t *testing.T) {
	prefix, sink, stop := startPushServer(t)
	for path, body := range map[string][]byte{"0.ts": encodeVideo(t, 0, 2, 2), "index.m3u8": []byte(endedPlaylist)} {
		request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodPut, fmt.Sprint(prefix, "//", path), bytes.NewReader(body)))
		testutil.RequireValue(http.DefaultTransport.RoundTrip(request)).Body.Close()
	}
	if stop(); sink.formatTimeline() != "|2x" {
		t.Errorf("timeline is %q, expected one entry", sink.formatTimeline())
	}
}

func TestSegmentsWithTheirOwnInitSectionAreCarried(t *testing.T) {
	runScheduled(t, "no EXT-X-MAP", func(t *testing.T, source *encoder) {
		segments := cutPeriod("p", 0, 48)
		uploads := testTrack{name: "v"}.scheduleUploads(t, segments)
		for index, segment := range segments {
			uploads[2*index].body = append(encodeInitSection(t, 160), testTrack{name: "v", width: 160}.encodeSegment(t, segment)...)
		}
		source.pushUploads(uploads)
		source.checkLabels("|p0 p1 p2", "v")
	})
}

func TestEncryptedSegmentsThatDifferOnlyInTheirQueryAreCarried(t *testing.T) {
	runScheduled(t, "one path", func(t *testing.T, source *encoder) {
		segments, names := cutPeriod("p", 0, 128), regexp.MustCompile(`(\d+)\.seg`)
		uploads := scheduleBroadcast(t, segments, testTrack{name: "v", isEncrypted: true})
		for index := range replaceInPlaylists(uploads, func(playlist string) string { return names.ReplaceAllString(playlist, "segment?number=$1") }) {
			uploads[index].path = names.ReplaceAllString(uploads[index].path, "segment")
		}
		source.pushUploads(uploads)
		source.checkLabels(joinNames(segments), "v")
	})
}

func TestLowLatencyPartsAreNamedWithoutErrors(t *testing.T) {
	runScheduled(t, "own files", func(t *testing.T, source *encoder) {
		segments := []testSegment{{"p0", 0, segmentTicks, "#EXT-X-PART:DURATION=1,URI=\"part.ts\"\n"}}
		source.pushUploads(scheduleBroadcast(t, segments, testTrack{name: "v"}), []timedUpload{{time.Second, "v/part.ts", encodeVideo(t, 0, 1, 1)}})
		if time.Sleep(pendingTimeout); source.getStatus().ErrorCount > 0 || len(source.getStatus().Omissions) != 1 {
			t.Errorf("the status is %+v, expected one omission and no error", source.getStatus())
		}
	})
}
