package continuity

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/publisher"
)

// clockTolerance is the largest step in timestamps after filler that needs no discontinuity.
const clockTolerance = 100 * time.Millisecond

// errNoSource means that a track has had no media since its start, or the session none since a discontinuity.
var errNoSource = errors.New("no earlier segment is known")

// encoderSession is the state of one encoder process. Its timeline is the sum of its entries' durations, and a time on it is a position.
type encoderSession struct {
	ID uint64 `json:"id"`
	// These describe the last entry. Position and ProgramTime are its end, and DecodeTime is its first timestamp, unwrapped.
	LastIndex   uint64        `json:"last_index"`
	Ladder      string        `json:"ladder"`
	Position    time.Duration `json:"position"`
	ProgramTime time.Time     `json:"program_time"`
	DecodeTime  time.Duration `json:"decode_time"`
	// SubmitTime and Duration are those of the last entry with the encoder's media.
	SubmitTime time.Time     `json:"submit_time"`
	Duration   time.Duration `json:"duration"`
	// TrackStates is nil once the session has ended or has been continued.
	TrackStates map[string]*trackState `json:"streams,omitempty"`
	// ClockTrack names the rendition whose Source relates positions to timestamps, or is empty.
	ClockTrack   string        `json:"clock_stream,omitempty"`
	Continuation *continuation `json:"continuation,omitempty"`
	// isStale means that an earlier process has submitted entries after it stored this state.
	isStale bool
}

// trackState is the state of one rendition or track.
type trackState struct {
	// Source is the encoder's newest file, as it was submitted, or nil.
	Source *source `json:"source,omitempty"`
	// End is the position at which the last file or gap ends.
	End          time.Duration `json:"end"`
	EndsInFiller bool          `json:"ends_in_filler,omitempty"`
	// Skew is the end of the silence in a dropout, from the end of its entry.
	Skew time.Duration `json:"skew,omitempty"`
	// fileTime is the ProgramTime of the entry with the last file. isFillerReplaced means that a late file has taken the place of that one.
	fileTime         time.Time
	isFillerReplaced bool
	// Counters lacks the packets of uncountedBody.
	Counters      remux.Counters `json:"counters,omitempty"`
	uncountedBody []byte
	// AudioLayouts is immutable, and has the last that the track has stated.
	AudioLayouts remux.AudioLayouts `json:"audio_layouts,omitempty"`
}

func (s *trackState) recordAudioLayouts(p *part) {
	if first := p.findMedia(0); first != nil && p.container == media.ContainerMPEGTS && !first.isOpaque() {
		if layouts := remux.FindAudioLayouts(first.body); layouts != nil {
			s.AudioLayouts = layouts
		}
	}
}

// addEntry returns submission with continued timestamps and filler. The error names what remains a discontinuity or a gap.
func (s *encoderSession) addEntry(submission *publisher.Submission) (*entry, error) {
	e := newEntry(submission)
	var shiftErr error
	if s.Continuation.isActive() {
		if err := s.shiftEntry(e); err != nil {
			e, s.Continuation.LastIndex, shiftErr = newEntry(submission), s.LastIndex, fmt.Errorf("the encoder's own timestamps return: %w", err)
		}
	}
	if s.Continuation != nil && !s.Continuation.isActive() && s.Continuation.LastIndex == s.LastIndex || shiftErr != nil {
		e.Discontinuity, s.ClockTrack = true, ""
	}
	if e.ResumesSource && e.Discontinuity && s.isContinuedBy(e) {
		e.Discontinuity = false
	}
	s.resumeClock(e)
	s.updateClock(e)
	return e, errors.Join(shiftErr, s.completeEntry(e, nil))
}

// isContinuedBy reports whether e, the first entry after a restart of the publisher, has the encoding and the next timestamps of every track.
func (s *encoderSession) isContinuedBy(e *entry) bool {
	if s.isStale || e.describeLadder() != s.Ladder || e.findRendition() == nil {
		return false
	}
	// AES-128 hides the timestamps, so the playlists decide, as they do between any two entries.
	if slices.ContainsFunc(e.parts, func(p *part) bool { return p.findMedia(0) != nil && p.findMedia(0).isOpaque() }) {
		return e.FollowsLastSegment
	}
	return !slices.ContainsFunc(e.parts, func(p *part) bool {
		if p.findMedia(0) == nil || p.track != nil && !p.isAudio() {
			return false
		}
		_, first, err := s.joinTrack(p, 0)
		expected, expectedErr := s.getTime(s.TrackStates[p.trackID].End)
		return err != nil || expectedErr != nil || (first.Start-expected).Abs() > clockTolerance
	})
}

// resumeClock forgets what does not apply to e.
func (s *encoderSession) resumeClock(e *entry) {
	if s.isStale {
		s.Position, s.isStale = s.Position+e.ProgramTime.Sub(s.ProgramTime), false
	}
	if ladder := e.describeLadder(); ladder != s.Ladder || s.TrackStates == nil {
		s.Ladder, s.TrackStates, s.ClockTrack = ladder, make(map[string]*trackState), ""
	}
	for _, p := range e.parts {
		s.TrackStates[p.trackID] = cmp.Or(s.TrackStates[p.trackID], &trackState{})
		// The first entry after a restart of the publisher is marked although the encoder's clock has run on.
		if e.Discontinuity && !e.ResumesSource {
			s.ClockTrack, s.TrackStates[p.trackID].EndsInFiller = "", false
		}
	}
}

// updateClock takes the timestamps of the encoder's media in e, and marks a discontinuity if they do not continue the filler before it.
func (s *encoderSession) updateClock(e *entry) {
	rendition := e.findRendition()
	if rendition == nil {
		return
	}
	if first := rendition.readFirstTimestamp(); first.TimeScale > 0 {
		s.DecodeTime = first.GetTime(rendition.container, cmp.Or(s.DecodeTime, unwrappedMidpoint))
	}
	current, clock := s.TrackStates[rendition.trackID], newSource(rendition, rendition.files[0], s.Position, s.DecodeTime)
	if current.EndsInFiller {
		expected, expectedErr := s.getTime(s.Position)
		if template, err := clock.getTemplate(); err == nil && expectedErr == nil && (template.Start-expected).Abs() > clockTolerance {
			e.Discontinuity = true
		}
	}
	current.Source, s.ClockTrack = clock, rendition.trackID
}

// getTime returns the presentation time of position.
func (s *encoderSession) getTime(position time.Duration) (time.Duration, error) {
	if s.ClockTrack == "" {
		return 0, errNoSource
	}
	return s.TrackStates[s.ClockTrack].Source.getTime(position)
}

// getTime returns the presentation time of position, if the timestamps of the file continue until there.
func (s *source) getTime(position time.Duration) (time.Duration, error) {
	template, err := s.getTemplate()
	if err != nil {
		return 0, err
	}
	return template.Start + position - s.Position, nil
}

// completeEntry replaces the gaps of e by filler, and advances the session past it. successors is as in gapFiller.
func (s *encoderSession) completeEntry(e *entry, successors map[string]*remux.Template) (err error) {
	isRemainder := e.isRemainder()
	for _, p := range e.parts {
		if isRemainder && p.track == nil {
			continue
		}
		current := s.TrackStates[p.trackID]
		if p.isAudio() && successors == nil {
			current.joinFiller(p, s.Position, e)
			current.shortenOpenGaps(p, e)
		}
		current.recordAudioLayouts(p)
		filler := gapFiller{p, current.Source, successors[p.trackID], s.Position, s.DecodeTime, s.getTime, current.AudioLayouts}
		err = cmp.Or(err, filler.fillGaps())
		for index := range p.files {
			current.fileTime, current.isFillerReplaced = e.ProgramTime, false
			s.recordFile(current, p, &p.files[index])
		}
	}
	if !isRemainder {
		s.Position += e.Duration
	}
	s.ProgramTime = e.ProgramTime.Add(e.Duration)
	return err
}

func (s *encoderSession) recordFile(current *trackState, owner *part, next *file) {
	if current.End, current.EndsInFiller = s.Position+next.getEndOffset(), next.IsFiller; len(next.body) == 0 {
		return
	}
	if owner.container == media.ContainerMPEGTS {
		if next.IsFiller || s.Continuation.isActive() {
			current.renumberPackets(next.body)
		} else {
			current.uncountedBody = next.body
		}
	}
	if !next.IsFiller && owner.trackID != s.ClockTrack {
		current.Source = newSource(owner, *next, s.Position, s.DecodeTime)
	}
}

// renumberPackets makes the continuity counters of body follow those of the previous file. ffmpeg and VLC take a step in them for packet loss.
func (s *trackState) renumberPackets(body []byte) {
	if s.Counters == nil {
		s.Counters = remux.Counters{}
	}
	s.Counters.Advance(s.uncountedBody)
	s.Counters.Renumber(body)
	s.uncountedBody = nil
}

// addLateSegments gives the late segments of the entry with index the timestamps of that entry, and fills the gaps between their files.
func (s *encoderSession) addLateSegments(index uint64, submission *publisher.Submission) (_ *entry, err error) {
	e := newEntry(submission)
	if c := s.Continuation; c.isActive() || c != nil && index <= c.LastIndex {
		if err := s.shiftEntry(e); err != nil {
			return newEntry(submission), fmt.Errorf("a late segment keeps the encoder's timestamps: %w", err)
		}
	}
	for _, p := range e.parts {
		if original := p.findMedia(0); original != nil {
			current := cmp.Or(s.TrackStates[p.trackID], &trackState{})
			if current.recordAudioLayouts(p); current.fileTime.Equal(e.ProgramTime) {
				current.isFillerReplaced = p.findMedia(len(p.files)-1) != nil
			}
			own := newSource(p, *original, 0, s.DecodeTime)
			filler := gapFiller{part: p, previous: own, expectedStart: s.DecodeTime, getTime: own.getTime, audioLayouts: current.AudioLayouts}
			err = cmp.Or(err, filler.fillGaps())
		}
	}
	return e, err
}

// releaseTracks frees the media that the session holds.
func (s *encoderSession) releaseTracks() { s.TrackStates, s.ClockTrack = nil, "" }
