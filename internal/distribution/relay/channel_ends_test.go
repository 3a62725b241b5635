package relay

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
)

func TestChannelEndsNameTheLogAndTheLatestEndOfAStream(t *testing.T) {
	const timelineID, endSequence, lastSequence = 7, 3, 3 * feed.WindowLength
	update := feed.Update{Status: feed.Status{TimelineID: timelineID, Position: 1}}
	for sequence := uint64(1); sequence <= lastSequence; sequence++ {
		entry := &media.Entry{Channel: "final", Sequence: sequence, TargetDuration: time.Second, Program: media.Program{IsEnd: sequence == endSequence}}
		update.Records = append(update.Records, feed.Record{Entry: entry, SavedTime: time.Now()})
	}
	r := &Relay{window: feed.NewWindow()}
	r.window.Apply(update)
	if end := r.getChannelEnds().Channels["final"]; end.TimelineID != timelineID || end.StreamEndSequence != endSequence || end.LastSequence != lastSequence {
		t.Errorf("expected log %d with an end at %d of %d, got log %d with %d of %d", timelineID, endSequence, lastSequence, end.TimelineID, end.StreamEndSequence, end.LastSequence)
	}
}

func TestStartingRelayLearnsTheLatestEndOfAStream(t *testing.T) {
	const endSequence = 5
	window := feed.NewWindow()
	for sequence := uint64(1); sequence <= 3*feed.WindowLength; sequence++ {
		entry := &media.Entry{Channel: "final", Sequence: sequence, TargetDuration: time.Second, Program: media.Program{IsEnd: sequence == 2 || sequence == endSequence}}
		window.Publish(sequence, feed.Record{Entry: entry, SavedTime: time.Now()})
	}
	for _, role := range []string{"shield", "steering"} {
		r := &Relay{window: feed.NewWindow()}
		added := r.window.Apply(window.GetUpdate(feed.Status{}))
		if end := r.getChannelEnds().Channels["final"]; end.StreamEndSequence != endSequence || len(added) != feed.WindowLength {
			t.Errorf("%s: expected an end at %d and %d new entries, got %d and %d", role, endSequence, feed.WindowLength, end.StreamEndSequence, len(added))
		}
		window = r.window
	}
}
