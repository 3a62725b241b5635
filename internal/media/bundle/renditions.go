package bundle

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
)

// codecsParameter of a selection lists the viewer's decoders. An edge of version 0.5 ignores it.
const codecsParameter = "c"

// Every viewer is assumed to have these decoders.
const baseVideoDecoder, baseAudioDecoder = "avc1", "mp4a"

// ValidateCodecs accepts RFC 6381 names of video and audio codecs, with or without a profile.
func ValidateCodecs(codecs []string) error {
	known := slices.Concat(media.VideoDecoders, media.AudioDecoders)
	for _, codec := range codecs {
		if !slices.Contains(known, media.GetDecoder(codec)) {
			return fmt.Errorf("codecs must be among %s, got %q", strings.Join(known, ", "), codec)
		}
	}
	return nil
}

// WithCodecs returns selection, which is from FormatSelection, for a viewer that decodes codecs. They are in order of preference.
func WithCodecs(selection string, codecs []string) string {
	var decoders []string
	for _, codec := range codecs {
		if decoder := media.GetDecoder(codec); !slices.Contains(decoders, decoder) {
			decoders = append(decoders, decoder)
		}
	}
	if len(decoders) == 0 {
		return selection
	}
	return codecsParameter + "=" + strings.Join(decoders, ",") + "&" + selection
}

// SelectAudioGroup returns the rendition's audio group with the most preferred decoder of selection, or else its AudioGroup.
func SelectAudioGroup(entry *media.Entry, renditionIndex int, selection string) string {
	rendition := &entry.Renditions[renditionIndex]
	if decoders := getRequestedName(selection, codecsParameter); decoders != "" {
		groups := rendition.ListAudioGroups()
		for decoder := range strings.SplitSeq(decoders, ",") {
			for _, group := range groups {
				if slices.ContainsFunc(entry.Tracks, func(track media.Track) bool {
					return track.Kind == media.TrackAudio && track.Group == group && media.GetDecoder(track.Codecs) == decoder
				}) {
					return group
				}
			}
		}
	}
	return rendition.AudioGroup
}

// RenditionSet has bit i set for the rendition at index i of an entry.
type RenditionSet uint16

// HasRendition reports whether s holds the rendition at index.
func (s RenditionSet) HasRendition(index int) bool { return s&(1<<index) != 0 }

// GetLowest returns the lowest index in s.
func (s RenditionSet) GetLowest() int { return bits.TrailingZeros16(uint16(s)) }

// SelectRenditions returns the renditions of entry that a viewer with selection may get. There is at least one.
//
// They have the first of its video decoders that the ladder has. Another of its decoders only extends their range, so that the viewer does not change
// its decoder at every step. A ladder without any of them counts as decodable in the codec of its lowest rendition, and so does the audio
// of the lowest selected one. keepsCodecs leaves only those that can continue a recording of that one. Unknown codecs match any.
func SelectRenditions(entry *media.Entry, selection string, keepsCodecs bool) (selected RenditionSet) {
	decoders := append(strings.Split(getRequestedName(selection, codecsParameter), ","), baseVideoDecoder, baseAudioDecoder)
	byDecoder := map[string]RenditionSet{}
	for index := range entry.Renditions {
		byDecoder[entry.Renditions[index].GetVideoCodec()] |= 1 << index
	}
	for _, decoder := range decoders {
		if covered := RenditionSet(1<<bits.Len16(uint16(selected))-1) &^ (1<<selected.GetLowest() - 1); decoder != "" {
			selected |= byDecoder[decoder] &^ covered
		}
	}
	if selected == 0 || keepsCodecs {
		lowestIndex := min(cmp.Or(selected, ^byDecoder[""]).GetLowest(), len(entry.Renditions)-1)
		selected = byDecoder[entry.Renditions[lowestIndex].GetVideoCodec()]
	}
	selected |= byDecoder[""]
	lowestIndex := selected.GetLowest()
	lowestDecoders, _ := listDecoders(entry, lowestIndex, selection)
	for index := lowestIndex + 1; index < len(entry.Renditions); index++ {
		needed, _ := listDecoders(entry, index, selection)
		lacksAudioDecoder := slices.ContainsFunc(needed, func(decoder string) bool {
			return slices.Contains(media.AudioDecoders, decoder) && !slices.Contains(decoders, decoder) && !slices.Contains(lowestDecoders, decoder)
		})
		if lacksAudioDecoder && lowestDecoders[0] != "" || keepsCodecs && !canContinue(entry, lowestIndex, index, selection) {
			selected &^= 1 << index
		}
	}
	return selected
}
