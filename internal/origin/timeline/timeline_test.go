package timeline

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// newEntry has one rendition per element of segments; an empty one is a gap.
func newEntry(publisherID, sequence uint64, segments ...string) upload.Entry {
	entry := upload.Entry{Channel: "match", Sequence: sequence, PublisherID: publisherID, Duration: 2 * time.Second, TargetDuration: 2 * time.Second}
	for index, segment := range segments {
		rendition := media.Rendition{Bitrate: int64(index + 1), Length: len(segment)}
		if segment != "" {
			rendition.Digest = media.ComputeDigest([]byte(segment))
		}
		entry.Renditions = append(entry.Renditions, rendition)
	}
	return entry
}

func newState(t *testing.T, entries ...upload.Entry) *State {
	state, err := Decode(nil)
	if err != nil {
		t.Fatal(err)
	}
	if result := state.Apply(&Command{ID: 7, Entries: entries}).Result; result.Outcome != upload.Saved {
		t.Fatalf("expected the initial entries to be saved, got %+v", result)
	}
	return state
}

func TestUploadOutcomes(t *testing.T) {
	lateWithoutEntry := newEntry(1, 2, "", "late")
	lateWithoutEntry.IsLate = true
	for name, testCase := range map[string]struct {
		elapsed    time.Duration
		entry      upload.Entry
		expected   upload.Outcome
		addedCount int
	}{
		"next sequence":                   {0, newEntry(1, 2, "c", "d"), upload.Saved, 2},
		"repeat":                          {0, newEntry(1, 1, "a", ""), upload.Saved, 0},
		"repeat by another publisher":     {0, newEntry(2, 1, "a", ""), upload.Saved, 0},
		"late segment":                    {0, newEntry(1, 1, "", "late"), upload.Saved, 1},
		"late segment of another":         {time.Minute, newEntry(2, 1, "", "late"), upload.Conflict, 0},
		"late segment without its entry":  {0, lateWithoutEntry, upload.Conflict, 0},
		"other bytes":                     {0, newEntry(1, 1, "other", "late"), upload.Conflict, 0},
		"other renditions":                {0, newEntry(1, 1, "a"), upload.Conflict, 0},
		"skipped sequence":                {0, newEntry(1, 3, "c", "d"), upload.Conflict, 0},
		"another publisher in the lease":  {6 * time.Second, newEntry(2, 2, "c", "d"), upload.ChannelBusy, 0},
		"another publisher after it":      {7 * time.Second, newEntry(2, 2, "c", "d"), upload.Saved, 2},
		"expired sequence":                {2 * time.Hour, newEntry(1, 1, "a", ""), upload.Conflict, 0},
		"next sequence after full expiry": {2 * time.Hour, newEntry(1, 2, "c", "d"), upload.Saved, 2},
	} {
		state := newState(t, newEntry(1, 1, "a", ""))
		state.Apply(&Command{Elapsed: testCase.elapsed, Retention: time.Hour})
		change := state.Apply(&Command{Entries: []upload.Entry{testCase.entry}})
		if change.Result.Outcome != testCase.expected || len(change.Added) != testCase.addedCount {
			t.Errorf("%s: expected %s with %d new segments, got %+v", name, testCase.expected, testCase.addedCount, change)
		}
	}
}

func TestUploadStopsAtFirstRefusal(t *testing.T) {
	state := newState(t)
	result := state.Apply(&Command{Entries: []upload.Entry{newEntry(1, 1, "a"), newEntry(1, 1, "other"), newEntry(1, 2, "b")}}).Result
	if result.SavedCount != 1 || result.Outcome != upload.Conflict || result.LastSequence != 1 {
		t.Errorf("expected 1 saved entry and a conflict, got %+v", result)
	}
}

func TestExpiryIgnoresWallClock(t *testing.T) {
	state := newState(t, newEntry(1, 1, "a"))
	state.Apply(&Command{Entries: []upload.Entry{newEntry(1, 2, "b")}, SavedAt: time.Now().AddDate(100, 0, 0)})
	if change := state.Apply(&Command{Elapsed: time.Hour, Retention: time.Hour}); len(change.Removed) != 0 {
		t.Errorf("expected no expiry within the retention, got %+v", change.Removed)
	}
	if change := state.Apply(&Command{Elapsed: 2 * time.Second, Retention: time.Hour}); len(change.Removed) != 2 {
		t.Errorf("expected both segments to expire, got %+v", change.Removed)
	}
}

func TestChannelLimit(t *testing.T) {
	state, entry := newState(t), newEntry(1, 1, "a")
	for index := range MaxChannelCount + 1 {
		entry.Channel = fmt.Sprint(index)
		outcome := state.Apply(&Command{Entries: []upload.Entry{entry}}).Result.Outcome
		if (outcome == upload.TooManyChannels) != (index == MaxChannelCount) {
			t.Fatalf("channel %d: unexpected outcome %s", index, outcome)
		}
	}
}

func TestSnapshotRoundTrip(t *testing.T) {
	state := newState(t, newEntry(1, 1, "a", ""), newEntry(1, 2, "b", "c"), newEntry(1, 1, "", "late"))
	data, err := state.Encode()
	if err != nil {
		t.Fatal(err)
	}
	if decoded, err := Decode(data); err != nil || !reflect.DeepEqual(decoded, state) {
		t.Errorf("expected %+v, got %+v and %v", state, decoded, err)
	}
}

// BenchmarkSnapshot encodes and decodes 2 hours of 200 channels.
func BenchmarkSnapshot(b *testing.B) {
	state, _ := Decode(nil)
	for sequence := range uint64(3600) {
		entry := newEntry(1, sequence+1, "a", "b", "c", "d", "e")
		for channel := range 200 {
			entry.Channel = fmt.Sprint(channel)
			state.Apply(&Command{Entries: []upload.Entry{entry}, SavedAt: time.Now()})
		}
	}
	var data []byte
	b.Run("clone", func(b *testing.B) {
		for b.Loop() {
			state.Clone()
		}
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			data, _ = state.Encode()
		}
		b.ReportMetric(float64(len(data))/1e6, "MB")
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			if _, err := Decode(data); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func TestEndedChannelKeepsNoArrays(t *testing.T) {
	state := newState(t, newEntry(1, 1, "a"), newEntry(1, 2, "b"), newEntry(1, 3, "c"))
	state.Apply(&Command{Elapsed: time.Hour, Retention: time.Minute})
	if channel := state.Channels["match"]; channel.Entries != nil || channel.SaveClocks != nil || channel.LastSequence != 3 {
		t.Errorf("expected nil slices and sequence 3, got %#v", channel)
	}
}

func TestExpiredChannelsFreeTheirNames(t *testing.T) {
	state := newState(t, newEntry(1, 1, "a"), newEntry(1, 2, "b"))
	saveEntry := func(channel string) upload.Outcome {
		entry := newEntry(1, state.GetChannelStatus(channel).LastSequence+1, "c")
		entry.Channel = channel
		return state.Apply(new(NewCommand(1, []upload.Entry{entry}, time.Hour))).Result.Outcome
	}
	state.Apply(&Command{Elapsed: time.Hour, Retention: time.Minute})
	for index := range MaxChannelCount - 1 {
		saveEntry(fmt.Sprint("channel-", index))
	}
	// The first attempt frees "match", and learns the sequence number at which new names now begin.
	if first, second := saveEntry("new"), saveEntry("new"); first != upload.Conflict || second != upload.Saved {
		t.Fatalf("expected a conflict and then a save in place of the expired channel, got %s and %s", first, second)
	}
	if outcome := saveEntry("match"); outcome != upload.TooManyChannels {
		t.Fatalf("expected a refusal while every channel has entries, got %s", outcome)
	}
	if sequence := state.Clone().GetChannelStatus("match").LastSequence; sequence != 2 {
		t.Errorf("expected the freed name to continue after sequence 2, got %d", sequence)
	}
}

func TestTracksAreSavedFilledAndExpiredLikeRenditions(t *testing.T) {
	withTracks := func(segments ...string) upload.Entry {
		entry := newEntry(1, 1, "video")
		for _, rendition := range newEntry(1, 1, segments...).Renditions {
			entry.Tracks = append(entry.Tracks, media.Track{Rendition: rendition})
		}
		return entry
	}
	state := newState(t, withTracks("english", ""))
	if change := state.Apply(&Command{Entries: []upload.Entry{withTracks("", "spanish")}}); len(change.Added) != 1 || change.Entries[0].HasGap() {
		t.Errorf("expected the late track to fill its gap, got %+v", change)
	}
	listedCount := len(state.ListSegments())
	if change := state.Apply(&Command{Elapsed: time.Hour, Retention: time.Minute}); listedCount != 3 || len(change.Removed) != 3 {
		t.Errorf("expected 3 listed and expired segments, got %d and %d", listedCount, len(change.Removed))
	}
}

func TestLostEntriesKeepTheirSequenceNumbers(t *testing.T) {
	for _, testCase := range []struct {
		lastLost, expectedFirst uint64
		end                     time.Duration
	}{{11, 1, 25 * time.Second}, {1 << 40, 1, 1 << 61}} {
		state, next := newState(t, newEntry(1, 1, "a")), newEntry(1, 2, "b")
		next.Known = upload.ChannelStatus{LastSequence: testCase.lastLost, End: testCase.end, Discontinuity: 3, TimelineID: state.ID}
		if result := state.Apply(new(NewCommand(1, []upload.Entry{next}, time.Hour))).Result; result.Outcome != upload.Conflict || result.ChannelStatus != next.Known {
			t.Errorf("expected a conflict at %+v, got %+v", next.Known, result)
		}
		next.Sequence = testCase.lastLost + 1
		saved := state.Apply(new(NewCommand(2, []upload.Entry{next}, time.Hour))).Entries
		if first := state.Channels["match"].GetFirstSequence(); first != testCase.expectedFirst || len(saved) != 1 || saved[0].Start != next.Known.End || saved[0].Discontinuity != 3 {
			t.Errorf("expected entries from %d that continue %+v, got %d and %+v", testCase.expectedFirst, next.Known, first, saved)
		}
	}
}

func TestShieldEndChangesOnlyALogThatLacksItsEntry(t *testing.T) {
	savedAt := time.Unix(1_800_000_000, 0)
	for name, testCase := range map[string]struct {
		status                                 upload.ChannelStatus
		expectedGapCount, expectedSegmentCount int
	}{
		"the same upload":         {upload.ChannelStatus{LastSequence: 2, SavedAt: savedAt}, 0, 3},
		"another upload":          {upload.ChannelStatus{LastSequence: 2, SavedAt: savedAt.Add(1)}, 1, 2},
		"a later sequence number": {upload.ChannelStatus{LastSequence: 5, SavedAt: savedAt}, 4, 1},
	} {
		state := newState(t, newEntry(1, 1, "a"))
		epoch := NewCommand(3, nil, time.Hour)
		epoch.ShieldEnds = state.ListShieldEnds(map[string]upload.ChannelStatus{"match": testCase.status})
		epoch.ShieldPosition = uint64(savedAt.Add(3 * time.Hour).UnixMicro())
		state.Apply(&Command{Entries: []upload.Entry{newEntry(1, 2, "b"), newEntry(1, 3, "c")}, SavedAt: savedAt})
		if gaps := state.Apply(&epoch).Entries; len(gaps) != testCase.expectedGapCount || len(gaps) > 0 && gaps[0].Sequence != 2 ||
			len(state.ListSegments()) != testCase.expectedSegmentCount {
			t.Errorf("%s: expected %+v after sequence 1, got the gaps %+v and %d segments", name, testCase, gaps, len(state.ListSegments()))
		}
		if position := state.GetPosition(1); position <= epoch.ShieldPosition {
			t.Errorf("%s: expected a position above %d, got %d", name, epoch.ShieldPosition, position)
		}
		if repeated := state.Apply(&epoch); repeated.LostCount > 0 {
			t.Errorf("%s: expected the next leader's command to change nothing, got %+v", name, repeated)
		}
	}
}

func TestGapFromASpoolDoesNotHideALostTakeover(t *testing.T) {
	state, standby, epoch := newState(t, newEntry(1, 1, "a")), newEntry(2, 4, "d"), NewCommand(3, nil, time.Hour)
	epoch.ShieldEnds = state.ListShieldEnds(map[string]upload.ChannelStatus{"match": {LastSequence: 3, SavedAt: time.Unix(1, 0)}})
	standby.Known = upload.ChannelStatus{LastSequence: 3, TimelineID: state.ID}
	state.Apply(new(NewCommand(2, []upload.Entry{newEntry(1, 2, "b"), standby}, time.Hour)))
	if gaps := state.Apply(&epoch).Entries; len(gaps) != 1 || gaps[0].Sequence != 2 || len(state.ListSegments()) != 2 {
		t.Errorf("expected only sequence 2 to become a gap, got %+v", gaps)
	}
	repeated := newEntry(2, 2, "b")
	if outcome := state.Apply(new(NewCommand(4, []upload.Entry{repeated}, time.Hour))).Result.Outcome; outcome != upload.Conflict {
		t.Errorf("expected a conflict for an upload to the gap, got %s", outcome)
	}
}

func TestStatusOfAnotherTimelineExpiresNoEntry(t *testing.T) {
	state, next := newState(t, newEntry(1, 1, "a")), newEntry(2, 50_001, "b")
	next.Known = upload.ChannelStatus{LastSequence: 50_000, TimelineID: state.ID + 100}
	change := state.Apply(new(NewCommand(1, []upload.Entry{next}, time.Hour)))
	if len(change.Removed) > 0 || change.Result.Outcome != upload.ChannelBusy || change.Result.LastSequence != 1 {
		t.Errorf("expected a busy channel at sequence 1, got %+v and %d removed segments", change.Result, len(change.Removed))
	}
}

func TestBackupFromBeforeAWipeSkipsTheEntriesSinceThen(t *testing.T) {
	backup, wiped, next := newState(t, newEntry(1, 1, "a")), &State{Channels: map[string]*Channel{}}, newEntry(1, 2, "b")
	next.Known = backup.GetChannelStatus("match")
	known := wiped.Apply(new(NewCommand(backup.ID+100, []upload.Entry{next}, time.Hour))).Result.ChannelStatus
	next.Sequence, next.Known = 3, known
	if change := backup.Apply(new(NewCommand(1, []upload.Entry{next}, time.Hour))); change.Result.Outcome != upload.Saved || change.LostCount != 1 {
		t.Errorf("expected sequence 3 to be saved after 1 lost entry, got %+v after %d", change.Result, change.LostCount)
	}
}

func TestFileNumbersOfATrackHaveNoHoles(t *testing.T) {
	var entries []upload.Entry
	for index, tracks := range [][]media.Track{
		{{Name: "en", Files: make([]media.File, 3)}, {Name: "es", IsDeferred: true}},
		{{Name: "es", IsDeferred: true}, {Name: "en"}},
		{{Name: "en"}, {Name: "es"}},
		{{Name: "renamed"}},
	} {
		entries = append(entries, newEntry(1, uint64(index+1), "a"))
		entries[index].Tracks = tracks
	}
	var numbers []int64
	for _, entry := range newState(t, entries...).Channels["match"].Entries {
		for _, track := range entry.Tracks {
			numbers = append(numbers, int64(entry.Sequence)+track.SequenceOffset)
		}
	}
	if expected := []int64{1, 1, 1, 4, 5, 1, 6}; !reflect.DeepEqual(numbers, expected) {
		t.Errorf("the first files have the numbers %v, expected %v", numbers, expected)
	}
}

func TestSnapshotKeepsTheLatestExpiredEnds(t *testing.T) {
	const endCount = feed.MaxStreamEndCount + 2
	var entries []upload.Entry
	for sequence := uint64(1); sequence <= 2*endCount; sequence++ {
		entries = append(entries, newEntry(1, sequence, ""))
		entries[sequence-1].IsEnd = sequence%2 == 0
	}
	state := newState(t, entries...)
	state.Apply(&Command{ID: 2, Elapsed: time.Hour, Retention: time.Minute})
	if listed := state.Channels["match"].ListFeedEntries(); len(listed) > 0 {
		t.Fatalf("expected no entry of an expired channel, got %d", len(listed))
	}
	state.Apply(new(NewCommand(3, []upload.Entry{newEntry(1, 2*endCount+1, "")}, time.Minute)))
	window := feed.NewWindow()
	for _, entry := range testutil.RequireValue(Decode(testutil.RequireValue(state.Encode()))).Channels["match"].ListFeedEntries() {
		window.Publish(1, feed.Record{Entry: entry})
	}
	ends, recent := window.ListStreamEnds("match"), window.ListRecent("match")
	if len(ends) != feed.MaxStreamEndCount || ends[len(ends)-1].Sequence != 2*endCount || len(recent) != 1 {
		t.Errorf("expected the latest %d ends and 1 recent entry, got %d and %d", feed.MaxStreamEndCount, len(ends), len(recent))
	}
}

func TestSnapshotGivesTheFeedItsOlderEndsAndDateRanges(t *testing.T) {
	var entries []upload.Entry
	for sequence := uint64(1); sequence <= 2*feed.WindowLength; sequence++ {
		entries = append(entries, newEntry(1, sequence, ""))
	}
	entries[1].IsEnd, entries[3].IsEnd, entries[5].Tags = true, true, "#EXT-X-DATERANGE:ID=\"half\"\n"
	origin, shield := feed.NewWindow(), feed.NewWindow()
	for _, entry := range newState(t, entries...).Channels["match"].ListFeedEntries() {
		origin.Publish(1, feed.Record{Entry: entry})
	}
	shield.Apply(origin.GetUpdate(feed.Status{}))
	if ends, dateRanges := shield.ListStreamEnds("match"), shield.ListDateRangeEntries("match"); len(ends) != 2 || len(dateRanges) != 1 {
		t.Errorf("expected 2 ends and 1 date range, got %d and %d", len(ends), len(dateRanges))
	}
}
