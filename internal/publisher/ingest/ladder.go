package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/publisher/ingest/remux"
)

// variant is one rendition of a channel. A track is named by the path of its media playlist.
type variant struct {
	Track string `json:"track"`
	// AudioTrack, if not empty, is multiplexed into Track.
	AudioTrack string `json:"audio_track,omitempty"`
	// Bitrate is in bit/s, and includes the audio.
	Bitrate int64  `json:"bitrate"`
	Codecs  string `json:"codecs,omitempty"`
}

// ladder is a channel's variants in strictly ascending order of Bitrate.
type ladder []variant

// audioOnlyCodecs matches an RFC 6381 list of audio formats.
var audioOnlyCodecs = regexp.MustCompile(`(?i)^((mp4a\.[^,]+|ac-3|ec-3|opus|flac),?)+$`)

// parseLadder converts a multivariant playlist.
func parseLadder(file upload) (ladder, error) {
	var multivariant playlist.Multivariant
	if err := multivariant.Unmarshal(file.body); err != nil {
		return nil, fmt.Errorf("parse playlist: %w", err)
	}
	variants := listVariants(file.path, &multivariant)
	// Every viewer starts at the lowest rendition, which therefore must have a picture if any has.
	if withVideo := slices.DeleteFunc(slices.Clone(variants), variant.isAudioOnly); len(withVideo) > 0 {
		variants = withVideo
	}
	switch {
	case len(variants) == 0 || len(variants) > media.MaxRenditionCount:
		return nil, fmt.Errorf("multivariant playlist must have 1 to %d variants, got %d", media.MaxRenditionCount, len(variants))
	case slices.ContainsFunc(variants, func(v variant) bool { return v.Bitrate <= 0 }):
		return nil, errors.New("BANDWIDTH of every variant must be positive")
	}
	return variants.sortByBitrate(), nil
}

func listVariants(playlistPath string, multivariant *playlist.Multivariant) (variants ladder) {
	audioTracks := make(map[string]string)
	isAudioTrack := make(map[string]bool)
	for _, rendition := range multivariant.Renditions {
		if rendition.Type == playlist.MultivariantRenditionTypeAudio && rendition.URI != nil {
			track := resolvePath(playlistPath, *rendition.URI)
			isAudioTrack[track] = true
			if audioTracks[rendition.GroupID] == "" {
				audioTracks[rendition.GroupID] = track
			}
		}
	}
	for _, listed := range multivariant.Variants {
		// ffmpeg also lists each audio track as a variant of its own.
		if track := resolvePath(playlistPath, listed.URI); !isAudioTrack[track] {
			bitrate := listed.Bandwidth
			if listed.AverageBandwidth != nil {
				bitrate = *listed.AverageBandwidth
			}
			variants = append(variants, variant{track, audioTracks[listed.Audio], int64(bitrate), strings.Join(listed.Codecs, ",")})
		}
	}
	return variants
}

// inferLadder makes a ladder from one segment of each track, for an encoder that sends no
// multivariant playlist. The first audio-only track, if any, goes with every video track.
func inferLadder(clips map[string]trackPart) ladder {
	tracks := slices.Sorted(maps.Keys(clips))
	var videoTracks []string
	var audioTrack string
	for _, track := range tracks {
		if clips[track].hasVideo() {
			videoTracks = append(videoTracks, track)
		} else {
			audioTrack = cmp.Or(audioTrack, track)
		}
	}
	if videoTracks == nil {
		videoTracks, audioTrack = tracks, ""
	}
	var variants ladder
	for _, track := range videoTracks[:min(len(videoTracks), media.MaxRenditionCount)] {
		variants = append(variants, variant{Track: track, AudioTrack: audioTrack, Bitrate: clips[track].bitrate + clips[audioTrack].bitrate})
	}
	return variants.sortByBitrate()
}

// sortByBitrate also separates equal bitrates by 1 bit/s.
func (l ladder) sortByBitrate() ladder {
	slices.SortStableFunc(l, func(a, b variant) int { return cmp.Compare(a.Bitrate, b.Bitrate) })
	var previous int64
	for index := range l {
		l[index].Bitrate = max(l[index].Bitrate, previous+1)
		previous = l[index].Bitrate
	}
	return l
}

func (l ladder) hasTrack(track string) bool {
	return slices.ContainsFunc(l, func(v variant) bool { return v.Track == track || v.AudioTrack == track })
}

func (l ladder) hasAudioTrack(track string) bool {
	return slices.ContainsFunc(l, func(v variant) bool { return v.AudioTrack == track })
}

func (v variant) isAudioOnly() bool { return audioOnlyCodecs.MatchString(v.Codecs) }

// hasArrived reports whether source has all the variant's tracks, usable or not.
func (v variant) hasArrived(source *slot, targetDuration time.Duration) bool {
	_, hasTrack := source.parts[v.Track]
	return hasTrack && (v.AudioTrack == "" || source.hasAudio(v.AudioTrack, targetDuration))
}

// isComplete reports whether parts has media for all the variant's tracks.
func (v variant) isComplete(parts map[string]trackPart) bool {
	return parts[v.Track].clip != nil && (v.AudioTrack == "" || parts[v.AudioTrack].clip != nil)
}

// mergeParts returns the media of a variant that isComplete.
func (v variant) mergeParts(parts map[string]trackPart) (*remux.Clip, error) {
	clip := parts[v.Track].clip
	if v.AudioTrack == "" {
		return clip, nil
	}
	audio := parts[v.AudioTrack].clip
	if audio.Container != clip.Container {
		return nil, fmt.Errorf("tracks %q and %q must have the same container", v.Track, v.AudioTrack)
	}
	return clip.Merge(audio), nil
}
