package history

import "time"

// startFractionDivisor gives the part of a segment that a viewer must hold beyond its start position: a quarter.
const startFractionDivisor = 4

func (s *ViewerState) updatePlayer(segmentDuration time.Duration, step *Step) {
	event := step.Event
	if s.IsPlaying {
		step.Intervals = s.player.advancePlayhead(event.Time, step.Intervals)
	}
	segmentStart := (time.Duration(event.Sequence) - 1) * segmentDuration
	switch event.Kind {
	case KindPart:
		s.bufferMedia(step, segmentStart, segmentDuration, event.PartOffset+event.PartLength)
		s.partialSequence = event.Sequence
	case KindSegment:
		if s.partialSequence != event.Sequence {
			s.bufferMedia(step, segmentStart, segmentDuration, event.Length)
		}
		s.SegmentCount++
		s.Bitrate, s.lastSegmentTime, s.partialSequence = event.Bitrate, event.Time, 0
	case KindSkip:
		if end := time.Duration(event.LastSequence) * segmentDuration; s.IsPlaying {
			s.player.buffer = append(s.player.buffer, span{start: end, end: end, notBefore: noHold})
		} else {
			s.player.buffer = nil
		}
	case KindJump:
		if s.IsPlaying {
			step.Intervals = s.player.jumpPlayhead(segmentStart+event.StartOffset, step.Intervals)
		}
	default:
	}
}

// bufferMedia adds the media of a part or segment, after which the viewer holds heldLength bytes of that segment.
func (s *ViewerState) bufferMedia(step *Step, segmentStart, segmentDuration time.Duration, heldLength int) {
	event := step.Event
	added := span{
		start: segmentStart + event.StartOffset, end: segmentStart + segmentDuration, notBefore: event.PlayAt,
		bitrate: event.Bitrate, speed: clampSpeed(event.Speed), endsSegment: heldLength == event.Length,
	}
	if !added.endsSegment {
		added.end = segmentStart + scaleDuration(segmentDuration, float64(heldLength)/float64(event.Length))
	}
	if s.partialSequence == event.Sequence && added.start-s.bufferedUntil < holdTolerance {
		// The viewer rounds the boundary between two parts in its own way.
		added.start = min(added.start, s.bufferedUntil)
	}
	s.bufferedUntil = added.end
	if added.end > added.start || s.IsPlaying && added.endsSegment {
		s.player.buffer = append(s.player.buffer, added)
	}
	if s.IsPlaying {
		return
	}
	first := added
	if len(s.player.buffer) > 0 {
		first = s.player.buffer[0]
	}
	startLength := int(float64(event.Length) * float64(first.start-segmentStart) / float64(segmentDuration))
	if added.endsSegment || heldLength >= startLength+event.Length/startFractionDivisor {
		s.startPlayback(step, &first)
	}
}

// startPlayback takes a viewer's wait before its first part as a later start. A viewer
// of whole segments starts with its first one, so its wait counts as frozen time.
func (s *ViewerState) startPlayback(step *Step, first *span) {
	s.IsPlaying, step.IsStart, s.PlayingSince = true, true, step.Event.Time
	if step.Event.Kind == KindPart {
		s.PlayingSince = max(s.PlayingSince, first.notBefore)
	}
	s.player.clock, s.player.position, s.lastSegmentTime = s.PlayingSince, first.start, s.PlayingSince
}
