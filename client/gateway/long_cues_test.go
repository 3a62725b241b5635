package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

const (
	cueHeader = subtitleFile + "\n"
	longCue   = "00:01.000 --> 00:05.000\nLong\n\n"
	shortCue  = "00:03.000 --> 00:04.000\nShort\n\n"
)

func newWindowPlayback(selected selection) *playback {
	return &playback{selection: selected, window: localhls.NewWindow(localhls.LiveListedCount), trackNames: map[client.TrackKind]string{}}
}

// addSubtitles adds segment with the WebVTT file body to p, and returns the file that a player gets.
func addSubtitles(p *playback, segment client.Segment, body string) string {
	segment.Tracks = []client.Track{{
		Kind: client.TrackSubtitles, IsSelected: true, Container: client.ContainerWebVTT,
		Data: []byte(body), Files: []client.File{{Length: len(body), Duration: 2 * time.Second}},
	}}
	p.applyEvent(segment)
	data, _, _ := p.window.FindFile(fmt.Sprintf("subtitles-00000000-%d-0.vtt", segment.Sequence))
	return string(data)
}

func TestBrowserGetsALongLiveCueUntilItHasPassedItsEnd(t *testing.T) {
	const withLong, withBoth = cueHeader + longCue, cueHeader + longCue + shortCue
	p := newWindowPlayback(selection{player: hlsformat.PlayerScript})
	for index, c := range []struct{ saved, expected string }{
		{withLong, withLong},
		{cueHeader + shortCue, withBoth},
		{withLong, withLong},
		{"", withLong},
		{"WEBVTT\n", withLong},
		{cueHeader, withLong},
		{cueHeader, withLong},
		{cueHeader, cueHeader},
	} {
		if actual := addSubtitles(p, newSegment(uint64(index+1)), c.saved); actual != c.expected {
			t.Errorf("file %d is %q, expected %q", index, actual, c.expected)
		}
	}
}

func TestLongCueIsNotRepeatedUnderOtherTimestampsOrForOtherPlayers(t *testing.T) {
	spliced, replay := newSegment(2), selection{player: hlsformat.PlayerScript}
	spliced.Discontinuity, replay.StartSequence = 1, 1
	for name, c := range map[string]struct {
		selected selection
		next     client.Segment
		header   string
	}{
		"splice":        {selection{player: hlsformat.PlayerScript}, spliced, cueHeader},
		"skip":          {selection{player: hlsformat.PlayerScript}, newSegment(3), cueHeader},
		"timestamp map": {selection{player: hlsformat.PlayerScript}, newSegment(2), strings.Replace(cueHeader, ":0,", ":90,", 1)},
		"replay":        {replay, newSegment(2), cueHeader},
		"other player":  {selection{}, newSegment(2), cueHeader},
	} {
		p := newWindowPlayback(c.selected)
		addSubtitles(p, newSegment(1), cueHeader+longCue)
		if actual := addSubtitles(p, c.next, c.header+shortCue); actual != c.header+shortCue {
			t.Errorf("%s: got %q, expected the saved file", name, actual)
		}
	}
}

func TestLongCueIsRepeatedAfterAChangeOfRendition(t *testing.T) {
	p, next := newWindowPlayback(selection{player: hlsformat.PlayerScript}), newSegment(2)
	next.Bitrate *= 2
	addSubtitles(p, newSegment(1), cueHeader+longCue)
	// A repeat would show twice in hls.js, which the gateway cannot tell from Shaka Player.
	testutil.ExpectFailure(t, "shaka-ends-cue-after-rendition-change", `expected a file with`, func() error {
		if actual := addSubtitles(p, next, cueHeader); !strings.Contains(actual, longCue) {
			return fmt.Errorf("got %q, expected a file with %q", actual, longCue)
		}
		return nil
	})
}
