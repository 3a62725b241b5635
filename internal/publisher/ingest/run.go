package ingest

import (
	"cmp"
	"maps"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// run is consecutive segments of one track from one encoder process. Redundant
// encoders may use the same file names, so only timestamps tell their uploads apart.
type run struct {
	track           string
	isOnAir, isLead bool
	// wasOnAir lets a delayed segment of an encoder that has been replaced still fill its gap.
	wasOnAir      bool
	end, duration time.Duration
	sequence      uint64
	period        int
	clock         *playlistClock
	digest        media.Digest
	sender        uint32
	// originTime is when the last segment was sent, minus the sum of the durations in its playlist.
	originTime time.Time
	// recentUploads holds its last segments. isRetry means that all have repeated segments on air.
	recentUploads []uploadID
	isRetry       bool
	counters      remux.Counters
	// continuityCount is the number of consecutive segments that continued counters. Some encoders restart them in each.
	continuityCount           int
	creationTime, arrivalTime time.Time
	// restoredTime is when an earlier process has received the last segment, or zero.
	restoredTime time.Time
	// initSection is kept from the first segment, because another encoder can overwrite the file at initPath.
	initPath, initKeys string
	initSection        []byte
	beginsPlaylist     bool
}

type uploadID struct {
	sequence uint64
	end      time.Duration
	digest   media.Digest
}

// rankMatch orders the runs of encoders that have started together, and so have the same
// timestamps. Their continuity counters decide, then their senders, and else the one on air wins.
func (r *run) rankMatch(segment *parsedSegment) (rank int) {
	for _, isMatch := range []bool{r.hasCountersOf(segment.body), r.sender == segment.sender, r.isOnAir} {
		if rank *= 2; isMatch {
			rank++
		}
	}
	return rank
}

// isContinuedWithOwnInit is isContinuedBy for a segment whose times are from the edit list or time scale of another encoder's section.
func (r *run) isContinuedWithOwnInit(segment *parsedSegment) bool {
	if r.initSection == nil || r.initPath != segment.listing.initPath || !r.isPlaylistContinuedBy(segment.listing) {
		return false
	}
	own := segment.reparseWithInit(r.initSection)
	return own != nil && r.isContinuedBy(own)
}

// isResumedBy reports whether the playlist lists exactly the media that is missing between r and segment.
func (r *run) isResumedBy(segment *parsedSegment) bool {
	skipped, ok := segment.listSkipped(r.sequence)
	return ok && len(skipped) > 0 && isNear(r.end+segment.listing.start-skipped[0].start, segment.part.start, segment.part.duration)
}

// isPlaylistContinuedBy allows for an encoder whose playlists never list more than one segment.
func (r *run) isPlaylistContinuedBy(listed listedSegment) bool {
	return listed.sequence == r.sequence+1 && (!listed.beginsPlaylist || r.beginsPlaylist)
}

// isContinuedBy goes by timestamps. An opaque segment has only those of its playlistClock, which can be corrected.
func (r *run) isContinuedBy(segment *parsedSegment) bool {
	if segment.part.isOpaque {
		// A restarted encoder can continue the numbers, but it begins a playlistClock.
		return segment.isMarkedSuccessor(r.sequence) || segment.listing.sequence == r.sequence+1 && (segment.clock == r.clock || !segment.listing.beginsPlaylist && isNear(r.end, segment.part.start, r.duration))
	}
	return segment.isMarkedSuccessor(r.sequence) ||
		isNear(r.end, segment.part.start, min(r.duration, segment.part.duration)) && (r.continuityCount < minContinuityCount || r.hasCountersOf(segment.body))
}

// isPredecessorOf reports whether head, the first held segment of its run, has begun that run only because it has overtaken the last of r.
func (r *run) isPredecessorOf(head heldSegment) bool {
	return r.track == head.track && r.sender == head.sender && head.arrivalTime.Equal(head.run.creationTime) &&
		r.arrivalTime.Sub(head.arrivalTime) <= maxLateness && r.isPlaylistContinuedBy(head.listing) && r.isContinuedBy(head.parsedSegment)
}

func (r *run) hasCountersOf(body []byte) bool { return maps.Clone(r.counters).Advance(body) }

func (r *run) recordSegment(now time.Time, segment *parsedSegment) {
	// A restarted encoder can repeat the numbers and bytes of the previous process.
	if r.clock != segment.clock {
		r.recentUploads = nil
	}
	r.end, r.duration, r.digest, r.arrivalTime = segment.part.getEnd(), segment.part.duration, segment.part.digest, now
	r.restoredTime = segment.listing.restoredTime
	r.sequence, r.initPath, r.initSection = segment.listing.sequence, segment.listing.initPath, segment.initSection
	r.initKeys, r.beginsPlaylist, r.clock, r.sender = segment.listing.initKeys, segment.listing.beginsPlaylist, segment.clock, segment.sender
	r.originTime = cmp.Or(segment.dueTime, now).Add(-segment.listing.start - segment.listing.duration)
	r.recentUploads = append(r.recentUploads[max(0, len(r.recentUploads)+1-maxListedSegments):], uploadID{r.sequence, r.end, r.digest})
	if r.continuityCount++; !r.counters.Advance(segment.body) {
		r.continuityCount = 0
	}
}
