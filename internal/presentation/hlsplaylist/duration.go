package hlsplaylist

import (
	"slices"
	"time"
)

// MatchDuration adjusts one of the last two segments of p, if the earlier of p and other is also the longer one. Shaka Player cuts an ended
// playlist to the shorter track's duration before it aligns their dates, and then waits for ever for the end that it has cut off.
func (p *Playlist) MatchDuration(other *Playlist) {
	if len(p.Items) == 0 || len(other.Items) == 0 {
		return
	}
	lead, excess := other.Items[0].GetProgramTime().Sub(p.Items[0].GetProgramTime()), p.sumDurations()-other.sumDurations()
	if lead == 0 || lead > 0 != (excess > 0) {
		return
	}
	for _, item := range slices.Backward(p.Items[max(0, len(p.Items)-2):]) {
		if duration := item.Duration - excess; duration > item.Duration/2 && duration.Round(time.Second) <= p.TargetDuration {
			item.Duration = duration
			return
		}
	}
}

func (p *Playlist) sumDurations() (sum time.Duration) {
	for _, item := range p.Items {
		_, duration := roundInterval(item.GetProgramTime(), item.Duration)
		sum += duration
	}
	return sum
}
