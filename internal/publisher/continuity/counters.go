package continuity

import (
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// maxFillerCount bounds stream.fillers. An older filler's late segment keeps the encoder's counters.
const maxFillerCount = 32

// fillerCounters holds the continuity counters before and after the filler of the entry with programTime.
type fillerCounters struct {
	programTime time.Time
	first, last remux.Counters
}

// continueCounters makes the continuity counters of next follow those of the previous file. ffmpeg and VLC take a step in them for packet loss.
// The encoder's first file after filler still ends at its own counters, so the later ones keep their bytes.
func (s *stream) continueCounters(owner *part, next *file, isShifted bool) {
	first := maps.Clone(s.Counters)
	if s.Counters == nil {
		s.Counters = remux.Counters{}
	}
	if next.IsFiller || isShifted {
		s.Counters.Renumber(next.body)
	} else if s.Counters.Advance(next.body); s.EndsInFiller && (owner.track == nil || !s.isFillerReplaced) {
		owner.replaceBody(next, first.FitSegment(next.body, s.Counters))
	}
	if next.IsFiller && owner.track == nil {
		s.fillers = append(s.fillers[max(0, len(s.fillers)+1-maxFillerCount):], fillerCounters{s.fileTime, first, maps.Clone(s.Counters)})
	}
}

// fitLateSegment gives a rendition's late segment the first and last counters of the filler that it replaces.
func (s *stream) fitLateSegment(late *part, programTime time.Time) {
	index := slices.IndexFunc(s.fillers, func(filler fillerCounters) bool { return filler.programTime.Equal(programTime) })
	if next := &late.files[0]; index >= 0 && late.container == media.ContainerMPEGTS && !next.isOpaque() {
		late.replaceBody(next, s.fillers[index].first.FitSegment(next.body, s.fillers[index].last))
	}
}

// replaceBody does nothing if body would take the segment beyond media.MaxSegmentLength.
func (p *part) replaceBody(changed *file, body []byte) {
	if len(p.initSection)+p.sumFileLengths()+len(body)-len(changed.body) <= media.MaxSegmentLength {
		changed.body, p.isChanged = body, true
	}
}
