package ingest

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// sendRequest returns the status code and body of the response, or 0 and the error.
func sendRequest(t *testing.T, method, url, authorization string, body io.Reader) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", authorization)
	return testutil.SendRequest(http.DefaultClient, request)
}

func fetchStatus(t *testing.T, url string) Status {
	var status Status
	_, text := sendRequest(t, http.MethodGet, url+"/status", "Bearer "+testToken, nil)
	if err := json.Unmarshal([]byte(text), &status); err != nil {
		t.Fatalf("status %q: %v", text, err)
	}
	return status
}

func TestRequestsAreCheckedAndRefusalsReported(t *testing.T) {
	options, _ := newTestOptions(t)
	url, _ := startServer(t, options)
	const bearer = "bearer " + testToken
	for _, testCase := range []struct {
		method, path, authorization, body string
		expectedCode                      int
		expectedText                      string
	}{
		{"PUT", "/ingest/final/master.m3u8", bearer, twoVariants, 200, ""},
		{"POST", "/token/" + testToken + "/ingest/final/master.m3u8", "", twoVariants, 200, ""},
		{"PUT", "/ingest/final/master.m3u8", bearer, "#EXTM3U\n#EXT-X-VERSION:3\n", 200, ""},
		{"DELETE", "/ingest/final/0/0.ts", bearer, "", 200, ""},
		{"GET", "/metrics", bearer, "", 200, `spillway_ingest_errors_total{channel="final"} 0`},
		{"PUT", "/ingest/final/master.m3u8", "", twoVariants, 401, "missing or wrong token"},
		{"PUT", "/token/wrong/ingest/final/master.m3u8", "", twoVariants, 403, "missing or wrong token"},
		{"PUT", "/ingest/final/master.m3u8", "Bearer wrong", twoVariants, 403, "missing or wrong token"},
		{"GET", "/status", "Bearer wrong", "", 401, "missing or wrong token"},
		{"PUT", "/final/master.m3u8", bearer, twoVariants, 404, "/ingest/CHANNEL/FILE"},
		{"PUT", "/ingest/fi.nal/master.m3u8", bearer, twoVariants, 400, `channel name "fi.nal"`},
		{"PUT", "/ingest/final/" + strings.Repeat("a", 300), bearer, "", 414, "at most 256 bytes, got 300"},
		{"PUT", "/ingest/final/notes.txt", bearer, "not a segment", 400, "notes.txt: file must be a playlist"},
		{"PUT", "/ingest/final/a%0Ab.ts", bearer, "", 400, "no control characters"},
		{"PATCH", "/ingest/final/0.ts", bearer, "", 405, "PROPFIND"},
		{"POST", "/status", bearer, "", 405, "GET, HEAD"},
		{"MKCOL", "/ingest/final/low/", bearer, "", 201, ""},
		{"PUT", "/ingest/final/0.m3u8", bearer, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-KEY:METHOD=AES-128,URI=\"k\"\n#EXTINF:2,\n0.ts\n", 400, "absolute URI"},
	} {
		code, text := sendRequest(t, testCase.method, url+testCase.path, testCase.authorization, strings.NewReader(testCase.body))
		if code != testCase.expectedCode || !strings.Contains(text, testCase.expectedText) {
			t.Errorf("%s %s: got %d %q, expected %d with %q", testCase.method, testCase.path, code, text, testCase.expectedCode, testCase.expectedText)
		}
	}
	if status := fetchStatus(t, url); status.Refused.ErrorCount != 10 || status.Channels["final"].ErrorCount != 2 {
		t.Errorf("status is %+v, expected 10 refused requests and 2 channel errors", status)
	}
}

func TestIncompleteOrOversizedUploadIsNotSubmitted(t *testing.T) {
	t.Parallel()
	segment := encodeVideo(t, 0, 2, 2)
	for expectedError, body := range map[string]io.Reader{
		"upload is incomplete":        io.MultiReader(bytes.NewReader(segment), iotest.ErrReader(errors.New("encoder killed"))),
		"file length must be at most": bytes.NewReader(bytes.Repeat(segment, MaxUploadLength/len(segment)+1)),
	} {
		options, sink := newTestOptions(t)
		url, stop := startServer(t, options)
		prefix := url + "/token/" + testToken + "/ingest/final/"
		sendRequest(t, http.MethodPut, prefix+"index.m3u8", "", strings.NewReader("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n0.ts\n"))
		sendRequest(t, http.MethodPut, prefix+"0.ts", "", body)
		testutil.WaitUntil(t, "the status reports "+expectedError, func() bool {
			return strings.Contains(fetchStatus(t, url).Channels["final"].LastError, expectedError)
		})
		stop()
		if timeline := sink.formatTimeline(); timeline != "" {
			t.Errorf("%s: timeline is %q, expected it to be empty", expectedError, timeline)
		}
	}
}

func TestTokenFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ingest.token")
	created, createErr := LoadOrCreateToken(path)
	loaded, loadErr := LoadOrCreateToken(path)
	if err := errors.Join(createErr, loadErr); err != nil || created != loaded {
		t.Errorf("tokens are %q and %q with error %v, expected the same twice", created, loaded, err)
	}
	for content, expected := range map[string]string{"\uFEFF" + testToken + "\r\n": testToken, "short": ""} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if token, err := LoadOrCreateToken(path); token != expected || (err == nil) != (expected != "") {
			t.Errorf("file %q gives %q and %v, expected %q", content, token, err, expected)
		}
	}
}

func TestUnsupportedRepresentationsAreRefused(t *testing.T) {
	options, _ := newTestOptions(t)
	url, _ := startServer(t, options)
	for _, testCase := range []struct {
		name, value, expectedEncodings string
		expectedCode                   int
	}{{"Content-Range", "bytes 0-9/20", "", http.StatusBadRequest}, {"Content-Encoding", "br", "gzip, deflate", http.StatusUnsupportedMediaType}} {
		request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodPut, url+"/token/"+testToken+"/ingest/final/master.m3u8", strings.NewReader(twoVariants)))
		request.Header.Set(testCase.name, testCase.value)
		response := testutil.RequireValue(http.DefaultClient.Do(request))
		if response.Body.Close(); response.StatusCode != testCase.expectedCode || response.Header.Get("Accept-Encoding") != testCase.expectedEncodings {
			t.Errorf("%s got %d with %v, expected %d and the Accept-Encoding %q", testCase.name, response.StatusCode, response.Header, testCase.expectedCode, testCase.expectedEncodings)
		}
	}
}
