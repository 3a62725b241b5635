package ingest

import (
	"cmp"
	"slices"
	"time"
)

// downtime is what a track has skipped between the previous process's last entry and its first file in this one.
type downtime struct {
	timelinePosition
	// listed holds the last of the skipped segments, which the playlist still has.
	listed []listedSegment
}

// findDowntime returns nil unless listed is the first file of its playlist after saved.
func (c *catalog) findDowntime(listed listing, saved *timelinePosition) *downtime {
	if saved == nil || listed.clock.expectedSequence > saved.NextSequence || listed.sequence-saved.NextSequence > uint64(maxOutage/minAudioSpan) {
		return nil
	}
	return &downtime{*saved, c.listPredecessors(listed, saved.NextSequence)}
}

// resumeTrack continues a track from the previous process's last entry, so that all count the same splices and skipped
// segments get slots. Each states when it was due, so that the origin drops the gap if another session has that time.
func (s *sequencer) resumeTrack(now time.Time, segment *parsedSegment) {
	missed, part := segment.downtime, &segment.part
	if _, isKnown := s.passed[segment.track]; missed == nil || isKnown {
		return
	}
	unlistedCount, usual := int(part.sequence-missed.NextSequence)-len(missed.listed), cmp.Or(part.usualDuration, part.duration)
	skipped := append(slices.Repeat([]listedSegment{{duration: usual}}, unlistedCount), missed.listed...)
	isContinuous := false
	if !part.isOpaque && !part.isDiscontinuity && countMarks(skipped) == 0 {
		skipped, isContinuous = scaleDurations(skipped, part.start-missed.End)
	}
	var total time.Duration
	elapsed, tolerance := now.Sub(missed.Time), 2*max(s.assembler.aligner.targetDuration, part.usualDuration)
	for index := range skipped {
		total += skipped[index].duration
		skipped[index].restoredTime, skipped[index].isOpaque = missed.Time.Add(min(total, elapsed-time.Millisecond)), part.isOpaque
	}
	// Without continuous timestamps, only the elapsed time tells a splice or a wrap from an encoder that has restarted. A retry adds to it.
	excess, isListed := total+part.duration-elapsed, unlistedCount == 0 && elapsed <= 2*tolerance
	// The downtime has ended with the first slot. A track whose first files are late resumes as the others have.
	if slots := s.assembler.aligner.slots; len(slots) > 0 && unlistedCount == 0 && excess.Abs() <= tolerance {
		isListed = isListed || slots[0].creationTime.Sub(missed.Time) <= 2*tolerance
	}
	isFirstLead := s.leadTime.IsZero() && s.isLead(segment)
	if total > maxOutage || !isListed && (!isFirstLead || len(skipped) == 0 || excess > tolerance || !isContinuous && excess < -tolerance-pendingTimeout) {
		s.resumeFromFirstSlot(segment)
		return
	}
	end := missed.End
	switch {
	case !part.isOpaque && !isListed && part.isDiscontinuity:
		// The splice begins a period, as it does for the other tracks.
		end = part.start
	case part.isOpaque || !isListed:
		end = part.start - total
	}
	segment.skipped, part.followsDowntime = skipped, true
	s.passed[segment.track] = passedTrack{sequence: missed.NextSequence - 1, end: end, duration: part.duration}
}

// resumeFromFirstSlot continues a track from the lead track's oldest slot, if segment has overtaken the files of a splice since.
// It requires that both tracks have had the same sequence number and time in the previous process.
func (s *sequencer) resumeFromFirstSlot(segment *parsedSegment) {
	slots, saved := s.assembler.aligner.slots, s.catalog.savedProgress[s.leadTrack].Timeline
	index := slices.IndexFunc(slots, func(candidate *slot) bool { return candidate.parts[s.leadTrack].sequence > 0 })
	if index < 0 || saved == nil || saved.NextSequence != segment.downtime.NextSequence || !isNear(saved.End, segment.downtime.End, slots[index].duration) {
		return
	}
	first, previousSequence := slots[index], slots[index].parts[s.leadTrack].sequence-1
	skipped, isListed := segment.listSkipped(previousSequence)
	markCount := countMarks(append(slices.Clip(skipped), segment.listing))
	markedSlots := slices.DeleteFunc(slices.Clone(slots[index+1:]), func(later *slot) bool { return !later.isMarked })
	spliceCount := s.passed[s.leadTrack].spliceCount - markCount
	if isListed && len(skipped) > 0 && !skipped[0].isDiscontinuity && markCount > 0 && markCount == len(markedSlots) && spliceCount >= 0 {
		s.passed[segment.track] = passedTrack{sequence: previousSequence, period: first.period, spliceCount: spliceCount, end: first.start, duration: first.duration}
	}
}
