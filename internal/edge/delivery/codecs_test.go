package delivery

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	playout "github.com/bolero-sports/spillway/internal/viewer"
)

func TestGapInTheLowestRenditionIsFilledOnlyWithItsCodecs(t *testing.T) {
	t.Parallel()
	for highCodecs, expectsSegment := range map[string]bool{"avc1.640028": true, "hvc1.1.6.L93": false} {
		// A gap has the codecs that the encoder's playlist declares.
		for _, gapCodecs := range []string{"", "avc1.42c00b", "avc1.42c00b,wvtt"} {
			s := newSimulation(t, 1e9, 10, 100e3, 200e3)
			gapSequence := uint64(len(s.channel.segments) + 10)
			s.channel.editEntry = func(entry *media.Entry) {
				entry.Renditions[0].Codecs, entry.Renditions[1].Codecs = "avc1.42c00b", highCodecs
				if entry.Sequence == gapSequence {
					entry.Renditions[0] = media.Rendition{Bitrate: 100e3, Codecs: gapCodecs}
				}
			}
			viewer := s.addViewer(0, newFixedLink(20e6, 0), func(config *playout.Config) { config.KeepsCodecs = true })
			s.runUntil(time.Minute)
			for sequence, expected := range map[uint64]bool{gapSequence: expectsSegment, gapSequence + 1: true} {
				if actual := slices.ContainsFunc(viewer.events, func(event playout.Event) bool {
					return event.Kind == playout.EventSegment && event.Sequence == sequence
				}); actual != expected {
					t.Errorf("%s above a gap with codecs %q: delivery of segment %d is %t, expected %t", highCodecs, gapCodecs, sequence, actual, expected)
				}
			}
		}
	}
}
