package ingest

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// A source's dropout leaves a hole in video that still decodes. Filler begins with a keyframe, so
// it would remove the references of the frames after a hole inside a GOP. See journal/bug-dropout-inside-gop.md.

// minDropoutDuration is the shortest hole at which the parts of a split segment may not meet.
const minDropoutDuration = 400 * time.Millisecond

// listDiscardedFrames returns the offsets of the holes that can be a keyframe which ffmpeg has failed to upload. It discards only that frame.
func listDiscardedFrames(holes []remux.FrameHole) (offsets []time.Duration) {
	for _, hole := range holes {
		if hole.IsSingleFrame {
			offsets = append(offsets, hole.Offset)
		}
	}
	return offsets
}

// fitsOneEntry reports whether p is within the limits of an entry that exceeds the target duration.
func (p trackPart) fitsOneEntry() bool {
	return p.duration <= maxTargetDuration && p.uploadLength+maxInitLength <= maxSegmentLength
}

func hasDropoutInsideGOP(holes []remux.FrameHole) bool {
	return slices.ContainsFunc(holes, func(hole remux.FrameHole) bool { return hole.IsInsideGOP && hole.Duration >= minDropoutDuration })
}

// withoutGuessedHole shortens the last frame of MPEG-TS, which has been given the duration of its predecessor, if a dropout has followed that.
func withoutGuessedHole(clip *remux.Clip) *remux.Clip {
	holes := clip.ListFrameHoles()
	if count := len(holes); clip.Container == media.ContainerMPEGTS && count > 1 && (holes[count-1].Offset+holes[count-1].Duration-clip.GetDuration()).Abs() < time.Millisecond {
		return clip.WithDuration(holes[count-1].Offset)
	}
	return clip
}

// isSparse reports whether clip is video with only a few frames.
func isSparse(clip *remux.Clip) bool {
	return clip.HasVideo() && (clip.GetDuration() < minDropoutDuration || clip.GetFrameRate()*minDropoutDuration.Seconds() < 1)
}

// skipListedDropout gives segment the times of its playlist if a dropout explains why its timestamps are behind those. ffmpeg lists a dropout as
// part of the earlier fMP4 segment, but continues the timestamps. They catch up within or after the first later segment that is not sparse.
func (s *sequencer) skipListedDropout(segment *parsedSegment) {
	part, last := &segment.part, s.passed[segment.track]
	lag := last.end + last.omittedDuration - part.start
	if last.clock != segment.clock || part.sequence != last.sequence+1 || part.isDiscontinuity || part.isOpaque || !part.hasVideo() ||
		part.clip.Container != media.ContainerFMP4 || lag <= keyframeTolerance || part.start <= last.firstTimestamp {
		return
	}
	var holeDuration time.Duration
	for _, hole := range part.clip.ListFrameHoles() {
		holeDuration += hole.Duration
	}
	if !last.isSparse && !segment.isSparse && lag > holeDuration+audioEndTolerance {
		return
	}
	moved := *part
	moved.start, moved.duration, moved.isIndivisible, moved.omittedDuration = last.end, part.getEnd()-last.end, true, 0
	if isListedDurationBetter(segment.listing.duration, moved.duration-last.omittedDuration) {
		moved.duration = last.omittedDuration + segment.listing.duration
	}
	if moved.duration > 0 && moved.fitsOneEntry() {
		*part = moved
	}
}

// separatesGOP reports whether gaps would precede one of parts that refers to the frames of the one before it.
func (a *aligner) separatesGOP(parts []trackPart) bool {
	for index, next := range parts[1:] {
		if previous := parts[index]; !next.clip.BeginsWithSync() && (previous.duration > getMaxDuration(a.targetDuration) || next.start-previous.getEnd() >= a.targetDuration/2) {
			return true
		}
	}
	return false
}
