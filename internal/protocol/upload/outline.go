package upload

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// Outline is what gaps need to replace a channel's newest entries in a playlist that has listed those. It is immutable.
type Outline struct {
	// DiscontinuitySequences has the sequence number of each of the latest discontinuities, in ascending order.
	DiscontinuitySequences []uint64 `json:"discontinuity_sequences,omitempty"`
	// LostSequences lists the entries that the shield holds as lost, in ascending order.
	LostSequences []uint64 `json:"lost_sequences,omitempty"`
	// FirstLostSequence replaces LostSequences in the log. Unless 0, it is the first of them that the leader may hold.
	FirstLostSequence uint64 `json:"first_lost_sequence,omitempty"`
	// The other fields are those of the newest entry, without its segments.
	Container      media.Container   `json:"container,omitempty"`
	TargetDuration time.Duration     `json:"target_duration"`
	Renditions     []media.Rendition `json:"renditions"`
	Tracks         []media.Track     `json:"tracks,omitempty"`
}

// NewOutline returns the Outline of a channel whose last entry is newest.
func NewOutline(newest *media.Entry, discontinuitySequences []uint64) *Outline {
	gap := media.Entry{Renditions: slices.Clone(newest.Renditions), Program: media.Program{Tracks: slices.Clone(newest.Tracks)}}
	for index := range gap.CountSegments() {
		segment := gap.GetSegment(index)
		RemoveSegment(segment)
		segment.Keys, segment.InitKeys = "", ""
	}
	for index := range gap.Tracks {
		gap.Tracks[index].Files, gap.Tracks[index].IsDeferred = nil, false
	}
	return &Outline{discontinuitySequences, nil, 0, newest.Container, newest.TargetDuration, gap.Renditions, gap.Tracks}
}

// RemoveSegment makes rendition a gap of the same quality level.
func RemoveSegment(rendition *media.Rendition) {
	rendition.Length, rendition.Digest, rendition.InitLength, rendition.Late = 0, media.Digest{}, 0, false
	rendition.FirstTimestamp, rendition.TimeScale, rendition.IsFiller, rendition.ReplacedFiller = 0, 0, false, nil
}

// CountDiscontinuitiesAfter counts the known discontinuities after sequence. o may be nil.
func (o *Outline) CountDiscontinuitiesAfter(sequence uint64) uint32 {
	if o == nil {
		return 0
	}
	index, _ := slices.BinarySearch(o.DiscontinuitySequences, sequence+1)
	return uint32(len(o.DiscontinuitySequences) - index)
}
