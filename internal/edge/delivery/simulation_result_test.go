package delivery

import (
	"slices"
	"time"

	playout "github.com/bolero-sports/spillway/internal/viewer"
)

// playback summarizes what viewers played in one period.
type playback struct {
	segmentCount, switchCount int
	// stallRatio counts frozen and skipped time. bitrateRatio leaves out each viewer's first three segments.
	stallRatio, bitrateRatio, overheadRatio float64
	meanBitrate                             float64
}

// measurePlayback runs the simulation until offset, and summarizes that period for viewers.
func (s *simulation) measurePlayback(offset time.Duration, viewers ...*testViewer) playback {
	startTime := s.now
	sentBefore, verifiedBefore := s.sumBytes(viewers)
	s.runUntil(offset)
	sent, verified := s.sumBytes(viewers)

	result := playback{overheadRatio: float64(sent-sentBefore)/float64(verified-verifiedBefore) - 1}
	var stall time.Duration
	var played, reference, ratedCount float64
	for _, v := range viewers {
		for index, event := range v.listEvents(playout.EventSegment) {
			if event.Time <= startTime {
				continue
			}
			result.segmentCount++
			stall += event.Stall
			if index >= 3 {
				played, reference, ratedCount = played+float64(event.Bitrate), reference+float64(v.referenceBitrates[index]), ratedCount+1
			}
		}
		for _, event := range v.listEvents(playout.EventRenditionChange) {
			if event.Time > startTime {
				result.switchCount++
			}
		}
	}
	result.stallRatio = stall.Seconds() / (float64(result.segmentCount) * testSegmentDuration.Seconds())
	result.bitrateRatio, result.meanBitrate = played/reference, played/ratedCount
	return result
}

func (s *simulation) sumBytes(viewers []*testViewer) (sent, verified int) {
	for _, v := range viewers {
		sent, verified = sent+s.sentBytes[v.address], verified+v.verifiedBytes
	}
	return sent, verified
}

// listJoinTimes returns the viewers' join times, and their excess over the link floor, both ascending.
func listJoinTimes(viewers []*testViewer) (joinTimes, overFloor []time.Duration) {
	for _, v := range viewers {
		joinTime := time.Hour
		if segments := v.listEvents(playout.EventSegment); len(segments) > 0 {
			joinTime = segments[0].Time - v.joinTime
		}
		joinTimes, overFloor = append(joinTimes, joinTime), append(overFloor, joinTime-v.joinFloor)
	}
	slices.Sort(joinTimes)
	slices.Sort(overFloor)
	return joinTimes, overFloor
}

func getQuantile(sorted []time.Duration, quantile float64) time.Duration {
	return sorted[int(quantile*float64(len(sorted)-1))]
}
