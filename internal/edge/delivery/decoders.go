package delivery

import (
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
)

// decoders knows which renditions a viewer may get. It applies bundle.SelectRenditions once for each ladder.
type decoders struct {
	channel     selectedChannel
	keepsCodecs bool
	// selected is the result for ladderSegment, which has the ladder of checkedSegment.
	selected                      bundle.RenditionSet
	ladderSegment, checkedSegment *Segment
	// extraAudioByteRate is what the viewer's audio group adds to a rendition with its default audio.
	extraAudioByteRate float64
}

// selectRenditions returns the renditions of segment that the viewer decodes. A gap has no Layout,
// and may have no codecs, so another segment of the same ladder decides for it if one is known.
func (d *decoders) selectRenditions(segment *Segment) bundle.RenditionSet {
	if segment != d.checkedSegment && (d.ladderSegment == nil || !d.ladderSegment.describesLadderOf(segment)) {
		d.ladderSegment = segment
		for _, other := range d.channel.ListRecent() {
			if other.describesLadderOf(d.ladderSegment) {
				d.ladderSegment = other
			}
		}
		entry := d.ladderSegment.Entry
		d.selected = bundle.SelectRenditions(entry, d.channel.tracks, d.keepsCodecs)
		lowest := &entry.Renditions[d.selected.GetLowest()]
		d.extraAudioByteRate = float64(lowest.WithAudioGroup(bundle.SelectAudioGroup(entry, d.selected.GetLowest(), d.channel.tracks), entry.Tracks).Bitrate-lowest.Bitrate) / 8
	}
	d.checkedSegment = segment
	return d.selected
}

// describesLadderOf reports whether s has the ladder of other, and all that other shows of its codecs.
func (s *Segment) describesLadderOf(other *Segment) bool {
	return s.Discontinuity == other.Discontinuity && slices.EqualFunc(s.Renditions, other.Renditions, func(own, rendition media.Rendition) bool {
		return own.Bitrate == rendition.Bitrate && (rendition.IsGap() || !own.IsGap() && own.Codecs == rendition.Codecs && own.Layout == rendition.Layout)
	})
}

func (d *decoders) canDecode(segment *Segment, rendition int) bool {
	return d.selectRenditions(segment).HasRendition(rendition)
}

// getLowestRendition returns the lowest rendition that the viewer decodes, even if it is a gap in segment.
func (d *decoders) getLowestRendition(segment *Segment) int {
	return d.selectRenditions(segment).GetLowest()
}

// findAvailableRendition returns the first rendition from lowest upwards that the viewer decodes and that is not a gap.
func (d *decoders) findAvailableRendition(segment *Segment, lowest int) int {
	for index := lowest; index < len(segment.Renditions); index++ {
		if segment.hasRendition(index) && d.canDecode(segment, index) {
			return index
		}
	}
	return gapRendition
}
