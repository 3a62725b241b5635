package ingest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/publisher"
)

const lostAudioOmission = "separate audio that has no video, or has arrived too late for it"

// assembler turns the segments of one encoder's tracks into Submissions. It has no I/O or clock.
type assembler struct {
	channel           string
	renditionDeadline time.Duration
	catalog           *catalog
	aligner           *aligner
	target            targetEstimator
	textQueues        map[string]*textQueue
	// arrivalTime is when the encoder last sent a segment, and burstTime when it last did so far ahead of real time.
	arrivalTime, burstTime time.Time
	// pacedTime is when a rendition's segment last followed its predecessor in about real time.
	pacedTime time.Time
	// previousTrackCount is that of the channel's earlier encoder, whose viewers are waiting, or 0.
	previousTrackCount int
	// overflowTime is the creationTime of the last slot that was submitted because maxSlotCount others followed it.
	overflowTime time.Time
	// audioTime is when it last sent separate audio.
	audioTime         time.Time
	hasEncryptedMedia bool
	// embedsAudio is that of the session.
	embedsAudio bool
	// minPartCount is the number of parts per target duration that the encoder's largest segment has needed.
	minPartCount int
	fileGaps     []*fileGaps
	savedEntries []savedEntry
	// encodeCheckpoint returns the progress up to the newest output.
	encodeCheckpoint func() json.RawMessage
	// isRestorable is nil before a shutdown. It reports whether the next process will find an upload.
	isRestorable func(*upload) bool

	// declaredLadder is from the encoder's multivariant playlist. The other fields describe the last Submission.
	declaredLadder, activeLadder ladder
	lastEpoch                    int
	lastSlot                     *slot
	lastHeader                   *publisher.Submission
	nextProgramTime              time.Time
	container                    media.Container
	encodings                    map[string]encoding
	fileCursors                  map[string]fileCursor
	sentDateRanges               []sentDateRange
	// entryCount counts the Submissions. recentTags holds the last one's tags, and trackTags the tracks' that it has lacked.
	entryCount int
	recentTags string
	trackTags  []string

	// unusedTracks holds those outside the ladder of which the audit has reported a segment.
	unusedTracks []string

	outputs   []output
	errs      []error
	omissions []string
}

func newAssembler(channel string, catalog *catalog, minTargetDuration, renditionDeadline time.Duration) *assembler {
	return &assembler{
		channel: channel, catalog: catalog, renditionDeadline: renditionDeadline, aligner: newAligner(minTargetDuration),
		target:     targetEstimator{minimum: minTargetDuration, current: minTargetDuration},
		textQueues: make(map[string]*textQueue),
		encodings:  make(map[string]encoding), fileCursors: make(map[string]fileCursor),
	}
}

// addSegment aligns segment.
func (a *assembler) addSegment(now time.Time, segment *parsedSegment) {
	if segment.text != nil {
		a.addText(now, segment)
		return
	}
	whole := segment.part
	a.arrivalTime, a.hasEncryptedMedia = now, a.hasEncryptedMedia || whole.isEncrypted()
	a.aligner.restartAudioTimeouts(now)
	if a.isSeparateAudio(now, whole) {
		a.audioTime = now
		for _, part := range a.fillAudioGaps(now, whole) {
			a.aligner.queueAudio(now, part)
		}
	} else {
		if !whole.hasVideo() && !a.aligner.hasRecentVideo(now) {
			a.promoteQueuedAudio(now)
		}
		if err := a.addParts(now, whole); err != nil {
			a.errs = append(a.errs, &unplacedError{segment.upload, err})
		}
	}
	a.aligner.distributeAudio(now, a.getPartDuration())
}

func (a *assembler) addText(now time.Time, segment *parsedSegment) {
	queue := a.textQueues[segment.track]
	if queue == nil {
		queue = a.newTextQueue(now, segment)
	}
	if now.Sub(queue.arrivalTime) < segment.listing.duration/2 {
		a.burstTime = now
	}
	queue.recordUpload(segment)
	if queue.recordSequence(segment); a.fillTextGap(queue, segment) {
		return
	}
	if !queue.addText(cmp.Or(segment.listing.restoredTime, now), segment.text, segment.receipt) {
		a.recordOmission("cues of the track %s beyond %d bytes that wait for their video", segment.track, maxTextLength)
	}
	a.textQueues[segment.track] = queue
	evictOldest(a.textQueues, maxTrackCount, func(queue *textQueue) time.Time { return queue.arrivalTime })
	if (a.catalog.hasDeclaredPeer || !a.declaredLadder.isEmpty()) && !a.declaredLadder.hasTrack(segment.track) && queue.uploadCredit > 1 {
		a.recordOmission("the track %s, which is not in the channel's ladder", segment.track)
	}
}

// addParts splits an overlong clip and aligns each part. A part that follows a missing keyframe becomes a gap.
func (a *assembler) addParts(now time.Time, whole trackPart) (err error) {
	holes := whole.clip.ListFrameHoles()
	missingFrames := listDiscardedFrames(holes)
	// The publisher has been down during its first segment.
	isFirst := len(a.aligner.slots) == 0 || len(a.target.durations) == 0 && isNear(a.aligner.slots[0].start, whole.start, minAudioSpan)
	isDamaged := lacksKeyframes(whole, missingFrames, a.aligner.targetDuration) || len(missingFrames) > 0 && isFirst ||
		whole.isOpaque && whole.hasFailedUpload && a.aligner.spansOutage(whole)
	if !isDamaged || len(a.aligner.slots) == 0 {
		whole.usualDuration = a.target.inferUsualDuration(whole, missingFrames)
		a.aligner.targetDuration = a.target.addSegment(whole.start, whole.duration, whole.usualDuration)
		// The duration of a damaged first segment can be that of an outage, so the first intact one replaces it.
		if isDamaged {
			a.target.reset()
		}
	}
	a.aligner.reserveSlots(now, &whole)
	whole.isIndivisible = whole.isIndivisible || !isDamaged && hasDropoutInsideGOP(holes) && whole.fitsOneEntry()
	parts := a.splitToFit(whole)
	if !isDamaged && whole.hasVideo() && whole.fitsOneEntry() && a.aligner.separatesGOP(parts) {
		whole.isIndivisible = true
		parts = []trackPart{whole}
	} else if isDamaged {
		moveCutsToMissingFrames(parts, whole, missingFrames)
	}
	if isDamaged && whole.isEncrypted() && a.aligner.spansOutage(whole) {
		parts, err = nil, fmt.Errorf("encrypted segment of %v cannot be split, so it is a gap; ffmpeg sends one without keyframes after an outage", whole.duration)
		gap := whole.withClip(nil)
		for _, gap.duration = range a.aligner.splitIntoGaps(whole.duration) {
			parts, gap.start, gap.segmentTags = append(parts, gap), gap.getEnd(), segmentTags{}
		}
	}
	return cmp.Or(err, a.alignParts(now, whole, parts, isDamaged))
}

// alignParts gives slots to parts, which whole has been split into. isDamaged means that it lacks keyframes.
func (a *assembler) alignParts(now time.Time, whole trackPart, parts []trackPart, isDamaged bool) (err error) {
	// followsGap means that the previous part has no entry, or that gaps follow it.
	followsGap := false
	for index, next := range parts {
		// The frame before a pause is shown for longer than an entry lasts. Gaps then cover the rest.
		if next.duration > getMaxDuration(a.aligner.targetDuration) && !next.isEncrypted() && !next.isIndivisible {
			next.duration, next.omittedDuration = a.aligner.targetDuration, next.omittedDuration+next.duration-a.aligner.targetDuration
		}
		switch needsReferences := index > 0 && next.clip != nil && !next.clip.BeginsWithSync(); {
		case needsReferences && isDamaged:
			next.clip = nil
			err = fmt.Errorf("segment of %v lacks frames and has no keyframe after %v, so the rest is a gap; "+
				"ffmpeg discards the keyframes that it fails to upload", whole.duration, next.start-whole.start)
		case needsReferences && (followsGap || next.start-a.aligner.getEnd() >= a.aligner.targetDuration/2):
			next.clip = nil
			err = cmp.Or(err, fmt.Errorf("segment of %v is too long for one entry, and has no keyframe after its dropout, so the frames from %v to the next keyframe are a gap", whole.duration, next.start-whole.start))
		}
		target, alignErr := a.aligner.addToSlot(now, next)
		followsGap = next.omittedDuration > 0 || next.clip == nil || alignErr != nil
		if target != nil && target.submission != nil {
			a.submitLate(target)
		}
		err = cmp.Or(err, alignErr)
	}
	return err
}

func (a *assembler) getLadder() ladder {
	if a.declaredLadder.isEmpty() {
		return a.activeLadder
	}
	return a.declaredLadder
}

// isSeparateAudio reports whether next accompanies video, instead of being a rendition of an audio-only channel. A
// track that no ladder lists does so until its video is overdue: an audio-only entry would leave players without a picture.
func (a *assembler) isSeparateAudio(now time.Time, next trackPart) bool {
	switch tracks := a.getLadder(); {
	case next.hasVideo():
		return false
	case tracks.hasTrack(next.track):
		return !tracks.hasVariant(next.track)
	default:
		return a.catalog.hasDeclaredPeer || a.aligner.hasRecentVideo(now) || !a.aligner.isVideoOverdue(now)
	}
}

// getPromotionTime returns when the queued audio stops waiting for video, if nothing suggests that the channel has any.
func (a *assembler) getPromotionTime() (time.Time, bool) {
	if len(a.aligner.audioQueue) == 0 {
		return time.Time{}, false
	}
	oldest := a.aligner.audioQueue[0]
	expectsVideo := a.catalog.hasDeclaredPeer || a.aligner.hasRecentVideo(oldest.arrivalTime) || a.getLadder().hasAudioTrack(oldest.track) ||
		!oldest.restoredTime.IsZero() && a.lastHeader != nil && a.lastHeader.Renditions[0].AudioGroup != ""
	return oldest.arrivalTime.Add(videoTimeout), !expectsVideo
}

// promoteQueuedAudio makes renditions of the audio that waited for video.
func (a *assembler) promoteQueuedAudio(now time.Time) {
	for _, queued := range a.aligner.audioQueue {
		a.recordPartError(queued.trackPart, a.addParts(now, queued.trackPart))
	}
	a.aligner.audioQueue = nil
}

// recordPartError names the reason for which part is in no entry, and keeps its upload. It ignores a nil err.
func (a *assembler) recordPartError(part trackPart, err error) {
	switch {
	case err == nil:
	case part.receipt != nil && part.receipt.file.body != nil:
		a.errs = append(a.errs, &unplacedError{part.receipt.file, err})
	default:
		a.errs = append(a.errs, fmt.Errorf("%s: %w", part.track, err))
	}
}

func (a *assembler) recordOmission(format string, arguments ...any) {
	a.omissions = append(a.omissions, fmt.Sprintf(format, arguments...))
}

// getDeadline returns when takeOutputs must next be called.
func (a *assembler) getDeadline() (time.Time, bool) {
	if pending := a.aligner.findPendingSlot(); pending != nil {
		return a.getSlotDeadline(pending), true
	}
	deadline, ok := a.getPromotionTime()
	for _, gaps := range a.fileGaps {
		if !gaps.deadline.IsZero() && (!ok || gaps.deadline.Before(deadline)) {
			deadline, ok = gaps.deadline, true
		}
	}
	return deadline, ok
}

// getSlotDeadline gives a stream's first audio longer, because players set up their decoders from the
// first segment. So does its last: ffmpeg can pause for a second between its final uploads.
func (a *assembler) getSlotDeadline(pending *slot) time.Time {
	// The tracks of an encoder that reads a file or sends a backlog are as far apart as the CPU makes them, so the wait begins when it has caught up.
	// A track that has not begun does not show when that is.
	tracks, isCertain := a.chooseLadder(pending)
	if pending.isDowntime() && isCertain {
		return pending.creationTime
	}
	startTime, maxDelay := pending.creationTime, maxAudioDelaySegments*a.aligner.targetDuration
	if a.burstTime.After(startTime) && !a.isOverflowing(pending) {
		hasPreviousTracks := a.previousTrackCount > 0 && tracks.countTracks() >= a.previousTrackCount
		if tracks.mayGrow && !isCertain && (a.catalog.hasUndeclaredTrack || !hasPreviousTracks && !a.pacedTime.After(startTime)) {
			return startTime.Add(maxDelay)
		}
		startTime = startTime.Add(min(a.burstTime.Sub(startTime), maxDelay))
	}
	if tracks.mayGrow && !isCertain && a.isComplete(pending, tracks) {
		return startTime.Add(min(a.renditionDeadline, DefaultRenditionDeadline))
	}
	lacksAudio := func(track string) bool {
		return a.lastHeader == nil && pending.parts[track].clip == nil || pending.isLast && !a.hasAudio(pending, track)
	}
	if slices.ContainsFunc(a.getLadder().listAudioTracks(), lacksAudio) || a.awaitsLastText(pending, tracks) {
		// Audio that trails the video by several segments is still arriving.
		if pending.isLast && a.aligner.findNextSlot(pending) == nil {
			startTime = startTime.Add(min(max(0, a.audioTime.Sub(startTime)), maxLateness))
		}
		return startTime.Add(a.renditionDeadline + a.target.minimum)
	}
	if isCertain && a.isComplete(pending, tracks) {
		// The slot waits only for hasAudioRemainder.
		return pending.creationTime.Add(min(a.renditionDeadline, maxUploadSkew))
	}
	return startTime.Add(a.renditionDeadline)
}

// isOverflowing reports whether too many slots are pending to wait for the end of a burst. The gaps of one outage overflow together: if each
// new segment released one, the origin would take that for the channel's cadence, and delay the rest as early.
func (a *assembler) isOverflowing(pending *slot) bool {
	return slices.Index(a.aligner.slots, pending) < len(a.aligner.slots)-maxSlotCount || !pending.hasVideoTime && pending.creationTime.Equal(a.overflowTime)
}

// takeOutputs returns the Submissions that are complete or due at now, in order, and the errors and omissions since the last call.
func (a *assembler) takeOutputs(now time.Time) (outputs []output, errs []error, omissions []string) {
	if promotionTime, ok := a.getPromotionTime(); ok && !now.Before(promotionTime) {
		a.promoteQueuedAudio(now)
	}
	for pending := a.aligner.findPendingSlot(); pending != nil; pending = a.aligner.findPendingSlot() {
		tracks, isCertain := a.chooseLadder(pending)
		isComplete := a.isComplete(pending, tracks)
		if (!isCertain || !isComplete || a.hasAudioRemainder(pending, tracks)) && now.Before(a.getSlotDeadline(pending)) {
			break
		}
		if !isComplete && a.isOverflowing(pending) {
			a.overflowTime = pending.creationTime
		}
		// Viewers take the first entry's time for the encoder's cadence.
		var holdDuration time.Duration
		if !isCertain && isComplete {
			holdDuration = max(0, now.Sub(a.arrivalTime))
		}
		if a.activeLadder.isEmpty() {
			a.nextProgramTime = a.resumeProgramTime(pending, tracks)
			a.resumeTimeline(pending, tracks)
		}
		a.submitRemainders(now, pending)
		a.submitSlot(pending, tracks, max(holdDuration, pending.restoredAge, pending.measureRestoredAge(now)))
		a.lastSlot = pending
		if a.attachCheckpoint(); pending.isLast && a.aligner.findNextSlot(pending) == nil {
			a.submitRemainders(now, nil)
			// A later call would take the playlists of a restarted encoder for this one's.
			pending.isLast, pending.hasEndList = false, true
		}
		a.aligner.distributeAudio(now, a.getPartDuration())
	}
	a.submitLateAudio(now)
	// An encoder can stop without EXT-X-ENDLIST.
	if expiry, ok := a.aligner.getAudioExpiry(); ok && !now.Before(expiry) && a.aligner.findPendingSlot() == nil {
		a.submitRemainders(now, nil)
	}
	if a.aligner.discardExpiredAudio(now); a.aligner.hasLostAudio {
		a.recordOmission(lostAudioOmission)
	}
	outputs, errs, omissions = a.outputs, a.errs, a.omissions
	a.outputs, a.errs, a.omissions, a.aligner.hasLostAudio = nil, nil, nil, false
	return outputs, errs, omissions
}

// isComplete reports whether pending need not wait for any of tracks.
func (a *assembler) isComplete(pending *slot, tracks ladder) bool {
	lacksVariant := func(v variant) bool { _, ok := pending.parts[v.Track]; return !ok }
	lacksAudio := func(track string) bool {
		return !a.hasAudio(pending, track) || pending.isLast && !pending.parts[track].isLast
	}
	// Text does not show which slot it is for. A late cue travels in the next, so only the last slot of a burst must wait for its end.
	endsBurst := !a.burstTime.Before(pending.creationTime) && pending == a.aligner.slots[len(a.aligner.slots)-1]
	lacksText := func(listed alternate) bool {
		queue := a.textQueues[listed.Path]
		return listed.Kind == media.TrackSubtitles && (endsBurst || queue == nil && a.awaitsFirstText() || queue != nil && (queue.isUploadImminent(pending) || a.hasMissedText(pending, listed.Path)))
	}
	return !slices.ContainsFunc(tracks.Variants, lacksVariant) && !slices.ContainsFunc(tracks.listAudioTracks(), lacksAudio) &&
		!slices.ContainsFunc(tracks.Alternates, lacksText) && !a.awaitsLastText(pending, tracks)
}

// awaitsFirstText reports whether a slot waits for a subtitle track that has had no file in this process.
func (a *assembler) awaitsFirstText() bool {
	return a.lastHeader == nil || a.activeLadder.isEmpty() ||
		a.entryCount == 1 && a.catalog.hasWaitingText
}

// hasMissedText reports whether a subtitle track only seems paused, because a listed file has not arrived.
func (a *assembler) hasMissedText(pending *slot, track string) bool {
	queue := a.textQueues[track]
	if queue.uploadCredit >= 0 || pending.creationTime.Sub(queue.arrivalTime) > maxAudioDelaySegments*pending.targetDuration {
		return false
	}
	listedDuration, _ := a.catalog.findNextListing(track)
	return listedDuration > 0
}

// awaitsLastText reports whether pending ends the stream, and a subtitle track that is not paused has yet to.
func (a *assembler) awaitsLastText(pending *slot, tracks ladder) bool {
	for track, queue := range a.textQueues {
		if pending.isLast && tracks.hasTrack(track) && pending.creationTime.Sub(queue.arrivalTime) <= getMaxDuration(pending.targetDuration) {
			if _, isEnded := a.catalog.findNextListing(track); !isEnded {
				return true
			}
		}
	}
	return false
}

// chooseLadder returns the ladder of pending. An uncertain one has only
// the tracks that have arrived so far, so it is used only at the deadline.
func (a *assembler) chooseLadder(pending *slot) (tracks ladder, isCertain bool) {
	if next := a.aligner.findNextSlot(pending); pending.isDowntime() && next != nil && a.activeLadder.isEmpty() {
		return a.chooseLadder(next)
	}
	usable := maps.Clone(pending.parts)
	maps.DeleteFunc(usable, func(_ string, p trackPart) bool { return p.clip == nil })
	names, textTracks := slices.Collect(maps.Keys(usable)), slices.Sorted(maps.Keys(a.textQueues))
	hasNewTrack := slices.ContainsFunc(slices.Concat(names, textTracks), func(track string) bool { return !a.activeLadder.hasTrack(track) })
	// An inferred ladder is not replaced by one that lacks a rendition, which may only be late.
	lacksTrack := slices.ContainsFunc(a.activeLadder.Variants, func(v variant) bool { return usable[v.Track].clip == nil })
	hasNewVideo := slices.ContainsFunc(names, func(track string) bool { return usable[track].hasVideo() && !a.activeLadder.hasTrack(track) })
	isFull := len(a.activeLadder.Variants) == media.MaxRenditionCount || len(a.activeLadder.Alternates) == media.MaxTrackCount
	switch {
	case slices.ContainsFunc(slices.Collect(maps.Keys(pending.parts)), a.declaredLadder.hasTrack):
		return a.declaredLadder, !a.declaredLadder.mayGrow || !a.activeLadder.isEmpty()
	case len(usable) == 0:
		return a.activeLadder, true
	case !a.activeLadder.isEmpty() && pending.epoch == a.lastEpoch && (isFull || !hasNewVideo && (!hasNewTrack || lacksTrack)):
		return a.activeLadder, true
	default:
		return inferLadder(usable, textTracks), false
	}
}
