package selection

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	// maxHoleCount bounds Selector.Holes. Beyond it the oldest two are joined, which can only turn a discarded candidate into a copy.
	maxHoleCount = 256
	// lateSegmentTimeout is how long after its candidate ingest submits a late segment.
	lateSegmentTimeout = 10*time.Second + leaseMargin
)

// Hole is an appended candidate that has pictures, and lacks a rendition or track.
type Hole struct {
	Key        upload.CandidateKey
	Start, End time.Duration
	// TimestampOffset and MissingMask are as in Candidate. A late segment can arrive until FinalClock.
	TimestampOffset time.Duration
	MissingMask     uint64
	FinalClock      time.Duration
}

// ComputeMissingMask returns Candidate.MissingMask for entry.
func ComputeMissingMask(entry *upload.Entry) (mask uint64) {
	for index := range entry.Renditions {
		if !entry.Renditions[index].HasMedia() {
			mask |= 1 << index
		}
	}
	for index := range entry.Tracks {
		if track := &entry.Tracks[index]; !track.HasMedia() && !track.IsEmbedded && !track.IsDeferred {
			mask |= 1 << (media.MaxRenditionCount + index)
		}
	}
	return mask
}

// ComputePartialMask returns Candidate.PartialMask for entry.
func ComputePartialMask(entry *upload.Entry) (mask uint64) {
	for index := range entry.Tracks {
		if track := &entry.Tracks[index]; track.HasMedia() && slices.ContainsFunc(track.Files, func(file media.File) bool { return file.Length == 0 || file.IsFiller }) {
			mask |= 1 << (media.MaxRenditionCount + index)
		}
	}
	return mask
}

func (s *Selector) getPartialMask(candidate *Candidate) uint64 {
	if !s.IsVersion9 {
		return 0
	}
	return candidate.PartialMask
}

// recordHole follows the append of candidate.
func (s *Selector) recordHole(candidate *Candidate) {
	mask := candidate.MissingMask | candidate.PartialMask
	if mask == 0 || !candidate.hasPictures() {
		return
	}
	added := Hole{candidate.CandidateKey, candidate.getStart(), candidate.MinEnd, candidate.TimestampOffset, mask, candidate.SaveClock + lateSegmentTimeout}
	if mask>>media.MaxRenditionCount != 0 {
		added.Start -= candidate.AudioLead
	}
	if s.Holes = append(s.Holes, added); len(s.Holes) > maxHoleCount {
		first, second := s.Holes[0], s.Holes[1]
		s.Holes[1] = Hole{Start: min(first.Start, second.Start), End: max(first.End, second.End), MissingMask: first.MissingMask | second.MissingMask}
		s.Holes = slices.Delete(s.Holes, 0, 1)
	}
}

// FillHole follows the late segments that have joined the entry of late.
func (s *Selector) FillHole(late Candidate) {
	if index := slices.IndexFunc(s.Holes, func(hole Hole) bool { return hole.Key == late.CandidateKey }); index >= 0 {
		if s.Holes[index].MissingMask &= late.MissingMask | s.getPartialMask(&late); s.Holes[index].MissingMask == 0 {
			s.Holes = slices.Delete(s.Holes, index, index+1)
		}
	}
}

// evaluateHoles says whether the timeline has the frames of candidate in each of its renditions and tracks, if it has them in one.
func (s *Selector) evaluateHoles(candidate *Candidate, clock time.Duration) proofState {
	state := proofFound
	for _, hole := range s.Holes {
		start, end := candidate.getSourceBounds()
		if hole.TimestampOffset != 0 && hole.TimestampOffset == candidate.TimestampOffset {
			start, end = candidate.getStart()-candidate.AudioLead+maxTimestampError, candidate.MinEnd-maxTimestampError
		}
		switch fillsHole := hole.MissingMask&^candidate.MissingMask != 0; {
		case hole.End <= start || hole.Start >= end:
		case fillsHole && clock >= hole.FinalClock:
			state = proofImpossible
		case fillsHole, candidate.SaveClock != 0 && clock < candidate.SaveClock+lateSegmentTimeout:
			// A late segment can still join the timeline, or the candidate.
			return proofPending
		}
	}
	return state
}
