package ingest

import (
	"cmp"
	"maps"
	"math"
	"path"
	"reflect"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	uploadprotocol "github.com/bolero-sports/spillway/internal/protocol/upload"
)

// bitrateTolerance is the relative change of a declared bitrate that viewers are told of. Packagers revise it with every segment.
const bitrateTolerance = 0.2

// variant is one rendition of a channel. A track is named by the path of its media playlist.
type variant struct {
	Track string `json:"track"`
	// AudioTrack occurs only in a state file before version 3.
	AudioTrack string `json:"audio_track,omitempty"`
	// Bitrate is in bit/s, and includes the audio.
	Bitrate    int64   `json:"bitrate"`
	Codecs     string  `json:"codecs,omitempty"`
	Width      int     `json:"width,omitempty"`
	Height     int     `json:"height,omitempty"`
	FrameRate  float64 `json:"frame_rate,omitempty"`
	AudioGroup string  `json:"audio_group,omitempty"`
	Attributes string  `json:"attributes,omitempty"`
}

// alternate is a track that a viewer can select. Path is empty if it is embedded.
type alternate struct {
	Path string `json:"path,omitempty"`
	media.Track
}

// ladder is the tracks of one encoder. It is immutable once built.
type ladder struct {
	// Variants is in strictly ascending order of Bitrate.
	Variants     []variant   `json:"variants"`
	Alternates   []alternate `json:"alternates,omitempty"`
	Declarations string      `json:"declarations,omitempty"`
	// OmittedTracks holds the other media playlists that the multivariant playlist names.
	OmittedTracks []string `json:"omitted_tracks,omitempty"`
	// mayGrow is set unless the tracks were known before this process started. A packager declares only those that have begun.
	mayGrow bool
}

// inferLadder makes a ladder from one segment of each track, for an encoder that sends no multivariant playlist.
func inferLadder(parts map[string]trackPart, textTracks []string) (inferred ladder) {
	tracks := slices.Sorted(maps.Keys(parts))
	variantTracks := slices.DeleteFunc(slices.Clone(tracks), func(track string) bool { return !parts[track].hasVideo() })
	if len(variantTracks) == 0 {
		variantTracks = tracks
	}
	var template variant
	for _, track := range slices.Concat(tracks, textTracks) {
		kind, name := media.TrackAudio, strings.TrimSuffix(track, path.Ext(track))
		switch {
		case slices.Contains(variantTracks, track) || len(inferred.Alternates) == media.MaxTrackCount:
			continue
		case slices.Contains(textTracks, track):
			kind, template.Attributes = media.TrackSubtitles, `SUBTITLES="subtitles"`
		default:
			template.AudioGroup, template.Bitrate = kind.String(), max(template.Bitrate, parts[track].bitrate)
		}
		inferred.Alternates = append(inferred.Alternates, alternate{track, media.Track{Kind: kind, Group: kind.String(), Name: strings.ToValidUTF8(strings.ReplaceAll(name, `"`, ""), "?")}})
	}
	for _, track := range variantTracks[:min(len(variantTracks), media.MaxRenditionCount)] {
		added := template
		added.Track, added.Bitrate = track, template.Bitrate+parts[track].bitrate
		inferred.Variants = append(inferred.Variants, added)
	}
	inferred.sortVariants()
	return inferred
}

// sortVariants also separates equal bitrates by 1 bit/s, and keeps them within what the origin accepts.
func (l *ladder) sortVariants() {
	slices.SortStableFunc(l.Variants, func(a, b variant) int { return cmp.Compare(a.Bitrate, b.Bitrate) })
	var previous int64
	for index := range l.Variants {
		l.Variants[index].Bitrate = max(min(l.Variants[index].Bitrate, uploadprotocol.MaxBitrate-maxTrackCount), previous+1)
		previous = l.Variants[index].Bitrate
	}
}

func (l ladder) isEmpty() bool { return len(l.Variants) == 0 }

func (l ladder) countTracks() int { return len(l.Variants) + len(l.Alternates) }

func (l ladder) hasVariant(track string) bool {
	return slices.ContainsFunc(l.Variants, func(v variant) bool { return v.Track == track })
}

func (l ladder) hasAudioTrack(track string) bool { return slices.Contains(l.listAudioTracks(), track) }

func (l ladder) hasTrack(track string) bool {
	return l.hasVariant(track) || l.hasAudioTrack(track) || slices.ContainsFunc(l.Alternates, func(a alternate) bool { return a.Path == track })
}

func (l ladder) mentionsTrack(track string) bool {
	return track != "" && l.hasTrack(track) || slices.Contains(l.OmittedTracks, track)
}

// listAudioTracks returns the tracks that are not embedded.
func (l ladder) listAudioTracks() (tracks []string) {
	for _, listed := range l.Alternates {
		if listed.Kind == media.TrackAudio && !listed.IsEmbedded {
			tracks = append(tracks, listed.Path)
		}
	}
	return tracks
}

// declaresNoVideo reports whether track is an alternate track or an audio-only variant.
func (l ladder) declaresNoVideo(track string) bool {
	return l.hasTrack(track) && !slices.ContainsFunc(l.Variants, func(v variant) bool { return v.Track == track && !audioOnlyCodecs.MatchString(v.Codecs) })
}

// findGroupCodec returns the format that the variants declare for an audio group that is their own, or "".
func (l ladder) findGroupCodec(group string) string {
	for _, listed := range l.Variants {
		if codec := findAudioCodec(listed.Codecs); listed.AudioGroup == group && codec != "" {
			return codec
		}
	}
	return ""
}

// findAudioCodec returns the first audio format in an RFC 6381 list, or "".
func findAudioCodec(codecs string) string {
	for codec := range strings.SplitSeq(codecs, ",") {
		if codec = strings.TrimSpace(codec); audioOnlyCodecs.MatchString(codec) {
			return codec
		}
	}
	return ""
}

func (v variant) listAudioGroups() []string {
	return (&media.Rendition{AudioGroup: v.AudioGroup, Attributes: v.Attributes}).ListAudioGroups()
}

// mergeCodecs prefers the measured formats. The exception is HE-AAC, whose headers can name only its AAC-LC core.
func mergeCodecs(measured, declared string) string {
	const lowComplexity = "mp4a.40.2"
	codecs, declaredCodecs := strings.Split(measured, ","), strings.Split(strings.ToLower(strings.ReplaceAll(declared, " ", "")), ",")
	for _, highEfficiency := range []string{"mp4a.40.29", "mp4a.40.5"} {
		if index := slices.Index(codecs, lowComplexity); index >= 0 && slices.Contains(declaredCodecs, highEfficiency) && !slices.Contains(declaredCodecs, lowComplexity) {
			codecs[index] = highEfficiency
		}
	}
	return cmp.Or(strings.Join(codecs, ","), declared)
}

// hasSameTracks reports whether two ladders differ at most in statistics and descriptions.
func (l ladder) hasSameTracks(other ladder) bool {
	return len(l.Variants) == len(other.Variants) && !slices.ContainsFunc(l.Variants, func(v variant) bool { return !other.hasVariant(v.Track) }) &&
		slices.Equal(l.listAudioTracks(), other.listAudioTracks())
}

// hasSameDeclarations reports whether two ladders differ at most in the statistics of their variants.
func (l ladder) hasSameDeclarations(other ladder) bool {
	return l.hasSameTracks(other) && reflect.DeepEqual(l.Alternates, other.Alternates) && l.Declarations == other.Declarations
}

// withBitratesOf returns l, which has the same tracks as active, with the order and bitrates of active unless they are outdated.
func (l ladder) withBitratesOf(active ladder) ladder {
	isSameOrder, isOutdated := true, false
	variants := slices.Clone(active.Variants)
	for index, current := range active.Variants {
		declaredIndex := slices.IndexFunc(l.Variants, func(v variant) bool { return v.Track == current.Track })
		variants[index] = l.Variants[declaredIndex]
		isSameOrder = isSameOrder && declaredIndex == index
		isOutdated = isOutdated || math.Abs(float64(variants[index].Bitrate)/float64(current.Bitrate)-1) > bitrateTolerance
		variants[index].Bitrate = current.Bitrate
	}
	if !isSameOrder || !isOutdated {
		l.Variants = variants
	}
	return l
}

// withMeasuredBitrates replaces the bitrates that are far below those of parts. A packager declares 0 for a track before its first segment.
func (l ladder) withMeasuredBitrates(parts map[string]trackPart) ladder {
	const maxPeakFactor = 3
	l.Variants = slices.Clone(l.Variants)
	for index, listed := range l.Variants {
		if part := parts[listed.Track]; part.duration >= minAudioSpan && part.bitrate > maxPeakFactor*listed.Bitrate {
			l.Variants[index].Bitrate += part.bitrate
		}
	}
	l.sortVariants()
	return l
}
