package gateway

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

func TestDateRangeStaysListedUntilItHasPassed(t *testing.T) {
	const (
		original    = `#EXT-X-DATERANGE:ID="break",START-DATE="2027-01-07T20:00:00Z",DURATION=8`
		replacement = `#EXT-X-DATERANGE:ID="break",START-DATE="2027-01-07T20:00:10Z",DURATION=8`
	)
	for name, test := range map[string]struct {
		segmentCount int
		tags         map[int][]string
		expected     string
	}{
		"in the first entry": {4, map[int][]string{0: {original}}, original},
		"still running":      {7, map[int][]string{0: {original}}, original},
		"passed":             {8, map[int][]string{0: {original}}, ""},
		"replaced":           {6, map[int][]string{0: {original}, 5: {replacement}}, replacement},
	} {
		g := new(Gateway)
		p := &playback{gateway: g, changed: sync.NewCond(&g.mutex), window: localhls.NewWindow(localhls.LiveListedCount)}
		for index := range test.segmentCount {
			segment := newSegment(uint64(index + 1))
			segment.ProgramTime, segment.Tags = time.Date(2027, 1, 7, 20, 0, 2*index, 0, time.UTC), test.tags[index]
			p.applyEvent(segment)
		}
		g.mutex.Lock()
		playlist, failure := p.readPlaylist(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), localhls.MediaPlaylistName)
		g.mutex.Unlock()
		if lines := regexp.MustCompile(`#EXT-X-DATERANGE.*`).FindAllString(string(playlist), -1); failure != nil || strings.Join(lines, "\n") != test.expected {
			t.Errorf("%s: got the date ranges %q and the failure %v, expected %q", name, lines, failure, test.expected)
		}
	}
}
