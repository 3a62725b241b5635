package ingest

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

// passedTrack describes a track's newest upload.
type passedTrack struct {
	sequence            uint64
	period, spliceCount int
	end, duration       time.Duration
	arrivalTime         time.Time
	// firstTimestamp is that of its media. omittedDuration is that of its part, and isSparse that of its parsedSegment.
	firstTimestamp, omittedDuration time.Duration
	isSparse                        bool
	// spliceStart and spliceTime are the timestamp and the time of the last listed discontinuity. endTime is that of end.
	spliceStart         time.Duration
	spliceTime, endTime time.Time
	clock               *playlistClock
	// counters are the MPEG-TS continuity counters at its end.
	counters remux.Counters
	// missed holds the last segments that later ones have passed.
	missed []missedSegment
}

// missedSegment is the position of a listed segment that can still arrive.
type missedSegment struct {
	clock               *playlistClock
	sequence            uint64
	period, spliceCount int
	// start is that of its slot. Between two skipped discontinuities, it and period are guesses.
	start   time.Duration
	isGuess bool
}

// periodEnd is the timestamp at which period has ended.
type periodEnd struct {
	period int
	end    time.Duration
}

// splice is a marked discontinuity at which timestamps have changed, or can have.
type splice struct {
	period, count int
	start         time.Duration
}

// isAfterFile reports whether file is from before s. Players would take its timestamps for those after it.
func (s splice) isAfterFile(file trackPart) bool {
	// The counts of two tracks differ if the publisher has started between their marks.
	isEarlier := file.spliceCount < s.count || s.count > 0 && !file.isOpaque && file.getEnd() < s.start-minAudioSpan
	return file.period == s.period && isEarlier && file.start+file.duration/2 < s.start
}

// listSkipped returns the listings between the segment with sequence and s. ok is false unless the playlist has had them all.
func (s *parsedSegment) listSkipped(sequence uint64) (skipped []listedSegment, ok bool) {
	if count := s.listing.sequence - sequence - 1; count <= uint64(len(s.skipped)) {
		return s.skipped[len(s.skipped)-int(count):], true
	}
	return s.skipped, false
}

// isMarkedSuccessor reports whether the playlist has a discontinuity, and no file that has arrived, between the segment with sequence and s.
func (s *parsedSegment) isMarkedSuccessor(sequence uint64) bool {
	skipped, ok := s.listSkipped(sequence)
	return ok && (s.listing.isDiscontinuity || countMarks(skipped) > 0)
}

// assignPeriod gives segment its period. Each track counts its own, because they reach a discontinuity
// at different times. One that has not followed the others within maxLateness has missed the mark.
func (s *sequencer) assignPeriod(now time.Time, segment *parsedSegment) {
	part, sequence := &segment.part, segment.listing.sequence
	last, isKnown := s.passed[segment.track]
	if segment.isLate = s.assignLatePeriod(segment); segment.isLate {
		return
	}
	periodAge := now.Sub(s.periodTime)
	minPeriod := last.period
	if s.hasMissedPeriods(segment) {
		// The backlog can begin before the newest period, however old that is.
		if periodAge > s.assembler.aligner.getMaxLateness() && segment.getDueTime().Add(part.duration/2).After(s.periodDueTime) {
			minPeriod = s.period
		}
		periodAge = 0
	} else if isKnown && last.clock == segment.clock && sequence == last.sequence+1 {
		// The backlog of a stalled track has yet to reach the mark.
		periodAge = min(periodAge, segment.getDueTime().Sub(s.periodDueTime))
	}
	if periodAge > s.assembler.aligner.getMaxLateness() || !isKnown && (sequence >= s.periodSequence || part.isDiscontinuity) {
		last.period = s.period
	} else if !isKnown {
		last.period = s.period - 1
	}
	part.period, part.spliceCount = last.period, last.spliceCount
	switch {
	case isKnown:
		s.continueTrack(segment, last, minPeriod)
	case part.isDiscontinuity && !part.isOpaque && !segment.listing.beginsPlaylist && s.leadTime.IsZero() && !s.hasForwardSplice():
		// The publisher has started at a splice, which other tracks may not have reached.
		part.period = 1
	case s.hasSpliceAheadOfLead(segment):
		part.period = s.passed[s.leadTrack].period + 1
	}
	// The first files of a stream can still arrive. So can those since a downtime, for which another track has opened slots.
	joinsTimeline := segment.downtime != nil && !s.leadTime.IsZero() && !part.isDiscontinuity && countMarks(segment.skipped) == 0
	if skipped := segment.skipped; !isKnown && len(skipped) > 0 && (skipped[0].beginsPlaylist || joinsTimeline) {
		placeSkipped(part, skipped, 0, part.period)
	} else if !isKnown && part.isDiscontinuity && !segment.listing.beginsPlaylist {
		part.spliceCount++
	}
}

// getDueTime returns when s would have arrived without any delay.
func (s *parsedSegment) getDueTime() time.Time {
	return s.clock.originTime.Add(s.listing.start + s.listing.duration)
}

// locateSplice returns the timestamp and the time of the last discontinuity that the playlist lists up to s.
func (s *parsedSegment) locateSplice() (start time.Duration, spliceTime time.Time) {
	return s.part.start - s.listing.spliceAge, s.clock.originTime.Add(s.listing.start - s.listing.spliceAge)
}

// hasSpliceAheadOfLead reports whether segment follows a step back in timestamps that the lead track has yet to reach.
func (s *sequencer) hasSpliceAheadOfLead(segment *parsedSegment) bool {
	lead, hasLead := s.passed[s.leadTrack]
	if !hasLead || !segment.listing.hasSplice || segment.listing.beginsPlaylist || segment.part.isOpaque || segment.part.start >= lead.end-minAudioSpan {
		return false
	}
	start, spliceTime := segment.locateSplice()
	// Advertisements begin with equal timestamps, and the tracks' sequence numbers can have drifted apart, so either counts.
	hasLaterSequence := segment.listing.spliceSequence-lead.sequence-1 < maxAudioDelaySegments
	if lead.spliceTime.IsZero() {
		return hasLaterSequence || segment.part.getEnd() < lead.end-s.assembler.aligner.getMaxLateness()
	}
	return spliceTime.Sub(lead.spliceTime) > lead.endTime.Sub(lead.spliceTime)/2 && (hasLaterSequence || (start-lead.spliceStart).Abs() > segment.part.duration)
}

// hasForwardSplice reports whether a track has passed a marked discontinuity within the first period.
func (s *sequencer) hasForwardSplice() bool {
	for _, passed := range s.passed {
		if passed.period == 0 && passed.spliceCount > 0 {
			return true
		}
	}
	return false
}

// continueTrack places segment, and those that it skips, after last. minPeriod applies if hasMissedPeriods.
func (s *sequencer) continueTrack(segment *parsedSegment, last passedTrack, minPeriod int) {
	part, sequence := &segment.part, segment.listing.sequence
	isMarked, isBehind := segment.isMarkedSuccessor(last.sequence), last.period < s.period
	skipped, isListed := segment.listSkipped(last.sequence)
	if isMarked {
		for _, listed := range skipped {
			last.end, last.duration = last.end+listed.duration, listed.duration
		}
	}
	tolerance := min(minAudioSpan, max(last.duration/2, audioEndTolerance))
	// Listed durations can be rounded, so they alone do not show a step back within their own span.
	goesBack := part.start < last.end-tolerance && (len(skipped) == 0 || part.start < last.end-last.duration/2)
	markCount, skipsPeriod := countMarks(append(slices.Clip(skipped), segment.listing)), false
	if goesBack {
		minPeriod = max(minPeriod, last.period+1)
	}
	switch {
	case isMarked && markCount > 1 && isBehind && s.hasSpliceAheadOfLead(segment):
		// The track has skipped a period, and is the first to reach the next.
		part.period, skipsPeriod = s.passed[s.leadTrack].period+1, true
	case isMarked && markCount > 1 && isBehind && (!goesBack || last.period+1 < s.period):
		// Other tracks have had a period that this one has skipped.
		part.period = min(s.period, last.period+markCount)
	case s.hasMissedPeriods(segment) && s.skipEndedPeriods(minPeriod, *part) > last.period:
		// The discontinuities have left the playlist, so the timestamps at which other tracks have ended their periods decide.
		part.period = s.skipEndedPeriods(minPeriod, *part)
	case goesBack && (isMarked || isBehind || part.start < last.end-last.duration+min(tolerance, last.duration/2) && part.start < last.end-minAudioSpan):
		// Timestamps can restart without a mark, as those of a source that the encoder copies.
		part.period++
	case isBehind && isMarked && s.period == 1 && (!s.assembler.aligner.hasPeriod(0) || isNear(part.start, s.periodStart, part.duration)):
		// The track follows the splice at which the publisher has started.
		part.period = s.period
	case isBehind && sequence > last.sequence+1 && !isNear(part.start, last.end, part.duration) && s.assembler.aligner.isNearEnd(*part):
		// The track has missed all periods before that of the last slot. Audio opens no slot, so s.period can be a later one.
		part.period = max(last.period, s.assembler.aligner.period)
	}
	part.isSplice = isMarked && segment.listing.isDiscontinuity
	if part.hasSkippedTimes = isMarked; isListed && !isMarked {
		skipped, part.hasSkippedTimes = scaleDurations(skipped, part.start-last.end)
	}
	placeSkipped(part, skipped, s.passed[segment.track].end, last.period)
	if (skipsPeriod || markCount > 1 && !goesBack && part.period == s.period) && s.period == last.period+1 {
		placeSkippedPeriod(part, last.spliceCount+1, s.period, s.periodStart)
	}
}

// hasMissedPeriods reports whether a pulled segment follows some that have left the playlist, with their discontinuities,
// while another track has begun a period and has passed the time of segment.
func (s *sequencer) hasMissedPeriods(segment *parsedSegment) bool {
	last := s.passed[segment.track]
	if _, isListed := segment.listSkipped(last.sequence); isListed || segment.id != pullID || last.clock != segment.clock || last.period >= s.period {
		return false
	}
	for _, other := range s.passed {
		if other.period == s.period && other.endTime.Add(segment.part.duration/2).After(segment.getDueTime()) {
			return true
		}
	}
	return false
}

// skipEndedPeriods returns the first period from period on that is not known to have ended before part.
func (s *sequencer) skipEndedPeriods(period int, part trackPart) int {
	for _, ended := range s.periodEnds {
		if ended.period == period && ended.end < part.start+part.duration/2 {
			period++
		}
	}
	return period
}

func countMarks(segments []listedSegment) (count int) {
	for _, listed := range segments {
		if listed.isDiscontinuity {
			count++
		}
	}
	return count
}

// placeSkippedPeriod gives the skipped segments with spliceCount a period that another track has begun at start.
func placeSkippedPeriod(part *trackPart, spliceCount, period int, start time.Duration) {
	for index := range part.skipped {
		if skipped := &part.skipped[index]; skipped.spliceCount == spliceCount {
			skipped.period, skipped.start, start = period, start, start+skipped.duration
		}
	}
}

// assignLatePeriod reports whether later segments of the track have passed segment, and then gives it the period that it had.
func (s *sequencer) assignLatePeriod(segment *parsedSegment) bool {
	if missed := s.findMissed(segment); missed != nil {
		segment.part.period, segment.part.spliceCount = missed.period, missed.spliceCount
		reserved := segment.part
		if reserved.start = missed.start; missed.isGuess && s.assembler.aligner.findSlot(reserved) != nil {
			segment.part = reserved
		} else if missed.isGuess {
			// Another rendition has shown the timestamps.
			segment.part.period = min(missed.period+1, s.period)
		}
		return true
	}
	last, isKnown := s.passed[segment.track]
	if !isKnown {
		return false
	}
	part := &segment.part
	if part.period, part.spliceCount = last.period, last.spliceCount; last.clock == nil || last.clock == segment.clock {
		return part.sequence <= last.sequence
	}
	// The playlist has no numbers.
	lateness := last.end - part.getEnd()
	return lateness > 0 && (s.assembler.aligner.findSlot(*part) != nil || !s.isLead(segment) && lateness < maxLateness && last.period == s.period)
}

// findMissed returns nil unless later segments of the playlist have passed without segment.
func (s *sequencer) findMissed(segment *parsedSegment) *missedSegment {
	for _, missed := range s.passed[segment.track].missed {
		if missed.clock == segment.clock && missed.sequence == segment.listing.sequence {
			return &missed
		}
	}
	return nil
}

// scaleDurations removes the rounding of listed durations whose sum is total. It reports false if they are far from that.
func scaleDurations(segments []listedSegment, total time.Duration) ([]listedSegment, bool) {
	var sum time.Duration
	for _, listed := range segments {
		sum += listed.duration
	}
	if sum <= 0 || total <= 0 || (total-sum).Abs() > time.Duration(len(segments))*time.Second/2 {
		return segments, false
	}
	segments = slices.Clone(segments)
	for index := range segments {
		segments[index].duration = time.Duration(float64(segments[index].duration) * float64(total) / float64(sum))
	}
	return segments, true
}

// placeSkipped gives part its skipped segments. Those before the last discontinuity continue
// from previousEnd in previousPeriod, and the others lead up to part.
func placeSkipped(part *trackPart, skipped []listedSegment, previousEnd time.Duration, previousPeriod int) {
	part.skipped = make([]trackPart, len(skipped))
	for index, listed := range skipped {
		if listed.isDiscontinuity {
			part.spliceCount++
		}
		part.skipped[index] = trackPart{
			track: part.track, start: previousEnd, duration: listed.duration, period: previousPeriod,
			isSplice: listed.isDiscontinuity, spliceCount: part.spliceCount, segmentTags: listed.segmentTags,
		}
		previousEnd += listed.duration
	}
	if part.isDiscontinuity {
		part.spliceCount++
	}
	for index, next := len(skipped)-1, part; index >= 0 && !next.isDiscontinuity; index-- {
		part.skipped[index].start, part.skipped[index].period = next.start-skipped[index].duration, part.period
		next = &part.skipped[index]
	}
}

// recordPassed makes segment the last of its track, unless it is a late one.
func (s *sequencer) recordPassed(now time.Time, segment *parsedSegment) {
	part, last := &segment.part, s.passed[segment.track]
	if part.period > s.period {
		if last.clock == segment.clock && segment.listing.sequence == last.sequence+1 && part.period == last.period+1 {
			s.periodEnds = append(s.periodEnds[max(0, len(s.periodEnds)+1-maxListedSegments):], periodEnd{last.period, last.end})
		}
		s.period, s.periodTime, s.periodSequence, s.periodStart = part.period, now, segment.listing.sequence, part.start
		s.periodDueTime = segment.getDueTime()
		if index := slices.IndexFunc(part.skipped, func(skipped trackPart) bool { return skipped.period == part.period }); index >= 0 {
			s.periodStart = part.skipped[index].start
		}
	}
	if segment.arrivalTime.Sub(last.arrivalTime) < part.duration/2 {
		s.assembler.burstTime = now
	} else if !last.arrivalTime.IsZero() && s.isLead(segment) {
		s.assembler.pacedTime = now
	}
	last.missed = slices.DeleteFunc(last.missed, func(missed missedSegment) bool { return missed.sequence == segment.listing.sequence })
	for index, skipped := range part.skipped {
		isGuess := skipped.spliceCount > last.spliceCount && skipped.spliceCount < part.spliceCount
		missed := missedSegment{segment.clock, segment.listing.sequence - uint64(len(part.skipped)-index), skipped.period, skipped.spliceCount, skipped.start, isGuess}
		last.missed = append(last.missed[max(0, len(last.missed)+1-maxListedSegments):], missed)
	}
	if !segment.isLate {
		last.clock, last.counters = segment.clock, remux.Counters{}
		last.counters.Advance(segment.body)
		last.firstTimestamp, last.omittedDuration, last.isSparse = part.clip.GetStart(), part.omittedDuration, segment.isSparse
		last.sequence, last.period, last.spliceCount, last.end, last.duration = segment.listing.sequence, part.period, part.spliceCount, part.getEnd(), part.duration
		if last.endTime = segment.clock.originTime.Add(segment.listing.start + part.duration); segment.listing.hasSplice {
			last.spliceStart, last.spliceTime = segment.locateSplice()
		}
		// Audio before the first video may have to follow an opaque one.
		if !part.isOpaque && (s.leadTrack != "" || s.isLead(segment)) {
			segment.clock.offset, segment.clock.isExact, segment.clock.hasTimestamps = part.start-segment.listing.start, true, true
		}
	}
	last.arrivalTime = segment.arrivalTime
	s.passed[segment.track] = last
	evictOldest(s.passed, maxTrackCount, func(passed passedTrack) time.Time { return passed.arrivalTime })
}

func (a *aligner) hasPeriod(period int) bool {
	return slices.ContainsFunc(a.slots, func(s *slot) bool { return s.period == period })
}

// isNearEnd reports whether part has the timestamps of the last slot or of the next.
func (a *aligner) isNearEnd(part trackPart) bool {
	return isNear(part.start+part.duration/2, a.getEnd(), 2*part.duration)
}

// reserveSlots gives each skipped segment of next a slot with its duration and tags, which it can still fill. Tags that find no slot move to next.
func (a *aligner) reserveSlots(now time.Time, next *trackPart) {
	if len(next.skipped) == 0 || len(a.slots) == 0 && (!next.followsDowntime || !next.hasSkippedTimes) {
		return
	}
	hasTimes := next.hasSkippedTimes || slices.ContainsFunc(next.skipped, func(skipped trackPart) bool { return skipped.isSplice })
	if !hasTimes && next.period == a.period && next.start-a.getEnd() <= a.getMaxJump(now) {
		a.bridgeJump(now, *next)
	}
	var movedTags []string
	for _, skipped := range next.skipped {
		if skipped.duration > getMaxDuration(a.targetDuration) {
			skipped.duration = a.targetDuration
		}
		target := a.findSlot(skipped)
		if precedes := skipped.period < next.period || skipped.start+skipped.duration/2 <= next.start; hasTimes && skipped.duration >= keyframeTolerance && precedes {
			target, _ = a.openSlot(now, skipped) // An error means that its slot has expired.
		}
		if target != nil {
			target.skipped[next.track] = skipped.segmentTags
		} else if skipped.period == a.period && a.followsLastSlot(skipped) {
			movedTags, next.isDiscontinuity = append(movedTags, skipped.tags...), next.isDiscontinuity || skipped.isDiscontinuity
		}
	}
	next.tags, next.skipped = append(movedTags, next.tags...), nil
}
