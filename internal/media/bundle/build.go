// The WebAssembly viewer omits this file, as it does unpack.go.
//go:build !js

package bundle

import (
	"crypto/sha512"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// Build returns the bytes for a viewer with selection, and their digest. getSegment takes an index of Entry.GetSegment.
func Build(entry *media.Entry, renditionIndex int, selection string, getSegment func(index int) ([]byte, error)) ([]byte, media.Digest, error) {
	key := NewKey(entry, renditionIndex, selection)
	if key.version == 0 {
		segment, err := getSegment(renditionIndex)
		return segment, key.Digest, err
	}
	saved, entry := entry, selectRemainder(entry)
	header, indexes := newHeader(entry, renditionIndex, key.tracks)
	segments, digests := make([][]byte, len(indexes)), []byte(nil)
	var fetches errgroup.Group
	for position, index := range indexes {
		if index < 0 || entry.GetSegment(index).IsGap() {
			continue
		}
		described := entry.GetSegment(index)
		digests = append(digests, described.Digest[:]...)
		fetches.Go(func() error {
			segment, err := getSegment(index)
			if length := saved.GetSegment(index).Length; err == nil && len(segment) != length {
				err = fmt.Errorf("segment %d must have %d bytes, got %d", index, length, len(segment))
			}
			if err == nil {
				segments[position] = segment[:described.Length]
			}
			return err
		})
	}
	if err := fetches.Wait(); err != nil {
		return nil, media.Digest{}, err
	}
	for position := range header.Tracks {
		if track := &header.Tracks[position].Track; key.convertsAudio && !entry.IsEncrypted && track.Kind == media.TrackAudio && track.Container != entry.Container {
			segments[position] = convertAudio(track, segments[position], entry.Container)
		}
	}
	data, headerLength, err := encodeBundle(&header, key.version, segments)
	// With the hash function of segments, a segment that consists of these bytes would share the bundle's key.
	return data, sha512.Sum512_256(slices.Concat(data[:headerLength], digests)), err
}

// convertAudio gives a track the video's container. Audio that cannot be converted stays as it is.
func convertAudio(track *media.Track, segment []byte, container media.Container) []byte {
	// Timestamps near the middle of their range of 26.5 hours are never negative.
	const expectedStart = 13 * time.Hour
	clip, err := remux.ParseSegment(track.Container, segment, track.InitLength, expectedStart)
	if err == nil {
		clip, err = clip.ConvertAudio(container)
	}
	if err != nil {
		return segment
	}
	converted, initLength, err := clip.Encode()
	if err != nil || len(converted) > len(segment)+MaxHeaderLength/2 {
		return segment
	}
	track.Container, track.Files, track.Length, track.InitLength, track.Digest = container, nil, len(converted), initLength, media.ComputeDigest(converted)
	return converted
}

// encodeBundle takes an element of segments for each track of header and then for its rendition.
func encodeBundle(header *Header, version byte, segments [][]byte) (data []byte, headerLength int, err error) {
	document, err := json.Marshal(header)
	if err != nil {
		return nil, 0, fmt.Errorf("encode bundle header: %w", err)
	}
	headerLength = prefixLength + len(document)
	length := header.computeBundleLength(version, headerLength)
	data = append(append(make([]byte, 0, length), signature...), version)
	data = append(binary.BigEndian.AppendUint32(data, uint32(len(document))), document...)
	for next := range header.iteratePieces(version) {
		data = append(data, segments[next.index][next.start:next.end]...)
	}
	return data[:length], headerLength, nil
}

func (h *Header) computeBundleLength(version byte, headerLength int) int {
	length, leadLength := headerLength+h.Rendition.Length, headerLength
	for _, track := range h.Tracks {
		length += track.Length
		if track.Kind != media.TrackAudio {
			leadLength += track.Length
		}
	}
	if version == versionInterleaved {
		length += max(0, min((partCount-1)*leadLength+partCount*(len(h.Tracks)+1), length/maxPaddingDivisor, media.MaxSegmentLength-length))
	}
	return length
}

// MeasureDefault returns the length that Build gives a rendition with its default tracks, or 0 for a gap or filler. It is close to that of any selection.
func MeasureDefault(entry *media.Entry, renditionIndex int) int {
	key, rendition := NewKey(entry, renditionIndex, interleavedSuffix), &entry.Renditions[renditionIndex]
	if !rendition.HasMedia() {
		return 0
	}
	if key.version == 0 {
		return rendition.Length
	}
	header, _ := newHeader(entry, renditionIndex, key.tracks)
	document, _ := json.Marshal(&header) // Build reports the error.
	return header.computeBundleLength(key.version, prefixLength+len(document))
}

// clearServerFields removes what no viewer reads from the description of a segment.
func clearServerFields(segment *media.Rendition) {
	segment.Digest, segment.FirstTimestamp, segment.TimeScale, segment.ReplacedFiller = media.Digest{}, 0, 0, nil
}

// newHeader also returns the index in entry of each track's segment, or -1 if it is not sent, and then that of the rendition.
func newHeader(entry *media.Entry, renditionIndex int, selected TrackSet) (header Header, indexes []int) {
	rendition := &entry.Renditions[renditionIndex]
	audioGroup := rendition.AudioGroup
	for index := range entry.Tracks {
		if track := &entry.Tracks[index]; selected.HasTrack(index) && track.Kind == media.TrackAudio {
			audioGroup = track.Group
		}
	}
	header = Header{Rendition: rendition.WithAudioGroup(audioGroup, entry.Tracks), Tags: entry.Tags, Declarations: entry.Declarations, IsEncrypted: entry.IsEncrypted}
	header.Rendition.Layout = 0
	clearServerFields(&header.Rendition)
	freeLength := media.MaxBundleLength - MaxHeaderLength - header.Rendition.Length
	for index, track := range entry.Tracks {
		if track.Kind == media.TrackAudio && track.Group != header.Rendition.AudioGroup {
			continue
		}
		if selected.HasTrack(index) && !track.IsGap() && track.Length <= freeLength {
			indexes, freeLength = append(indexes, len(entry.Renditions)+index), freeLength-track.Length
		} else {
			indexes, track.Length, track.InitLength, track.Keys, track.InitKeys = append(indexes, -1), 0, 0, "", ""
		}
		clearServerFields(&track.Rendition)
		if !selected.HasTrack(index) {
			track.Files = nil
		}
		header.Tracks = append(header.Tracks, Track{Track: track, IsSelected: selected.HasTrack(index)})
	}
	return header, append(indexes, renditionIndex)
}
