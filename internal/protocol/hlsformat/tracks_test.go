package hlsformat

import (
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestSingleLanguageIsDeclaredOnlyInMPEGTS(t *testing.T) {
	playlist := Multivariant{Edges: []wire.Candidate{{ID: 1, HTTPSHost: "edge.test"}}, Renditions: []media.Rendition{{Bitrate: 1}}}
	plain := string(playlist.Render())
	playlist.Renditions[0].AudioGroup = "a"
	playlist.Program.Tracks = []media.Track{{Kind: media.TrackAudio, Group: "a", Name: `Radio "1"`, Language: "es", IsEmbedded: true, Container: media.ContainerFMP4}}
	if text := string(playlist.Render()); text != plain {
		t.Errorf("the playlist for fMP4 is\n%s\nexpected that of a channel without tracks:\n%s", text, plain)
	}
	playlist.Program.Tracks[0].Container = media.ContainerMPEGTS
	for _, expected := range []string{`GROUP-ID="a-0000000000000001",NAME="Radio '1'",LANGUAGE="es"`, `,AUDIO="a-0000000000000001"`} {
		if text := string(playlist.Render()); !strings.Contains(text, expected) {
			t.Errorf("the playlist for MPEG-TS lacks %s:\n%s", expected, text)
		}
	}
}
