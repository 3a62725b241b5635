package ingest

import (
	"cmp"
	"slices"
	"time"
)

// reorderWindow is how long a segment can overtake its predecessor.
const reorderWindow = time.Second

type span struct{ start, end time.Duration }

// sequencer parses the segments of one session, gives each its period, and passes it to the assembler. It has no I/O or clock.
type sequencer struct {
	assembler *assembler
	catalog   *catalog
	passed    map[string]passedTrack
	// period is the highest of any track, which began at periodTime with the segment periodSequence at periodStart.
	period         int
	periodTime     time.Time
	periodSequence uint64
	periodStart    time.Duration
	// periodDueTime is the result of getDueTime for that segment.
	periodDueTime time.Time
	// periodEnds has the last periods whose end a track has passed without skipping a segment, oldest first.
	periodEnds []periodEnd
	// earlyAudio holds the audio that has passed before the first video.
	earlyAudio []*parsedSegment
	// leadTrack and leadTime are the track and arrival of the last segment that can begin an entry.
	leadTrack string
	leadTime  time.Time
	// isLeadOpaque means that the last segment of leadTrack had the times of its playlistClock.
	isLeadOpaque bool
}

func (s *sequencer) addSegment(now time.Time, segment trackSegment) {
	parsed, err := parseSegment(segment, s.getExpectedStart(&segment))
	if err != nil {
		s.assembler.errs = append(s.assembler.errs, &unplacedError{segment.upload, err})
		return
	}
	if parsed.text != nil {
		segment.receipt.recordParsed(s.assembler, segment.track, len(parsed.text.Cues))
		s.updateLadder(segment.track)
		s.assembler.addSegment(now, parsed)
		return
	}
	segment.receipt.recordParsed(s.assembler, segment.track, parsed.part.clip.CountSamples())
	if s.chooseTimeSource(parsed); segment.hasSavedProgress && s.assembler.fillSavedGap(now, parsed) {
		return
	}
	s.assembler.aligner.removeOldSlots(now)
	s.resumeTrack(now, parsed)
	s.passSegment(now, parsed)
}

// getExpectedStart returns the timestamp at which segment probably begins.
func (s *sequencer) getExpectedStart(segment *trackSegment) time.Duration {
	if last, isKnown := s.passed[segment.track]; isKnown {
		if lead := s.passed[s.leadTrack]; segment.listing.isDiscontinuity && lead.spliceCount > last.spliceCount {
			return lead.spliceStart
		}
		return last.end
	} else if pending := s.assembler.aligner.findPendingSlot(); pending != nil {
		// Packed audio without a timestamp begins with the video that waits for it.
		return pending.start
	}
	return s.assembler.aligner.getEnd()
}

func (s *sequencer) passSegment(now time.Time, segment *parsedSegment) {
	isLead := s.isLead(segment)
	if isLead {
		if s.leadTrack == "" && s.alignPackedAudio(segment) {
			s.repeatEarlyAudio(now)
		}
		s.setLeadOpaque(now, segment.part.isOpaque)
	} else {
		s.chooseTimeSource(segment)
	}
	s.skipListedDropout(segment)
	s.assignPeriod(now, segment)
	s.recordPassed(now, segment)
	if isLead {
		s.leadTrack, s.leadTime, s.earlyAudio = segment.track, cmp.Or(segment.part.restoredTime, segment.arrivalTime), nil
	} else if s.leadTrack == "" {
		s.earlyAudio = append(s.earlyAudio[max(0, len(s.earlyAudio)+1-maxTrackCount):], segment)
	}
	s.updateLadder(segment.track)
	s.assembler.addSegment(now, segment)
}

// repeatEarlyAudio passes earlyAudio again, after the first video has changed its times.
func (s *sequencer) repeatEarlyAudio(now time.Time) {
	earlyAudio := s.earlyAudio
	s.earlyAudio, s.assembler.aligner.audioQueue = nil, nil
	clear(s.passed)
	for _, audio := range earlyAudio {
		s.passSegment(now, audio)
	}
}

// updateLadder gives the assembler the multivariant playlist of leadTrack, or else that of track.
func (s *sequencer) updateLadder(track string) {
	if declared := s.catalog.findLadder(cmp.Or(s.leadTrack, track)); !declared.isEmpty() {
		s.assembler.declaredLadder = declared
	}
}

// measureAudioLag returns the duration of the video up to the end of entry for which a separate audio track that is not paused has sent no file yet.
func (s *sequencer) measureAudioLag(entry *submittedSlot) (lag time.Duration) {
	slots := s.assembler.aligner.slots
	if index := slices.IndexFunc(slots, func(video *slot) bool { return video.submission == entry }); index >= 0 {
		slots = slots[:index+1]
	} else if len(slots) == 0 {
		return 0
	}
	for _, track := range s.assembler.activeLadder.listAudioTracks() {
		audio, isKnown := s.passed[track]
		if !isKnown {
			audio = passedTrack{period: slots[0].period, end: slots[0].start, arrivalTime: slots[0].creationTime}
		}
		var missing time.Duration
		for _, video := range slots {
			if video.period > audio.period {
				missing += video.duration
			} else if video.period == audio.period {
				missing += min(max(0, video.getEnd()-audio.end), video.duration)
			}
		}
		if missing > minAudioSpan && s.leadTime.Sub(audio.arrivalTime) <= max(s.assembler.aligner.targetDuration*3/2, audio.duration) {
			lag = max(lag, missing)
		}
	}
	return lag
}

// chooseTimeSource places all tracks of an encoder by their playlists if one of them is opaque.
func (s *sequencer) chooseTimeSource(segment *parsedSegment) {
	segment.setTimeSource(segment.hasOpaquePeer || s.isLeadOpaque && !s.isLead(segment))
}

// isLead reports whether segment can begin an entry.
func (s *sequencer) isLead(segment *parsedSegment) bool {
	return segment.part.hasVideo() || segment.text == nil && slices.ContainsFunc(
		[]ladder{s.catalog.findLadder(segment.track), s.assembler.activeLadder}, func(l ladder) bool { return l.hasVariant(segment.track) })
}

// setLeadOpaque passes again the audio that has preceded an encoder's first video, if it has had the other source of times.
func (s *sequencer) setLeadOpaque(now time.Time, isOpaque bool) {
	isChanged := isOpaque != s.isLeadOpaque
	s.catalog.hasUnsavedState = s.catalog.hasUnsavedState || isChanged
	if s.isLeadOpaque = isOpaque; isChanged && s.leadTrack == "" {
		s.repeatEarlyAudio(now)
	}
}
