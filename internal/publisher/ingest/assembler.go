package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/publisher/ingest/remux"
)

// submittedSlot is what a late rendition needs to know about its entry.
type submittedSlot struct {
	// index is the spool's. The caller of takeOutputs sets it and isSpooled.
	index     uint64
	isSpooled bool
	ladder    ladder
	// header is the Submission without segments, and isFilled marks the renditions that are no gaps.
	header   publisher.Submission
	isFilled []bool
}

// output is a Submission to make. A late one fills gaps of the slot's earlier Submission.
type output struct {
	submission *publisher.Submission
	slot       *submittedSlot
	isLate     bool
}

// encoding is the part of a rendition whose change is a discontinuity.
type encoding struct {
	remux.Description
	container  media.Container
	initDigest media.Digest
}

// assembler turns the segments of one channel's tracks into Submissions. It has no I/O or clock.
type assembler struct {
	channel           string
	renditionDeadline time.Duration
	aligner           *aligner

	// declaredLadder is from the last multivariant playlist. activeLadder is that of the last Submission.
	declaredLadder, activeLadder ladder
	lastEpoch                    int
	container                    media.Container
	encodings                    map[string]encoding

	outputs []output
	errs    []error
}

func newAssembler(channel string, targetDuration, renditionDeadline time.Duration) *assembler {
	return &assembler{
		channel: channel, renditionDeadline: renditionDeadline, aligner: newAligner(targetDuration),
		encodings: make(map[string]encoding),
	}
}

// getMaxDuration returns the longest duration that HLS rounds to no more than the playlists' target duration.
func (a *assembler) getMaxDuration() time.Duration {
	target := a.aligner.targetDuration
	return min(target+min(target/4, time.Second/2), media.RoundTargetDuration(target)+time.Second/2) - time.Millisecond
}

// addSegment parses and aligns segment.
func (a *assembler) addSegment(now time.Time, segment trackSegment) {
	digest := media.ComputeDigest(segment.body)
	if a.aligner.isDuplicate(segment.track, digest) {
		return
	}
	clip, err := parseSegment(segment, a.aligner.getEnd())
	if err != nil {
		a.recordError(segment.path, err)
		return
	}
	bitrate := int64(float64(8*len(segment.body)) / clip.GetDuration().Seconds())
	whole := trackPart{track: segment.track, digest: digest, bitrate: bitrate}.withClip(clip)
	a.aligner.discardAudioAfterOutage(now)
	if a.isSeparateAudio(now, whole) {
		a.aligner.queueAudio(now, whole)
	} else {
		if !whole.hasVideo() && !a.aligner.hasRecentVideo(now) {
			a.promoteQueuedAudio(now)
		}
		if err := a.addParts(now, whole); err != nil {
			a.recordError(segment.path, err)
		}
	}
	for _, late := range a.aligner.distributeAudio(now) {
		a.submitLate(late)
	}
}

// addParts splits an overlong clip and aligns each part. A part that cannot be decoded becomes a gap.
func (a *assembler) addParts(now time.Time, whole trackPart) (err error) {
	clip := whole.clip
	for index, part := range clip.Split(a.aligner.targetDuration, a.getMaxDuration()) {
		next := whole.withClip(part)
		if isDecodable := index == 0 || part.BeginsWithSync(); !isDecodable || next.duration <= 0 || next.duration > a.getMaxDuration() {
			next.clip, next.duration = nil, min(max(next.duration, time.Millisecond), a.aligner.targetDuration)
			err = fmt.Errorf("segment of %v has no keyframe within %v, so part of it is a gap; after an outage this is expected, and "+
				"otherwise the keyframe interval must equal --segment-duration, which is %v", clip.GetDuration(), a.getMaxDuration(), a.aligner.targetDuration)
		}
		target, alignErr := a.aligner.addToSlot(now, next)
		if target != nil && target.submission != nil {
			a.submitLate(target)
		}
		err = cmp.Or(alignErr, err)
	}
	return err
}

// isSeparateAudio reports whether next accompanies video, instead of being a rendition of an audio-only channel. A
// track that no ladder lists does so until its video is overdue: an audio-only entry would leave players without a picture.
func (a *assembler) isSeparateAudio(now time.Time, next trackPart) bool {
	switch ladders := slices.Concat(a.declaredLadder, a.activeLadder); {
	case next.hasVideo():
		return false
	case ladders.hasTrack(next.track):
		return ladders.hasAudioTrack(next.track)
	default:
		return a.aligner.hasRecentVideo(now) || !a.aligner.isVideoOverdue(now)
	}
}

// getPromotionTime returns when the queued audio stops waiting for video, if nothing suggests that the channel has any.
func (a *assembler) getPromotionTime() (time.Time, bool) {
	if len(a.aligner.audioQueue) == 0 {
		return time.Time{}, false
	}
	oldest := a.aligner.audioQueue[0]
	expectsVideo := a.aligner.hasRecentVideo(oldest.arrivalTime) || slices.Concat(a.declaredLadder, a.activeLadder).hasAudioTrack(oldest.track)
	return oldest.arrivalTime.Add(a.aligner.getVideoTimeout()), !expectsVideo
}

// promoteQueuedAudio makes renditions of the audio that waited for video.
func (a *assembler) promoteQueuedAudio(now time.Time) {
	for _, queued := range a.aligner.audioQueue {
		if err := a.addParts(now, queued.trackPart); err != nil {
			a.recordError(queued.track, err)
		}
	}
	a.aligner.audioQueue = nil
}

func parseSegment(segment trackSegment, expectedStart time.Duration) (clip *remux.Clip, err error) {
	if segment.initSection != nil {
		clip, err = remux.ParseFMP4(segment.initSection, segment.body)
	} else {
		clip, err = remux.ParseMPEGTS(segment.body, expectedStart)
	}
	if err == nil && clip.GetDuration() > maxOutage {
		return nil, fmt.Errorf("segment duration must be at most %v, got %v", maxOutage, clip.GetDuration())
	}
	return clip, err
}

func (a *assembler) recordError(subject string, err error) {
	a.errs = append(a.errs, fmt.Errorf("%s: %w", subject, err))
}

// getDeadline returns when takeOutputs must next be called.
func (a *assembler) getDeadline() (time.Time, bool) {
	if pending := a.aligner.findPendingSlot(); pending != nil {
		return pending.creationTime.Add(a.renditionDeadline), true
	}
	return a.getPromotionTime()
}

// takeOutputs returns the Submissions that are complete or due at now, in order, and the errors since the last call.
func (a *assembler) takeOutputs(now time.Time) ([]output, []error) {
	if promotionTime, ok := a.getPromotionTime(); ok && !now.Before(promotionTime) {
		a.promoteQueuedAudio(now)
	}
	for pending := a.aligner.findPendingSlot(); pending != nil; pending = a.aligner.findPendingSlot() {
		variants, isCertain := a.chooseLadder(pending)
		isComplete := isCertain && !slices.ContainsFunc(variants, func(v variant) bool { return !v.hasArrived(pending, a.aligner.targetDuration) })
		if !isComplete && now.Sub(pending.creationTime) < a.renditionDeadline {
			break
		}
		a.submitSlot(pending, variants)
	}
	outputs, errs := a.outputs, a.errs
	a.outputs, a.errs = nil, nil
	return outputs, errs
}

// chooseLadder returns the ladder of pending. An uncertain one is inferred from
// the tracks that have arrived so far, so it is used only at the deadline.
func (a *assembler) chooseLadder(pending *slot) (variants ladder, isCertain bool) {
	tracks := slices.Collect(maps.Keys(pending.parts))
	usable := maps.Clone(pending.parts)
	maps.DeleteFunc(usable, func(_ string, p trackPart) bool { return p.clip == nil })
	switch {
	case slices.ContainsFunc(tracks, a.declaredLadder.hasTrack):
		return a.declaredLadder, true
	case len(usable) == 0:
		return a.activeLadder, true
	case a.activeLadder != nil && pending.epoch == a.lastEpoch && !slices.ContainsFunc(tracks, func(track string) bool { return a.isNewVideoTrack(usable[track]) }):
		return a.activeLadder, true
	default:
		return inferLadder(usable), false
	}
}

func (a *assembler) isNewVideoTrack(candidate trackPart) bool {
	return candidate.hasVideo() && !a.activeLadder.hasTrack(candidate.track) && len(a.activeLadder) < media.MaxRenditionCount
}

func (a *assembler) submitSlot(pending *slot, variants ladder) {
	pending.submission = &submittedSlot{ladder: variants, isFilled: make([]bool, len(variants))}
	if variants == nil {
		return
	}
	submission := &publisher.Submission{
		Channel: a.channel, Duration: pending.duration, TargetDuration: a.aligner.targetDuration,
		Discontinuity: pending.epoch != a.lastEpoch || !slices.Equal(variants, a.activeLadder),
		Renditions:    make([]media.Rendition, len(variants)), Segments: make([][]byte, len(variants)),
	}
	encodings := make(map[string]encoding)
	for index, variant := range variants {
		current, wasKnown := a.encodings[variant.Track]
		if encoded, ok := a.encodeRendition(pending, index, submission); ok {
			submission.Discontinuity = submission.Discontinuity || wasKnown && encoded != current
			current, wasKnown, a.container = encoded, true, encoded.container
		}
		if wasKnown {
			encodings[variant.Track] = current
		}
		rendition := &submission.Renditions[index]
		rendition.Bitrate, rendition.Codecs = variant.Bitrate, cmp.Or(current.Codecs, variant.Codecs)
		rendition.Width, rendition.Height = current.Width, current.Height
	}
	submission.Container = cmp.Or(a.container, media.ContainerMPEGTS)
	a.activeLadder, a.lastEpoch, a.encodings = variants, pending.epoch, encodings
	pending.submission.header = *submission
	pending.submission.header.Segments = nil
	a.outputs = append(a.outputs, output{submission, pending.submission, false})
	releaseClips(pending)
}

func (a *assembler) submitLate(target *slot) {
	submission := target.submission.header
	submission.Renditions = slices.Clone(submission.Renditions)
	submission.Segments = make([][]byte, len(submission.Renditions))
	hasSegment := false
	for index := range submission.Renditions {
		_, ok := a.encodeRendition(target, index, &submission)
		hasSegment = hasSegment || ok
	}
	if hasSegment {
		a.outputs = append(a.outputs, output{&submission, target.submission, true})
	}
	releaseClips(target)
}

// encodeRendition puts the segment at index into submission, if source has its parts and it is not submitted yet.
func (a *assembler) encodeRendition(source *slot, index int, submission *publisher.Submission) (encoding, bool) {
	variant := source.submission.ladder[index]
	if source.submission.isFilled[index] || !variant.isComplete(source.parts) {
		return encoding{}, false
	}
	source.submission.isFilled[index] = true
	clip, err := variant.mergeParts(source.parts)
	var segment []byte
	var initLength int
	if err == nil {
		segment, initLength, err = clip.Encode()
	}
	switch {
	case err != nil:
	case len(segment) > media.MaxSegmentLength:
		err = fmt.Errorf("segment length must be at most %d bytes, got %d", media.MaxSegmentLength, len(segment))
	case submission.Container != media.ContainerSynthetic && submission.Container != clip.Container:
		err = errors.New("all renditions must have the same container")
	default:
		submission.Container, submission.Segments[index], submission.Renditions[index].InitLength = clip.Container, segment, initLength
		return encoding{clip.Describe(), clip.Container, media.ComputeDigest(segment[:initLength])}, true
	}
	a.recordError(variant.Track, err)
	return encoding{}, false
}

// releaseClips frees the media of a slot without gaps.
func releaseClips(submitted *slot) {
	if !slices.Contains(submitted.submission.isFilled, false) {
		for track := range submitted.parts {
			submitted.parts[track] = trackPart{}
		}
	}
}
