package continuity

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/publisher"
)

// The pause between two sessions becomes filler, in which each audio track is brought to the start of its successor. See journal/filler.md.
const (
	minPause = 200 * time.Millisecond
	// bufferSegments is a live player's buffer, and windowSegments its playlist, in target durations.
	bufferSegments, windowSegments = 2, 6
	// maxDateOffset bounds the change of an encoder's own dates that makes them continue the filler's.
	maxDateOffset = 500 * time.Millisecond
	// maxOverlapSegments bounds the pause that audio needs because it outlasts the old video or precedes the new.
	maxOverlapSegments = 4
	// audioLead is how much audio that has not arrived yet is taken to precede its video. It covers priming, and 3 reordered frames at 25 frames/s.
	audioLead = 150 * time.Millisecond
)

// measureMissingTime returns the time between the last frame of s and first. Estimated dates understate it if s has begun faster than real time.
func (s *encoderSession) measureMissingTime(now time.Time, first *publisher.Submission) time.Duration {
	missing, silence := first.ProgramTime.Sub(s.ProgramTime), now.Sub(s.SubmitTime)-first.Duration-first.HoldDuration
	if !first.HasEncoderDate && silence > missing+maxDateOffset {
		return silence
	}
	return missing
}

// choosePause returns how much of the missing time before first becomes filler. Beyond its buffer, a live player has already stalled,
// and needs only one segment to regain a margin. But less than all of that time makes the dates jump, after which Shaka Player misplaces every cue.
func choosePause(missing time.Duration, first *publisher.Submission) (pause time.Duration, needsDiscontinuity bool) {
	hasCues := slices.ContainsFunc(first.Tracks, func(track media.Track) bool { return track.Kind == media.TrackSubtitles })
	if missing <= bufferSegments*first.TargetDuration || hasCues && missing <= windowSegments*first.TargetDuration {
		return missing, false
	}
	return first.TargetDuration, hasCues
}

// continueWith returns the session of first, whose entries follow those of s without a discontinuity. They are filler for the pause, and then first.
func (s *encoderSession) continueWith(now time.Time, first *publisher.Submission) (*encoderSession, []*entry, error) {
	opening := newEntry(first)
	if opening.describeLadder() != s.Ladder {
		return nil, nil, errors.New("the renditions or tracks have changed")
	}
	end, err := s.getTime(s.Position)
	if err != nil {
		return nil, nil, err
	}
	successors, overlap, err := s.matchTracks(opening, end)
	if err != nil {
		return nil, nil, err
	}
	if overlap > maxOverlapSegments*first.TargetDuration {
		return nil, nil, fmt.Errorf("the tracks must begin and end within %d segments of the video, got %v", maxOverlapSegments, overlap)
	}
	lead := successors[opening.findRendition().trackID]
	pause, needsDiscontinuity := choosePause(s.measureMissingTime(now, first), first)
	pause = lead.RoundToFrames(max(pause, overlap, minPause))
	next := s.forkSession(first.Session)
	if !first.HasSharedTimestamps {
		next.Continuation = &continuation{Predecessor: s.ID, Offset: end + pause - lead.Start, ProgramTime: first.ProgramTime, Joints: make(map[string]joint)}
	} else if pause = lead.Start - end; pause < max(overlap, minPause) || pause > maxOverlapSegments*first.TargetDuration {
		return nil, nil, fmt.Errorf("shared timestamps must resume %v to %d segments after the last frame, got %v", max(overlap, minPause), maxOverlapSegments, pause)
	}
	entries, err := next.fillPause(first, pause, lead, successors)
	if err != nil {
		return nil, nil, err
	}
	// Shaka Player places pictures by their dates, and cues by their timestamps, so between discontinuities both must advance alike.
	switch offset := next.ProgramTime.Sub(first.ProgramTime); {
	case offset > maxDateOffset && (first.HasEncoderDate || next.Continuation == nil):
		needsDiscontinuity = true
	case offset >= -maxDateOffset && next.Continuation != nil:
		next.Continuation.DateOffset = offset
	}
	continued := *first
	continued.Discontinuity, continued.BeginsEncoder, continued.ContinuedSession = needsDiscontinuity, true, 0
	last, err := next.addEntry(&continued)
	entries[0].ContinuedSession = s.ID
	return next, append(entries, last), err
}

// matchTracks returns the first file of each track in opening, and the least pause at which none overlaps the files of s, whose video ends at end.
func (s *encoderSession) matchTracks(opening *entry, end time.Duration) (successors map[string]*remux.Template, overlap time.Duration, err error) {
	lead := opening.findRendition()
	first := lead.readFirstTimestamp()
	if first.TimeScale == 0 {
		return nil, 0, errOpaque
	}
	// The offset chooses among the times that a 33-bit timestamp can stand for.
	offset := s.DecodeTime - first.GetTime(lead.container, unwrappedMidpoint)
	if successors = make(map[string]*remux.Template); opening.HasSharedTimestamps {
		offset = 0
	}
	for _, p := range opening.parts {
		current, headDuration := s.TrackStates[p.trackID], audioLead
		if p.findMedia(0) != nil {
			if successors[p.trackID], err = s.matchTrack(p, offset, opening.HasSharedTimestamps); err != nil {
				return nil, 0, fmt.Errorf("%s: %w", p.trackID, err)
			}
			start, _ := successors[p.trackID].GetExtent()
			headDuration = successors[lead.trackID].Start - start
		}
		if current.Source == nil || p.track != nil && !p.isAudio() {
			continue
		}
		tailDuration := current.End - s.Position
		if earlier, err := current.Source.getTemplate(); err == nil && p.track == nil && !current.EndsInFiller {
			_, trackEnd := earlier.GetExtent()
			tailDuration = trackEnd - end
		}
		overlap = max(overlap, tailDuration+headDuration)
	}
	return successors, overlap, nil
}

// matchTrack returns the first file of p. With keepsBytes, its initialization section must be the one that players have.
func (s *encoderSession) matchTrack(p *part, offset time.Duration, keepsBytes bool) (*remux.Template, error) {
	found, first, err := s.joinTrack(p, offset)
	if keepsBytes && found.InitSection != nil && !bytes.Equal(found.InitSection, p.initSection) {
		return nil, errOtherEncoding
	}
	return first, err
}

// forkSession returns a copy of s that shares no mutable state with it.
func (s *encoderSession) forkSession(id uint64) *encoderSession {
	fork := *s
	fork.ID, fork.Continuation, fork.TrackStates = id, nil, make(map[string]*trackState)
	for name, original := range s.TrackStates {
		fork.TrackStates[name] = new(*original)
		fork.TrackStates[name].Counters = maps.Clone(original.Counters)
	}
	return &fork
}

// fillPause returns filler entries that last pause in all. Each has whole frames of lead, which is one of successors.
func (s *encoderSession) fillPause(first *publisher.Submission, pause time.Duration, lead *remux.Template, successors map[string]*remux.Template) (entries []*entry, err error) {
	const durationTolerance = 100 * time.Millisecond
	for count := (pause-durationTolerance)/first.TargetDuration + 1; count > 0; count-- {
		gap, next := *first, successors
		if gap.Duration = pause; count > 1 {
			gap.Duration, next = lead.RoundToFrames(pause/count), map[string]*remux.Template{}
		}
		pause -= gap.Duration
		gap.Segments, gap.Tracks, gap.SourceState, gap.Tags = make([][]byte, len(first.Segments)), slices.Clone(first.Tracks), nil, ""
		gap.Discontinuity, gap.BeginsEncoder, gap.ContinuedSession = false, false, 0
		gap.ProgramTime, gap.HoldDuration = s.ProgramTime, first.HoldDuration+first.Duration+pause
		for index := range gap.Tracks {
			gap.Tracks[index].Files, gap.Tracks[index].IsDeferred = nil, false
		}
		for _, p := range newEntry(&gap).parts {
			if p.isAudio() && s.TrackStates[p.trackID].Source != nil {
				resumeOffset := gap.Duration + pause - audioLead
				if successor := successors[p.trackID]; successor != nil {
					resumeOffset = gap.Duration + pause + min(successor.Start-lead.Start, maxAudioSkew)
				}
				s.listAudioGaps(&gap.Tracks[p.segmentIndex-len(gap.Renditions)], s.TrackStates[p.trackID], resumeOffset-pause, gap.TargetDuration)
			}
		}
		e := newEntry(&gap)
		if err := s.completeEntry(e, next); err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// listAudioGaps gives track, in the session's next entry, gaps from the end of audio to endOffset.
func (s *encoderSession) listAudioGaps(track *media.Track, audio *trackState, endOffset, targetDuration time.Duration) {
	start := max(audio.End-s.Position, endOffset-(media.MaxFileCount-1)*targetDuration)
	if track.IsDeferred = endOffset-start < minAudioHole; track.IsDeferred {
		return
	}
	for count := max(0, endOffset-start-maxAudioSkew)/targetDuration + 1; count > 0; count-- {
		duration := (endOffset - start) / count
		track.Files, start = append(track.Files, media.File{StartOffset: start, Duration: duration}), start+duration
	}
}
