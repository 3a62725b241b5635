package hls

import (
	"path"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
)

func TestTrackKeepsItsLanguageWhenTheEncoderRenamesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		appendTracks := func(englishName, spanishName string) {
			source.Append(media.Entry{
				Channel: testChannel, Duration: time.Second, TargetDuration: time.Second, Renditions: []media.Rendition{{Bitrate: 8}},
				Program: media.Program{Tracks: []media.Track{{Name: englishName, Language: "en"}, {Name: spanishName, Language: "es"}}},
			}, []byte("video"), []byte("English"), []byte("Spanish"))
			synctest.Wait()
		}
		appendTracks("audio_1", "audio_2")
		edge := startEdgeWithCDN(t, source)
		uris := regexp.MustCompile(`LANGUAGE="es".*/(audio-.*)"`).FindAllStringSubmatch(edge.getPlacedPlaylist("", 0), -1)
		appendTracks("audio_2", "audio_3")
		appendTracks("audio_8", "audio_9")
		for index, getText := range []func(string) string{
			func(target string) string { return edge.getText(edge.issueTicket(), target) },
			func(target string) string { return edge.sendPull(testChannel + "/" + target).Body.String() },
		} {
			target, actual := uris[index][1], ""
			for _, uri := range regexp.MustCompile(`(?m)^[^#\n].*`).FindAllString(getText(target), -1) {
				actual += getText(path.Join(path.Dir(target), uri))
			}
			if actual != "SpanishSpanishSpanish" {
				t.Errorf("%s lists the contents %q, expected 3 times Spanish", target, actual)
			}
		}
	})
}
