package bundle

import (
	"iter"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// signature begins no MPEG-TS or fMP4 segment.
	signature                        = "\x00\x00\x00\x01SWB"
	versionWhole, versionInterleaved = '1', '2'
	prefixLength                     = len(signature) + 1 + 4
	// A viewer receives a bundle in partCount parts of about equal length. Each has many stripes, so that it can end anywhere.
	partCount, stripeCount = 4, 512
	// maxPaddingDivisor bounds the padding as a part of the media. Longer tags and keys count as media of the first part.
	maxPaddingDivisor = 32
	// MaxHeaderLength exceeds the header of any valid entry. A segment that leaves this much of media.MaxSegmentLength can be sent.
	MaxHeaderLength = 448 << 10
)

// Track is a track that the channel offers.
type Track struct {
	media.Track
	IsSelected bool `json:"selected,omitempty"`
	// Data is the bytes from Offset on of a selected track's segment. It is nil if the track is embedded or has no segment.
	Data   []byte `json:"-"`
	Offset int    `json:"-"`
}

// Header is what precedes the media. Its segments need no digests, since the transfer verifies all of a bundle.
type Header struct {
	// Rendition is zero for a plain segment.
	Rendition    media.Rendition `json:"rendition"`
	Tracks       []Track         `json:"tracks,omitempty"`
	Tags         string          `json:"tags,omitempty"`
	Declarations string          `json:"declarations,omitempty"`
	IsEncrypted  bool            `json:"encrypted,omitempty"`
}

// piece is the bytes [start, end) of one segment. index is that of a track of the Header, or their count for the rendition.
type piece struct{ index, start, end int }

// getLength returns the length of the segment with a piece's index.
func (h *Header) getLength(index int) int {
	length := h.Rendition.Length
	if index < len(h.Tracks) {
		length = h.Tracks[index].Length
	}
	return min(max(length, 0), media.MaxSegmentLength)
}

// iteratePieces yields the layout of the media. Text is of use only whole, so all of it is in the first stripe.
func (h *Header) iteratePieces(version byte) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		for stripe := range stripeCount {
			for index := range len(h.Tracks) + 1 {
				length, divisor := h.getLength(index), stripeCount
				if version == versionWhole || index < len(h.Tracks) && h.Tracks[index].Kind != media.TrackAudio {
					divisor = 1
				}
				if stripe < divisor && length > 0 && !yield(piece{index, (stripe*length + divisor - 1) / divisor, ((stripe+1)*length + divisor - 1) / divisor}) {
					return
				}
			}
		}
	}
}

// Key identifies the bytes that Build returns, within one timeline.
type Key struct {
	Digest media.Digest
	// The other fields are zero for a plain segment.
	channel  string
	sequence uint64
	revision uint32
	Contents
}

// Contents identifies what a selection matches, however it is spelled.
type Contents struct {
	tracks        TrackSet
	version       byte
	convertsAudio bool
}

// NewKey returns the Key of a rendition with a selection.
func NewKey(entry *media.Entry, renditionIndex int, selection string) Key {
	rendition := &entry.Renditions[renditionIndex]
	if !entry.NeedsBundle(rendition) {
		return Key{Digest: rendition.Digest}
	}
	key := Key{rendition.Digest, entry.Channel, entry.Sequence, entry.Revision, Contents{SelectTracks(entry, renditionIndex, selection), versionWhole, !strings.HasSuffix(selection, wholeSuffix)}}
	if strings.HasSuffix(selection, interleavedSuffix) {
		key.version, key.convertsAudio = versionInterleaved, false
	}
	return key
}
