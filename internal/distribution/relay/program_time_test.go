package relay_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestEntryIsFoundByWallClockTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		const oldest, afterBreak, newest, duration = 21, 50, 90, 2 * time.Second
		kickoff := time.Date(2027, 1, 7, 20, 0, 0, 0, time.UTC)
		getStart := func(sequence uint64) time.Time {
			return kickoff.Add(time.Duration(sequence)*duration + time.Duration(sequence/afterBreak)*15*time.Minute)
		}
		for sequence := uint64(1); sequence <= newest; sequence++ {
			f.source.Append(media.Entry{
				Channel: channel, Duration: duration, TargetDuration: duration, Renditions: []media.Rendition{{Bitrate: 1}},
				Program: media.Program{ProgramTime: getStart(sequence)},
			}, []byte("segment"))
		}
		time.Sleep(time.Second)
		expectEntry := func(at time.Time, expected uint64) {
			t.Helper()
			entry, err := edge.FindEntryAt(t.Context(), channel, at)
			if expected == 0 && !errors.Is(err, media.ErrExpired) || expected != 0 && (err != nil || entry.Sequence != expected) {
				t.Errorf("at %v: got %+v and %v, expected sequence %d, or ErrExpired for 0", at, entry, err, expected)
			}
		}
		expectEntry(kickoff.Add(-time.Hour), 1)
		f.source.ExpireBefore(channel, oldest)
		time.Sleep(time.Minute)
		for sequence := uint64(oldest); sequence <= newest; sequence++ {
			expectEntry(getStart(sequence), sequence)
			expectEntry(getStart(sequence).Add(duration-time.Millisecond), sequence)
		}
		expectEntry(getStart(afterBreak).Add(-5*time.Minute), afterBreak)
		expectEntry(getStart(newest).Add(time.Hour), newest)
		expectEntry(getStart(oldest).Add(-time.Second), 0)
	})
}

func TestEntryIsFoundAfterProgramTimeStepsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, edge := startRegion(t)
		const entryCount, duration = 300, 2 * time.Second
		start := time.Date(2027, 1, 7, 20, 0, 0, 0, time.UTC)
		steps := map[uint64]time.Duration{100: -time.Hour, 200: 2 * time.Hour, 290: -time.Minute, 295: -6 * time.Second}
		newestByTime := map[time.Time]uint64{}
		for sequence := uint64(1); sequence <= entryCount; sequence++ {
			start = start.Add(duration + steps[sequence])
			newestByTime[start.Add(time.Second)] = sequence
			f.source.Append(media.Entry{
				Channel: channel, Duration: duration, TargetDuration: duration, Renditions: []media.Rendition{{Bitrate: 1}},
				Program: media.Program{ProgramTime: start},
			}, []byte("segment"))
		}
		time.Sleep(time.Second)
		for at, expected := range newestByTime {
			if entry, err := edge.FindEntryAt(t.Context(), channel, at); err != nil || entry.Sequence != expected {
				t.Fatalf("at %v: got %+v and %v, expected sequence %d", at, entry, err, expected)
			}
		}
	})
}
