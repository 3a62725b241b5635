package video_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/player"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

const supportedCodecs, unsupportedCodecs = "avc1.42c01e,mp4a.40.2", "avc1.ffffff,mp4a.40.2"

// openPageWithVariants loads the page from a server that is both steering node and primary edge.
// It has one rendition for each of codecs, and serveMedia answers for all of them.
func openPageWithVariants(t *testing.T, serveMedia http.HandlerFunc, backups []wire.Candidate, codecs ...string) *browsertest.Page {
	requireLibrary(t)
	library := testutil.RequireValue(os.ReadFile(libraryPath))
	mux := http.NewServeMux()
	mux.Handle(player.PathPrefix, player.NewHandler())
	mux.HandleFunc(player.PathPrefix+"hls.min.js", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(library) })
	mux.Handle(hlsformat.PathPrefix, serveMedia)
	mux.HandleFunc(hlsformat.JoinPattern, func(writer http.ResponseWriter, request *http.Request) {
		playlist := hlsformat.Multivariant{Ticket: "ticket", Edges: append([]wire.Candidate{{ID: 1, HTTPSHost: request.Host}}, backups...)}
		for index, list := range codecs {
			playlist.Renditions = append(playlist.Renditions, media.Rendition{Bitrate: int64(index+1) * 100_000, Codecs: list})
		}
		_, _ = writer.Write(playlist.Render())
	})
	server := httptest.NewTLSServer(mux)
	t.Cleanup(server.Close)
	return browsertest.OpenPage(t, player.FormatURL(server.Listener.Addr().String(), "token", "final"))
}

func TestPageNamesCodecsThatTheBrowserLacks(t *testing.T) {
	t.Parallel()
	page := openPageWithVariants(t, http.NotFound, nil, unsupportedCodecs)
	page.WaitUntil("events.children.length")
	if text := browsertest.Evaluate[string](page, "events.innerText"); !strings.Contains(text, "Cannot play") || !strings.Contains(text, unsupportedCodecs) {
		t.Errorf("the page reports %q, expected a final error that names %s", text, unsupportedCodecs)
	}
}

func TestPageConvertsRenditionLimitToLevelIndex(t *testing.T) {
	t.Parallel()
	isObserved := make(chan struct{})
	page := openPageWithVariants(t, func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-isObserved:
			writer.Header().Set(hls.HeaderMaxRendition, "2")
			fmt.Fprint(writer, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n1.ts\n")
		case <-request.Context().Done():
		}
	}, nil, unsupportedCodecs, supportedCodecs, supportedCodecs, supportedCodecs)
	page.RunScript(`Object.defineProperty(Hls.prototype, "autoLevelCapping", {set(index) { if (index >= 0) window.cap = index; }})`)
	close(isObserved)
	page.WaitUntil("'cap' in window")
	if levelIndex := browsertest.Evaluate[int](page, "cap"); levelIndex != 1 {
		t.Errorf("the highest level is %d, expected 1: hls.js has omitted rendition 0", levelIndex)
	}
}

func TestPageReportsGapOnceWithItsReason(t *testing.T) {
	t.Parallel()
	// The playlist has only gaps, so that the page needs no media and hls.js meets a gap in every variant that it tries.
	serveMedia := func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		fmt.Fprint(writer, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:7\n"+strings.Repeat("#EXT-X-GAP\n#EXTINF:2,\ngap.ts\n", 3))
	}
	backup := httptest.NewTLSServer(http.HandlerFunc(serveMedia))
	t.Cleanup(backup.Close)
	page := openPageWithVariants(t, serveMedia, []wire.Candidate{{ID: 2, HTTPSHost: backup.Listener.Addr().String()}}, supportedCodecs, supportedCodecs)
	page.WaitUntil(formatEventCount("failover"))
	text := browsertest.Evaluate[string](page, "events.innerText")
	if strings.Count(text, "Segment 7 is missing") != 1 || !strings.Contains(text, "after a gap") {
		t.Errorf("the page reports %q, expected one skip of segment 7 and the gap as the reason for its move", text)
	}
}
