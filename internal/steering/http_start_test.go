package steering

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestStartPathwayHasTheNumbersAndSegmentsOfAnEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		var entries []*media.Entry
		for range 3 {
			entries = append(entries, source.Append(media.Entry{
				Channel: "final", Duration: time.Second, TargetDuration: time.Second, Container: media.ContainerSynthetic, Renditions: make([]media.Rendition, 2),
			}, []byte("low rendition"), []byte("high rendition")))
		}
		start := newStartServer(&server{relay: relaytest.Start(t, source)})
		for index, origin := range []string{"", "", "https://page.test", "https://page.test"} {
			// The previous release issued the parameter head.
			request, stream := httptest.NewRequest(http.MethodGet, "/?position=1001ms&head=1", nil), presentation.Track{RenditionIndex: index % 2}
			request.Header.Set("Origin", origin)
			expected := (&hlsformat.MediaPlaylist{Presentation: presentation.New(entries), Track: stream}).Render()[len(hlsplaylist.Header):]
			if text := start.encodePlaylist(http.Header{}, request, &auth.Ticket{}, entries, stream); !strings.HasSuffix(string(text), string(expected)) {
				t.Errorf("origin %q: got\n%s\nexpected\n%s", origin, text, expected)
			}
		}
	})
}

func TestStartPathwayKeepsItsStartTag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		start := newStartServer(&server{relay: relaytest.Start(t, source)})
		var entries []*media.Entry
		for range 3 {
			entries = append(entries, source.Append(media.Entry{Channel: "final", Duration: time.Second, TargetDuration: time.Second, Renditions: make([]media.Rendition, 1)}, []byte("video")))
			text := start.encodePlaylist(http.Header{}, httptest.NewRequest(http.MethodGet, "/?position=100ms", nil), &auth.Ticket{}, entries, presentation.Track{})
			if !strings.Contains(string(text), "TIME-OFFSET=-0.900,") {
				t.Errorf("expected the first playlist's start of -0.9 s in\n%s", text)
			}
		}
	})
}

func TestReplayJoinHasTheRenditionsOfItsStream(t *testing.T) {
	env := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1}).NewEnvironment("steering-1")
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		var newest *media.Entry
		// The first stream gains a rendition after a discontinuity.
		for discontinuity, renditionCount := range []int{2, 3, 1} {
			for index := range 20 {
				newest = source.Append(media.Entry{
					Channel: "final", Duration: time.Second, TargetDuration: time.Second, Discontinuity: uint32(discontinuity),
					Renditions: make([]media.Rendition, renditionCount), Program: media.Program{IsEnd: discontinuity == 1 && index == 19},
				})
			}
		}
		s := &server{env: env, relay: relaytest.Start(t, source)}
		for offset, expected := range map[time.Duration]int{time.Hour: 3, 50 * time.Second: 3, 30 * time.Second: 3, 21 * time.Second: 1, time.Second: 1} {
			playlist := hlsformat.Multivariant{ReplayOffset: offset, LiveEnd: newest.GetEnd()}
			if playlist.SetReplayStream(testutil.RequireValue(s.listReplayEntries(t.Context(), newest, offset)), newest); len(playlist.Renditions) != expected {
				t.Errorf("offset %v has %d renditions, expected %d", offset, len(playlist.Renditions), expected)
			}
		}
	})
}

func TestReplayJoinFindsAContainerChangeBeyondOnePage(t *testing.T) {
	env := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 1, EdgeCount: 1}).NewEnvironment("steering-1")
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		entry := media.Entry{Channel: "final", Duration: time.Second, TargetDuration: time.Second, Container: media.ContainerFMP4, Renditions: make([]media.Rendition, 1)}
		for range 5000 {
			source.Append(entry, []byte("video"))
		}
		entry.Container, entry.Discontinuity = media.ContainerMPEGTS, 1
		newest := source.Append(entry, []byte("video"))
		s := &server{env: env, relay: relaytest.Start(t, source)}
		playlist := hlsformat.Multivariant{ReplayOffset: 4901 * time.Second, LiveEnd: newest.GetEnd()}
		playlist.SetReplayStream(testutil.RequireValue(s.listReplayEntries(t.Context(), newest, playlist.ReplayOffset)), newest)
		if text := string(playlist.Render()); !strings.Contains(text, "TIME-OFFSET=-4900.000") {
			t.Errorf("expected a start 4900 s before the change in\n%s", text)
		}
	})
}

func TestStartPathwayLimitsOnlyTheFirstTwoSegmentsOfALongPath(t *testing.T) {
	source, start := feedtest.NewSource(), newStartServer(&server{})
	var entries []*media.Entry
	for range 4 {
		entries = append(entries, source.Append(media.Entry{
			Channel: "final", Duration: time.Second, TargetDuration: time.Second, Container: media.ContainerSynthetic,
			Renditions: []media.Rendition{{Bitrate: 400e3}, {Bitrate: 1e6}, {Bitrate: 2.5e6}, {Bitrate: 8e6}},
		}, []byte("low"), []byte("middle"), []byte("high"), []byte("top")))
	}
	for roundTrip, expected := range map[time.Duration][]uint8{10 * time.Millisecond: {2, 2, 2, 2}, 60 * time.Millisecond: {2, 0, 1, 2}} {
		ticket := &auth.Ticket{Session: wire.SessionID(roundTrip)}
		// The second position is that of a reload.
		for _, position := range []time.Duration{entries[1].Start, entries[2].Start} {
			playlist := hlsformat.MediaPlaylist{Presentation: presentation.New(entries), Track: presentation.Track{RenditionIndex: 2}}
			if start.fixStart(ticket, hlsformat.PlayerScript, &playlist, position, roundTrip); !slices.Equal(playlist.Substitutes, expected) {
				t.Errorf("roundTrip %s, position %s: got the renditions %v, expected %v", roundTrip, position, playlist.Substitutes, expected)
			}
		}
	}
}

func TestStepUpOnALongPathNeedsNoEdge(t *testing.T) {
	source := feedtest.NewSource()
	var entries []*media.Entry
	for range 4 {
		entries = append(entries, source.Append(media.Entry{
			Channel: "final", Duration: time.Second, TargetDuration: time.Second, Container: media.ContainerFMP4,
			Renditions: []media.Rendition{{Bitrate: 400e3}, {Bitrate: 2.5e6}, {Bitrate: 8e6}},
		}, []byte("low"), []byte("middle"), []byte("top")))
	}
	multivariant := &hlsformat.Multivariant{Renditions: entries[3].Renditions, Recent: entries}
	for _, test := range []struct {
		player    hlsformat.Player
		roundTrip time.Duration
		expected  int
	}{{hlsformat.PlayerScript, 80 * time.Millisecond, 3}, {hlsformat.PlayerScript, 40 * time.Millisecond, 2}, {hlsformat.PlayerUnknown, 80 * time.Millisecond, 2}} {
		if actual := countStartVariants(multivariant, test.player, test.roundTrip); actual != test.expected {
			t.Errorf("%+v: steering has %d variants", test, actual)
		}
	}
	playlist := hlsformat.MediaPlaylist{Presentation: presentation.New(entries), Track: presentation.Track{RenditionIndex: 2}}
	newStartServer(&server{}).fixStart(&auth.Ticket{}, hlsformat.PlayerScript, &playlist, entries[1].Start, 80*time.Millisecond)
	if expected := []uint8{1, 0, 0, 1}; !slices.Equal(playlist.Substitutes, expected) {
		t.Errorf("the top variant has the renditions %v, expected %v", playlist.Substitutes, expected)
	}
}
