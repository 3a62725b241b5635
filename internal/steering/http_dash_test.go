package steering_test

import (
	"io"
	"net/http"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// startDASHFixture has entryCount entries of 2 s with two renditions.
func startDASHFixture(t *testing.T, entryCount int, container media.Container, keys string) *hlsFixture {
	source := feedtest.NewSource()
	for index := range int64(entryCount) {
		rendition := media.Rendition{Bitrate: 400e3, FirstTimestamp: 2 * index, TimeScale: 1, Keys: keys}
		higher := rendition
		higher.Bitrate = 2e6
		source.Append(media.Entry{Channel: "final", Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: container, Renditions: []media.Rendition{rendition, higher}}, []byte("low"), []byte("high"))
	}
	return startHLSFixtureWithSource(t, 1, source)
}

// sendDASHJoin repeats the join until the node has the channel and an edge. fields holds pairs of a header's name and value.
func (f *hlsFixture) sendDASHJoin(query string, fields ...string) (response *http.Response, body string) {
	token := testutil.RequireValue(auth.MintToken(f.target.GetTokenKeys()[0], auth.Claims{Audience: auth.AudienceHLS, Channels: []string{"final"}, ExpiresAt: f.tokenExpiry}))
	testutil.WaitUntil(f.t, "an answer to the join", func() bool {
		request := testutil.RequireValue(http.NewRequest(http.MethodGet, dashformat.FormatJoinURL(f.target.GetNode().ViewerAddress, token, "final")+query, nil))
		for index := 0; index < len(fields); index += 2 {
			request.Header.Set(fields[index], fields[index+1])
		}
		response = testutil.RequireValue(viewerClient.Do(request))
		defer response.Body.Close()
		body = string(testutil.RequireValue(io.ReadAll(response.Body)))
		return response.Header.Get("Retry-After") == ""
	})
	return response, body
}

func TestDASHJoinRedirectsToTheSelectedMPD(t *testing.T) {
	f := startDASHFixture(t, 30, media.ContainerFMP4, "")
	for query, expected := range map[string]dashformat.Selection{
		"":                   {Kind: dashformat.Live},
		"?max_bitrate=1Mbps": {Kind: dashformat.Live, RenditionCount: 1},
		"?max_bitrate=9Mbps": {Kind: dashformat.Live},
		"?dvr=30m":           {Kind: dashformat.Rewind, Start: 30 * time.Minute, NextPeriod: 1},
		"?replay=20s":        {Kind: dashformat.Replay, Start: 40*time.Second + time.Millisecond},
	} {
		response, body := f.sendDASHJoin(query)
		location := response.Header.Get("Location")
		actual, err := dashformat.ParseName(path.Base(location))
		if response.StatusCode != http.StatusFound || err != nil || !strings.HasPrefix(location, "https://"+f.edge.GetNode().ViewerAddress+"/hls/") {
			t.Fatalf("%q: got status %d, the location %q and %q, expected a redirect to an MPD on the edge", query, response.StatusCode, location, body)
		}
		if expected.StartUnixMillis, expected.Delay = actual.StartUnixMillis, actual.Delay; *actual != expected || actual.Delay < 4*time.Second {
			t.Errorf("%q: got %+v, expected %+v with a delay of at least 4 s", query, actual, expected)
		}
	}
}

func TestOnlyTheMPDOfAScriptPlayerHasAMovingClock(t *testing.T) {
	f := startDASHFixture(t, 30, media.ContainerFMP4, "")
	for origin, expected := range map[string]bool{"https://example.test": true, "": false} {
		response, _ := f.sendDASHJoin("?dvr=5m", "Origin", origin)
		if actual := testutil.RequireValue(dashformat.ParseName(path.Base(response.Header.Get("Location")))); actual.HasMovingClock != expected {
			t.Errorf("with Origin %q, HasMovingClock is %t, expected %t", origin, actual.HasMovingClock, expected)
		}
	}
}

func TestDASHJoinRewindsAStreamThatHasEnded(t *testing.T) {
	for _, earlierCount := range []int{0, 5} {
		t.Run(strconv.Itoa(earlierCount), func(t *testing.T) {
			source := feedtest.NewSource()
			for index := range earlierCount + 40 {
				entry := media.Entry{
					Channel: "final", Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerFMP4,
					Renditions: []media.Rendition{{Bitrate: 400e3, FirstTimestamp: 2 * int64(index), TimeScale: 1}},
				}
				if entry.IsEnd = index == earlierCount-1 || index == earlierCount+39; index >= earlierCount {
					entry.Discontinuity = 1
				}
				source.Append(entry, []byte("low"))
			}
			f, streamStart := startHLSFixtureWithSource(t, 1, source), time.Duration(earlierCount)*2*time.Second
			for query, expected := range map[string]time.Duration{"?dvr=30m": streamStart, "?dvr=1m": streamStart + 20*time.Second} {
				response, body := f.sendDASHJoin(query)
				actual, err := dashformat.ParseName(path.Base(response.Header.Get("Location")))
				if err != nil || actual.Kind != dashformat.Clip || actual.Start != expected+time.Millisecond {
					t.Errorf("%s after %d earlier entries: got %+v and %q, expected a clip from %v", query, earlierCount, actual, body, expected)
				}
			}
		})
	}
}

func TestDASHReplayOfAnEndedStreamHasItsLastSegment(t *testing.T) {
	source := feedtest.NewSource()
	entry := media.Entry{Channel: "final", Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerFMP4}
	for index := range int64(5) {
		entry.Renditions = []media.Rendition{{Bitrate: 400e3, FirstTimestamp: 2 * index, TimeScale: 1}}
		source.Append(entry, []byte("low"))
	}
	entry.Renditions = []media.Rendition{{Bitrate: 400e3}}
	source.Append(entry, nil)
	entry.Renditions, entry.Duration, entry.IsEnd = []media.Rendition{{Bitrate: 400e3}}, time.Millisecond, true
	source.Append(entry, nil)
	f := startHLSFixtureWithSource(t, 1, source)
	for query, expected := range map[string]time.Duration{"?replay=1ms": 8 * time.Second, "?replay=1s": 8 * time.Second, "?replay=6001ms": 6 * time.Second} {
		response, body := f.sendDASHJoin(query)
		actual, err := dashformat.ParseName(path.Base(response.Header.Get("Location")))
		if err != nil || actual.Kind != dashformat.Clip || actual.Start != expected+time.Millisecond {
			t.Errorf("%s: got %+v and %q, expected a clip from %v", query, actual, body, expected)
		}
	}
}

func TestReloadOfAPinnedDASHPlayerIsNoNewJoin(t *testing.T) {
	f := startDASHFixture(t, 3, media.ContainerFMP4, "")
	for _, agent := range []string{"Lavf/59.27.100", "VLC/3.0.21"} {
		first, _ := f.sendDASHJoin("", "User-Agent", agent)
		cookie := first.Cookies()[0].Name + "=" + first.Cookies()[0].Value
		if reload, _ := f.sendDASHJoin("", "User-Agent", agent, "Cookie", cookie); reload.Header.Get("Location") != first.Header.Get("Location") {
			t.Errorf("%s: the reload leads to %q, expected the MPD of the join", agent, reload.Header.Get("Location"))
		}
		if replay, _ := f.sendDASHJoin("?replay=4s", "User-Agent", agent, "Cookie", cookie); replay.Header.Get("Location") == first.Header.Get("Location") {
			t.Errorf("%s: a join with another query has got the earlier MPD", agent)
		}
	}
	if response, _ := f.sendDASHJoin("", "Origin", "https://page.test"); len(response.Cookies()) > 0 {
		t.Error("a browser has got a cookie, which its tabs would share")
	}
}

func TestDASHJoinSaysWhyAChannelCannotBePlayed(t *testing.T) {
	for expected, start := range map[string]func(*testing.T) *hlsFixture{
		"got mpegts": func(t *testing.T) *hlsFixture { return startDASHFixture(t, 3, media.ContainerMPEGTS, "") },
		"AES-128": func(t *testing.T) *hlsFixture {
			return startDASHFixture(t, 3, media.ContainerFMP4, "#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.test\"\n")
		},
	} {
		t.Run(expected, func(t *testing.T) {
			f := start(t)
			for _, query := range []string{"", "?replay=4s"} {
				if response, body := f.sendDASHJoin(query); response.StatusCode != http.StatusNotAcceptable || !strings.Contains(body, expected) {
					t.Errorf("%q: got status %d and %q, expected 406 and %q", query, response.StatusCode, body, expected)
				}
			}
		})
	}
}
