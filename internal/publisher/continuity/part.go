package continuity

import (
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
	"github.com/bolero-sports/spillway/internal/publisher"
)

// entry is a copy of a Submission whose segments are divided into their files.
type entry struct {
	publisher.Submission
	// parts has the renditions, and then the tracks that are not embedded.
	parts []*part
}

// part is one segment of an entry.
type part struct {
	// trackID identifies the rendition or track across entries.
	trackID      string
	segmentIndex int
	container    media.Container
	// description and track point into the entry. track is nil for a rendition.
	description *media.Rendition
	track       *media.Track
	initSection []byte
	files       []file
	isChanged   bool
	// shift has been applied to files.
	shift remux.Shift
}

// file has an empty body if it is a gap.
type file struct {
	media.File
	body []byte
}

func newEntry(submission *publisher.Submission) *entry {
	e := &entry{Submission: *submission}
	e.Renditions, e.Tracks, e.Segments = slices.Clone(e.Renditions), slices.Clone(e.Tracks), slices.Clone(e.Segments)
	for index, segment := range e.Segments {
		added := &part{segmentIndex: index}
		var listed media.Track
		if index < len(e.Renditions) {
			added.trackID, added.description = fmt.Sprintf("rendition %d", index), &e.Renditions[index]
			listed = media.Track{Container: e.Container, Rendition: e.Renditions[index]}
		} else {
			added.track = &e.Tracks[index-len(e.Renditions)]
			listed, added.description = *added.track, &added.track.Rendition
			added.trackID = fmt.Sprintf("%s %q of group %q", listed.Kind, listed.Name, listed.Group)
		}
		if listed.IsEmbedded {
			continue
		}
		listed.Length, listed.InitLength = len(segment), min(listed.InitLength, len(segment))
		added.container, added.initSection = listed.Container, segment[:listed.InitLength]
		for offset, next := range listed.ListFiles(e.Duration) {
			added.files = append(added.files, file{next, segment[offset:][:next.Length]})
		}
		e.parts = append(e.parts, added)
	}
	return e
}

// encodeSubmission writes the changed parts and all first timestamps.
func (e *entry) encodeSubmission() *publisher.Submission {
	for _, p := range e.parts {
		if first := p.readFirstTimestamp(); first.Ticks >= 0 {
			p.description.FirstTimestamp, p.description.TimeScale = first.Ticks, first.TimeScale
		}
		if p.isChanged {
			e.Segments[p.segmentIndex] = p.encodeSegment()
		}
	}
	return &e.Submission
}

// isRemainder reports whether the entry takes no media time.
func (e *entry) isRemainder() bool {
	return e.Duration <= media.RemainderDuration && e.findRendition() == nil
}

// findRendition returns the lowest rendition with the encoder's media, or nil.
func (e *entry) findRendition() *part {
	for _, p := range e.parts[:len(e.Renditions)] {
		if p.findMedia(0) != nil {
			return p
		}
	}
	return nil
}

// describeLadder returns a text that is equal for two entries which fit one multivariant playlist.
func (e *entry) describeLadder() string {
	text := fmt.Append(nil, e.Container)
	for _, rendition := range e.Renditions {
		text = fmt.Appendf(text, " %q %q", rendition.AudioGroup, rendition.Attributes)
	}
	for _, track := range e.Tracks {
		text = fmt.Appendf(text, " %s %q %q %t", track.Kind, track.Group, track.Name, track.IsEmbedded)
	}
	return string(text)
}

func (p *part) encodeSegment() []byte {
	bodies, files := [][]byte{p.initSection}, make([]media.File, len(p.files))
	for index, next := range p.files {
		bodies, files[index] = append(bodies, next.body), next.File
		files[index].Length = len(next.body)
	}
	if p.track != nil && (len(p.track.Files) > 0 || len(files) > 1) {
		p.track.Files = files
	} else if len(files) == 1 {
		p.description.Keys = files[0].Keys
	}
	segment := slices.Concat(bodies...)
	p.description.InitLength, p.description.IsFiller = len(p.initSection), len(segment) > len(p.initSection) && p.findMedia(0) == nil
	return segment
}

// findMedia returns the first of the encoder's files from firstIndex on, or nil.
func (p *part) findMedia(firstIndex int) *file {
	for index := firstIndex; index < len(p.files); index++ {
		if next := &p.files[index]; len(next.body) > 0 && !next.IsFiller {
			return next
		}
	}
	return nil
}

func (p *part) isAudio() bool { return p.track != nil && p.track.Kind == media.TrackAudio }

func (p *part) readFirstTimestamp() remux.Timestamp {
	index := slices.IndexFunc(p.files, func(next file) bool { return len(next.body) > 0 })
	if index < 0 || p.files[index].isOpaque() {
		return remux.Timestamp{}
	}
	return remux.ReadFirstTimestamp(p.container, p.initSection, p.files[index].body)
}

// isOpaque reports whether all bytes of the file are encrypted.
func (f *file) isOpaque() bool { return hlstag.EncryptsWholeFile(f.Keys) }

func (f *file) getEndOffset() time.Duration { return f.StartOffset + f.Duration }
