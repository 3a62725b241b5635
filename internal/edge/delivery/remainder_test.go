package delivery

import (
	"bytes"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

func TestRemainderIsSentOnlyToViewersThatAskForIt(t *testing.T) {
	t.Parallel()
	const remainderSequence = 17
	s, content := newSimulation(t, 10e9, 10, smallLadder...), bytes.Repeat([]byte("audio"), 10_000)
	s.channel.contents[media.Digest{}] = content
	s.channel.editEntry = func(entry *media.Entry) {
		if entry.Sequence == remainderSequence {
			entry.Duration, entry.Tracks = media.RemainderDuration, []media.Track{{Rendition: media.Rendition{Length: len(content)}}}
			for index, rendition := range entry.Renditions {
				entry.Renditions[index] = media.Rendition{Bitrate: rendition.Bitrate}
			}
		}
	}
	selectRemainders := func(config *playout.Config) {
		config.Tracks, config.PlaysParts = bundle.WithRemainders(bundle.FormatSelection("", ""), wire.MaxTracksLength), true
	}
	expectedData := map[*testViewer][]byte{s.addViewer(0, newFixedLink(20e6, 0.05), selectRemainders): content, s.addViewer(0, newFixedLink(20e6, 0.05)): nil}
	s.runUntil(20 * time.Second)
	for viewer, expected := range expectedData {
		if skips := viewer.listEvents(playout.EventSkip); len(skips) != 1 || skips[0].SkipReason != playout.SkipGap || !bytes.Equal(skips[0].Data, expected) {
			t.Errorf("got %d skips, expected one gap with %d bytes", len(skips), len(expected))
		}
	}
}
