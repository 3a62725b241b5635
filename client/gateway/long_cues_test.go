package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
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

func TestBrowserGetsALongLiveCueInPieces(t *testing.T) {
	const pieces = "00:00:01.000 --> 00:00:03.000\nLong\n\n00:00:03.000 --> 00:00:05.000\nLong\n\n"
	live, replay := selection{player: hlsformat.PlayerScript}, selection{player: hlsformat.PlayerScript}
	replay.StartSequence = 1
	for _, c := range []struct {
		selected        selection
		saved, expected string
	}{
		{live, longCue + shortCue, pieces + "00:00:03.000 --> 00:00:04.000\nShort\n\n"}, {live, "7\n" + longCue, "7\n" + pieces}, {live, shortCue, shortCue},
		{replay, longCue, longCue}, {selection{}, longCue, longCue},
	} {
		if actual := addSubtitles(newWindowPlayback(c.selected), newSegment(1), cueHeader+c.saved); actual != cueHeader+c.expected {
			t.Errorf("got %q, expected %q", actual, cueHeader+c.expected)
		}
	}
}

func TestLongCueIsNotRepeatedUnderOtherTimestampsOrForOtherPlayers(t *testing.T) {
	live, replay, spliced := selection{player: hlsformat.PlayerScript}, selection{player: hlsformat.PlayerScript}, newSegment(2)
	spliced.Discontinuity, replay.StartSequence = 1, 1
	remappedHeader := strings.Replace(cueHeader, ":0,", ":90,", 1)
	if remappedHeader == cueHeader {
		t.Fatalf("the header %q has no timestamp map", cueHeader)
	}
	for name, c := range map[string]struct {
		selected selection
		next     client.Segment
		header   string
	}{
		"splice":        {live, spliced, cueHeader},
		"skip":          {live, newSegment(3), cueHeader},
		"timestamp map": {live, newSegment(2), remappedHeader},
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

// The encoder's next cue can have the times and the text of one from before a splice, and is then another cue.
func TestLongCueAfterASpliceOrUnderAnotherTimestampMapHasAllItsPieces(t *testing.T) {
	const pieces = "00:00:01.000 --> 00:00:03.000\nLong\n\n00:00:03.000 --> 00:00:05.000\nLong\n\n"
	for name, c := range map[string]struct {
		discontinuity uint32
		header        string
	}{"splice": {1, cueHeader}, "timestamp map": {0, strings.Replace(cueHeader, ":0,", ":900000,", 1)}} {
		p, next := newWindowPlayback(selection{player: hlsformat.PlayerScript}), newSegment(2)
		next.Discontinuity = c.discontinuity
		addSubtitles(p, newSegment(1), cueHeader+longCue)
		if actual := addSubtitles(p, next, c.header+longCue); actual != c.header+pieces {
			t.Errorf("%s: got %q, expected %q", name, actual, c.header+pieces)
		}
	}
}

func TestPiecesOfALongCueAreNotRepeatedAfterAChangeOfRendition(t *testing.T) {
	p, next := newWindowPlayback(selection{player: hlsformat.PlayerScript}), newSegment(2)
	next.Bitrate *= 2
	addSubtitles(p, newSegment(1), cueHeader+longCue)
	if actual := addSubtitles(p, next, cueHeader+longCue); actual != cueHeader {
		t.Errorf("got %q, expected no cue, which hls.js would show twice", actual)
	}
}
