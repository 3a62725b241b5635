package localhls

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
)

func formatKey(name string) string { return "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"" + name + "\"\n" }

// newTracks returns two languages, of which the selected one has an initialization section and two files.
func newTracks(sequence uint64, selectedName string) (tracks []bundle.Track) {
	for _, name := range []string{"en", "es"} {
		track := bundle.Track{Track: media.Track{Name: name, Container: media.ContainerFMP4}, IsSelected: name == selectedName}
		if track.IsSelected {
			track.Data, track.Length, track.InitLength = fmt.Appendf(nil, "%s%da%[2]db", name, sequence), 6, 2
			track.Files = []media.File{{Length: 2, Duration: time.Second, Keys: formatKey("audio")}, {Length: 2, Duration: time.Second, Keys: formatKey("audio")}}
		}
		tracks = append(tracks, track)
	}
	return tracks
}

// readPlaylist returns the media sequence number, the keys, and the content of each file.
func readPlaylist(window *Window, playlist []byte) string {
	var fields []string
	for line := range strings.FieldsSeq(string(playlist)) {
		name := strings.Trim(strings.TrimPrefix(line, "#EXT-X-MAP:URI="), `"`)
		if data, _, _ := window.FindFile(name); data != nil {
			fields = append(fields, string(data))
		} else if number, isFound := strings.CutPrefix(line, "#EXT-X-MEDIA-SEQUENCE:"); isFound {
			fields = append(fields, "#"+number)
		} else if strings.HasPrefix(line, "#EXT-X-KEY:") {
			fields = append(fields, "key:"+strings.Split(line, `"`)[1])
		}
	}
	return strings.Join(fields, " ")
}

func TestTrackPlaylistsFollowChangesOfLanguageAndKey(t *testing.T) {
	window := NewWindow(LiveListedCount)
	addSegment := func(sequence uint64, language, key string) {
		window.AddSegment(Segment{
			Sequence: sequence, Data: fmt.Appendf(nil, "v%d", sequence), InitLength: 1, Duration: 2 * time.Second,
			Header: bundle.Header{Rendition: media.Rendition{Keys: formatKey(key)}, Tracks: newTracks(sequence, language)},
		})
	}
	addSegment(1, "en", "first")
	addSegment(2, "en", "first")
	window.AddTracks(2, newTracks(2, "es"))
	addSegment(3, "es", "second")
	addSegment(4, "en", "second")

	playlists := window.RenderPlaylists()
	for name, expected := range map[string]string{
		MediaPlaylistName: "#0 key:first v 1 2 key:second 3 4",
		formatTrackID(&media.Track{Name: "es"}) + playlistExtension: "#1 key:audio es 2a 2b 3a 3b",
		// Numbers 0 to 3 were those of segments 1 and 2, and 4 marks the interruption.
		formatTrackID(&media.Track{Name: "en"}) + playlistExtension: "#5 key:audio en 4a 4b",
	} {
		if actual := readPlaylist(window, playlists[name]); actual != expected {
			t.Errorf("%s lists %q, expected %q", name, actual, expected)
		}
		if multivariant := string(window.RenderMultivariant("7/")); !strings.Contains(multivariant, "7/"+name) {
			t.Errorf("the multivariant playlist lacks %s:\n%s", name, multivariant)
		}
	}
}

func TestLateAudioPrecedesTheDiscontinuityOfARenditionChange(t *testing.T) {
	window := NewWindow(LiveListedCount)
	for sequence := range uint64(2) {
		tracks := newTracks(sequence, "en")
		tracks[0].Files[0].StartOffset = -time.Second
		window.AddSegment(Segment{Sequence: sequence, Data: []byte("video"), Bitrate: int64(sequence), Duration: 2 * time.Second, Header: bundle.Header{Tracks: tracks}})
	}
	text := string(window.RenderPlaylists()[formatTrackID(&media.Track{Name: "en"})+playlistExtension])
	if !strings.Contains(text, "-1-0.m4s\n#EXT-X-DISCONTINUITY\n") {
		t.Errorf("expected the discontinuity after the first file of segment 1 in\n%s", text)
	}
}
