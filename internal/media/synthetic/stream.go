// Package synthetic generates incompressible stand-ins for video segments.
// Lengths and bytes are a pure function of seed, channel, segment index and
// sequence number, so any process can regenerate any segment.
package synthetic

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// sizeFactorDomain takes the position of the segment index when deriving the
// size factor, which all renditions of a sequence number share.
const sizeFactorDomain = -1

// Stream describes the segments of one synthetic channel.
type Stream struct {
	Seed    uint64 `json:"seed"`
	Channel string `json:"channel"`
	// Bitrates holds each rendition's nominal rate in bit/s, in ascending order. It includes the highest rate of AudioTracks.
	Bitrates []int64 `json:"bitrates"`
	// AudioTracks are separate from the renditions. The first is the default.
	AudioTracks     []AudioTrack  `json:"audio_tracks,omitempty"`
	SegmentDuration time.Duration `json:"segment_duration"`
	// MinSizeFactor and MaxSizeFactor bound a uniform draw, one per sequence
	// number, that multiplies the nominal size; 1 is the nominal size.
	MinSizeFactor float64 `json:"min_size_factor"`
	MaxSizeFactor float64 `json:"max_size_factor"`
}

// AudioTrack is one language of a Stream.
type AudioTrack struct {
	Language string `json:"language"`
	Bitrate  int64  `json:"bitrate"`
}

// Validate reports the first field that would produce an invalid segment.
func (s *Stream) Validate() error {
	if err := media.ValidatePublishedChannelName(s.Channel); err != nil {
		return err
	}
	if len(s.Bitrates) == 0 || len(s.Bitrates) > media.MaxRenditionCount {
		return fmt.Errorf("channel %s must have 1 to %d bitrates, got %d", s.Channel, media.MaxRenditionCount, len(s.Bitrates))
	}
	if s.Bitrates[0] <= 0 || !slices.IsSorted(s.Bitrates) {
		return fmt.Errorf("bitrates of channel %s must be positive and ascending, got %v", s.Channel, s.Bitrates)
	}
	if len(s.AudioTracks) > media.MaxTrackCount {
		return fmt.Errorf("channel %s must have at most %d audio_tracks, got %d", s.Channel, media.MaxTrackCount, len(s.AudioTracks))
	}
	for _, track := range s.AudioTracks {
		if track.Language == "" || track.Bitrate <= 0 || track.Bitrate >= s.Bitrates[0] {
			return fmt.Errorf("an audio track of channel %s must have a language and a bitrate in (0, %d), got %+v", s.Channel, s.Bitrates[0], track)
		}
	}
	if s.SegmentDuration <= 0 {
		return fmt.Errorf("segment_duration of channel %s must be positive, got %s", s.Channel, s.SegmentDuration)
	}
	if isOrdered := 0 < s.MinSizeFactor && s.MinSizeFactor <= s.MaxSizeFactor; !isOrdered {
		return fmt.Errorf("size factors of channel %s must satisfy 0 < min <= max, got %g and %g", s.Channel, s.MinSizeFactor, s.MaxSizeFactor)
	}
	if length := s.getNominalLength(len(s.Bitrates)-1) * s.MaxSizeFactor; length > media.MaxSegmentLength {
		return fmt.Errorf("segments of channel %s reach %.0f bytes, above the limit of %d", s.Channel, length, media.MaxSegmentLength)
	}
	return nil
}

// GetLength returns a segment's size in bytes without generating it. The indexes of the audio tracks follow those of the renditions.
func (s *Stream) GetLength(index int, sequence uint64) int {
	key := s.deriveKey(sizeFactorDomain, sequence)
	draw := float64(binary.BigEndian.Uint32(key[:])) / math.MaxUint32
	// The conversion rounds the product, which prevents a fused multiply-add
	// from giving another length on another architecture.
	factor := s.MinSizeFactor + float64(draw*(s.MaxSizeFactor-s.MinSizeFactor))
	return max(1, int(s.getNominalLength(index)*factor))
}

// GenerateSegment returns a segment's bytes: an AES-CTR keystream, which is
// incompressible and is produced at several GB/s.
func (s *Stream) GenerateSegment(index int, sequence uint64) []byte {
	key := s.deriveKey(index, sequence)
	block, err := aes.NewCipher(key[:aes.BlockSize])
	if err != nil {
		panic(err) // Unreachable: the key length is constant and valid.
	}
	segment := make([]byte, s.GetLength(index, sequence))
	cipher.NewCTR(block, key[aes.BlockSize:]).XORKeyStream(segment, segment)
	return segment
}

func (s *Stream) getNominalLength(index int) float64 {
	return float64(s.getSegmentBitrate(index)) * s.SegmentDuration.Seconds() / 8
}

func (s *Stream) getSegmentBitrate(index int) int64 {
	if index >= len(s.Bitrates) {
		return s.AudioTracks[index-len(s.Bitrates)].Bitrate
	}
	var audioBitrate int64
	for _, track := range s.AudioTracks {
		audioBitrate = max(audioBitrate, track.Bitrate)
	}
	return s.Bitrates[index] - audioBitrate
}

func (s *Stream) deriveKey(index int, sequence uint64) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%d/%s/%d/%d", s.Seed, s.Channel, index, sequence))
}
