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
	last, shortened := p.Items[len(p.Items)-1], p.Items[len(p.Items)-2]
	firstTime, _ := roundInterval(p.Items[0].GetProgramTime(), 0)
	lastTime, lastDuration := roundInterval(last.GetProgramTime(), last.Duration)
	if overlap := p.sumDurations() - lastDuration - lastTime.Sub(firstTime); overlap > 0 && overlap < shortened.Duration/2 {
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
