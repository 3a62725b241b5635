package ingest

import "time"

// The backlog of a pause arrives at once and in any order. Only the encoders' paces before it relate their segments.

// recordResume takes the end of a pause.
func (s *switcher) recordResume(now time.Time) {
	s.resumeTime, s.originTimes = now, make(map[*playlistClock]time.Time)
	for _, runs := range s.runs {
		for _, r := range runs {
			// An encoder that was already silent has no pace.
			if s.leadTime.Sub(r.arrivalTime) <= s.getTimeout() {
				s.originTimes[r.clock] = r.originTime
			}
		}
	}
}

// assignDueTime sets the dueTime of a segment in the backlog, unless its playlist has begun during the pause.
func (s *switcher) assignDueTime(now time.Time, segment *parsedSegment) {
	if originTime, ok := s.originTimes[segment.clock]; ok && now.Sub(s.resumeTime) <= reorderWindow {
		segment.dueTime = originTime.Add(segment.listing.start + segment.listing.duration)
	}
}

func (s *switcher) hasDueTimes(held heldSegment) bool {
	return !held.dueTime.IsZero() && !s.leadDueTime.IsZero()
}

// isSentAfterLead reports whether held has arrived after the last segment on air, or would have without a pause.
func (s *switcher) isSentAfterLead(held heldSegment) bool {
	if s.hasDueTimes(held) {
		return held.dueTime.After(s.leadDueTime)
	}
	return !held.arrivalTime.Before(s.leadTime)
}
