package ingest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// trackProgress is how far a process has submitted a track, so that the next one can continue it.
type trackProgress struct {
	// Time is when the last file left the catalog. Digests has the last files that no longer wait, by sequence number.
	Time    time.Time               `json:"time"`
	Digests map[uint64]media.Digest `json:"digests,omitempty"`
	// Timeline is nil unless the track is audio or video.
	Timeline *timelinePosition `json:"timeline,omitempty"`
	// Clock is nil unless the track's playlistClock is exact, and places its files.
	Clock *clockPosition `json:"clock,omitempty"`
}

func (p trackProgress) getNextSequence() (next uint64) {
	for sequence := range p.Digests {
		next = max(next, sequence+1)
	}
	return next
}

// timelinePosition is where the last entry leaves a track: a sequence number, a media time, and the entry's time of arrival.
type timelinePosition struct {
	NextSequence uint64        `json:"next_sequence"`
	End          time.Duration `json:"end"`
	Time         time.Time     `json:"time"`
	// IsMarked is that of the entry's slot.
	IsMarked bool `json:"marked,omitempty"`
}

// clockPosition is the end of the newest listed segment.
type clockPosition struct {
	Path string        `json:"path"`
	End  time.Duration `json:"end"`
	Time time.Time     `json:"time"`
}

// encodeProgress returns the progress of each track. That of the previous process remains until this one has its own.
func (s *encoderSession) encodeProgress() map[string]trackProgress {
	tracks, isWaiting := make(map[string]trackProgress), make(map[string]bool)
	for track, saved := range s.catalog.savedProgress {
		if shift := s.catalog.savedClockShift; shift != nil && saved.Clock != nil {
			saved.Clock = &clockPosition{saved.Clock.Path, saved.Clock.End + *shift, saved.Clock.Time}
		} else if len(s.catalog.clocks) > 0 {
			saved.Clock = nil
		}
		if time.Since(saved.Time) <= maxOutage {
			tracks[track] = saved
		}
	}
	// A pending file has no digest yet, unless it is a repeat.
	for _, file := range s.listWaitingUploads()[len(s.catalog.pending):] {
		isWaiting[file.path] = true
	}
	for track, clock := range s.catalog.clocks {
		if clock.expectedSequence == 0 || time.Since(clock.useTime) > maxOutage {
			continue
		}
		progress := trackProgress{Time: clock.useTime, Digests: make(map[uint64]media.Digest), Timeline: tracks[track].Timeline}
		if maps.Copy(progress.Digests, tracks[track].Digests); (clock.isOpaque || s.sequencer.isLeadOpaque) && clock.isExact {
			progress.Clock = &clockPosition{clock.lastPath, clock.end + clock.offset, clock.originTime.Add(clock.end)}
		}
		for path, listed := range s.catalog.listings {
			if listed.clock == clock && listed.digest != (media.Digest{}) && !isWaiting[path] {
				progress.Digests[listed.sequence] = listed.digest
			}
		}
		maps.DeleteFunc(progress.Digests, func(sequence uint64, _ media.Digest) bool { return sequence+maxListedSegments < clock.expectedSequence })
		tracks[track] = progress
	}
	for track, progress := range tracks {
		if !s.assembler.activeLadder.isEmpty() {
			progress.Timeline = s.assembler.findTimelinePosition(track)
			tracks[track] = progress
		}
	}
	return tracks
}

func (a *assembler) findTimelinePosition(track string) *timelinePosition {
	last, cursor := a.lastSlot, a.fileCursors[track]
	if last == nil {
		return nil
	}
	if sequence, ok := a.inferSequence(last, track); ok && a.activeLadder.hasVariant(track) {
		cursor = fileCursor{nextSequence: sequence + 1, end: last.getEnd()}
	}
	if cursor.nextSequence == 0 {
		return nil
	}
	return &timelinePosition{cursor.nextSequence, cursor.end, last.creationTime.Add(-last.restoredAge), last.isMarked}
}

// inferSequence returns the sequence number of a rendition's file for target, from the nearest slot that has one.
func (a *assembler) inferSequence(target *slot, track string) (sequence uint64, ok bool) {
	targetIndex := slices.Index(a.aligner.slots, target)
	for index, other := range a.aligner.slots {
		if part, hasPart := other.parts[track]; hasPart && targetIndex >= 0 && (!ok || index <= targetIndex) {
			sequence, ok = part.sequence+uint64(targetIndex-index), true
		}
	}
	if saved := a.catalog.savedProgress[track].Timeline; !ok && saved != nil && a.entryCount <= len(a.aligner.slots) {
		return saved.NextSequence + uint64(targetIndex), targetIndex >= 0
	}
	return sequence, ok
}

// restoreOffset makes the new clock of track exact if it lists the segment whose time the previous process has saved.
func (c *catalog) restoreOffset(track string, clock *playlistClock) {
	saved := c.savedProgress[track].Clock
	if saved == nil || clock.expectedSequence > 0 {
		return
	}
	listed := c.listings[saved.Path]
	// A backlog arrives late by up to the downtime, as does a restarted encoder that reaches the same path. Its tracks keep their relation too.
	end := listed.start + listed.duration
	if delay := clock.originTime.Add(end).Sub(saved.Time); listed.clock != clock {
		c.alignBySequence(track, clock)
	} else if delay >= -2*listed.duration && delay <= maxOutage {
		// The first such clock keeps its offset, which other tracks may have followed already.
		if c.savedClockShift == nil {
			c.savedClockShift = new(end + clock.offset - saved.End)
		}
		clock.offset, clock.isExact = saved.End+*c.savedClockShift-end, true
	}
}

// alignBySequence makes the undated clock of a rendition exact by another one that has had the same sequence numbers in the previous process.
func (c *catalog) alignBySequence(track string, clock *playlistClock) {
	tracks, own := c.findLadder(track), c.savedProgress[track].Timeline
	if own == nil || clock.isExact || !clock.originDate.IsZero() || !tracks.hasVariant(track) {
		return
	}
	listings := make(map[uint64]listing)
	for _, listed := range c.listings {
		if listed.clock == clock {
			listings[listed.sequence] = listed
		}
	}
	for _, other := range c.listings {
		saved, listed := c.savedProgress[other.track].Timeline, listings[other.sequence]
		if other.clock != clock && other.clock == c.clocks[other.track] && tracks.hasVariant(other.track) && saved != nil && saved.NextSequence == own.NextSequence &&
			listed.clock != nil && listed.duration == other.duration {
			clock.offset, clock.isExact, other.clock.isExact = other.start+other.clock.offset-listed.start, true, true
			return
		}
	}
}

// findSavedPosition returns the end of the previous process's last entry of tracks, or nil if it lacks one of them.
func (c *catalog) findSavedPosition(tracks ladder) (position *timelinePosition) {
	for _, listed := range tracks.Variants {
		saved, isContinued := c.savedProgress[listed.Track]
		if !isContinued {
			return nil
		}
		position = cmp.Or(position, saved.Timeline)
	}
	return position
}

// followsSavedPosition reports whether each rendition of first has the number after that in the previous process's last entry, and no track a discontinuity.
func (a *assembler) followsSavedPosition(first *slot, tracks ladder) bool {
	for track, part := range first.parts {
		saved := a.catalog.savedProgress[track].Timeline
		if part.isDiscontinuity || tracks.hasVariant(track) && (saved == nil || part.sequence != saved.NextSequence) {
			return false
		}
	}
	return !first.isMarked
}

// resumeTimeline prepares for first, this process's first slot, what the previous process's last entry has deferred.
func (a *assembler) resumeTimeline(first *slot, tracks ladder) {
	position := a.catalog.findSavedPosition(tracks)
	if position == nil || a.lastHeader == nil {
		return
	}
	last := &slot{start: position.End, targetDuration: first.targetDuration, epoch: first.epoch, creationTime: position.Time, isOpaque: first.isOpaque}
	if first.isOpaque {
		last.start = first.start
	} else if first.isMarked && first.period == 0 && first.start-position.End >= first.targetDuration/2 {
		first.lastSplice = splice{0, 1, first.start}
		a.aligner.lastSplice = cmp.Or(a.aligner.lastSplice, first.lastSplice)
	}
	if a.container = a.lastHeader.Container; first.isMarked && (first.period == 1 || first.lastSplice.count > 0) {
		last.epoch--
		a.lastEpoch, a.lastSlot, a.activeLadder = last.epoch, last, tracks
	} else {
		last.start = first.start
	}
	for _, track := range tracks.listAudioTracks() {
		if saved := a.catalog.savedProgress[track].Timeline; saved != nil {
			a.fileCursors[track] = fileCursor{epoch: last.epoch, end: last.start + min(0, saved.End-position.End), nextSequence: saved.NextSequence}
		}
	}
}
