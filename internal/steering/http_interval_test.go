package steering_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestJoinSelectsARewindWindowOrAClip(t *testing.T) {
	source := feedtest.NewSource()
	for index := range 30 {
		source.Append(media.Entry{
			Channel: "final", Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Renditions: []media.Rendition{{Bitrate: 400e3}},
			Program: media.Program{ProgramTime: time.Date(2027, 1, 7, 20, 0, 2*index, 0, time.UTC)},
		}, []byte("video"))
	}
	fixture := startHLSFixtureWithSource(t, 1, source)
	const from = "from=2027-01-07T20:00:11Z"
	// A plain join succeeds before steering has the timeline.
	testutil.WaitUntil(t, "steering has the last entry", func() bool {
		_, body := fixture.sendJoin(http.MethodGet, "index.m3u8?"+from+"&to=2027-01-07T20:01:00Z")
		return strings.Contains(body, "clip_end=1m0s")
	})
	for query, expected := range map[string]struct {
		status int
		text   string
	}{
		"dvr=30m":                         {http.StatusOK, "/0/dvr-30-1.m3u8\n"},
		"dvr=90+S":                        {http.StatusOK, "/0/dvr-2-1.m3u8\n"},
		"dvr=100h":                        {http.StatusOK, "/0/dvr-120-1.m3u8\n"},
		"dvr=30m&replay=10s":              {http.StatusOK, "/0/replay.m3u8?"},
		"dvr=yes":                         {http.StatusBadRequest, `dvr must be a duration such as 30m, got "yes"`},
		from + "&to=2027-01-07T20:00:15Z": {http.StatusOK, "/0/replay.m3u8?clip_end=16s&live_end=16s&replay=5s\n"},
		from + "&to=2027-01-07T20:00:16Z": {http.StatusOK, "clip_end=16s"},
		from + "&to=2027-01-07T20:01:00Z": {http.StatusOK, "clip_end=1m0s"},
		from + "&to=2027-01-07T20:01:01Z": {http.StatusNotFound, "to is after the live point"},
		from + "&to=2027-01-07T20:00:11Z": {http.StatusBadRequest, "to must be later than from"},
		from + "&to=soon":                 {http.StatusBadRequest, "to must be a time"},
		"to=2027-01-07T20:00:15Z":         {http.StatusBadRequest, "from must be a time"},
	} {
		if status, body := fixture.sendJoinWithFeed(query); status != expected.status || !strings.Contains(body, expected.text) {
			t.Errorf("%s: status %d, expected %d and %q in\n%s", query, status, expected.status, expected.text, body)
		}
	}
}
