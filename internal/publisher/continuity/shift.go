package continuity

import (
	"errors"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// unwrappedMidpoint is the expected time for which no 33-bit timestamp is negative.
const unwrappedMidpoint = 1 << 32 * time.Second / 90_000

var errOtherEncoding = errors.New("the encoding or the encryption has changed")

// continuation moves the timestamps of a session onto the clock of an earlier one.
type continuation struct {
	Predecessor uint64        `json:"predecessor"`
	Offset      time.Duration `json:"offset"`
	// ProgramTime is that of the session's first frame. DateOffset is added to that of each entry.
	ProgramTime time.Time     `json:"program_time"`
	DateOffset  time.Duration `json:"date_offset,omitempty"`
	// Joints has an element for each track from its first file on.
	Joints map[string]joint `json:"joints"`
	// LastIndex, unless 0, is that of the last entry that has been shifted.
	LastIndex uint64 `json:"last_index,omitempty"`
}

// joint is how the files of one track continue those of the predecessor, as long as they have the initialization section with InitDigest.
type joint struct {
	remux.Shift
	InitDigest media.Digest `json:"init_digest"`
	// InitSection is the predecessor's, which players have loaded.
	InitSection []byte `json:"init_section,omitempty"`
}

// isActive reports whether new entries are shifted. c can be nil.
func (c *continuation) isActive() bool { return c != nil && c.LastIndex == 0 }

// shiftEntry applies the session's Continuation. After an error, e is unusable.
func (s *encoderSession) shiftEntry(e *entry) error {
	c := s.Continuation
	for _, p := range e.parts {
		if _, isJoined := c.Joints[p.trackID]; !isJoined && p.findMedia(0) != nil && s.TrackStates[p.trackID] != nil && len(c.Joints) < len(s.TrackStates) {
			added, _, err := s.joinTrack(p, c.Offset)
			c.Joints[p.trackID], e.Discontinuity = added, e.Discontinuity || errors.Is(err, errOtherEncoding)
		}
		if err := c.shiftPart(p); err != nil {
			return fmt.Errorf("%s: %w", p.trackID, err)
		}
	}
	e.Tags, e.ProgramTime = remux.ShiftSpliceTags(e.Tags, c.Offset), e.ProgramTime.Add(c.DateOffset)
	return nil
}

// joinTrack compares the first file of p with the track's last. After an error, the joint matches no file.
func (s *encoderSession) joinTrack(p *part, offset time.Duration) (_ joint, later *remux.Template, err error) {
	previous := s.TrackStates[p.trackID].Source
	if later, err = newSource(p, *p.findMedia(0), 0, s.DecodeTime-offset).getTemplate(); err != nil || previous == nil {
		return joint{}, later, err
	}
	earlier, err := previous.getTemplate()
	switch {
	case err != nil:
		return joint{}, nil, err
	case earlier.Container != later.Container && p.track != nil && p.track.Kind == media.TrackSubtitles:
		// Ingest submits empty WebVTT until a subtitle track's first file.
		return joint{}, later, nil
	case earlier.Container != later.Container || earlier.Encoding != later.Encoding:
		return joint{}, nil, errOtherEncoding
	}
	return joint{earlier.ComputeShift(later, offset), media.ComputeDigest(p.initSection), earlier.InitSection}, later, nil
}

func (c *continuation) shiftPart(p *part) (err error) {
	initSection := p.initSection
	p.shift = remux.Shift{Offset: c.Offset}
	if known := c.Joints[p.trackID]; known.InitDigest == media.ComputeDigest(initSection) {
		p.shift, p.initSection = known.Shift, known.InitSection
	}
	p.isChanged = len(initSection) > 0 || p.findMedia(0) != nil
	for index := range p.files {
		switch next := &p.files[index]; {
		case len(next.body) == 0:
		case next.isOpaque():
			return errOpaque
		default:
			if next.body, err = p.shift.ShiftSegment(p.container, initSection, next.body); err != nil {
				return err
			}
		}
	}
	return nil
}
