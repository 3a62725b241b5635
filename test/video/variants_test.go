package video_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/bolero-sports/spillway/internal/edge/hls"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/steering/player"
	"github.com/bolero-sports/spillway/internal/testutil/browsertest"
)

const supportedCodecs, unsupportedCodecs = "avc1.42c01e,mp4a.40.2", "avc1.ffffff,mp4a.40.2"

const oneSegmentPlaylist = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n1.ts\n"

// openPageWithVariants loads the page from a server that is both steering node and primary edge.
// It has one rendition for each of codecs, and serveMedia answers for all of them.
func openPageWithVariants(t *testing.T, serveMedia http.HandlerFunc, backups []wire.Candidate, codecs ...string) *browsertest.Page {
	requireLibrary(t)
	mux := http.NewServeMux()
	mux.Handle(player.PathPrefix, http.StripPrefix(player.PathPrefix+"BUILD_ID", http.FileServer(http.Dir(siteDirectory))))
	mux.HandleFunc(player.PathPrefix+"{$}", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFile(writer, request, siteDirectory+"/page/index.html")
	})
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
	return openRecordedPage(t, player.FormatURL(server.Listener.Addr().String(), "token", "final"), "")
}

func TestPageNamesCodecsThatTheBrowserLacks(t *testing.T) {
	reserveCores(t)
	page := openPageWithVariants(t, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, oneSegmentPlaylist) }, nil, unsupportedCodecs)
	page.WaitUntil("messageText.innerText.includes('This browser cannot play')")
	if message := browsertest.Evaluate[string](page, "player.getStatus().error.message"); !strings.Contains(message, unsupportedCodecs) {
		t.Errorf("the player's error is %q, expected it to name %s", message, unsupportedCodecs)
	}
}

func TestPageConvertsRenditionLimitToLevelIndex(t *testing.T) {
	reserveCores(t)
	page := openPageWithVariants(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(hls.HeaderMaxRendition, "2")
		fmt.Fprint(writer, oneSegmentPlaylist)
	}, nil, unsupportedCodecs, supportedCodecs, supportedCodecs, supportedCodecs)
	page.WaitUntil("player.getStatus().maxBitrate")
	if bitrate := browsertest.Evaluate[int](page, "player.getStatus().maxBitrate"); bitrate != 300_000 {
		t.Errorf("the limit is %d bit/s, expected the 300000 of rendition 2, although hls.js has omitted rendition 0", bitrate)
	}
}

func TestPageReportsGapOnceAndKeepsItsEdge(t *testing.T) {
	reserveCores(t)
	// The playlist has only gaps, so that the page needs no media and hls.js meets a gap in every variant that it tries.
	page := openPageWithVariants(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:7\n"+strings.Repeat("#EXT-X-GAP\n#EXTINF:2,\ngap.ts\n", 3))
	}, nil, supportedCodecs, supportedCodecs)
	page.WaitUntil("notices.some(({first}) => first === 9)")
	text := browsertest.Evaluate[string](page, "notices.map(({kind, first}) => kind + first).join()")
	if !slices.Contains([]string{"skip7,skip8,skip9", "skip8,skip9", "skip9"}, text) {
		t.Errorf("the notices are %q, expected one skip for each gap and no failover", text)
	}
}
