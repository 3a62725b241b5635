package delivery

import (
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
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

func TestLongGapInTheLowestRenditionIsFilledOnlyWithItsCodecs(t *testing.T) {
	t.Parallel()
	const gapLength = 40
	for highCodecs, expectedCount := range map[string]int{"avc1.640028": gapLength, "hvc1.1.6.L93": 0} {
		for _, gapCodecs := range []string{"", "avc1.42c00b", "avc1.42c00b,wvtt"} {
			s := newSimulation(t, 1e9, 10, 100e3, 200e3)
			firstSequence := uint64(len(s.channel.segments) + 10)
			isInGap := func(sequence uint64) bool { return firstSequence <= sequence && sequence < firstSequence+gapLength }
			s.channel.editEntry = func(entry *media.Entry) {
				entry.Renditions[0].Codecs, entry.Renditions[1].Codecs = "avc1.42c00b", highCodecs
				if isInGap(entry.Sequence) {
					entry.Renditions[0] = media.Rendition{Bitrate: 100e3, Codecs: gapCodecs}
				}
			}
			viewer := s.addViewer(0, newFixedLink(20e6, 0), func(config *playout.Config) { config.KeepsCodecs = true })
			s.runUntil(2 * time.Minute)
			segments := slices.DeleteFunc(viewer.events, func(event playout.Event) bool { return event.Kind != playout.EventSegment || !isInGap(event.Sequence) })
			if len(segments) != expectedCount {
				t.Errorf("%s above gaps with codecs %q: got %d segments, expected %d", highCodecs, gapCodecs, len(segments), expectedCount)
			}
		}
	}
}

func TestViewersOfAMixedLadderStayWithTheirCodecOnEveryLink(t *testing.T) {
	t.Parallel()
	var bitrates []int64
	for index := range media.MaxRenditionCount {
		bitrates = append(bitrates, 100e3*int64(1+index))
	}
	s := newSimulation(t, 1e9, 10, bitrates...)
	s.channel.editEntry = func(entry *media.Entry) {
		for index := range entry.Renditions {
			entry.Renditions[index].Codecs = []string{"hvc1.1.6.L93", "avc1.640028"}[index%2]
		}
	}
	s.runUntil(40 * time.Second) // The entries before editEntry have no codecs.
	tests := []struct {
		codecs               []string
		linkRate             float64
		maxBitrate           int64
		first, last, modulus int64
	}{{nil, 20e6, 0, 200e3, 1600e3, 0}, {nil, 280e3, 0, 200e3, 200e3, 0}, {nil, 20e6, 1, 200e3, 200e3, 0}, {[]string{"hvc1"}, 1.2e6, 0, 100e3, 900e3, 100e3}}
	var listEvents []func() []playout.Event
	for _, test := range tests {
		viewer := s.addViewer(40*time.Second, newFixedLink(test.linkRate, 0), func(config *playout.Config) {
			config.Tracks, config.MaxBitrate = bundle.WithCodecs(bundle.FormatSelection("", ""), test.codecs, wire.MaxTracksLength), test.maxBitrate
		})
		listEvents = append(listEvents, func() []playout.Event { return viewer.events })
	}
	s.runUntil(100 * time.Second)
	for index, test := range tests {
		var actual []int64
		for _, event := range listEvents[index]() {
			if event.Kind == playout.EventSegment {
				actual = append(actual, event.Bitrate)
			}
		}
		if len(actual) < 28 || actual[0] != test.first || actual[len(actual)-1] != test.last || slices.ContainsFunc(actual, func(bitrate int64) bool { return bitrate%200e3 != test.modulus }) {
			t.Errorf("%+v: the segments have the bitrates %v", test, actual)
		}
	}
}
