package hls

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

func TestScriptPlayerGetsNullPacketsForAGapInAllRenditions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(1, media.ContainerMPEGTS)
		appendEntry(source, media.ContainerMPEGTS, 0, 1)
		appendEntry(source, media.ContainerMPEGTS, 0, 0, 1, 2)
		edge, scriptFields := startTestEdge(t, source, ampleCapacity), []string{"Sec-Fetch-Mode", "cors"}
		for _, test := range []struct {
			target         string
			fields         []string
			expectedLength int
		}{{"1/3.ts", scriptFields, 2 * 188}, {"1/2.ts", scriptFields, 0}, {"1/3.ts", chromiumFields, 2 * 188}, {"1/3.ts", []string{"User-Agent", "Lavf/59", "Origin", ""}, 0}} {
			if response := edge.sendRequest(edge.issueTicket(), test.target, test.fields...); response.Code != http.StatusOK || response.Body.Len() != test.expectedLength {
				t.Errorf("%s with header %q: got status %d and %d bytes, expected %d bytes", test.target, test.fields, response.Code, response.Body.Len(), test.expectedLength)
			}
		}
	})
}

func TestGapPaddingIsListedWithoutAKey(t *testing.T) {
	const key = "#EXT-X-KEY:METHOD=AES-128,URI=\"key\",IV=0x00000000000000000000000000000001\n"
	encrypted := []media.Rendition{{Length: 192, Keys: key}}
	entries := []*media.Entry{{Sequence: 1, Renditions: encrypted}, {Sequence: 2, Renditions: []media.Rendition{{}}}, {Sequence: 3, Renditions: encrypted}}
	playlist := hlsformat.MediaPlaylist{Presentation: presentation.New(entries), Kind: hlsformat.ReplayPlaylist, Options: hlsformat.Options{Profile: hlsformat.ProfileScript}}
	beforeGap, afterGap, _ := strings.Cut(string(playlist.Render()), "\n2.")
	if strings.LastIndex(beforeGap, "METHOD=AES-128") > strings.LastIndex(beforeGap, "METHOD=NONE") {
		t.Errorf("the AES-128 key applies to the unencrypted padding of the gap:\n%s", beforeGap)
	}
	if !strings.Contains(afterGap, key) {
		t.Errorf("the segment after the gap lacks its key and IV:\n%s", afterGap)
	}
}

func TestChromiumGetsNullPacketsForEveryGapInMPEGTS(t *testing.T) {
	for container, expectedLength := range map[media.Container]int{media.ContainerMPEGTS: 2 * 188, media.ContainerFMP4: 0} {
		synctest.Test(t, func(t *testing.T) {
			source := newTestSource(1, container)
			gaps := []*media.Entry{appendEntry(source, container, 0, 1), appendEntry(source, container, 0, 0, 1, 2)}
			edge := startTestEdge(t, source, ampleCapacity)
			for _, entry := range gaps {
				if body := edge.getText(edge.issueTicket(), "1/"+formatRenditionName(entry), chromiumFields...); len(body) != expectedLength {
					t.Errorf("%s: the body has %d bytes, expected %d", formatRenditionName(entry), len(body), expectedLength)
				}
			}
		})
	}
}
