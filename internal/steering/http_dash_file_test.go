package steering

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

func TestSegmentRequestMovesTheCookieOfAReplayOnTheCDN(t *testing.T) {
	const directory = "https://cdn.test/hls/signature/final/"
	for name, expected := range map[string]string{"replay_1_2_3_1_0.mpd": "replay_1_2_3_40001_0.mpd", "live_1_2_3_0_0.mpd": ""} {
		join, recorder := httptest.NewRecorder(), httptest.NewRecorder()
		setLocationCookie(join, locationCookiePrefix+"1", "/dash/token/final", directory+name)
		request := httptest.NewRequest(http.MethodGet, "/dash/token/final/0/dash-1-1-1000-40000.m4s", nil)
		request.Header.Set("User-Agent", "Lavf/59.27.100")
		request.Header.Set("Cookie", join.Header().Get("Set-Cookie"))
		request.SetPathValue("rendition", "0")
		request.SetPathValue("file", "dash-1-1-1000-40000.m4s")
		if redirectDASHFile(recorder, request); recorder.Header().Get("Location") != directory+"0/dash-1-1-1000-40000.m4s" {
			t.Errorf("%s: the segment is redirected to %q, expected the CDN", name, recorder.Header().Get("Location"))
		}
		cookie, err := http.ParseSetCookie(recorder.Header().Get("Set-Cookie"))
		if isSet := err == nil; isSet != (expected != "") || isSet && (cookie.Path != "/dash/token/final" || decodeLocation(cookie, hlsformat.PlayerLibavformat) != directory+expected) {
			t.Errorf("%s: got the cookie %v, expected one for %q at the join's path", name, cookie, expected)
		}
	}
}
