// Package bundle packs a rendition's segment with the tags and tracks of its entry, so that
// the sender and the viewer's state machine move one run of bytes and know nothing of tracks.
//
// A bundle is signature, the length of a JSON header as 4 big-endian bytes, the header, the
// segments of the selected tracks, and the rendition's segment. An entry without tags or tracks needs none.
package bundle

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// signature ends with the format's version. It begins no MPEG-TS or fMP4 segment.
	signature    = "\x00\x00\x00\x01SWB1"
	prefixLength = len(signature) + 4
	// MaxHeaderLength exceeds the header of any valid entry. A segment that leaves this much of media.MaxSegmentLength can be sent.
	MaxHeaderLength = 448 << 10
)

// ErrIncomplete means that the data ends before the rendition's segment begins.
var ErrIncomplete = errors.New("bundle is incomplete")

// Track is a track that the channel offers.
type Track struct {
	media.Track
	IsSelected bool `json:"selected,omitempty"`
	// Data is the segment of a selected track, unless it is embedded or has a gap.
	Data []byte `json:"-"`
}

// Header is what precedes the rendition's segment.
type Header struct {
	Tracks       []Track `json:"tracks,omitempty"`
	Tags         string  `json:"tags,omitempty"`
	Declarations string  `json:"declarations,omitempty"`
}

// Key identifies the bytes that Build returns, within one timeline.
type Key struct {
	Digest media.Digest
	// The other fields are zero for a plain segment.
	channel  string
	sequence uint64
	tracks   TrackSet
}

func isPlain(entry *media.Entry) bool {
	return len(entry.Tracks) == 0 && entry.Tags == "" && entry.Declarations == ""
}

// NewKey returns the Key of a rendition with a selection. It does not allocate for a plain segment.
func NewKey(entry *media.Entry, renditionIndex int, selection string) Key {
	digest := entry.Renditions[renditionIndex].Digest
	if isPlain(entry) {
		return Key{Digest: digest}
	}
	return Key{digest, entry.Channel, entry.Sequence, SelectTracks(entry, renditionIndex, selection)}
}

// MeasureDefault returns the length of a rendition's segment and its default tracks, which is close to that of any selection.
func MeasureDefault(entry *media.Entry, renditionIndex int) int {
	length, selected := entry.Renditions[renditionIndex].Length, SelectTracks(entry, renditionIndex, "")
	for index := range entry.Tracks {
		if selected.hasTrack(index) && length > 0 {
			length += entry.Tracks[index].Length
		}
	}
	return length
}

// Build returns the bytes for a viewer with selection, and their digest. getSegment takes an index of Entry.GetSegment.
func Build(entry *media.Entry, renditionIndex int, selection string, getSegment func(index int) ([]byte, error)) ([]byte, media.Digest, error) {
	rendition := &entry.Renditions[renditionIndex]
	if isPlain(entry) {
		segment, err := getSegment(renditionIndex)
		return segment, rendition.Digest, err
	}
	header, indexes := newHeader(entry, renditionIndex, SelectTracks(entry, renditionIndex, selection))
	document, err := json.Marshal(header)
	if err != nil {
		return nil, media.Digest{}, fmt.Errorf("encode bundle header: %w", err)
	}
	parts := make([][]byte, 1+len(indexes))
	parts[0] = append(binary.BigEndian.AppendUint32([]byte(signature), uint32(len(document))), document...)
	var fetches errgroup.Group
	for position, index := range indexes {
		fetches.Go(func() (err error) {
			parts[1+position], err = getSegment(index)
			return err
		})
	}
	if err := fetches.Wait(); err != nil {
		return nil, media.Digest{}, err
	}
	// The header holds the digests of the selected tracks.
	return slices.Concat(parts...), media.ComputeDigest(slices.Concat(parts[0], rendition.Digest[:])), nil
}

// newHeader also returns the indexes of the segments that follow the header.
func newHeader(entry *media.Entry, renditionIndex int, selected TrackSet) (header Header, indexes []int) {
	header = Header{Tags: entry.Tags, Declarations: entry.Declarations}
	freeLength := media.MaxSegmentLength - MaxHeaderLength - entry.Renditions[renditionIndex].Length
	for index, track := range entry.Tracks {
		if track.Kind == media.TrackAudio && track.Group != entry.Renditions[renditionIndex].AudioGroup {
			continue
		}
		if selected.hasTrack(index) && !track.IsGap() && track.Length <= freeLength {
			indexes, freeLength = append(indexes, len(entry.Renditions)+index), freeLength-track.Length
		} else {
			track.Length, track.InitLength, track.Digest = 0, 0, media.Digest{}
		}
		header.Tracks = append(header.Tracks, Track{Track: track, IsSelected: selected.hasTrack(index)})
	}
	return header, append(indexes, renditionIndex)
}

// Split returns the header of a bundle with its tracks' segments, and the rest of data, which
// can be the first bytes of a bundle. The header is empty if data is a plain segment.
func Split(data []byte) (header Header, segment []byte, err error) {
	if !bytes.HasPrefix(data, []byte(signature)) {
		return Header{}, data, nil
	}
	if len(data) < prefixLength {
		return Header{}, nil, ErrIncomplete
	}
	segment = data[prefixLength:]
	take := func(length int) (head []byte) {
		if length < 0 || length > len(segment) {
			err = ErrIncomplete
			return nil
		}
		head, segment = segment[:length:length], segment[length:]
		return head
	}
	if document := take(int(binary.BigEndian.Uint32(data[len(signature):]))); err == nil {
		err = json.Unmarshal(document, &header)
	}
	for index := range header.Tracks {
		if track := &header.Tracks[index]; !track.IsGap() {
			track.Data = take(track.Length)
		}
	}
	return header, segment, err
}
