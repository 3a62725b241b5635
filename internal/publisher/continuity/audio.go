package continuity

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// Ingest only estimates the gaps of separate audio. Silence must meet the files around it exactly: Chromium fails
// at an overlap in MPEG-TS, and players that concatenate audio keep each hole as an error in synchronization.
const (
	// maxAudioSkew is how far the boundary of an audio file regularly follows that of an entry.
	maxAudioSkew = 400 * time.Millisecond
	// cutJitter exceeds one audio frame, by which that distance varies.
	cutJitter = 35 * time.Millisecond
	// minAudioHole is less than one audio frame at 48 kHz, and more than half of one.
	minAudioHole = 17 * time.Millisecond
)

// joinFiller adds a gap between the track's filler and the first file of audio. e, which has audio, begins at position.
func (s *trackState) joinFiller(audio *part, position time.Duration, e *entry) {
	if len(audio.files) == 0 || !s.EndsInFiller || e.Discontinuity || audio.files[0].isOpaque() {
		return
	}
	first, fillerEnd := &audio.files[0], s.End-position
	switch hole := first.StartOffset - fillerEnd; {
	case hole > e.TargetDuration+maxAudioSkew:
	case len(first.body) == 0:
		first.StartOffset, first.Duration = fillerEnd, max(first.Duration+hole, minAudioHole)
	case s.isFillerReplaced:
		// In a replay, the late file covers the hole.
	case hole >= minAudioHole && len(audio.files) < media.MaxFileCount:
		audio.files = slices.Insert(audio.files, 0, file{File: media.File{StartOffset: fillerEnd, Duration: hole}})
	case hole <= -minAudioHole && audio.container != media.ContainerFMP4:
		e.Discontinuity = true
	}
}

// shortenOpenGaps moves the end of a dropout that lasts to the end of e back to before the encoder's next cut, at which its audio can resume.
func (s *trackState) shortenOpenGaps(audio *part, e *entry) {
	count := len(audio.files)
	if count == 0 || audio.findMedia(0) != nil || (audio.files[count-1].getEndOffset()-e.Duration).Abs() >= time.Millisecond || e.Duration <= maxAudioSkew {
		return
	}
	start := audio.files[0].StartOffset
	if !s.EndsInFiller {
		s.Skew = (start-maxAudioSkew)%e.Duration + maxAudioSkew - cutJitter
	}
	// At 29.97 frames/s, entries last 0.1% longer than audio files.
	s.Skew = max(s.Skew-e.Duration/1000, -e.Duration)
	if duration := (e.Duration + min(s.Skew, 0) - start) / time.Duration(count); duration >= cutJitter {
		for index := range audio.files {
			audio.files[index].StartOffset, audio.files[index].Duration = start+time.Duration(index)*duration, duration
		}
	}
}
