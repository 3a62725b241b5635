package selection

import "time"

// A replica replays its log by the rules under which it was written, and an upgraded replica runs beside older ones.
// So the rules of command version 6 apply until EnableVersion, and leave the fields that later versions have added at zero.

// EnableVersion switches to the rules of the command version, which never decreases.
// Version 7 has those of proof.go and input.go, and the bounded wait for a backlog.
// Version 8 has holes.go, awaitsAudio and rejoinInput, extends awaitsUnknownStandby, and needs a proof at the start of a stream too.
// Version 9 has Candidate.PartialMask, continuesWithEqualDelay, hasSuccessor and isStandbyOnAir.
func (s *Selector) EnableVersion(version int) {
	if version >= 7 && !s.IsVersion7 {
		for _, session := range s.Sessions {
			session.OffsetClock, session.OffsetEnd = session.Last.SaveClock, session.Last.MinEnd
		}
	}
	s.IsVersion7, s.IsVersion8, s.IsVersion9 = version >= 7, version >= 8, version >= 9
}

// selectTimestampOffset is selectInput of version 6. It returns the offset that continues last, or else the known one that fits the estimate best, or else a new one.
func (s *Selector) selectTimestampOffset(next, last *Candidate) (selected time.Duration) {
	if last.Index == 0 && s.hasInputRestarted(next) {
		s.TimestampOffsets = nil
	}
	minDeviation := maxEncoderSkew
	for _, offset := range s.TimestampOffsets {
		end := next.applyOffset(offset)
		switch deviation := next.measureDeviation(end).Abs(); {
		case end <= last.MinEnd:
		case offset == last.TimestampOffset && (deviation <= maxEncoderSkew || end-next.Duration <= last.MinEnd+tolerance):
			return offset
		case deviation <= minDeviation:
			selected, minDeviation = offset, deviation
		}
	}
	if selected == 0 {
		selected = (max(next.MinEnd, last.MinEnd+next.Duration) - next.EndTimestamp) | 1
		s.TimestampOffsets = appendBounded(s.TimestampOffsets, selected, maxTimestampOffsetCount)
	}
	return selected
}
