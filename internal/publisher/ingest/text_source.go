package ingest

import (
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

// addText passes a subtitle segment on or holds it. A track has one run on air, and one for all other encoders.
func (s *switcher) addText(now time.Time, segment *parsedSegment) {
	isOnAir := s.leadTrack == "" || !s.hasOtherMultivariant(segment) && !s.isStandbyText(now, segment)
	var source *run
	if index := slices.IndexFunc(s.runs[segment.track], func(r *run) bool { return r.isOnAir == isOnAir }); index >= 0 {
		source = s.runs[segment.track][index]
	} else {
		source = s.addRun(now, segment.track)
	}
	if isOnAir && source.hasUpload(segment) {
		return
	}
	if source.recordSegment(now, segment); isOnAir {
		s.passSegment(now, heldSegment{segment, source})
	} else {
		s.held = append(s.held, heldSegment{segment, source})
	}
}

// isStandbyText reports whether segment is from another encoder with the same file names. A file
// without cues has no timestamps, so its sequence number decides if they do not.
func (s *switcher) isStandbyText(now time.Time, segment *parsedSegment) bool {
	lead, previous, sequence := s.findRunOnAir(s.leadTrack), s.findRunOnAir(segment.track), segment.listing.sequence
	return lead != nil && slices.ContainsFunc(s.runs[s.leadTrack], func(standby *run) bool {
		if standby.wasOnAir || standby.isRetry || now.Sub(standby.arrivalTime) > s.getTimeout() || !s.hasHeldSegment(standby) {
			return false
		}
		// Cues that are near neither encoder's video precede a splice.
		leadDistance, standbyDistance := lead.measureCueDistance(segment), standby.measureCueDistance(segment)
		if (leadDistance-standbyDistance).Abs() > lead.duration/2 && min(leadDistance, standbyDistance) <= lead.duration {
			return standbyDistance < leadDistance
		}
		if previous != nil && sequence <= previous.sequence+1 {
			return sequence <= previous.sequence && previous.sequence > 0
		}
		return max(sequence, standby.sequence)-min(sequence, standby.sequence) < max(sequence, lead.sequence)-min(sequence, lead.sequence)
	})
}

// measureCueDistance returns the time between the nearest cue of segment and the video of r with the same number, or 0 without cues.
func (r *run) measureCueDistance(segment *parsedSegment) time.Duration {
	if len(segment.text.Cues) == 0 {
		return 0
	}
	end, distance := r.end, time.Duration(math.MaxInt64)
	if lead := int64(segment.listing.sequence - r.sequence); max(lead, -lead) <= maxAudioDelaySegments {
		end += time.Duration(lead) * r.duration
	}
	for _, cue := range segment.text.Cues {
		distance = min(distance, max(0, cue.Start-end, end-r.duration-cue.End))
	}
	return distance
}

// trimStandbyText removes the cues of a standby encoder that end before its first video on air. It reports whether segment is still of use.
func trimStandbyText(segment, firstVideo *parsedSegment) bool {
	first := firstVideo.part
	segment.text.Cues = slices.DeleteFunc(segment.text.Cues, func(cue remux.Cue) bool {
		shown := queuedCue{Cue: cue, listedSpan: segment.getListedSpan()}.getSpan(first.isOpaque)
		return shown.end <= first.start && shown.start < first.start-first.duration/2
	})
	return len(segment.text.Cues) > 0 || firstVideo.arrivalTime.Sub(segment.arrivalTime) < first.duration/2
}
