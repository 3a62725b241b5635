package ingest

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

const (
	// maxRunCount bounds the runs of one track: a few encoders and their earlier processes.
	maxRunCount = 4
	// minContinuityCount segments show that an encoder continues its MPEG-TS continuity counters.
	minContinuityCount = 3
	// reorderWindow is how long a segment can overtake its predecessor.
	reorderWindow = time.Second
)

type span struct{ start, end time.Duration }

type heldSegment struct {
	*parsedSegment
	run *run
}

// switcher passes the segments of one encoder to the assembler, and holds those of the others. When
// the encoder on air is overdue, the newest other one takes over. It has no I/O or clock. See journal/redundant-encoders.md.
type switcher struct {
	assembler *assembler
	catalog   *catalog
	runs      map[string][]*run
	passed    map[string]passedTrack
	// period is the highest of any track, which began at periodTime with the segment periodSequence at periodStart.
	period         int
	periodTime     time.Time
	periodSequence uint64
	periodStart    time.Duration
	// earlyAudio holds the audio that has passed ahead of its video. With equal timestamps it can be a backup's.
	earlyAudio []heldSegment
	// held is in order of arrival.
	held []heldSegment
	// leadTrack and leadTime are the track and arrival of the last segment that kept the channel on air.
	leadTrack string
	leadTime  time.Time
	// restoredTime is the original arrival of the last restored upload, until discardRestoredTracks has removed it.
	restoredTime time.Time
	// takeoverCount counts the changes to an encoder that was already running.
	takeoverCount int
	// resumeTime is when the publisher last continued after a pause while another encoder stood by.
	resumeTime time.Time
	// originTimes has those of the runs at resumeTime. leadDueTime is the latest dueTime on air.
	originTimes map[*playlistClock]time.Time
	leadDueTime time.Time
	// isLeadOpaque means that the last segment of leadTrack had the times of its playlistClock.
	isLeadOpaque bool
}

// getTimeout returns the silence after which an encoder has failed. Viewers have twice that in their buffers.
func (s *switcher) getTimeout() time.Duration { return s.assembler.aligner.targetDuration * 3 / 2 }

// addSegment passes segment on or holds it.
func (s *switcher) addSegment(now time.Time, segment trackSegment) {
	parsed, source, err := s.matchRun(segment)
	switch {
	case err != nil:
		s.assembler.recordError(segment.path, err)
		return
	case parsed.text == nil && segment.hasSavedProgress && s.assembler.fillSavedGap(now, parsed):
		return
	case source != nil && parsed.text == nil && source.digest == parsed.part.digest && !parsed.isMarkedSuccessor(source.sequence):
		// Only a repeat of the previous upload is a duplicate: an encoder that restarts on a file repeats its bytes exactly.
		return
	}
	minArrivalTime := s.leadTime.Add(-s.getTimeout() - s.measureAudioLag())
	s.dropHeld(func(held heldSegment) bool {
		return held.arrivalTime.Before(minArrivalTime) || now.After(s.catalog.getPendingExpiry(held.arrivalTime))
	})
	s.discardRestoredTracks(now, parsed)
	if parsed.text != nil {
		s.addText(now, parsed)
		return
	}
	s.assembler.aligner.removeOldSlots(now)
	s.catalog.hasUnsavedState = s.catalog.initSections.recordUse(parsed) || s.catalog.hasUnsavedState
	s.assignDueTime(now, parsed)
	s.resumeTrack(now, parsed)
	isReplacement := s.removeStandbyAudio(now, parsed, source)
	s.assignPeriod(now, parsed, source)
	isOnAir := s.belongsOnAir(now, parsed, source)
	isRetry := s.isRetry(parsed, source)
	if source == nil {
		source = s.addRun(now, segment.track)
	}
	source.recordSegment(now, parsed)
	source.isLead, source.isRetry = s.isLead(parsed), isRetry
	if !isOnAir || isRetry {
		source.isOnAir, source.wasOnAir = false, false
		s.held = append(s.held, heldSegment{parsed, source})
		return
	}
	// A rendition's first segment can precede the multivariant playlist that adds it.
	if index := slices.IndexFunc(s.held, func(held heldSegment) bool { return held.run == source }); index >= 0 && (isReplacement || s.assembler.activeLadder.isEmpty()) {
		s.passHeldRun(now, index)
	}
	s.passSegment(now, heldSegment{parsed, source})
	for index := s.findOvertaker(now, source); index >= 0; index = s.findOvertaker(now, source) {
		source = s.held[index].run
		s.passHeldRun(now, index)
	}
	if parsed.part.isSplice {
		s.passHeldSplices(now)
	}
}

// isRetry reports whether the encoder on air has uploaded segment before. A restarted one can repeat its bytes too, but
// begins a playlist. So can a backup, which keeps the pace of the media.
func (s *switcher) isRetry(segment *parsedSegment, source *run) bool {
	current := s.findRunOnAir(segment.track)
	return (source == nil || source.isRetry && segment.arrivalTime.Sub(source.arrivalTime) < segment.part.duration/2) && current != nil && current.hasUpload(segment)
}

func (r *run) hasUpload(segment *parsedSegment) bool {
	return r.clock == segment.clock && slices.Contains(r.recentUploads, uploadID{segment.listing.sequence, segment.part.getEnd(), segment.part.digest})
}

func (s *switcher) hasHeldSegment(source *run) bool {
	return slices.ContainsFunc(s.held, func(held heldSegment) bool { return held.run == source })
}

// passHeldSplices passes the tracks that have reached a discontinuity earlier, with numbers that did not continue.
// An encoder that restarts gives all playlists one first number, although they had different last ones.
func (s *switcher) passHeldSplices(now time.Time) {
	for _, held := range slices.Clone(s.held) {
		if held.text != nil || !held.listing.isDiscontinuity || held.run.wasOnAir || held.run.isRetry ||
			now.Sub(held.run.creationTime) > s.getTimeout() || s.passed[held.track].period == s.period {
			continue
		}
		if s.assignPeriod(now, held.parsedSegment, nil); s.belongsOnAir(now, held.parsedSegment, nil) {
			s.passHeldRun(now, slices.Index(s.held, held))
		}
	}
}

// passHeldRun passes the held segment at firstIndex, and those that continue it.
func (s *switcher) passHeldRun(now time.Time, firstIndex int) {
	later := slices.Clone(s.held[firstIndex:])
	s.held = slices.Delete(s.held, firstIndex, len(s.held))
	for _, held := range later {
		if held.run == later[0].run {
			s.passSegment(now, held)
		} else {
			s.held = append(s.held, held)
		}
	}
}

// dropHeld removes held segments. A standby encoder's are no loss, since the encoder on air has sent the same content.
func (s *switcher) dropHeld(isDropped func(heldSegment) bool) {
	s.held = slices.DeleteFunc(s.held, func(held heldSegment) bool {
		if isDropped(held) && !held.run.isRetry && !s.hasRedundantEncoder(held) {
			s.assembler.recordOmission("segments of %s whose timestamps do not continue the stream", held.track)
			if current := s.findRunOnAir(held.track); current != nil && current.clock == held.clock {
				s.assembler.recordError(held.path, errors.New("segment is discarded, because the timeline has no entry for its timestamps"))
			}
		}
		return isDropped(held)
	})
}

// hasRedundantEncoder reports whether another encoder has sent the segments of a rendition since about when held arrived.
func (s *switcher) hasRedundantEncoder(held heldSegment) bool {
	for _, runs := range s.runs {
		if slices.ContainsFunc(runs, func(r *run) bool {
			return r.isLead && !r.isOnAir && len(r.recentUploads) > 1 && !r.arrivalTime.Before(held.arrivalTime.Add(-s.getTimeout()))
		}) {
			return true
		}
	}
	return false
}

// matchRun parses segment, and returns the run that it continues or repeats, if any.
func (s *switcher) matchRun(segment trackSegment) (*parsedSegment, *run, error) {
	expectedStart := s.assembler.aligner.getEnd()
	if current := s.findRunOnAir(segment.track); current != nil && current.duration > 0 {
		expectedStart = current.end
	} else if pending := s.assembler.aligner.findPendingSlot(); pending != nil {
		// Packed audio without a timestamp begins with the video that waits for it.
		expectedStart = pending.start
	}
	parsed, err := parseSegment(segment, expectedStart)
	if err != nil || parsed.text != nil {
		return parsed, nil, err
	}
	s.chooseTimeSource(parsed)
	match := s.findContinuedRun(parsed)
	// A backup that reads the same file repeats the bytes on air, but continues its own run. One of two equal copies of a missed segment is from the encoder on air.
	for _, candidate := range s.runs[segment.track] {
		if match == nil && candidate.digest == parsed.part.digest && candidate.isOnAir == candidate.wasOnAir && s.findMissed(parsed) == nil {
			return parsed, candidate, nil
		}
	}
	parsed = s.catalog.initSections.chooseVersion(parsed, match)
	s.chooseTimeSource(parsed)
	return parsed, match, nil
}

// chooseTimeSource places all tracks of an encoder by their playlists if one of them is opaque.
func (s *switcher) chooseTimeSource(segment *parsedSegment) {
	segment.setTimeSource(segment.hasOpaquePeer || s.isLeadOpaque && !s.isLead(segment))
}

// findContinuedRun returns nil if parsed continues no run.
func (s *switcher) findContinuedRun(parsed *parsedSegment) *run {
	var match *run
	for _, candidate := range s.runs[parsed.track] {
		// A late or repeated segment of one advertisement can have the timestamps that the next one needs.
		if (candidate.isOnAir || candidate.isRetry) && s.findMissed(parsed) != nil || candidate.isOnAir && candidate.hasUpload(parsed) {
			continue
		}
		if candidate.isContinuedBy(parsed) || candidate.isContinuedWithOwnInit(parsed) {
			if match == nil || candidate.rankMatch(parsed) > match.rankMatch(parsed) {
				match = candidate
			}
		}
	}
	return match
}

func (s *switcher) addRun(now time.Time, track string) *run {
	added := &run{track: track, creationTime: now, arrivalTime: now, counters: remux.Counters{}}
	runs := slices.DeleteFunc(s.runs[track], func(old *run) bool {
		return !old.isOnAir && now.Sub(old.arrivalTime) > s.assembler.aligner.getMaxLateness()
	})
	if len(runs) == maxRunCount {
		oldestIndex := slices.IndexFunc(runs, func(old *run) bool { return !old.isOnAir })
		runs = slices.Delete(runs, oldestIndex, oldestIndex+1)
	}
	s.runs[track] = append(runs, added)
	evictOldest(s.runs, 2*maxTrackCount, func(runs []*run) time.Time { return slices.MaxFunc(runs, compareArrivals).arrivalTime })
	return added
}

func compareArrivals(a, b *run) int { return a.arrivalTime.Compare(b.arrivalTime) }

func (s *switcher) findRunOnAir(track string) *run {
	if index := slices.IndexFunc(s.runs[track], func(r *run) bool { return r.isOnAir }); index >= 0 {
		return s.runs[track][index]
	}
	return nil
}

// belongsOnAir decides on a segment that continues source, which is nil if it continues no run.
func (s *switcher) belongsOnAir(now time.Time, segment *parsedSegment, source *run) bool {
	part, timeline := segment.part, s.assembler.aligner
	current := s.findRunOnAir(segment.track)
	switch {
	case s.leadTrack == "":
		return true
	case s.hasOtherMultivariant(segment):
		return false
	case source != nil && source.isOnAir, source == nil && current != nil && current.isResumedBy(segment):
		return true
	case part.followsDowntime && part.period > timeline.period:
		return true
	case segment.isLate:
		return !s.isLead(segment) || timeline.findSlot(part) != nil
	case !s.isLead(segment):
		return s.isNewAudio(now, part, source, current) || s.resumesAudio(now, segment, current)
	case source == nil && current != nil && part.start >= current.end-keyframeTolerance:
		// An outage of this track explains a jump up to the elapsed time.
		return part.getEnd()-current.end <= now.Sub(cmp.Or(current.restoredTime, current.arrivalTime))+s.getTimeout()-timeline.targetDuration || timeline.findSlot(part) != nil
	case current != nil && segment.listing.beginsPlaylist && segment.clock != current.clock && segment.listing.sequence < current.sequence:
		// A restarted encoder repeats the timestamps of the previous process's gaps.
		return false
	case source != nil && !source.wasOnAir && current != nil && now.Sub(current.arrivalTime) <= s.getTimeout():
		return false
	}
	// The segment can still be a late one, or the first of a rendition. Only a playlist can declare the former.
	target := timeline.findSlot(part)
	isListed := s.catalog.findMultivariant(segment.track) != "" || s.assembler.activeLadder.hasTrack(segment.track)
	if source != nil && source.wasOnAir && current != nil {
		return target != nil && target.epoch != timeline.epoch
	}
	// A rendition that always arrives first finds no slot. It returns once the others have continued without its run on air.
	if current != nil && isListed && s.leadTime.Sub(current.arrivalTime) > s.getTimeout() && isNear(timeline.getEnd(), part.start, part.duration) {
		return true
	}
	return target != nil && (isListed || target.submission == nil) || current == nil && isListed && timeline.followsLastSlot(part)
}

// hasOtherMultivariant reports whether the multivariant playlists show that segment is not from the encoder on air.
func (s *switcher) hasOtherMultivariant(segment *parsedSegment) bool {
	playlist, onAirLadder := s.catalog.findMultivariant(segment.track), s.catalog.findLadder(s.leadTrack)
	switch active := s.assembler.activeLadder; {
	case onAirLadder.isEmpty():
		return playlist != "" && !active.isEmpty() && !slices.ContainsFunc(active.Variants, func(v variant) bool { return s.catalog.findLadder(segment.track).hasTrack(v.Track) })
	case onAirLadder.hasTrack(segment.track):
		return false
	default:
		return playlist != "" || s.findRunOnAir(segment.track) == nil && segment.part.hasVideo()
	}
}

// isNewAudio reports whether audio that does not continue the run on air is from the encoder on air. After
// a pause or an outage, ffmpeg sends fragments of one frame at once, and they arrive in any order.
func (s *switcher) isNewAudio(now time.Time, part trackPart, source, current *run) bool {
	lead, silence := part.getEnd()-s.assembler.aligner.getEnd(), now.Sub(s.leadTime)
	switch {
	case s.repeatsAudio(part):
		return false
	case source == nil && current != nil && isNear(current.end, part.start, min(current.duration, part.duration)) && now.Sub(current.arrivalTime) < part.duration/2:
		// It has the timestamps of the run on air, but neither its continuity counters nor its cadence.
		return false
	case current == nil && s.catalog.findMultivariant(part.track) == s.catalog.findMultivariant(s.leadTrack):
		return true
	case source != nil && current != nil && now.Sub(current.arrivalTime) <= s.getTimeout() && s.hasStandby():
		return false
	}
	// Audio can be ahead of the last video by the time since that arrived.
	return lead > -s.getTimeout() && lead <= silence+s.getTimeout()/2
}

func (s *switcher) repeatsAudio(part trackPart) bool {
	return part.period <= s.passed[part.track].period && slices.ContainsFunc(s.passed[part.track].spans, func(passed span) bool {
		return min(passed.end, part.getEnd())-max(passed.start, part.start) > part.duration/2
	})
}

// isLead reports whether segment can begin an entry.
func (s *switcher) isLead(segment *parsedSegment) bool {
	return segment.part.hasVideo() || segment.text == nil && slices.ContainsFunc(
		[]ladder{s.catalog.findLadder(segment.track), s.assembler.activeLadder}, func(l ladder) bool { return l.hasVariant(segment.track) })
}

func (s *switcher) passSegment(now time.Time, segment heldSegment) {
	if s.isLead(segment.parsedSegment) {
		if s.leadTrack == "" && s.alignPackedAudio(segment.parsedSegment) {
			s.replaceEarlyAudio(now, s.earlyAudio)
		}
		s.removeRivalAudio(now, segment.parsedSegment)
		s.setLeadOpaque(now, segment.part.isOpaque)
	} else {
		s.chooseTimeSource(segment.parsedSegment)
	}
	if segment.text == nil {
		s.assignPeriod(now, segment.parsedSegment, segment.run)
	}
	segment.run.period = segment.part.period
	// A late segment does not replace the run that has continued without it.
	if current := s.findRunOnAir(segment.track); !segment.isLate && (current == nil || segment.part.period > current.period ||
		segment.part.start >= current.end-current.duration && (!segment.run.wasOnAir || !segment.run.isLead)) {
		if current != nil {
			s.runs[segment.track] = slices.DeleteFunc(s.runs[segment.track], func(r *run) bool { return r == current && r != segment.run })
		}
		segment.run.isOnAir, segment.run.wasOnAir = true, true
	}
	if segment.text == nil {
		s.recordPassed(now, segment)
	}
	if s.isLead(segment.parsedSegment) {
		if segment.dueTime.IsZero() || segment.dueTime.After(s.leadDueTime) {
			s.leadDueTime = segment.dueTime
		}
		s.leadTrack, s.leadTime, s.earlyAudio = segment.track, cmp.Or(segment.part.restoredTime, segment.arrivalTime), nil
	} else if segment.text == nil && (s.leadTrack == "" || segment.part.start+segment.part.duration/2 > s.assembler.aligner.getEnd()) {
		s.earlyAudio = append(s.earlyAudio[max(0, len(s.earlyAudio)+1-maxTrackCount):], segment)
	}
	s.updateLadder(segment.track)
	s.assembler.addSegment(now, segment.parsedSegment)
}

// setLeadOpaque passes again the audio that has preceded an encoder's first video, if it has had the other source of times.
func (s *switcher) setLeadOpaque(now time.Time, isOpaque bool) {
	isChanged := isOpaque != s.isLeadOpaque
	s.catalog.hasUnsavedState = s.catalog.hasUnsavedState || isChanged
	if s.isLeadOpaque = isOpaque; isChanged && s.leadTrack == "" {
		s.replaceEarlyAudio(now, s.earlyAudio)
	}
}

// replaceEarlyAudio forgets the audio that has passed before an encoder's first video, and passes earlyAudio instead.
func (s *switcher) replaceEarlyAudio(now time.Time, earlyAudio []heldSegment) {
	s.earlyAudio, s.assembler.aligner.audioQueue = nil, nil
	clear(s.passed)
	for _, audio := range earlyAudio {
		s.passSegment(now, audio)
	}
}

// updateLadder gives the assembler the multivariant playlist of the encoder on air, or else that of track.
func (s *switcher) updateLadder(track string) {
	if s.leadTrack != "" {
		track = s.leadTrack
	}
	s.assembler.declaredLadder = s.catalog.findLadder(track)
}

// findOvertaker returns the index of the held segment that follows source on air and has arrived just before it, or -1.
func (s *switcher) findOvertaker(now time.Time, source *run) int {
	return slices.IndexFunc(s.held, func(held heldSegment) bool {
		return source.isOnAir && held.track == source.track && held.run != source && !held.run.isRetry && now.Sub(held.run.creationTime) <= reorderWindow &&
			source.isContinuedBy(held.parsedSegment)
	})
}

// findCandidate returns the newest segment that has arrived since the encoder on air last sent one, preferring one that can begin an entry.
// A segment whose run has gone on air without it is from no other encoder.
func (s *switcher) findCandidate() (candidate heldSegment, ok bool) {
	for _, held := range s.held {
		if s.isSentAfterLead(held) && !s.accompaniesStandbyVideo(held) && !held.run.wasOnAir && !held.run.isRetry && held.text == nil && (!ok || s.isLead(held.parsedSegment) || !s.isLead(candidate.parsedSegment)) {
			candidate, ok = held, true
		}
	}
	return candidate, ok
}

// getDeadline returns when takeOver must next be called.
func (s *switcher) getDeadline() (time.Time, bool) {
	_, ok := s.findCandidate()
	// While the first entry waits for further tracks, the candidate can be one of them.
	ok = ok && (!s.assembler.activeLadder.isEmpty() || s.assembler.aligner.findPendingSlot() == nil)
	// The uploads of the encoder on air can be anywhere in the backlog of a pause.
	if graceTime := s.resumeTime.Add(reorderWindow); graceTime.After(s.leadTime.Add(s.getTimeout())) {
		return graceTime, ok
	}
	return s.leadTime.Add(s.getTimeout()), ok
}

// takeOver puts the newest other encoder on air, from the first segment that it has sent since the last one on air.
func (s *switcher) takeOver(now time.Time) {
	s.mergeHeldRuns()
	candidate, ok := s.findCandidate()
	if !ok {
		return
	}
	playlist := s.catalog.findMultivariant(candidate.track)
	held := slices.DeleteFunc(s.held, func(held heldSegment) bool {
		runs := slices.DeleteFunc(slices.Clone(s.runs[held.track]), func(r *run) bool { return r.isOnAir })
		isOutdated := len(runs) == 0 || held.run.arrivalTime.Before(slices.MaxFunc(runs, compareArrivals).arrivalTime.Add(-reorderWindow))
		return held.run != candidate.run && (isOutdated || s.catalog.findMultivariant(held.track) != playlist)
	})
	first := held[slices.IndexFunc(held, func(held heldSegment) bool { return held.run == candidate.run && s.followsLead(held) })]
	isBackup := candidate.run.creationTime.Before(s.leadTime)
	if isBackup {
		s.takeoverCount++
		first = s.rewindToAudioEnd(held, first)
	}
	if previous := s.findRunOnAir(candidate.track); isBackup || previous == nil || first.part.start < previous.end {
		s.period, s.periodSequence = s.period+1, 0
		s.discardQueuedMedia(now, isBackup)
		s.markCommonOutage(now, first.parsedSegment)
	}
	for _, runs := range s.runs {
		for _, r := range runs {
			r.isOnAir = false
		}
	}
	s.held, s.leadTrack = nil, ""
	clear(s.passed)
	held, replacedAudio := s.takeEarlyAudio(held, first, candidate, isBackup)
	for _, segment := range held {
		if segment.text != nil && isBackup && !trimStandbyText(segment.parsedSegment, first.parsedSegment) {
			continue
		}
		if segment.text != nil || segment.outlastsStartOf(first.parsedSegment) && !s.repeatsAudio(segment.part) {
			s.passSegment(now, segment)
		}
	}
	// The backup may have stalled too. If the replaced encoder then resumes first, its next video needs that audio.
	if isBackup && s.leadTrack != "" {
		s.earlyAudio = append(replacedAudio, s.earlyAudio...)
	}
}

// followsLead reports whether held was sent after the last segment on air. The backlog of a pause
// arrives in any order, so in it each segment counts as sent when it was due by its encoder's pace.
func (s *switcher) followsLead(held heldSegment) bool {
	if s.hasDueTimes(held) || s.isSentAfterLead(held) {
		return s.isSentAfterLead(held)
	}
	slots, age := s.assembler.aligner.slots, time.Duration(held.run.sequence-held.listing.sequence)*held.part.duration
	isBacklog := len(slots) > 0 && !held.arrivalTime.Before(s.resumeTime) && s.leadTime.Sub(s.resumeTime) <= reorderWindow
	return isBacklog && held.run.arrivalTime.Add(-age).After(slots[len(slots)-1].dueTime)
}

// outlastsStartOf reports whether s has media from the start of first on. Across a splice, only their playlists relate them.
func (s *parsedSegment) outlastsStartOf(first *parsedSegment) bool {
	isAfterSplice := func(later, earlier *parsedSegment) bool {
		_, spliceTime := later.locateSplice()
		_, earlierSpliceTime := earlier.locateSplice()
		isSameSplice := earlier.listing.hasSplice && (later.listing.spliceSequence == earlier.listing.spliceSequence || spliceTime.Before(earlierSpliceTime))
		return later.listing.hasSplice && !isSameSplice && spliceTime.After(earlier.clock.originTime.Add(earlier.listing.start+earlier.listing.duration/2))
	}
	return isAfterSplice(s, first) || !isAfterSplice(first, s) && !s.trailsSpliceOf(first) && s.part.getEnd() > first.part.start+min(first.part.duration/2, minAudioSpan)
}

// trailsSpliceOf reports whether s precedes the last splice of first, although its track lags so far that its arrival suggests
// otherwise. Its playlist then lacks that splice, and its timestamps differ from those of first by more than a lag explains.
func (s *parsedSegment) trailsSpliceOf(first *parsedSegment) bool {
	_, spliceTime := first.locateSplice()
	_, ownSpliceTime := s.locateSplice()
	lacksSplice := !s.listing.hasSplice || s.listing.spliceSequence != first.listing.spliceSequence && ownSpliceTime.Before(spliceTime)
	elapsed := s.clock.originTime.Add(s.listing.start).Sub(first.clock.originTime.Add(first.listing.start))
	return first.listing.hasSplice && lacksSplice && s.part.start-first.part.start-elapsed > max(first.part.duration, first.part.usualDuration)
}

// markCommonOutage adds gaps for the time in which the uploads of both encoders have failed. Their timestamps are not comparable.
func (s *switcher) markCommonOutage(now time.Time, first *parsedSegment) {
	silence, timeline := first.arrivalTime.Sub(s.leadTime)-first.part.duration, s.assembler.aligner
	missing := min(silence.Round(first.part.duration), time.Duration(min(first.missingCount, uint64(maxOutage/minAudioSpan)))*first.part.duration)
	if len(timeline.slots) > 0 && missing >= timeline.targetDuration/2 && missing <= maxOutage {
		timeline.appendGaps(now, missing)
	}
}

// discardQueuedMedia drops the audio and cues for which the previous encoder has sent no video. A backup has the same content.
func (s *switcher) discardQueuedMedia(now time.Time, isBackup bool) {
	omissions := s.assembler.omissions
	if s.assembler.aligner.findPendingSlot() == nil {
		s.assembler.submitFinalRemainders(now)
		last := s.assembler.lastSlot
		if isBackup {
			// Its cues can have the same playlist and timestamps.
			last = nil
		}
		s.assembler.discardCues(s.leadTime.Add(maxUploadSkew), last)
	}
	if isBackup {
		s.assembler.omissions = omissions
	} else {
		s.assembler.aligner.discardAudio(func(queued queuedAudio) bool { return queued.arrivalTime.Before(s.leadTime) })
	}
	s.assembler.beginEncoder()
}

// countStandbySegments returns the number and size of the held segments.
func (s *switcher) countStandbySegments() (count, length int) {
	for _, held := range s.held {
		length += len(held.body)
	}
	return len(s.held), length
}

// hasStandby reports whether another encoder is sending beside the one on air.
func (s *switcher) hasStandby() bool {
	return slices.ContainsFunc(s.held, func(held heldSegment) bool {
		return held.run.isLead && !held.run.wasOnAir && held.run.creationTime.Before(s.leadTime) && held.run.arrivalTime.After(held.run.creationTime) && held.run.arrivalTime.After(s.leadTime.Add(-s.getTimeout()))
	})
}

// reset lets the next encoder go on air at once.
func (s *switcher) reset() {
	s.dropHeld(func(heldSegment) bool { return true })
	clear(s.runs)
	clear(s.passed)
	s.period, s.periodSequence = s.period+1, 0
	s.held, s.leadTrack, s.earlyAudio = nil, "", nil
}
