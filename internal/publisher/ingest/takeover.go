package ingest

import (
	"cmp"
	"slices"
	"time"
)

// mergeHeldRuns joins the runs that the segments of one encoder have formed by arriving out of order, and sorts those segments.
func (s *switcher) mergeHeldRuns() {
	var heads []heldSegment
	for _, held := range s.held {
		if held.text == nil && !held.run.wasOnAir && !held.run.isRetry && !slices.ContainsFunc(heads, func(head heldSegment) bool { return head.run == held.run }) {
			heads = append(heads, held)
		}
	}
	slices.SortStableFunc(heads, func(a, b heldSegment) int { return cmp.Compare(a.listing.sequence, b.listing.sequence) })
	var runs []*run
	for _, head := range heads {
		index := slices.IndexFunc(runs, func(earlier *run) bool { return earlier.isPredecessorOf(head) })
		if index >= 0 {
			s.prependRun(runs[index], head.run)
			runs = slices.Delete(runs, index, index+1)
		}
		runs = append(runs, head.run)
	}
}

// prependRun makes the held segments of earlier the first ones of later.
func (s *switcher) prependRun(earlier, later *run) {
	var ordered []*parsedSegment
	for _, source := range []*run{earlier, later} {
		for _, held := range s.held {
			if held.run == source {
				ordered = append(ordered, held.parsedSegment)
			}
		}
	}
	for index, held := range s.held {
		if held.run == earlier || held.run == later {
			s.held[index], ordered = heldSegment{ordered[0], later}, ordered[1:]
		}
	}
	later.creationTime = slices.MinFunc([]time.Time{earlier.creationTime, later.creationTime}, time.Time.Compare)
	later.arrivalTime = slices.MaxFunc([]*run{earlier, later}, compareArrivals).arrivalTime
	if slices.Contains(s.runs[later.track], later) {
		s.runs[later.track] = slices.DeleteFunc(s.runs[later.track], func(r *run) bool { return r == earlier })
	} else if index := slices.Index(s.runs[later.track], earlier); index >= 0 {
		s.runs[later.track][index] = later
	}
}

// measureAudioLag returns the duration of the last video on air for which a separate audio track that is not paused has sent no file yet.
func (s *switcher) measureAudioLag() (lag time.Duration) {
	timeline := s.assembler.aligner
	for _, track := range s.assembler.activeLadder.listAudioTracks() {
		audio, isKnown := s.passed[track]
		if lead := s.findRunOnAir(s.leadTrack); !isKnown && lead != nil {
			audio = passedTrack{period: lead.period, arrivalTime: lead.creationTime}
		}
		if s.leadTime.Sub(audio.arrivalTime) > max(s.getTimeout(), audio.duration) {
			continue
		}
		var missing time.Duration
		for _, video := range timeline.slots {
			if video.period > audio.period {
				missing += video.duration
			} else if video.period == audio.period {
				missing += min(max(0, video.getEnd()-audio.end), video.duration)
			}
		}
		lag = max(lag, missing)
	}
	return lag
}

// rewindToAudioEnd returns the segment of a backup's run, up to first, during which the audio on air has ended.
// The timestamps of two encoders are not comparable, so the backup's audio for that time needs the backup's video.
func (s *switcher) rewindToAudioEnd(held []heldSegment, first heldSegment) heldSegment {
	lag := s.measureAudioLag()
	return held[slices.IndexFunc(held, func(earlier heldSegment) bool {
		return earlier == first || earlier.run == first.run && lag > minAudioSpan && earlier.arrivalTime.After(s.leadTime.Add(minAudioSpan-lag))
	})]
}

// resumesAudio reports whether segment follows an outage of the audio run current, and a burst of video has left a slot for it.
func (s *switcher) resumesAudio(now time.Time, segment *parsedSegment, current *run) bool {
	part, timeline := segment.part, s.assembler.aligner
	if current == nil || segment.clock != current.clock || s.repeatsAudio(part) || s.hasStandby() {
		return false
	}
	if part.sequence <= current.sequence {
		// This process's first file of the track has overtaken it.
		saved := s.catalog.savedProgress[segment.track].Timeline
		return saved != nil && part.sequence >= saved.NextSequence && now.Sub(segment.clock.beginTime) <= maxLateness &&
			isNear(current.end-part.getEnd(), time.Duration(current.sequence-part.sequence)*part.duration, part.duration)
	}
	return part.start >= current.end && now.Sub(current.arrivalTime) > s.getTimeout() && slices.ContainsFunc(timeline.slots, func(video *slot) bool {
		return video.period == part.period && video.start < part.getEnd() && part.start < video.getEnd()
	})
}

// accompaniesStandbyVideo reports whether held is separate audio of an encoder that was running beside the one on air.
// Such an encoder takes over with its video: until that arrives, the video of any encoder would go on air.
func (s *switcher) accompaniesStandbyVideo(held heldSegment) bool {
	return held.run.creationTime.Before(s.leadTime) && !s.isLead(held.parsedSegment) && len(s.assembler.activeLadder.listAudioTracks()) > 0
}

// removeRivalAudio chooses between encoders that have both sent an audio file of one track and number before lead, the first video.
// The one with the sender of lead stays on air, or else the one with the nearer timestamps. Audio that begins another stream needs no such comparison.
func (s *switcher) removeRivalAudio(now time.Time, lead *parsedSegment) {
	if s.leadTrack != "" {
		return
	}
	var rivals []*run
	for _, audio := range s.earlyAudio {
		reachesLead := slices.ContainsFunc(s.earlyAudio, func(later heldSegment) bool {
			return later.run == audio.run && (later.part.start-lead.part.start).Abs() <= maxLateness
		})
		if audio.beginsOtherStream(lead) && !reachesLead || slices.ContainsFunc(s.earlyAudio, func(other heldSegment) bool {
			isBetter := (other.part.start - lead.part.start).Abs() < (audio.part.start - lead.part.start).Abs()
			if other.sender != audio.sender {
				isBetter = other.sender == lead.sender || isBetter && audio.sender != lead.sender
			}
			return isBetter && other.isRivalOf(audio)
		}) {
			rivals, audio.run.isOnAir, audio.run.wasOnAir = append(rivals, audio.run), false, false
		}
	}
	if len(rivals) == 0 {
		return
	}
	kept := slices.DeleteFunc(s.earlyAudio, func(audio heldSegment) bool { return slices.Contains(rivals, audio.run) })
	for _, audio := range kept {
		// A rival that went on air has removed it.
		if !slices.Contains(s.runs[audio.track], audio.run) && len(s.runs[audio.track]) < maxRunCount {
			s.runs[audio.track] = append(s.runs[audio.track], audio.run)
		}
	}
	s.replaceEarlyAudio(now, kept)
}

// isRivalOf reports whether h and other have one track and number, but different runs.
func (h heldSegment) isRivalOf(other heldSegment) bool {
	return h.track == other.track && h.listing.sequence == other.listing.sequence && h.run != other.run
}

// conflictsWithHeld reports whether a backup that takes over at first has a run in held that early audio h cannot continue:
// the run has a file with the name and number of h, or would reach that number at other timestamps.
func (h heldSegment) conflictsWithHeld(held []heldSegment, first heldSegment) bool {
	return slices.ContainsFunc(held, func(other heldSegment) bool {
		if other.track != h.track || other.run.wasOnAir || other.run.isRetry || !other.outlastsStartOf(first.parsedSegment) {
			return false
		}
		return other.isRivalOf(h) && other.path == h.path ||
			h.listing.sequence == other.listing.sequence+1 && !h.listing.hasSplice && !isNear(other.part.getEnd(), h.part.start, h.part.duration)
	})
}

// beginsOtherStream reports whether s and lead are the first segments of playlists from different senders, with unrelated timestamps.
func (s *parsedSegment) beginsOtherStream(lead *parsedSegment) bool {
	areFirst := s.listing.sequence == 0 && lead.listing.sequence == 0 && s.listing.restoredTime.IsZero() && !s.part.isOpaque && !lead.part.isOpaque
	return areFirst && s.sender != lead.sender && (s.part.start-lead.part.start).Abs() > maxLateness
}

// removeStandbyAudio reports whether it has taken the run of segment's track off the air. It does so after two encoders have started together,
// if that run accompanies the standby's video and segment the video on air. segment continues source, which can be nil.
func (s *switcher) removeStandbyAudio(now time.Time, segment *parsedSegment, source *run) bool {
	current, lead := s.findRunOnAir(segment.track), s.findRunOnAir(s.leadTrack)
	if current == nil || current == source || lead == nil || s.isLead(segment) || segment.part.isOpaque || now.Sub(lead.creationTime) > s.assembler.aligner.getMaxLateness() {
		return false
	}
	// A first file that arrives a whole segment after the first video can be from a restarted encoder.
	if segment.listing.sequence == 0 && now.Sub(lead.creationTime) > s.assembler.aligner.targetDuration {
		return false
	}
	// Tracks pass a splice at different times, so their timestamps do not identify an encoder then.
	hasSplice := segment.listing.hasSplice || s.passed[segment.track].spliceCount > 0 || s.passed[s.leadTrack].spliceCount > 0
	if hasSplice || (segment.part.getEnd()-lead.end).Abs() > s.getTimeout() || !slices.ContainsFunc(s.held, func(video heldSegment) bool {
		if video.track != s.leadTrack || video.run.wasOnAir || video.run.isRetry || (current.end-video.run.end).Abs() > s.getTimeout() {
			return false
		}
		if video.sender != lead.sender {
			return current.sender == video.sender && segment.sender == lead.sender && (current.end-segment.part.getEnd()).Abs() > s.getTimeout()
		}
		return (current.end - lead.end).Abs() > s.assembler.aligner.getMaxLateness()
	}) {
		return false
	}
	current.isOnAir, current.wasOnAir = false, false
	s.earlyAudio = slices.DeleteFunc(s.earlyAudio, func(audio heldSegment) bool { return audio.run == current })
	s.assembler.aligner.audioQueue = slices.DeleteFunc(s.assembler.aligner.audioQueue, func(queued queuedAudio) bool {
		return queued.track == current.track && slices.ContainsFunc(current.recentUploads, func(id uploadID) bool { return id.digest == queued.digest })
	})
	delete(s.passed, segment.track)
	return true
}

// alignPackedAudio gives early packed audio without timestamps the times of lead, the stream's first video. It reports whether any has changed.
// Tracks need not begin together, so it only shifts audio that is over getMaxLateness behind lead, from the file with the number of lead.
func (s *switcher) alignPackedAudio(lead *parsedSegment) (isChanged bool) {
	if !s.leadTime.IsZero() || slices.ContainsFunc(s.earlyAudio, func(audio heldSegment) bool {
		return lead.part.start-audio.part.start <= s.assembler.aligner.getMaxLateness()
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
			audio.part, audio.run.end, isChanged = audio.part.withClip(aligned.part.clip), aligned.part.getEnd(), true
		}
		// Listed durations can be rounded.
		offsets[audio.clock] = audio.part.getEnd() - audio.listing.start - audio.listing.duration
	}
	return isChanged
}

// takeEarlyAudio empties earlyAudio. It returns held with the files that can be from the encoder of candidate, which takes over at first, and the other files.
func (s *switcher) takeEarlyAudio(held []heldSegment, first, candidate heldSegment, isBackup bool) (extended, replacedAudio []heldSegment) {
	playlist := s.catalog.findMultivariant(candidate.track)
	for _, audio := range s.earlyAudio {
		fitsCandidate := audio.part.start < candidate.part.getEnd()+s.getTimeout() && audio.outlastsStartOf(first.parsedSegment)
		if s.catalog.findMultivariant(audio.track) == playlist && fitsCandidate && (!isBackup || !audio.conflictsWithHeld(held, first)) {
			held = append(held, audio)
		} else {
			replacedAudio = append(replacedAudio, audio)
		}
	}
	s.earlyAudio = nil
	return held, replacedAudio
}
