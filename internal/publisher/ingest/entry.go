package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/media/remux"
	uploadprotocol "github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/publisher"
)

const maxSegmentLength = media.MaxSegmentLength - bundle.MaxHeaderLength

// submittedSlot is what a late rendition needs to know about its entry.
type submittedSlot struct {
	// arrivalTime is that of the first rendition, or zero.
	arrivalTime time.Time
	// index is the spool's. The caller of takeOutputs sets it and isSpooled.
	index     uint64
	isSpooled bool
	variants  []variant
	// header is the Submission without segments, and isFilled marks the renditions that are no gaps.
	header   publisher.Submission
	isFilled []bool
	// tracks and trackSegments are set only by embedAudio.
	tracks        []media.Track
	trackSegments [][]byte
}

// output is a Submission to make. A late one fills gaps of the slot's earlier Submission.
type output struct {
	submission *publisher.Submission
	slot       *submittedSlot
	isLate     bool
}

// encoding is what is known of a track's media.
type encoding struct {
	remux.Description
	container media.Container
	// frameRate is measured once, so that it is the same in every entry.
	frameRate float64
}

// updateEncoding records the media of part's track, and reports whether it has changed. A codec that is unknown, as in a pause, is no change.
func (a *assembler) updateEncoding(part trackPart) (isChanged bool) {
	track, clip := part.track, part.clip
	previous, wasKnown := a.encodings[track]
	current := encoding{clip.Describe(), clip.Container, previous.frameRate}
	if current.Codecs == "" && previous.Configuration == current.Configuration {
		current.Description = previous.Description
	}
	previous.Codecs = cmp.Or(previous.Codecs, current.Codecs)
	if isChanged = wasKnown && current != previous; (isChanged || current.frameRate == 0) && !part.isOpaque {
		current.frameRate = clip.GetFrameRate()
	}
	a.encodings[track] = current
	return isChanged
}

func (a *assembler) submitSlot(pending *slot, tracks ladder, holdDuration time.Duration) {
	isNewEncoder := pending.epoch != a.lastEpoch && !a.activeLadder.isEmpty()
	isNewLadder := pending.epoch != a.lastEpoch || !tracks.hasSameTracks(a.activeLadder)
	if isNewLadder {
		tracks = tracks.withMeasuredBitrates(pending.parts)
		a.resetTracks(pending, tracks)
	} else {
		tracks = tracks.withBitratesOf(a.activeLadder)
	}
	pending.submission = &submittedSlot{variants: tracks.Variants, isFilled: make([]bool, len(tracks.Variants))}
	if tracks.isEmpty() {
		return
	}
	withheldTracks := a.postponeOvertakers(pending)
	submission := &publisher.Submission{
		Channel: a.channel, Duration: pending.duration, TargetDuration: max(a.aligner.targetDuration, pending.targetDuration), Discontinuity: isNewLadder,
		Renditions: make([]media.Rendition, len(tracks.Variants)), Segments: make([][]byte, len(tracks.Variants)), HoldDuration: holdDuration,
		Program: media.Program{
			ProgramTime: a.computeProgramTime(pending, tracks.Variants), Tags: a.collectTags(pending, tracks.Variants), Declarations: tracks.Declarations,
			IsEncrypted: a.hasEncryptedMedia || strings.Contains(tracks.Declarations, "#EXT-X-SESSION-KEY:"),
		},
	}
	for index, listed := range tracks.Variants {
		if clip := a.encodeRendition(pending, index, submission); clip != nil {
			if file := pending.parts[listed.Track].source; file != nil && (pending.submission.arrivalTime.IsZero() || file.arrivalTime.Before(pending.submission.arrivalTime)) {
				pending.submission.arrivalTime = file.arrivalTime
			}
			isChanged := a.updateEncoding(pending.parts[listed.Track])
			submission.Discontinuity, a.container = submission.Discontinuity || isChanged, clip.Container
		}
		submission.Discontinuity = submission.Discontinuity || pending.getTags(listed.Track).isDiscontinuity
		current, rendition := a.encodings[listed.Track], &submission.Renditions[index]
		if current.container == 0 && pending.isDowntime() && a.lastHeader != nil && len(a.lastHeader.Renditions) == len(tracks.Variants) {
			saved := a.lastHeader.Renditions[index]
			current.Codecs, current.Width, current.Height, current.frameRate = saved.Codecs, saved.Width, saved.Height, saved.FrameRate
		}
		rendition.Bitrate, rendition.Codecs, rendition.FrameRate = listed.Bitrate, mergeCodecs(current.Codecs, listed.Codecs), cmp.Or(listed.FrameRate, current.frameRate)
		rendition.Width, rendition.Height = cmp.Or(current.Width, listed.Width), cmp.Or(current.Height, listed.Height)
		rendition.AudioGroup, rendition.Attributes = listed.AudioGroup, listed.Attributes
	}
	submission.Container = cmp.Or(a.container, media.ContainerMPEGTS)
	if pending.duration > getMaxDuration(submission.TargetDuration) {
		// Encrypted media is not split, nor is a GOP with a dropout.
		submission.TargetDuration = media.RoundTargetDuration(pending.duration)
	}
	for _, listed := range tracks.Alternates {
		a.appendTrack(pending, tracks, listed, submission)
	}
	submission.HasEncoderDate = slices.ContainsFunc(tracks.Variants, func(listed variant) bool { return !pending.getTags(listed.Track).programTime.IsZero() })
	submission.ResumesSource = a.entryCount == 1 && a.catalog.findSavedPosition(tracks) != nil
	submission.FollowsLastSegment = submission.ResumesSource && a.followsSavedPosition(pending, tracks)
	a.activeLadder, a.lastEpoch, a.nextProgramTime = tracks, pending.epoch, submission.ProgramTime.Add(pending.duration)
	a.lastHeader = newGapSubmission(submission)
	pending.submission.header, submission.BeginsEncoder = *a.lastHeader, isNewEncoder
	a.outputs = append(a.outputs, output{submission, pending.submission, false})
	a.recordFileGaps(pending, tracks, submission, withheldTracks)
	a.reportTrackTags(pending, submission.Tags)
	releaseClips(pending)
}

// resetTracks forgets what does not apply to a new ladder.
func (a *assembler) resetTracks(first *slot, tracks ladder) {
	maps.DeleteFunc(a.encodings, func(track string, _ encoding) bool { return !tracks.hasTrack(track) })
	maps.DeleteFunc(a.fileCursors, func(track string, _ fileCursor) bool { return !tracks.hasTrack(track) })
	if first.epoch != a.lastEpoch {
		for track, queue := range a.textQueues {
			if queue.removeSentCues(); !first.isOpaque && queue.removeEarlierPeriod(first) {
				a.recordOmission("cues of the track %s that have arrived too late for their video", track)
			}
		}
	}
}

// newGapSubmission returns a copy of submission without segments.
func newGapSubmission(submission *publisher.Submission) *publisher.Submission {
	header := *submission
	header.Renditions, header.Segments = slices.Clone(header.Renditions), make([][]byte, len(header.Segments))
	header.Tracks = slices.Clone(header.Tracks)
	for index := range header.Tracks {
		header.Tracks[index].Files, header.Tracks[index].IsDeferred = nil, false
	}
	return &header
}

// newLadderHeader returns a Submission without segments, for a stream of which only tracks is known.
func newLadderHeader(channel string, targetDuration time.Duration, tracks ladder) *publisher.Submission {
	header := &publisher.Submission{
		Channel: channel, TargetDuration: targetDuration, Container: media.ContainerMPEGTS,
		Program: media.Program{Declarations: tracks.Declarations}, Segments: make([][]byte, len(tracks.Variants)+len(tracks.Alternates)),
	}
	for _, listed := range tracks.Variants {
		header.Renditions = append(header.Renditions, media.Rendition{Bitrate: listed.Bitrate, Codecs: listed.Codecs, AudioGroup: listed.AudioGroup, Attributes: listed.Attributes})
	}
	for _, listed := range tracks.Alternates {
		// A playlist gives a track no bitrate, which an entry requires.
		listed.Bitrate, listed.Container = 1, header.Container
		if listed.Kind == media.TrackSubtitles {
			listed.Container = media.ContainerWebVTT
		}
		header.Tracks = append(header.Tracks, listed.Track)
	}
	return header
}

// appendTrack adds an alternate track of tracks, and its segment, to submission.
func (a *assembler) appendTrack(source *slot, tracks ladder, listed alternate, submission *publisher.Submission) {
	track := listed.Track
	var segment []byte
	firstIndex := slices.IndexFunc(tracks.Alternates, func(other alternate) bool { return other.Path == listed.Path })
	switch queue, files := a.textQueues[listed.Path], source.files[listed.Path]; {
	case track.IsEmbedded:
		track.Container = submission.Container
	case firstIndex < len(submission.Tracks):
		// Several groups name one playlist.
		first := submission.Tracks[firstIndex]
		track.Container, track.Codecs, track.InitLength, track.InitKeys = first.Container, first.Codecs, first.InitLength, first.InitKeys
		track.Files, track.IsDeferred, segment = first.Files, first.IsDeferred, submission.Segments[len(submission.Renditions)+firstIndex]
	case track.Kind == media.TrackAudio || len(files) > 0 || queue == nil && a.encodings[listed.Path].container != 0:
		if len(files) > 0 {
			submission.Discontinuity = a.updateEncoding(files[0]) || submission.Discontinuity
		}
		segment = a.encodeFiles(source, listed.Path, &track)
		current := a.encodings[listed.Path]
		if index := len(submission.Tracks); current.container == 0 && a.lastHeader != nil && len(a.lastHeader.Tracks) == len(tracks.Alternates) && a.lastHeader.Tracks[index].Kind == track.Kind {
			// The previous process has seen the track.
			current.container = a.lastHeader.Tracks[index].Container
		}
		track.Container, track.Codecs = cmp.Or(current.container, submission.Container), current.Codecs
		if track.Kind == media.TrackAudio {
			track.Codecs = mergeCodecs(track.Codecs, cmp.Or(tracks.findGroupCodec(track.Group), listed.Codecs))
		}
	case queue != nil:
		segment, track.InitLength = a.takeText(source, tracks, listed.Path)
		track.Container, track.Codecs = queue.format.Container, queue.format.Codecs
	default:
		track.Container, segment = media.ContainerWebVTT, []byte("WEBVTT\n\n")
	}
	track.Bitrate = min(max(1, source.parts[listed.Path].bitrate), uploadprotocol.MaxBitrate)
	if index := len(submission.Tracks); track.Bitrate == 1 && a.lastHeader != nil && len(a.lastHeader.Tracks) == len(tracks.Alternates) {
		track.Bitrate = max(1, a.lastHeader.Tracks[index].Bitrate) // The BANDWIDTH of a further audio group follows it.
	}
	submission.Tracks, submission.Segments = append(submission.Tracks, track), append(submission.Segments, segment)
}

func (a *assembler) submitLate(target *slot) {
	submission := newGapSubmission(&target.submission.header)
	hasSegment := false
	for index := range submission.Renditions {
		hasSegment = a.encodeRendition(target, index, submission) != nil || hasSegment
	}
	if hasSegment {
		a.outputs = append(a.outputs, output{submission, target.submission, true})
	}
	releaseClips(target)
}

// submitEnd ends the stream after the last Submission.
func (a *assembler) submitEnd(now time.Time) {
	if a.submitFinalRemainders(now); a.lastHeader != nil {
		a.outputs, a.lastHeader = append(a.outputs, output{newEndSubmission(a.lastHeader, a.nextProgramTime), &submittedSlot{}, false}), nil
	}
	// No successor has the time of this audio, so even one frame is a loss.
	for _, queued := range a.aligner.audioQueue {
		a.aligner.recordLostAudio(queued.trackPart)
	}
	a.discardQueuedTracks()
	a.lastSlot = nil
}

// newEndSubmission returns the entry that ends a stream with the tracks of header.
func newEndSubmission(header *publisher.Submission, programTime time.Time) *publisher.Submission {
	end := newGapSubmission(header)
	end.Duration, end.Discontinuity, end.ProgramTime, end.Tags, end.IsEnd = media.EndDuration, false, programTime, "", true
	return end
}

// encodeRendition puts the segment at index into submission and returns its media, if source has it and it is not submitted yet.
func (a *assembler) encodeRendition(source *slot, index int, submission *publisher.Submission) *remux.Clip {
	listed := source.submission.variants[index]
	if source.submission.isFilled[index] || source.parts[listed.Track].clip == nil {
		return nil
	}
	source.submission.isFilled[index] = true
	part, rendition := source.parts[listed.Track], &submission.Renditions[index]
	clip := part.clip
	if clip.Container == media.ContainerPackedAudio && !part.isEncrypted() {
		clip, _ = clip.ConvertAudio(media.ContainerMPEGTS) // This conversion cannot fail.
	}
	segment, initLength, err := a.encodeClip(listed.Track, clip)
	if clip.Container > media.ContainerFMP4 {
		err = errors.New("an encrypted rendition must be MPEG-TS or fMP4")
	} else if err == nil && submission.Container != media.ContainerSynthetic && submission.Container != clip.Container {
		err = errors.New("all renditions must have the same container")
	}
	if err != nil {
		a.recordPartError(part, err)
		return nil
	}
	part.recordSaved()
	submission.Container, submission.Segments[index], rendition.InitLength = clip.Container, segment, initLength
	rendition.Keys, rendition.InitKeys, rendition.Layout = part.keys, part.initKeys, clip.ComputeLayout()
	return clip
}

func (a *assembler) encodeClip(track string, clip *remux.Clip) (segment []byte, initLength int, err error) {
	if clip.LosesTracks() {
		a.recordOmission("an fMP4 track that is neither audio nor video in %s", track)
	}
	if segment, initLength, err = clip.Encode(); err == nil && len(segment) > maxSegmentLength {
		err = fmt.Errorf("segment length must be at most %d bytes, got %d", maxSegmentLength, len(segment))
	}
	if err != nil {
		return nil, 0, err
	}
	return segment, initLength, nil
}

// releaseClips frees the media of a slot that has expired, or has no gaps.
func releaseClips(submitted *slot) {
	if submitted.isExpired || !slices.Contains(submitted.submission.isFilled, false) {
		for track, part := range submitted.parts {
			submitted.parts[track] = trackPart{sequence: part.sequence}
		}
	}
}
