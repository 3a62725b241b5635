package ingest

import (
	"slices"
	"time"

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

// skipHeldFrame begins segment at the end of its predecessor if only its first frame overlaps that.
// ffmpeg lists a dropout as part of the earlier fMP4 segment, but gives its time to the keyframe of the later one.
func (s *sequencer) skipHeldFrame(segment *parsedSegment) {
	part, last := &segment.part, s.passed[segment.track]
	overlap := last.end - part.start
	if last.clock != segment.clock || part.sequence != last.sequence+1 || part.isDiscontinuity || part.isOpaque || overlap <= keyframeTolerance || !part.fitsOneEntry() {
		return
	}
	if holes := part.clip.ListFrameHoles(); len(holes) > 0 && holes[0].FollowsFirstFrame && overlap <= holes[0].Duration+audioEndTolerance && overlap < part.duration {
		part.start, part.duration, part.isIndivisible = last.end, part.duration-overlap, true
	}
}
