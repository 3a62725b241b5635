package timeline

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// applyUpload applies entry by the current rules, with known as the spool's end.
func applyUpload(state *State, entry upload.Entry, known upload.ChannelStatus) Change {
	entry.Known = known
	return state.Apply(new(NewCommand(1, []upload.Entry{entry}, time.Hour)))
}

// witnesses holds the ways in which a State learns of a later end of the channel "match".
var witnesses = map[string]func(*State, upload.ChannelStatus) Change{
	"spool": func(state *State, known upload.ChannelStatus) Change {
		return applyUpload(state, newEntry(1, upload.MaxSequence, "refused"), known)
	},
	"shield": func(state *State, known upload.ChannelStatus) Change {
		epoch := NewCommand(1, nil, time.Hour)
		epoch.ShieldEnds = state.ListShieldEnds(map[string]upload.ChannelStatus{"match": known})
		return state.Apply(&epoch)
	},
}

func TestLossOfAnyLengthRemovesNoSegment(t *testing.T) {
	for name, reportEnd := range witnesses {
		for _, lastLost := range []uint64{2, 18, 19, 4000, 1 << 30} {
			state := newState(t, newEntry(1, 1, "a"))
			change := reportEnd(state, upload.ChannelStatus{LastSequence: lastLost, End: time.Duration(lastLost+1) * time.Second, TimelineID: state.ID})
			result := applyUpload(state, newEntry(1, lastLost+1, "b"), upload.ChannelStatus{}).Result
			state = testutil.RequireValue(Decode(testutil.RequireValue(state.Clone().Encode())))
			channel := state.Channels["match"]
			if len(change.Removed) > 0 || result.Outcome != upload.Saved || len(state.ListSegments()) != 2 || len(channel.Entries) > 20 {
				t.Fatalf("%s up to %d: expected 2 segments in at most 20 stored entries, got %d in %d", name, lastLost, len(state.ListSegments()), len(channel.Entries))
			}
			for _, from := range []uint64{1, lastLost / 2, lastLost - min(lastLost-1, 20)} {
				entries := channel.ListEntries(from, 30)
				if expected := min(30, lastLost+2-from); uint64(len(entries)) != expected {
					t.Fatalf("%s up to %d: expected %d entries from %d, got %d", name, lastLost, expected, from, len(entries))
				}
				for index, entry := range entries[1:] {
					if entry.Start != entries[index].GetEnd() || !reflect.DeepEqual(channel.FindEntryBeforeEnd(channel.End-entry.Start), entry) {
						t.Fatalf("%s up to %d: %+v does not follow %+v", name, lastLost, entry, entries[index])
					}
				}
			}
			if state.LostCount != lastLost-1 {
				t.Errorf("%s up to %d: got a LostCount of %d", name, lastLost, state.LostCount)
			}
			if state.Apply(&Command{Elapsed: 2 * time.Hour, Retention: time.Hour}); len(channel.Entries)+len(channel.Losses) > 0 || state.LostCount > 0 {
				t.Errorf("%s up to %d: expected everything to expire, got %+v", name, lastLost, channel)
			}
		}
	}
}

func TestEndOfAnotherLogChangesNoChannelWithEntries(t *testing.T) {
	const rehearsalID = 100
	for name, reportEnd := range witnesses {
		// The first spool makes the channel continue the rehearsal's numbering.
		state := newState(t)
		expected := applyUpload(state, newEntry(1, 11, "a"), upload.ChannelStatus{LastSequence: 10, TimelineID: rehearsalID}).Result.ChannelStatus
		reportEnd(state, upload.ChannelStatus{LastSequence: 5000, TimelineID: rehearsalID})
		if actual := state.GetChannelStatus("match"); actual != expected || len(state.ListSegments()) != 1 {
			t.Errorf("%s: expected %+v and 1 segment, got %+v and %d", name, expected, actual, len(state.ListSegments()))
		}
		expected.LastSequence += 5
		if lostCount := applyUpload(state, newEntry(1, 17, "b"), expected).LostCount; lostCount != 5 {
			t.Errorf("%s: expected 5 lost entries from an end of the current log, got %d", name, lostCount)
		}
	}
}

func TestLossKeepsTheEndOfAStream(t *testing.T) {
	end := newEntry(1, 3, "")
	end.IsEnd, end.Duration = true, time.Millisecond
	entries := []upload.Entry{newEntry(1, 1, "a"), newEntry(1, 2, "b"), end, newEntry(1, 4, "c")}
	for name, reportEnd := range witnesses {
		for _, savedCount := range []int{3, 4} {
			restored, lost := newState(t, entries[0]), newState(t, entries[:savedCount]...)
			reportEnd(restored, getWitnessStatus(name, lost))
			for index, expected := range lost.Channels["match"].Entries {
				if actual := restored.Channels["match"].Entries[index]; actual.IsEnd != expected.IsEnd || actual.GetEnd() != expected.GetEnd() {
					t.Errorf("%s: expected the end and time of %+v, got %+v", name, expected, actual)
				}
			}
		}
	}
}

func getWitnessStatus(witnessName string, state *State) upload.ChannelStatus {
	if witnessName == "shield" {
		return upload.NewChannelStatus(state.ID, state.Channels["match"].Entries, state.Channels["match"].StreamEndSequence)
	}
	return state.GetChannelStatus("match")
}

func newEntryWithFiles(sequence uint64, fileCount int) upload.Entry {
	entry := newEntry(1, sequence, "a")
	entry.Tracks = []media.Track{{Name: "en"}, {Name: "es", Files: make([]media.File, fileCount), IsDeferred: fileCount == 0}}
	return entry
}

func TestLossKeepsTheFileNumbersOfTracks(t *testing.T) {
	const lastLost = 40
	for name, reportEnd := range witnesses {
		for _, fileCounts := range [][]int{{2}, {1, 0}, {3, 1, 1}} {
			for _, first := range []upload.Entry{newEntryWithFiles(1, 2), newEntry(1, 1, "without tracks")} {
				restored, wiped, lost := newState(t, first), newState(t), newState(t, first)
				for sequence := 2; sequence <= lastLost; sequence++ {
					applyUpload(lost, newEntryWithFiles(uint64(sequence), fileCounts[sequence%len(fileCounts)]), upload.ChannelStatus{})
				}
				known, next := getWitnessStatus(name, lost), newEntryWithFiles(lastLost+1, 1)
				expected := applyUpload(lost, next, upload.ChannelStatus{}).Entries[0].Tracks
				for _, state := range []*State{restored, wiped} {
					reportEnd(state, known)
					if actual := applyUpload(state, next, upload.ChannelStatus{}).Entries[0].Tracks; !reflect.DeepEqual(actual, expected) {
						t.Errorf("%s, %v: expected %+v, got %+v", name, fileCounts, expected, actual)
					}
				}
				entries := restored.Channels["match"].ListEntries(1, lastLost+1)
				for index, entry := range entries[:lastLost] {
					for trackIndex, track := range entry.Tracks {
						if offset := entries[index+1].Tracks[trackIndex].SequenceOffset; offset != track.SequenceOffset+int64(track.CountFiles())-1 {
							t.Errorf("%s, %v: offset %d does not follow %+v of sequence %d", name, fileCounts, offset, track, entry.Sequence)
						}
					}
				}
			}
		}
	}
}

func TestFalseEndLeavesAValidTimeline(t *testing.T) {
	for _, known := range []upload.ChannelStatus{
		{LastSequence: upload.MaxSequence},
		{LastSequence: 2, End: upload.MaxMediaTime},
		{LastSequence: 2, End: upload.MaxMediaTime / 2},
		{LastSequence: upload.MaxSequence / 2, Discontinuity: math.MaxUint32 / 2},
	} {
		state := newState(t, newEntry(1, 1, "a"))
		known.TimelineID = state.ID
		status := witnesses["spool"](state, known).Result.ChannelStatus
		next := newEntry(1, status.LastSequence+1, "b")
		next.Known = applyUpload(state, next, status).Result.ChannelStatus
		if err := next.Validate(); err != nil || next.Known.LastSequence != next.Sequence {
			t.Errorf("%+v: expected the channel to continue, got %+v and %v", known, next.Known, err)
		}
		if second := state.Channels["match"].ListEntries(2, 1)[0]; second.Discontinuity > 1 || second.Duration > upload.MaxDuration {
			t.Errorf("%+v: expected sequence 2 within the limits of an upload, got %+v", known, second)
		}
	}
}

func TestLossInAnOlderCommandKeepsItsEffect(t *testing.T) {
	state, next := newState(t, newEntry(1, 1, "a")), newEntry(1, 5001, "b")
	next.Known = upload.ChannelStatus{LastSequence: 5000, TimelineID: state.ID}
	// The files that this command removed no longer exist.
	if change := state.Apply(&Command{Version: 2, Entries: []upload.Entry{next}, Retention: time.Hour}); len(change.Removed) != 1 || len(change.Entries) != 1 {
		t.Errorf("expected 1 removed segment and no gap, got %+v", change)
	}
}

func TestLateTrackBringsItsOwnFiles(t *testing.T) {
	withFiles := func(segment string, lengths ...int) upload.Entry {
		entry := newEntry(1, 1, "video")
		entry.Tracks = []media.Track{{Rendition: newEntry(1, 1, segment).Renditions[0]}}
		for _, length := range lengths {
			entry.Tracks[0].Files = append(entry.Tracks[0].Files, media.File{Length: length})
		}
		return entry
	}
	state, late := newState(t, withFiles("", 100, 100)), withFiles("audio", 2, 3)
	if outcome := applyUpload(state, withFiles("audio", 5), upload.ChannelStatus{}).Result.Outcome; outcome != upload.Conflict {
		t.Errorf("expected a conflict for another number of files, got %s", outcome)
	}
	applyUpload(state, late, upload.ChannelStatus{})
	if files := state.Channels["match"].Entries[0].Tracks[0].Files; !reflect.DeepEqual(files, late.Tracks[0].Files) {
		t.Errorf("expected the files %+v, got %+v", late.Tracks[0].Files, files)
	}
}

// A restore that nothing reports leaves the same state as a power failure. See journal/bug-number-reused-without-witness.md.
func TestRestoreKeepsLostSequenceNumbersOnlyWithAWitness(t *testing.T) {
	state := newState(t, newEntry(1, 1, "a"))
	backup := state.Clone()
	lost := applyUpload(state, newEntry(1, 2, "b"), upload.ChannelStatus{}).Result
	for hasWitness, known := range map[bool]upload.ChannelStatus{false: {}, true: lost.ChannelStatus} {
		restored := backup.Clone()
		applyUpload(restored, newEntry(1, 2, "c"), known)
		if isGap := restored.Channels["match"].Entries[1].Renditions[0].IsGap(); isGap != hasWitness {
			t.Errorf("sequence 2 must be a gap if and only if hasWitness is true, got %t for %t", isGap, hasWitness)
		}
	}
}

func TestLossKeepsTheDiscontinuitiesAndTracksThatAShieldHasSeen(t *testing.T) {
	const lastLost = 50
	restored, lost, window := newState(t, newEntry(1, 1, "a")), newState(t, newEntry(1, 1, "a")), feed.NewWindow()
	for sequence := uint64(2); sequence <= lastLost; sequence++ {
		entry := newEntry(1, sequence, "a")
		if sequence >= 20 {
			entry = newEntryWithFiles(sequence, 1)
		}
		entry.Discontinuity = sequence == 7 || sequence == 20
		window.Publish(sequence, feed.Record{Entry: applyUpload(lost, entry, upload.ChannelStatus{}).Entries[0]})
	}
	known, expected := getWitnessStatus("shield", lost), lost.Channels["match"].Entries
	known.Outline = upload.NewOutline(expected[lastLost-1], window.ListDiscontinuities("match"))
	witnesses["shield"](restored, known)
	restored = testutil.RequireValue(Decode(testutil.RequireValue(restored.Encode())))
	for index, gap := range restored.Channels["match"].ListEntries(1, lastLost)[:lastLost] {
		if gap.Discontinuity != expected[index].Discontinuity || upload.NewTrackOffsets(gap.Tracks) != upload.NewTrackOffsets(expected[index].Tracks) {
			t.Fatalf("expected the discontinuity and the tracks of %+v, got %+v", expected[index], gap)
		}
	}
}

func TestSecondRestoreReplacesTheGapsOfTheFirst(t *testing.T) {
	checkSecondRestore(t, 0)
	checkSecondRestore(t, 2)
}

// checkSecondRestore takes the number of gaps that both backups have from an earlier loss.
func checkSecondRestore(t *testing.T, gapCount uint64) {
	const lastSequence = 40
	complete, window := newState(t, newEntry(1, 1, "a")), feed.NewWindow()
	publishChange := func(change Change) {
		var records []feed.Record
		for _, entry := range change.Entries {
			records = append(records, feed.Record{Entry: entry})
		}
		window.Publish(window.GetStatus().Position+1, records...)
	}
	publishChange(witnesses["shield"](complete, upload.ChannelStatus{LastSequence: 1 + gapCount, TimelineID: complete.ID}))
	older := complete.Clone()
	for sequence := 2 + gapCount; sequence <= lastSequence; sequence++ {
		publishChange(applyUpload(complete, newEntry(1, sequence, "a"), upload.ChannelStatus{}))
	}
	for _, restored := range []*State{older, complete} {
		known := upload.NewChannelStatus(complete.ID, window.ListRecent("match"), 0)
		known.Outline = &upload.Outline{LostSequences: window.ListLostSequences("match")}
		publishChange(witnesses["shield"](restored, known))
	}
	if count := feed.CountLostEntries(window.GetRevisions("match").UpdateEntries(complete.Channels["match"].Entries)); uint64(count) != gapCount {
		t.Errorf("expected %d lost entries at the shield, got %d", gapCount, count)
	}
}

func TestLossOfAWholeChannelLeavesGapsAndItsEnd(t *testing.T) {
	end := newEntry(1, 3, "")
	end.IsEnd, end.Duration = true, time.Millisecond
	restored, lost := newState(t), newState(t, newEntry(1, 1, "a"), newEntry(1, 2, "b"), end)
	known, entries := getWitnessStatus("shield", lost), lost.Channels["match"].Entries
	known.Outline = upload.NewOutline(entries[2], nil)
	gaps := witnesses["shield"](restored, known).Entries
	if len(gaps) != len(entries) {
		t.Fatalf("expected %d gaps, got %d", len(entries), len(gaps))
	}
	for index, expected := range entries {
		if gap := gaps[index]; gap.Channel != "match" || gap.Revision != lostRevision || gap.IsEnd != expected.IsEnd || gap.GetEnd() != expected.GetEnd() {
			t.Errorf("expected a gap that replaces %+v, got %+v", expected, gap)
		}
	}
}
