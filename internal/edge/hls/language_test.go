package hls

import (
	"net/http"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

func appendLanguages(source *feedtest.Source, englishName, spanishName string) {
	source.Append(media.Entry{
		Channel: testChannel, Duration: time.Second, TargetDuration: time.Second, Renditions: []media.Rendition{{Bitrate: 8}},
		Program: media.Program{Tracks: []media.Track{{Name: englishName, Language: "en"}, {Name: spanishName, Language: "es"}}},
	}, []byte("video"), []byte("English"), []byte("Spanish"))
	synctest.Wait()
}

// expectSpanishSegments checks the contents of the files that the playlist at target lists.
func expectSpanishSegments(t *testing.T, getText func(target string) string, target string, count int) {
	t.Helper()
	var actual strings.Builder
	for _, uri := range regexp.MustCompile(`(?m)^[^#\n].*`).FindAllString(getText(target), -1) {
		actual.WriteString(getText(path.Join(path.Dir(target), uri)))
	}
	if actual.String() != strings.Repeat("Spanish", count) {
		t.Errorf("%s lists the contents %q, expected %d times Spanish", target, actual.String(), count)
	}
}

func (e *testEdge) getNewViewerText(target string) string { return e.getText(e.issueTicket(), target) }

func (e *testEdge) getPulledText(target string) string {
	response := e.sendPull(testChannel + "/" + target)
	if response.Code != http.StatusOK {
		e.t.Fatalf("the pull of %s has status %d, expected 200", target, response.Code)
	}
	return response.Body.String()
}

func TestTrackKeepsItsLanguageWhenTheEncoderRenamesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		appendLanguages(source, "audio_1", "audio_2")
		edge := startEdgeWithCDN(t, source)
		uris := regexp.MustCompile(`LANGUAGE="es".*/(audio-.*)"`).FindAllStringSubmatch(edge.getPlacedPlaylist("", 0), -1)
		appendLanguages(source, "audio_2", "audio_3")
		appendLanguages(source, "audio_8", "audio_9")
		expectSpanishSegments(t, edge.getNewViewerText, uris[0][1], 3)
		expectSpanishSegments(t, edge.getPulledText, uris[1][1], 3)
	})
}

func TestCloneKeepsTheLanguageOfARenamedTrack(t *testing.T) {
	for _, englishName := range []string{"audio_2", "audio_8"} {
		synctest.Test(t, func(t *testing.T) {
			source := feedtest.NewSource()
			appendLanguages(source, "audio_1", "audio_2")
			edge := startTestEdge(t, source, ampleCapacity)
			query := regexp.MustCompile(`steering.json\??(.*?)"`).FindStringSubmatch(edge.getPlacedPlaylist("", 0))[1]
			appendLanguages(source, englishName, "audio_3")
			ticket := edge.issueTicket()
			query = getReloadQuery(edge.getManifest(ticket, query))
			synctest.Wait()
			clone := edge.getManifest(ticket, query).Clones[0]
			_, target, _ := strings.Cut(clone.Replacement.TrackURIs[presentation.FormatTrackID(&media.Track{Name: "audio_2"})], ticket+"/")
			if target == "" {
				t.Fatalf("the clone %+v lacks the track of the join", clone)
			}
			expectSpanishSegments(t, edge.getNewViewerText, target, 2)
		})
	}
}

func TestNewEdgeServesTheCDNATrackWhoseNameHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		appendLanguages(source, "audio_8", "audio_9")
		edge, directory := startEdgeWithCDN(t, source), presentation.FormatTrackID(&media.Track{Name: "audio_2"})+".es/"
		expectSpanishSegments(t, edge.getPulledText, directory+"live.m3u8", 1)
		for range expiredTrackPullRate - 1 {
			expectSpanishSegments(t, edge.getPulledText, directory+"replay.m3u8", 1)
		}
		if status := edge.sendPull(testChannel + "/" + directory + "replay.m3u8").Code; status != http.StatusNotFound {
			t.Errorf("a replay playlist above the rate limit has status %d, expected 404", status)
		}
	})
}
