package ingest

import (
	"bytes"
	"slices"
	"time"
)

// Packed audio without its ID3 timestamp, such as ffmpeg's ADTS files, continues its track. At the start and at a splice it follows the video.

func isUntimedAudio(file upload) bool {
	return classifyFile(file) == kindPackedAudio && !bytes.HasPrefix(file.body, []byte("ID3"))
}

// awaitsVideoSplice reports whether file is untimed audio after a discontinuity that no rendition has reached.
func (c *catalog) awaitsVideoSplice(file upload, listed listing) bool {
	return listed.isDiscontinuity && listed.clock.expectedSequence > 0 && c.findLadder(listed.track).hasAudioTrack(listed.track) && isUntimedAudio(file) &&
		c.videoSpliceTime.Before(listed.clock.originTime.Add(listed.start-listed.duration/2))
}

// alignPackedAudio gives early packed audio without timestamps the times of lead, the stream's first video. It reports whether any has changed.
// Tracks need not begin together, so it only shifts audio whose playlist has begun with that of lead or that is over getMaxLateness behind, from the file with the number of lead.
func (s *sequencer) alignPackedAudio(lead *parsedSegment) (isChanged bool) {
	if !s.leadTime.IsZero() || slices.ContainsFunc(s.earlyAudio, func(audio *parsedSegment) bool {
		return lead.part.start-audio.part.start <= s.assembler.aligner.getMaxLateness() && lead.clock.originTime.Sub(audio.clock.originTime).Abs() > maxUploadSkew
	}) {
		return false
	}
	offsets := make(map[*playlistClock]time.Duration)
	for _, audio := range s.earlyAudio {
		if lead.part.isOpaque || audio.part.isOpaque || classifyFile(audio.upload) != kindPackedAudio || !audio.clock.beginTime.After(s.leadTime) {
			continue
		}
		offset, isKnown := offsets[audio.clock]
		if !isKnown {
			if audio.listing.sequence != lead.listing.sequence {
				continue
			}
			offset = lead.part.start - audio.listing.start
		}
		aligned, err := parseSegment(audio.trackSegment, offset+audio.listing.start)
		if err == nil && aligned.part.start != audio.part.start {
			audio.part, isChanged = audio.part.withClip(aligned.part.clip), true
		}
		// Listed durations can be rounded.
		offsets[audio.clock] = audio.part.getEnd() - audio.listing.start - audio.listing.duration
	}
	return isChanged
}
