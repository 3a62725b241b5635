package ingest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

const (
	// maxLateness is how long after a slot's creation a rendition can still be aligned with it, unless two segments last longer. A later one can only fill a gap.
	maxLateness = 10 * time.Second
	// maxSlotCount bounds the slots that are kept for late renditions when the encoder runs faster than real time.
	maxSlotCount = 32
	// maxOutage is the longest loss of media that becomes gaps. A longer one is a discontinuity.
	maxOutage = 10 * time.Minute
	// outageToleranceSegments is how far a forward jump may exceed the elapsed time and still count as an outage.
	outageToleranceSegments = 5
)

// trackPart is one track's media for one slot.
type trackPart struct {
	track           string
	start, duration time.Duration
	// source is the upload that begins with the part, or nil.
	source *upload
	// receipt is that of the upload that the part is from, or nil.
	receipt *receipt
	// digest and sequence identify the upload that the part is from.
	digest   media.Digest
	sequence uint64
	// uploadLength is that upload's size in bytes, and bitrate its mean rate in bit/s.
	uploadLength int
	bitrate      int64
	// uploadInterval is that upload's duration, or the usual one of its playlist if that is shorter.
	uploadInterval time.Duration
	// period tells apart media with equal timestamps. It rises whenever they go back.
	period int
	// isSplice means that a marked discontinuity separates the part from the one before it in the playlist.
	isSplice bool
	// spliceCount counts those of its track up to the part.
	spliceCount int
	// skipped holds the segments that the playlist lists directly before it, and that have not arrived.
	skipped []trackPart
	// hasSkippedTimes means that they are all that is missing before it.
	hasSkippedTimes bool
	// followsDowntime means that they continue the last entry of the previous process.
	followsDowntime bool
	// isPostponed means that a slot has left the part to the next one.
	isPostponed bool
	// isSplit means that its upload has further parts.
	isSplit bool
	// omittedDuration is how long its last frame is shown beyond its duration.
	omittedDuration time.Duration
	// isIndivisible means that its video has a dropout at which it must not be split.
	isIndivisible bool
	segmentTags
	// clip is nil if the media was unusable. The part then only keeps time, and becomes a gap.
	clip *remux.Clip
}

func (p trackPart) hasVideo() bool { return p.clip != nil && p.clip.HasVideo() }

func (p trackPart) getEnd() time.Duration { return p.start + p.duration }

func (p trackPart) followsMissingFile() bool { return len(p.skipped) > 0 }

// getHoleTolerance returns how much missing audio before p needs no gap.
func (p trackPart) getHoleTolerance() time.Duration {
	if p.followsMissingFile() {
		return audioEndTolerance
	}
	return minAudioSpan
}

// splitParts cuts clear media that is too long for partDuration. The first part has the playlist's tags.
func (p trackPart) splitParts(partDuration time.Duration) (parts []trackPart) {
	if p.isEncrypted() || p.isIndivisible {
		return []trackPart{p}
	}
	clips := p.clip.Split(partDuration, getMaxDuration(partDuration))
	p.isSplit = p.isSplit || len(clips) > 1
	for index, clip := range clips {
		next := p.withClip(clip)
		next.start += p.start - p.clip.GetStart()
		next.duration, next.isLast = max(next.duration, time.Millisecond), p.isLast && next.getEnd() > p.getEnd()-minAudioSpan
		if index < len(clips)-1 {
			next.omittedDuration = 0
		}
		if index > 0 {
			next.source, next.skipped = nil, nil
			next.tags, next.isDiscontinuity, next.isSplice, next.programTime = nil, false, false, advanceTime(p.programTime, next.start-p.start)
		}
		parts = append(parts, next)
	}
	return parts
}

func (p trackPart) isEncrypted() bool {
	return p.isOpaque || p.keys != "" || p.clip != nil && p.clip.IsEncrypted()
}

// withClip returns p with the media and times of clip, which may be nil.
func (p trackPart) withClip(clip *remux.Clip) trackPart {
	p.clip = clip
	if clip != nil {
		p.start, p.duration = clip.GetStart(), clip.GetDuration()
	}
	return p
}

// slot is one future entry of the timeline: the parts of all tracks that begin at the same media time.
type slot struct {
	start, duration, targetDuration time.Duration
	// epoch counts the timestamp discontinuities up to this slot.
	epoch, period int
	// isExpired means that the slot has left the aligner's slots, and hasFileGaps that it owns some.
	isExpired, hasFileGaps bool
	creationTime           time.Time
	// restoredAge is how long before creationTime its first part has arrived or was due, if that is restored, unlisted or skipped during downtime.
	restoredAge time.Duration
	// dueTime is creationTime without the delay of a stalled upload.
	dueTime time.Time
	// parts has the last of the files of a separate audio track.
	parts map[string]trackPart
	files map[string][]trackPart
	// holeEnds has the start of the first file that postponeOvertakers has removed from a track.
	holeEnds     map[string]time.Duration
	hasVideoTime bool
	// isOpaque means that its times are those of a playlistClock. isShort means that the encoder has cut it early, as before a splice.
	isOpaque, isShort bool
	// mayPrecedeSplice is like isShort for any cut that is a few frames early.
	mayPrecedeSplice bool
	// omittedDuration is that of the part which has set its times.
	omittedDuration time.Duration
	// isLast means that no later slot will carry audio that this one leaves without.
	isLast bool
	// hasEndList means that isLast has been handled. isAbandoned means that the encoder has stopped after the slot without that.
	hasEndList, isAbandoned bool
	// isRemainder marks a result of newRemainder, which is not among the aligner's slots.
	isRemainder bool
	// finalSlot is set in a remainder that no slot follows, and is the slot before it.
	finalSlot *slot
	// isMarked means that a marked discontinuity precedes it.
	isMarked   bool
	lastSplice splice
	// skipped holds what the playlists say about renditions that have not arrived.
	skipped map[string]segmentTags
	// submission is nil until the slot is submitted.
	submission *submittedSlot
}

func (s *slot) getEnd() time.Duration { return s.start + s.duration }

// isDowntime reports whether the slot is for a segment that the encoder has skipped before this process's first.
func (s *slot) isDowntime() bool { return s.restoredAge > 0 && len(s.parts) == len(s.files) }

// aligner groups parts into slots by media time, because file numbers restart
// with the encoder and drift apart between tracks after an outage. It has no I/O or clock.
type aligner struct {
	targetDuration time.Duration
	// slots is in timeline order. The last one is kept however old it is.
	slots []*slot
	// expiredSlots has the last ones with a gap that have left slots, without their media.
	expiredSlots  []*slot
	epoch, period int
	// audioQueue is in order of arrival, and of time within a track.
	audioQueue   []queuedAudio
	hasLostAudio bool
	// isInBacklog lifts maxSlotCount, because the segments of a pause complete in any order.
	isInBacklog bool
	// isAudioSuspended means that audioQueue does not expire before the next segment.
	isAudioSuspended bool
	lastSplice       splice
	// isOpaque is that of the last rendition's part.
	isOpaque bool
}

func newAligner(targetDuration time.Duration) *aligner {
	return &aligner{targetDuration: targetDuration}
}

func (a *aligner) getMaxLateness() time.Duration { return max(maxLateness, 2*a.targetDuration) }

// spansOutage reports whether part is too long for an entry, and its playlist shows that the encoder has omitted a cut.
// ffmpeg does so whenever it cannot begin an upload, and discards the keyframe there.
func (a *aligner) spansOutage(part trackPart) bool {
	multiple := part.duration.Round(part.usualDuration)
	return part.usualDuration > 0 && multiple > part.usualDuration && part.duration > getMaxDuration(a.targetDuration) &&
		((part.duration-multiple).Abs() < keyframeTolerance || part.duration > 2*max(part.usualDuration, a.targetDuration))
}

// addToSlot puts next into an existing slot or a new one, and returns that slot.
func (a *aligner) addToSlot(now time.Time, next trackPart) (*slot, error) {
	target, err := a.openSlot(now, next)
	if err != nil {
		if target = a.findExpiredSlot(next); target == nil {
			return nil, err
		}
	}
	if len(target.parts) >= maxTrackCount {
		return nil, fmt.Errorf("a channel must have at most %d tracks", maxTrackCount)
	}
	target.parts[next.track], target.isLast = next, target.isLast || next.isLast
	if next.hasVideo() && !target.hasVideoTime && target.submission == nil {
		target.start, target.duration, target.hasVideoTime = next.start, next.duration, true
		target.omittedDuration = next.omittedDuration
		usual := cmp.Or(next.usualDuration, a.targetDuration)
		target.isShort = next.duration < usual-usual/audioToleranceDivisor
		target.mayPrecedeSplice = next.duration < usual-audioEndTolerance
	}
	return target, nil
}

// openSlot returns the slot for next, which it appends if there is none.
func (a *aligner) openSlot(now time.Time, next trackPart) (*slot, error) {
	a.removeOldSlots(now)
	if target := a.findSlot(next); target != nil {
		return target, nil
	}
	epoch := a.epoch
	switch {
	case next.period > a.period:
		a.period = next.period
		a.beginEpoch()
	case next.period == a.period && a.followsLastSlot(next):
		a.bridgeJump(now, next)
	default:
		// Timestamps go back only with a new period, so an earlier part is a late one.
		return nil, fmt.Errorf("no other rendition has a segment that starts near %v; keyframes must be aligned, and at most %d segments late", next.start, maxListedSegments)
	}
	if next.isSplice && (next.isOpaque || a.epoch != epoch) {
		a.lastSplice = splice{next.period, next.spliceCount, next.start}
	}
	a.isOpaque = next.isOpaque || next.clip == nil && a.isOpaque
	added := a.appendSlot(now, next.start, next.duration)
	added.isMarked, added.restoredAge = next.isDiscontinuity, now.Sub(cmp.Or(next.restoredTime, now))
	return added, nil
}

// hasRecentVideo reports whether video has arrived for a slot within getMaxLateness.
func (a *aligner) hasRecentVideo(now time.Time) bool {
	return slices.ContainsFunc(a.slots, func(s *slot) bool { return s.hasVideoTime && now.Sub(s.creationTime) <= a.getMaxLateness() })
}

// findSlot returns the newest slot that starts when next does and lacks its track. A slot
// of an earlier epoch does not qualify if next also continues the current one.
func (a *aligner) findSlot(next trackPart) *slot {
	for _, candidate := range slices.Backward(a.slots) {
		if next.period == a.period && candidate.epoch != a.epoch && isNear(a.getEnd(), next.start, a.targetDuration) {
			break
		}
		if candidate.lacksPart(next) {
			return candidate
		}
	}
	return nil
}

// findExpiredSlot returns the one with the gap of a late rendition, or nil.
func (a *aligner) findExpiredSlot(late trackPart) *slot {
	if index := slices.IndexFunc(a.expiredSlots, func(expired *slot) bool { return expired.lacksPart(late) }); index >= 0 {
		return a.expiredSlots[index]
	}
	return nil
}

// lacksPart reports whether s starts when part does, and lacks its track. The shorter duration keeps a short segment out of the slots next to its own.
func (s *slot) lacksPart(part trackPart) bool {
	_, hasTrack := s.parts[part.track]
	return !hasTrack && s.period == part.period && isNear(s.start, part.start, min(s.duration, part.duration))
}

// isNear reports whether two start times belong to the same segment of the given duration.
func isNear(a, b, duration time.Duration) bool { return (a - b).Abs() < duration/2 }

func (a *aligner) followsLastSlot(next trackPart) bool {
	if len(a.slots) == 0 {
		return true
	}
	last := a.slots[len(a.slots)-1]
	return next.start >= last.start+last.duration/2
}

// getEnd returns the media time at which the last slot ends, or 0.
func (a *aligner) getEnd() time.Duration {
	if len(a.slots) == 0 {
		return 0
	}
	return a.slots[len(a.slots)-1].getEnd()
}

// bridgeJump covers the media time from the last slot to next with empty slots.
// A jump that the playlist marks, or that no outage explains, is a change of timestamps instead.
func (a *aligner) bridgeJump(now time.Time, next trackPart) {
	jump := next.start - a.getEnd()
	if len(a.slots) == 0 {
		return
	}
	isTruncatedRest := a.slots[len(a.slots)-1].omittedDuration > 0 && !next.isSplice && jump > getMaxDuration(a.targetDuration)-a.targetDuration
	if jump < a.targetDuration/2 && !isTruncatedRest {
		return
	}
	if next.isSplice || jump > a.getMaxJump(now) {
		a.beginEpoch()
		return
	}
	a.appendGaps(now, jump)
}

// appendGaps appends empty slots for total, which is as in splitIntoGaps.
func (a *aligner) appendGaps(now time.Time, total time.Duration) {
	for _, duration := range a.splitIntoGaps(total) {
		a.appendSlot(now, a.getEnd(), duration)
	}
}

// getMaxJump returns the longest jump after the last slot that an outage explains.
func (a *aligner) getMaxJump(now time.Time) time.Duration {
	last := a.slots[len(a.slots)-1]
	return min(now.Sub(last.creationTime)+last.restoredAge+last.omittedDuration+outageToleranceSegments*a.targetDuration, maxOutage)
}

// splitIntoGaps returns equal durations that add up to total, which is more than an entry may exceed the target duration by.
func (a *aligner) splitIntoGaps(total time.Duration) []time.Duration {
	// The tolerance keeps 4.02 s at two gaps of 2.01 s.
	tolerance := min(a.targetDuration/10, getMaxDuration(a.targetDuration)-a.targetDuration)
	gapCount := (total - tolerance + a.targetDuration - 1) / a.targetDuration
	return slices.Repeat([]time.Duration{total / gapCount}, int(gapCount))
}

func (a *aligner) beginEpoch() { a.epoch++ }

func (a *aligner) appendSlot(now time.Time, start, duration time.Duration) *slot {
	added := &slot{
		start: start, duration: duration, targetDuration: a.targetDuration, epoch: a.epoch, period: a.period, creationTime: now,
		isOpaque: a.isOpaque, lastSplice: a.lastSplice, skipped: make(map[string]segmentTags),
		parts: make(map[string]trackPart), files: make(map[string][]trackPart),
	}
	if added.dueTime = now; len(a.slots) > 0 {
		if previous := a.slots[len(a.slots)-1]; previous.epoch == a.epoch {
			added.dueTime = previous.dueTime.Add(min(now.Sub(previous.dueTime), getMaxDuration(duration)))
		}
	}
	a.slots = append(a.slots, added)
	return added
}

func (a *aligner) removeOldSlots(now time.Time) {
	for len(a.slots) > 1 && a.slots[0].submission != nil && (len(a.slots) > maxSlotCount && !a.isInBacklog || now.Sub(a.slots[0].creationTime) > a.getMaxLateness()) {
		a.expireSlot(a.slots[0])
		a.slots = slices.Delete(a.slots, 0, 1)
	}
}

// expireSlot keeps a submitted slot with a gap for as many segments as the catalog keeps listings.
func (a *aligner) expireSlot(old *slot) {
	if old.isExpired = true; old.hasFileGaps || slices.Contains(old.submission.isFilled, false) {
		old.files = nil
		releaseClips(old)
		a.expiredSlots = append(slices.Delete(a.expiredSlots, 0, max(0, len(a.expiredSlots)+1-maxListedSegments)), old)
	}
}

// findPendingSlot returns the oldest slot that is not submitted, or nil.
func (a *aligner) findPendingSlot() *slot {
	if index := slices.IndexFunc(a.slots, func(s *slot) bool { return s.submission == nil }); index >= 0 {
		return a.slots[index]
	}
	return nil
}

// findNextSlot returns the slot after previous, or nil.
func (a *aligner) findNextSlot(previous *slot) *slot {
	if index := slices.Index(a.slots, previous) + 1; index < len(a.slots) {
		return a.slots[index]
	}
	return nil
}

// isContinuationOf reports whether no change of timestamps separates s from previous.
func (s *slot) isContinuationOf(previous *slot) bool { return s.epoch == previous.epoch && !s.isMarked }
