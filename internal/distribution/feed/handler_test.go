package feed_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
)

func TestBadRequestNamesTheParameter(t *testing.T) {
	handler := feed.NewHandler(feedtest.NewSource(), prometheus.NewRegistry())
	for target, expected := range map[string]string{
		"timeline?timeline_id=0&position=-1":                       `position must be an integer from 0 to 18446744073709551615, got "-1"`,
		"entries?channel=a&from=1&count=4097":                      `count must be an integer from 0 to 4096, got "4097"`,
		"find?channel=a/b&offset_ns=0":                             `channel name "a/b"`,
		"segments/12?channel=a&sequence=1&length=1":                "digest must have 64 hexadecimal digits, got 2",
		"segments/12?channel=a&sequence=1&length=9&start=0&end=10": `end must be an integer from 0 to 9, got "10"`,
		"segments/12?channel=a&sequence=1&length=9&start=5&end=4":  `start must be an integer from 0 to 4, got "5"`,
	} {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, feed.PathPrefix+target, nil))
		if recorder.Code != http.StatusBadRequest || !strings.Contains(recorder.Body.String(), expected) {
			t.Errorf("%s: got %d %q, expected 400 with %q", target, recorder.Code, recorder.Body, expected)
		}
	}
}

func TestPlainNotFoundIsNotADefiniteAnswer(t *testing.T) {
	network := feedtest.NewNetwork(t)
	network.Serve("other-version", http.NotFoundHandler())
	_, err := feed.NewClient(network.NewClient("edge"), "http://other-version").FindEntry(t.Context(), "final", 0)
	if err == nil || feed.IsDefinite(err) {
		t.Errorf("error is %v, expected an indefinite one", err)
	}
}
