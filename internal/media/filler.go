package media

import "slices"

// ReplacedFiller describes filler that a late segment has replaced. Viewers that have been listed its URI can still load it.
type ReplacedFiller struct {
	Rendition
	// Files is that of the Track, or nil for a rendition.
	Files []File `json:"files,omitempty"`
}

// HasMedia reports whether the rendition has a segment from the encoder: it is neither a gap nor filler.
func (r *Rendition) HasMedia() bool { return !r.IsGap() && !r.IsFiller }

// DescribeFiller returns the ReplacedFiller for a late segment at an index of GetSegment, or nil if e has no filler there.
func (e *Entry) DescribeFiller(index int) *ReplacedFiller {
	segment := e.GetSegment(index)
	if segment.IsGap() || !segment.IsFiller {
		return nil
	}
	filler := &ReplacedFiller{Rendition: *segment}
	if index >= len(e.Renditions) {
		filler.Files = e.Tracks[index-len(e.Renditions)].Files
	}
	return filler
}

// RestoreFiller returns the entry with each ReplacedFiller in place of its late segment. The result is e if it has none.
func (e *Entry) RestoreFiller() *Entry {
	restored := e
	for index := range e.CountSegments() {
		filler := e.GetSegment(index).ReplacedFiller
		if filler == nil {
			continue
		}
		if restored == e {
			restored = new(*e)
			restored.Renditions, restored.Tracks = slices.Clone(e.Renditions), slices.Clone(e.Tracks)
		}
		*restored.GetSegment(index) = filler.Rendition
		if index >= len(e.Renditions) {
			restored.Tracks[index-len(e.Renditions)].Files = filler.Files
		}
	}
	return restored
}
