package hlsformat

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil/media3test"
)

var pathwayCDNs = []CDNPathway{{"ffffffffffffffff", "https://cdn.test/final/"}, {"ffffffff00000001", "https://second.test/final/"}}

var pathwayEdges = []wire.Candidate{{ID: 1, HTTPSHost: "a.test"}, {ID: 2, HTTPSHost: "b.test"}, {ID: 3, HTTPSHost: "c.test"}}

func TestMedia3AcceptsEveryMultivariantPlaylist(t *testing.T) {
	tracks := []media.Track{
		{Kind: media.TrackAudio, Group: "low", Name: "English", Language: "en", Rendition: media.Rendition{Codecs: "mp4a.40.5"}, IsDefault: true},
		{Kind: media.TrackAudio, Group: "high", Name: "English", Language: "en", Rendition: media.Rendition{Codecs: "ec-3", Attributes: `CHANNELS="6"`}},
		{Kind: media.TrackAudio, Group: "high", Name: "Spanish", Language: "es", Rendition: media.Rendition{Codecs: "ec-3"}},
		{Kind: media.TrackAudio, Group: "low", Name: "Stadium", IsEmbedded: true, Container: media.ContainerMPEGTS},
		{Kind: media.TrackSubtitles, Group: "text", Name: "English", Language: "en"},
		{Kind: media.TrackCaptions, Group: "cc", Name: "English", IsEmbedded: true, Rendition: media.Rendition{Attributes: `INSTREAM-ID="CC1"`}},
	}
	rapid.Check(t, func(t *rapid.T) {
		playlist := Multivariant{
			Ticket: "T", Edges: pathwayEdges[:rapid.IntRange(0, len(pathwayEdges)).Draw(t, "edgeCount")],
			MaxBitrate: rapid.Int64Range(0, 4).Draw(t, "maxBitrate") * 1e6, IsBlocking: rapid.Bool().Draw(t, "isBlocking"),
		}
		for _, track := range tracks {
			if rapid.Bool().Draw(t, "hasTrack") {
				playlist.Program.Tracks = append(playlist.Program.Tracks, track)
			}
		}
		for index := range rapid.IntRange(1, media.MaxRenditionCount).Draw(t, "renditionCount") {
			playlist.Renditions = append(playlist.Renditions, media.Rendition{
				Bitrate: int64(index/2+1) * 1e6, Codecs: "avc1.42c01e", Attributes: `SUBTITLES="text",CLOSED-CAPTIONS="cc"`,
				AudioGroup: rapid.SampledFrom([]string{"", "low", "high"}).Draw(t, "audioGroup"),
			})
		}
		if len(playlist.Edges) == 0 || rapid.Bool().Draw(t, "hasCDN") {
			playlist.CDNs = pathwayCDNs
		}
		if rapid.Bool().Draw(t, "isReplay") {
			playlist.ReplayOffset, playlist.LiveEnd = time.Minute, time.Hour
		} else {
			playlist.StartRenditionCount = rapid.IntRange(0, len(playlist.Renditions)).Draw(t, "startRenditionCount")
			playlist.ListsStartFirst = rapid.Bool().Draw(t, "listsStartFirst")
		}
		playlist.SetPlayer(ClassifyPlayer(http.Header{"User-Agent": {"Dalvik/2.1.0 (Linux; U; Android 14)"}}))
		if err := media3test.CheckMultivariant(string(playlist.Render())); err != nil {
			t.Fatalf("%v:\n%s", err, playlist.Render())
		}
	})
}

func TestMedia3TakesVideoFromSteeringAndAudioFromTheEdge(t *testing.T) {
	playlist := Multivariant{
		Ticket: "T", Edges: pathwayEdges, StartRenditionCount: 1, ListsStartFirst: true, Renditions: []media.Rendition{{Bitrate: 1e6, AudioGroup: "audio"}},
		Program: media.Program{Tracks: []media.Track{{Kind: media.TrackAudio, Group: "audio", Name: "English"}}},
	}
	text := string(playlist.Render())
	_, variants, _ := strings.Cut(text, "#EXT-X-STREAM-INF")
	_, tracks, _ := strings.Cut(text, ",URI=")
	if !strings.HasPrefix(strings.Split(variants, "\n")[1], PathPrefix) || !strings.HasPrefix(tracks, `"https://`+pathwayEdges[0].HTTPSHost) {
		t.Errorf("expected the first variant on steering and the first track on the primary edge in\n%s", text)
	}
}

func TestPlayerThatOpensEveryVariantGetsOnePathway(t *testing.T) {
	for _, userAgent := range []string{"Lavf/59.27.100", "libmpv", "VLC/3.0.21 LibVLC/3.0.21", "Kodi/20.1 (X11; Linux x86_64) App_Bitness/64"} {
		playlist := Multivariant{Edges: pathwayEdges, Renditions: []media.Rendition{{Bitrate: 1e6}}, CDNs: pathwayCDNs}
		playlist.SetPlayer(ClassifyPlayer(http.Header{"User-Agent": {userAgent}}))
		if variantCount := strings.Count(string(playlist.Render()), "#EXT-X-STREAM-INF"); variantCount != 1 {
			t.Errorf("%s gets %d variants of one rendition, expected 1", userAgent, variantCount)
		}
	}
}

// Shaka Player 5.3 follows the first tag with PATHWAY-ID, and none without it. video.js follows the last tag.
func TestEveryScriptPlayerHasContentSteering(t *testing.T) {
	for codecs, expectsLastPathwayID := range map[string]bool{"avc1.42c01e": true, "hvc1.1.6.L93": false} {
		renditions := []media.Rendition{{Bitrate: 1e6, Codecs: "avc1.42c01e"}, {Bitrate: 2e6, Codecs: codecs}}
		playlist := Multivariant{Ticket: "T", Edges: pathwayEdges, Renditions: renditions, Recent: []*media.Entry{{Container: media.ContainerMPEGTS, Renditions: renditions}}}
		playlist.SetPlayer(PlayerScript)
		tags := regexp.MustCompile(`(?m)^#EXT-X-CONTENT-STEERING:SERVER-URI=.*`).FindAllString(string(playlist.Render()), -1)
		if !strings.Contains(tags[0], "PATHWAY-ID") || strings.Contains(tags[len(tags)-1], "PATHWAY-ID") != expectsLastPathwayID || expectsLastPathwayID && len(tags) > 1 {
			t.Errorf("%s: got the tags %q, expected PATHWAY-ID in the first, and a second without it only for HEVC", codecs, tags)
		}
	}
}
