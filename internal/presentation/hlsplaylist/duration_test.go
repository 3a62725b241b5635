package hlsplaylist

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

// drawPlaylist returns segments of about 2 s, whose dates step back by up to maxOverlapMillis each.
func drawPlaylist(t *rapid.T, count, maxOverlapMillis int) *Playlist {
	drawMillis := func(minimum, maximum int, name string) time.Duration {
		return time.Duration(rapid.IntRange(minimum, maximum).Draw(t, name)) * time.Millisecond
	}
	playlist, date := &Playlist{TargetDuration: 2 * time.Second}, time.Unix(1000, 0).Add(drawMillis(0, 50, "start"))
	for range count {
		segment := &presentation.Segment{Entry: &media.Entry{Program: media.Program{ProgramTime: date}}, Interval: presentation.Interval{Duration: drawMillis(1980, 2020, "duration")}}
		playlist.Items, date = append(playlist.Items, Item{Segment: segment}), date.Add(segment.Duration-drawMillis(0, maxOverlapMillis, "overlap"))
	}
	return playlist
}

// Shaka Player 5.3 ends each track at the smaller sum of durations, and then moves its last segment to its date.
// It reports the end only if both tracks reach the duration of the presentation.
func TestShakaPlayerReachesTheEndOfMatchedPlaylists(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.IntRange(2, 8).Draw(t, "count")
		audio, video := drawPlaylist(t, count, 20), drawPlaylist(t, count, 0)
		audio.MatchDuration(video)
		getEnd := func(item Item, duration time.Duration) int64 { return item.GetProgramTime().Add(duration).UnixMilli() }
		presentationEnd := min(getEnd(audio.Items[0], audio.sumDurations()), getEnd(video.Items[0], video.sumDurations()))
		for name, p := range map[string]*Playlist{"audio": audio, "video": video} {
			last := p.Items[count-1]
			if end := getEnd(last, last.Duration-p.sumDurations()+min(audio.sumDurations(), video.sumDurations())); end < presentationEnd {
				t.Fatalf("the %s ends %d ms before the presentation", name, presentationEnd-end)
			}
		}
	})
}

// Shaka Player closes the step of an outage at its discontinuity, so that step must not hide the overlap of another restart.
func TestStepAtADiscontinuityHidesNoOverlap(t *testing.T) {
	audio := &Playlist{TargetDuration: 2 * time.Second}
	for index, millis := range []int64{0, 1997, 16000, 18000} {
		entry := &media.Entry{Program: media.Program{ProgramTime: time.UnixMilli(millis)}}
		audio.Items = append(audio.Items, Item{Segment: &presentation.Segment{Entry: entry, Period: uint32(index / 2), Interval: presentation.Interval{Duration: 2 * time.Second}}})
	}
	if audio.MatchDuration(audio); audio.sumDurations() != 7997*time.Millisecond {
		t.Errorf("the durations sum to %v, expected 7.997s", audio.sumDurations())
	}
}
