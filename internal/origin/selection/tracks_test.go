package selection

import (
	"testing"
	"time"
)

// stopTracks removes the audio or a rendition from some intervals of one publisher, or of all.
func (b *broadcast) stopTracks() {
	for _, next := range b.records {
		next.Tracks = Tracks{AudioCount: 1, RenditionCount: 2}
	}
	for range 1 + b.random.IntN(4) {
		start, publisherIndex, isAudio := b.drawDuration(100*time.Second), b.random.IntN(4), b.random.IntN(2) == 0
		end := start + b.drawDuration(40*time.Second)
		for _, next := range b.records {
			if next.content.End < start || next.content.End > end || publisherIndex != next.publisherIndex && publisherIndex < len(b.outages) {
				continue
			}
			if next.HasStoppedTrack = true; isAudio {
				next.Tracks.AudioCount = 0
			} else {
				next.Tracks.RenditionCount = 1
			}
		}
	}
}

func TestRandomBroadcastsWithStoppedTracks(t *testing.T) {
	for seed := range *seedCount {
		b := drawBroadcast(seed)
		b.stopTracks()
		if err := b.checkDecisions(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
