package hls

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/media3test"
)

// newMixedSource has HEVC at the even indexes and H.264 at the odd ones, each with stereo and surround audio.
func newMixedSource() (*feedtest.Source, *media.Entry) {
	entry := &media.Entry{Channel: testChannel, Duration: feedtest.SegmentDuration, TargetDuration: feedtest.SegmentDuration, Container: media.ContainerFMP4}
	for index := range media.MaxRenditionCount {
		entry.Renditions = append(entry.Renditions, media.Rendition{
			Bitrate: 100e3 * int64(1+index), Codecs: []string{"hvc1.1.6.L93", "avc1.640028"}[index%2], AudioGroup: "stereo", Attributes: media.AudioGroupsAttribute + `="surround"`,
		})
	}
	entry.Tracks = []media.Track{
		{Group: "stereo", Name: "en", Container: media.ContainerFMP4, Rendition: media.Rendition{Codecs: "mp4a.40.2", Bitrate: 50e3}},
		{Group: "surround", Name: "en", Container: media.ContainerFMP4, Rendition: media.Rendition{Codecs: "ec-3", Bitrate: 350e3}},
	}
	source := feedtest.NewSource()
	for range 6 {
		source.Append(*entry, slices.Repeat([][]byte{[]byte("media")}, entry.CountSegments())...)
	}
	return source, entry
}

func TestEachRenditionIsListedWithEachOfItsAudioGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, _ := newMixedSource()
		edge := startTestEdge(t, source, ampleCapacity)
		multivariant := edge.getPlacedPlaylist("", 0)
		testutil.RequireSuccess(t, media3test.CheckMultivariant(edge.getPlacedPlaylist("", 0, "Origin", "")))
		surround := regexp.MustCompile(`AVERAGE-BANDWIDTH=1900000,CODECS="avc1.640028,ec-3",AUDIO="surround-\w+",STABLE-VARIANT-ID="15".*\n.*/15/live.m3u8`)
		if strings.Count(multivariant, "#EXT-X-STREAM-INF") != 32 || !surround.MatchString(multivariant) || strings.Contains(multivariant, media.AudioGroupsAttribute) {
			t.Errorf("expected 32 variants in\n%s", multivariant)
		}
		if limited := edge.getPlacedPlaylist("max_bitrate=1", 0); strings.Count(limited, "#EXT-X-STREAM-INF") != 2 || !strings.Contains(limited, "/1/live.m3u8") {
			t.Errorf("expected the lowest variant of each codec in\n%s", limited)
		}
	})
}

func TestFullEdgeLowersAViewerOnlyWithinItsCodec(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, _ := newMixedSource()
		edge := startTestEdge(t, source, 250e3)
		ticket := edge.issueTicket()
		expectListing(t, regexp.MustCompile(`#EXT-X-START.*\n`).ReplaceAllString(edge.getText(ticket, "15/live.m3u8"), ""),
			"MEDIA-SEQUENCE:1 ../1/1.m4s ../1/2.m4s ../1/3.m4s ../1/4.m4s ../1/5.m4s ../1/6.m4s")
		// This player gets no substitutes, and steps down by itself.
		apple := []string{"Origin", "", "User-Agent", "AppleCoreMedia"}
		edge.expectStatus(ticket, "1/live.m3u8", http.StatusOK, apple...)
		edge.expectStatus(ticket, "1/6.m4s", http.StatusOK, apple...)
		if floor, expected := edge.options.Ledger.GetLoad().Floor, getWireRate(source.GetWindow().ListRecent(testChannel)[0], 1); floor != expected {
			t.Errorf("the floor is %.0f bit/s, expected %.0f", floor, expected)
		}
	})
}

func TestSurroundAudioCountsInTheGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, entry := newMixedSource()
		edge := startTestEdge(t, source, ampleCapacity)
		ticket := edge.issueTicket()
		var grants []float64
		for index := range entry.Tracks {
			edge.getText(ticket, presentation.FormatTrackID(&entry.Tracks[index])+"/6.m4s")
			edge.getText(ticket, "3/live.m3u8")
			grants = append(grants, edge.options.Ledger.GetLoad().Granted)
		}
		if grants[1]-grants[0] < 300e3 {
			t.Errorf("the grants with stereo and surround audio are %v, expected a difference of 300 kbit/s", grants)
		}
	})
}
