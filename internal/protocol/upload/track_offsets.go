package upload

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
)

// TrackOffset is the media.Track.SequenceOffset of one track in a channel's next entry.
type TrackOffset struct {
	Kind media.TrackKind `json:"kind"`
	// NameHash identifies the track's Group and Name. It is never 0.
	NameHash uint32 `json:"name_hash"`
	Offset   int64  `json:"offset"`
}

// TrackOffsets has an element for each track that is not embedded, followed by zero values.
// It is an array, so that a ChannelStatus is an immutable value.
type TrackOffsets [media.MaxTrackCount]TrackOffset

// NewTrackOffsets returns the offsets of the entry that follows one with tracks.
func NewTrackOffsets(tracks []media.Track) (offsets TrackOffsets) {
	count := 0
	for index := range tracks {
		if track := &tracks[index]; !track.IsEmbedded {
			offsets[count] = TrackOffset{track.Kind, hashTrackName(track), track.SequenceOffset + int64(track.CountFiles()) - 1}
			count++
		}
	}
	return offsets
}

func hashTrackName(track *media.Track) uint32 {
	return max(1, crc32.ChecksumIEEE([]byte(track.Group+"\n"+track.Name)))
}

// GetOffset returns the offset that continues track. A track with a new name continues
// the first of its kind, for which it stands in. One of a new kind keeps its own offset.
func (o TrackOffsets) GetOffset(track *media.Track) int64 {
	offset, nameHash := track.SequenceOffset, hashTrackName(track)
	for _, earlier := range slices.Backward(o[:]) {
		if earlier.Kind == track.Kind && earlier.NameHash != 0 {
			if offset = earlier.Offset; earlier.NameHash == nameHash {
				break
			}
		}
	}
	return offset
}

// NumberFiles returns a copy of tracks with the offsets of GetOffset.
func (o TrackOffsets) NumberFiles(tracks []media.Track) []media.Track {
	tracks = slices.Clone(tracks)
	for index := range tracks {
		tracks[index].SequenceOffset = o.GetOffset(&tracks[index])
	}
	return tracks
}

// ContinueLanguages gives each of tracks that has a new name for its language the offset that continues
// that language in previous, since a player's playlist follows the language across such a change.
func ContinueLanguages(tracks, previous []media.Track) {
	for index := range tracks {
		track := &tracks[index]
		sameLanguage := slices.DeleteFunc(slices.Clone(previous), func(earlier media.Track) bool {
			return earlier.Kind != track.Kind || earlier.Language != track.Language
		})
		if track.Language != "" && !track.IsEmbedded {
			track.SequenceOffset = NewTrackOffsets(sameLanguage).GetOffset(track)
		}
	}
}

// MarshalJSON omits the zero values, which decoding restores.
func (o TrackOffsets) MarshalJSON() ([]byte, error) {
	return json.Marshal(slices.DeleteFunc(o[:], func(element TrackOffset) bool { return element == TrackOffset{} }))
}

// validate accepts the offsets that can follow lastSequence entries.
func (o TrackOffsets) validate(lastSequence uint64) error {
	minOffset, maxOffset := -int64(lastSequence), int64(lastSequence)*media.MaxFileCount
	for index, element := range o {
		if element.Offset < minOffset || element.Offset > maxOffset {
			return fmt.Errorf("offset must be in [%d, %d], got %d", minOffset, maxOffset, element.Offset)
		}
		if element != (TrackOffset{}) && (element.NameHash == 0 || index > 0 && o[index-1].NameHash == 0) {
			return fmt.Errorf("name_hash must not be 0 up to element %d", index)
		}
	}
	return nil
}
