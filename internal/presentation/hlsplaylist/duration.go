package hlsplaylist

import (
	"slices"
	"time"
)

// maxKeptDateStep is the longest step in the dates that Shaka Player does not close at a discontinuity.
const maxKeptDateStep = time.Second

// MatchDuration adjusts one of the last two segments of p, if the earlier of p and other is also the longer one. Shaka Player cuts an ended
// playlist to the shorter track's duration before it aligns their dates, and then waits for ever for the end that it has cut off.
func (p *Playlist) MatchDuration(other *Playlist) {
	if len(p.Items) == 0 || len(other.Items) == 0 {
		return
	}
	p.removeOverlaps()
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

// removeOverlaps shortens the second last segment of p by as much as the dates step back, as they do for audio after filler.
// Shaka Player moves the last segment to its date, and would then wait for ever for the rest of the sum of the durations.
func (p *Playlist) removeOverlaps() {
	if len(p.Items) < 2 {
		return
	}
	var overlap time.Duration
	for index, item := range p.Items[1:] {
		previous := p.Items[index]
		previousTime, previousDuration := roundInterval(previous.GetProgramTime(), previous.Duration)
		programTime, _ := roundInterval(item.GetProgramTime(), 0)
		if step := programTime.Sub(previousTime) - previousDuration; item.Period == previous.Period || step.Abs() <= maxKeptDateStep {
			overlap -= step
		}
	}
	if shortened := p.Items[len(p.Items)-2]; overlap > 0 && overlap < shortened.Duration/2 {
		shortened.Duration -= overlap
	}
}

func (p *Playlist) sumDurations() (sum time.Duration) {
	for _, item := range p.Items {
		_, duration := roundInterval(item.GetProgramTime(), item.Duration)
		sum += duration
	}
	return sum
}
