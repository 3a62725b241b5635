package timeline

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func newTimedEntry(publisherID, sequence uint64) upload.Entry {
	entry := newEntry(publisherID, sequence, "video")
	entry.Tracks = []media.Track{{Kind: media.TrackAudio, Rendition: newEntry(1, 1, "audio").Renditions[0]}}
	entry.Source.UnixNanos = int64(sequence) * int64(entry.Duration)
	return entry
}

// newReservedState lets publisher 2 reserve the sequence numbers 2 and 3 for publisher 1.
func newReservedState(t *testing.T, version int) (*State, upload.Outcome) {
	state, takeover := newState(t, newTimedEntry(1, 1)), newTimedEntry(2, 4)
	state.Apply(&Command{ID: 1, Elapsed: time.Minute, Retention: time.Hour})
	takeover.Reservation = upload.Reservation{Count: 2, Duration: takeover.Duration}
	outcome := state.Apply(&Command{ID: 1, Version: version, Entries: []upload.Entry{takeover}}).Result.Outcome
	return testutil.RequireValue(Decode(testutil.RequireValue(state.Encode()))), outcome
}

func TestEarlierCommandVersionReservesNothing(t *testing.T) {
	if state, outcome := newReservedState(t, reservationCommandVersion-1); outcome != upload.Conflict || state.Channels["match"].LastSequence != 1 {
		t.Errorf("expected a conflict and no new entry, got %s and %+v", outcome, state.GetChannelStatus("match"))
	}
}

func TestReservedGapTakesOnlyAFittingSegment(t *testing.T) {
	files := []media.File{{Length: 2, Duration: time.Second}, {Length: 3, Duration: time.Second}}
	for name, testCase := range map[string]struct {
		changeEntry func(*upload.Entry)
		addedCount  int
	}{
		"backlog":         {func(*upload.Entry) {}, 2},
		"two audio files": {func(e *upload.Entry) { e.Tracks[0].Files = files }, 2},
		"deferred audio":  {func(e *upload.Entry) { e.Tracks[0].IsDeferred = true }, 1},
		"encrypted files": {func(e *upload.Entry) { e.Tracks[0].Files = []media.File{files[0], {Length: 3, Keys: "#EXT-X-KEY\n"}} }, 1},
		"third publisher": {func(e *upload.Entry) { e.PublisherID = 3 }, 0},
		"discontinuity":   {func(e *upload.Entry) { e.Discontinuity = true }, 0},
		"short segment":   {func(e *upload.Entry) { e.Duration /= 2 }, 2},
		"long segment":    {func(e *upload.Entry) { e.Duration += e.Duration / 2 }, 2},
		"later time":      {func(e *upload.Entry) { e.Source.Uncertainty = 5 * time.Second }, 0},
	} {
		state, _ := newReservedState(t, CommandVersion)
		entry := newTimedEntry(1, 2)
		testCase.changeEntry(&entry)
		for _, expected := range []int{testCase.addedCount, 0} {
			change := applyUpload(state, entry, upload.ChannelStatus{})
			if len(change.Added) != expected || (change.Result.Outcome == upload.Saved) != (testCase.addedCount > 0) {
				t.Errorf("%s: expected %d added segments, got %d and %s", name, expected, len(change.Added), change.Result.Outcome)
			}
		}
		if channel := state.Channels["match"]; channel.PublisherID != 2 || channel.Entries[1].Tracks[0].CountFiles() != 1 {
			t.Errorf("%s: the upload has changed the lease or the number of files: %+v", name, channel.Entries[1])
		}
	}
}
