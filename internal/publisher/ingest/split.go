package ingest

import (
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// getPartDuration returns the target duration, or the fraction of it at which the highest rendition fits a segment with room for its peaks.
func (a *assembler) getPartDuration() time.Duration {
	const maxMeanBits = 8 * media.MaxSegmentLength * 3 / 4
	partCount := 1
	if variants := a.getLadder().Variants; len(variants) > 0 {
		partCount += int(min(float64(variants[len(variants)-1].Bitrate)*a.aligner.targetDuration.Seconds()/maxMeanBits, maxSlotCount))
	}
	return a.aligner.targetDuration / time.Duration(max(partCount, a.minPartCount))
}

// isOversize reports whether p is clear media that exceeds maxSegmentLength.
func (p trackPart) isOversize() bool {
	// Encoding is the only exact measure, and adds far less than that to an upload.
	if p.clip == nil || p.isEncrypted() || p.uploadLength <= maxSegmentLength/2 {
		return false
	}
	segment, _, _ := p.clip.Encode() // encodeClip reports an error.
	return len(segment) > maxSegmentLength
}

// splitToFit returns the parts of whole. If the declared bitrate leaves one too large, all renditions have shorter parts from then on.
func (a *assembler) splitToFit(whole trackPart) []trackPart {
	parts := whole.splitParts(a.getPartDuration())
	if !slices.ContainsFunc(parts, trackPart.isOversize) {
		return parts
	}
	shorter := parts
	for a.minPartCount < maxSlotCount && slices.ContainsFunc(shorter, trackPart.isOversize) {
		a.minPartCount++
		shorter = whole.splitParts(a.getPartDuration())
	}
	// An entry that has left keeps its duration.
	if target := a.aligner.findSlot(parts[0]); target != nil && target.submission != nil {
		shorter = parts
	}
	a.aligner.splitPendingSlots(a.getPartDuration())
	return shorter
}

// moveCutsToMissingFrames gives each discarded keyframe's time to the part after it, because an intact rendition begins a segment there.
// parts is the result of splitting whole, and missingFrames holds offsets from its start.
func moveCutsToMissingFrames(parts []trackPart, whole trackPart, missingFrames []time.Duration) {
	frameRate := whole.clip.GetFrameRate()
	for index := 1; index < len(parts); index++ {
		previous, next := &parts[index-1], &parts[index]
		for _, offset := range missingFrames {
			shift := next.start - whole.start - offset
			if math.Round(shift.Seconds()*frameRate) == 1 && shift < previous.duration && !next.clip.BeginsWithSync() {
				previous.duration, next.start, next.duration = previous.duration-shift, next.start-shift, next.duration+shift
			}
		}
	}
}

// splitPendingSlots cuts the renditions that already wait in the same way. Their audio returns to the queue.
func (a *aligner) splitPendingSlots(partDuration time.Duration) {
	var slots []*slot
	var audio []queuedAudio
	for _, whole := range a.slots {
		if whole.submission != nil {
			slots = append(slots, whole)
			continue
		}
		for track, files := range whole.files {
			for _, file := range files {
				audio = append(audio, queuedAudio{file, whole.creationTime})
			}
			delete(whole.parts, track)
		}
		clear(whole.files)
		slots = append(slots, whole.splitSlot(partDuration)...)
	}
	a.slots, a.audioQueue = slots, append(audio, a.audioQueue...)
}

// splitSlot shortens s, which has no files, and returns it with its successors.
func (s *slot) splitSlot(partDuration time.Duration) []*slot {
	slots := []*slot{s}
	for track, whole := range s.parts {
		if whole.clip == nil {
			continue
		}
		for index, part := range whole.splitParts(partDuration) {
			if index == len(slots) {
				added := *s
				added.parts, added.files, added.skipped, added.isMarked = make(map[string]trackPart), make(map[string][]trackPart), make(map[string]segmentTags), false
				slots = append(slots, &added)
			}
			target := slots[index]
			target.start, target.duration, target.isLast, target.parts[track] = part.start, part.duration, part.isLast, part
		}
	}
	return slots
}
