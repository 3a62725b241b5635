package hls

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/bolero-sports/spillway/internal/media"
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
		}{{"1/3.ts", scriptFields, 2 * 188}, {"1/2.ts", scriptFields, 0}, {"1/3.ts", chromiumFields, 0}, {"1/3.ts", []string{"User-Agent", "Lavf/59", "Origin", ""}, 0}} {
			if response := edge.sendRequest(edge.issueTicket(), test.target, test.fields...); response.Code != http.StatusOK || response.Body.Len() != test.expectedLength {
				t.Errorf("%s with header %q: got status %d and %d bytes, expected %d bytes", test.target, test.fields, response.Code, response.Body.Len(), test.expectedLength)
			}
		}
	})
}
