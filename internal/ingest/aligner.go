package ingest

import (
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/ingest/remux"
	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// maxLateness is how long after a slot's creation a rendition can still fill its gap.
	maxLateness = 10 * time.Second
	// maxSlotCount bounds the slots that are kept for late renditions when the encoder runs faster than real time.
	maxSlotCount = 32
	// maxOutage is the longest loss of media that becomes gaps. A longer one is a discontinuity.
	maxOutage = 10 * time.Minute
	// outageToleranceSegments is how far a forward jump may exceed the elapsed time and still count as an outage.
	outageToleranceSegments = 5
	// earlyAudioSegments is how many segment durations audio waits for its video.
	earlyAudioSegments = 2
)

// piece is one track's media for one slot.
type piece struct {
	track           string
	start, duration time.Duration
	// digest identifies the upload that the piece is from.
	digest media.Digest
	// bitrate is that upload's mean rate in bit/s.
	bitrate int64
	// clip is nil if the media was unusable. The piece then only keeps time, and becomes a gap.
	clip *remux.Clip
}

func (p piece) hasVideo() bool { return p.clip != nil && p.clip.HasVideo() }

// slot is one future entry of the timeline: the pieces of all tracks that begin at the same media time.
type slot struct {
	start, duration time.Duration
	// epoch counts the timestamp discontinuities up to this slot.
	epoch        int
	creationTime time.Time
	pieces       map[string]piece
	hasVideoTime bool
	// submission is nil until the slot is submitted.
	submission *submittedSlot
}

// aligner groups pieces into slots by media time, because file numbers restart
// with the encoder and drift apart between tracks after an outage. It has no I/O or clock.
type aligner struct {
	targetDuration time.Duration
	// slots is in timeline order. The last one is kept however old it is.
	slots []*slot
	// newest holds each track's latest piece in the current epoch, without its clip.
	newest map[string]piece
	epoch  int
	// earlyAudio holds the separate audio that arrived before its video, oldest first.
	earlyAudio []earlyPiece
}

type earlyPiece struct {
	piece
	arrivalTime time.Time
}

func newAligner(targetDuration time.Duration) *aligner {
	return &aligner{targetDuration: targetDuration, newest: make(map[string]piece)}
}

// isDuplicate reports whether digest is the track's previous upload. An older one
// is no duplicate: an encoder that restarts on a file repeats its bytes exactly.
func (a *aligner) isDuplicate(track string, digest media.Digest) bool {
	return a.newest[track].digest == digest
}

// addPiece puts next into an existing slot or a new one, and returns that slot.
func (a *aligner) addPiece(now time.Time, next piece) (*slot, error) {
	a.removeOldSlots(now)
	target := a.findSlot(next)
	if target == nil {
		previous, hasPrevious := a.newest[next.track]
		switch {
		case len(a.slots) == 0:
		case a.followsLastSlot(next):
			a.bridgeJump(now, next.start)
		case hasPrevious && next.start <= previous.start:
			a.beginEpoch()
		default:
			return nil, fmt.Errorf("no other rendition has a segment that starts near %v; keyframes must be aligned, and at most %v late", next.start, maxLateness)
		}
		target = a.appendSlot(now, next.start, next.duration)
		a.attachEarlyAudio(now, target)
	}
	if len(target.pieces) >= maxTrackCount {
		return nil, fmt.Errorf("a channel must have at most %d tracks", maxTrackCount)
	}
	target.pieces[next.track] = next
	if next.hasVideo() && !target.hasVideoTime && target.submission == nil {
		target.start, target.duration, target.hasVideoTime = next.start, next.duration, true
	}
	if previous, ok := a.newest[next.track]; target.epoch == a.epoch && (!ok && len(a.newest) < maxTrackCount || ok && next.start > previous.start) {
		next.clip = nil
		a.newest[next.track] = next
	}
	return target, nil
}

// addAudio puts a piece of a separate audio track into its slot, or keeps it for
// one that video has yet to create and returns nil. Audio creates no slot: during an
// outage ffmpeg cuts it into fragments that have no relation to the video's segments.
func (a *aligner) addAudio(now time.Time, next piece) *slot {
	if target := a.findSlot(next); target != nil && target.fitsAudio(next) {
		target.pieces[next.track] = next
		return target
	}
	a.earlyAudio = append(a.earlyAudio[max(0, len(a.earlyAudio)+1-maxTrackCount):], earlyPiece{next, now})
	return nil
}

func (a *aligner) attachEarlyAudio(now time.Time, target *slot) {
	a.earlyAudio = slices.DeleteFunc(a.earlyAudio, func(early earlyPiece) bool {
		isExpired := now.Sub(early.arrivalTime) > earlyAudioSegments*a.targetDuration
		if !isExpired && target.fitsAudio(early.piece) {
			target.pieces[early.track] = early.piece
			return true
		}
		return isExpired
	})
}

// fitsAudio accepts 2 s of audio for a video segment of up to 2.5 s, but no fragment.
func (s *slot) fitsAudio(audio piece) bool {
	return isNear(s.start, audio.start, max(s.duration, audio.duration)) && 3*audio.duration >= 2*s.duration
}

// findSlot returns the newest slot that starts when next does and lacks its track. A slot
// of an earlier epoch does not qualify if next also continues the current one.
func (a *aligner) findSlot(next piece) *slot {
	for _, candidate := range slices.Backward(a.slots) {
		if candidate.epoch != a.epoch && isNear(a.getEnd(), next.start, a.targetDuration) {
			break
		}
		if isNear(candidate.start, next.start, max(candidate.duration, next.duration)) {
			if _, hasTrack := candidate.pieces[next.track]; !hasTrack {
				return candidate
			}
		}
	}
	return nil
}

// isNear reports whether two start times belong to the same segment of the given duration.
func isNear(a, b, duration time.Duration) bool { return (a - b).Abs() < duration/2 }

func (a *aligner) followsLastSlot(next piece) bool {
	last := a.slots[len(a.slots)-1]
	return next.start >= last.start+last.duration/2
}

func (a *aligner) getEnd() time.Duration {
	last := a.slots[len(a.slots)-1]
	return last.start + last.duration
}

// bridgeJump covers the media time from the last slot to start with empty slots.
// A jump that no outage explains is a change of timestamps instead.
func (a *aligner) bridgeJump(now time.Time, start time.Duration) {
	jump := start - a.getEnd()
	elapsed := now.Sub(a.slots[len(a.slots)-1].creationTime)
	if jump > min(elapsed+outageToleranceSegments*a.targetDuration, maxOutage) {
		a.beginEpoch()
		return
	}
	if jump < a.targetDuration/2 {
		return
	}
	// The tolerance keeps a jump of 4.02 s at two gaps of 2.01 s.
	tolerance := a.targetDuration / 10
	gapCount := int((jump - tolerance + a.targetDuration - 1) / a.targetDuration)
	for range gapCount {
		a.appendSlot(now, a.getEnd(), jump/time.Duration(gapCount))
	}
}

func (a *aligner) beginEpoch() {
	a.epoch++
	clear(a.newest)
}

func (a *aligner) appendSlot(now time.Time, start, duration time.Duration) *slot {
	added := &slot{start: start, duration: duration, epoch: a.epoch, creationTime: now, pieces: make(map[string]piece)}
	a.slots = append(a.slots, added)
	return added
}

func (a *aligner) removeOldSlots(now time.Time) {
	for len(a.slots) > 1 && a.slots[0].submission != nil && (len(a.slots) > maxSlotCount || now.Sub(a.slots[0].creationTime) > maxLateness) {
		a.slots = slices.Delete(a.slots, 0, 1)
	}
}

// findPendingSlot returns the oldest slot that is not submitted, or nil.
func (a *aligner) findPendingSlot() *slot {
	if index := slices.IndexFunc(a.slots, func(s *slot) bool { return s.submission == nil }); index >= 0 {
		return a.slots[index]
	}
	return nil
}
