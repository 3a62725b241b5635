package gateway

import (
	"fmt"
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

func TestPiecesOfALongCueAreNotRepeatedAfterAChangeOfRendition(t *testing.T) {
	p, next := newWindowPlayback(selection{player: hlsformat.PlayerScript}), newSegment(2)
	next.Bitrate *= 2
	addSubtitles(p, newSegment(1), cueHeader+longCue)
	if actual := addSubtitles(p, next, cueHeader+longCue); actual != cueHeader {
		t.Errorf("got %q, expected no cue, which hls.js would show twice", actual)
	}
}
