package bundle

import (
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
// It omits those with which the result, and that of WithRemainders, would exceed maxLength bytes.
func WithCodecs(selection string, codecs []string, maxLength int) string {
	var decoders []string
	length := len(remainderPrefix) + len(codecsParameter+"=") + len(selection)
	for _, codec := range codecs {
		if decoder := media.GetDecoder(codec); !slices.Contains(decoders, decoder) && length+len(decoder)+1 <= maxLength {
			decoders, length = append(decoders, decoder), length+len(decoder)+1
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
// They have the first of its video decoders that the ladder has with audio that it decodes. Another of its decoders only extends their range, so that the
// viewer does not change its decoder at every step. A ladder without any of them counts as decodable in the codec of its lowest rendition, and so does the
// lowest audio if the viewer decodes none. keepsCodecs leaves only those that can continue a recording of the lowest. Unknown codecs match any.
func SelectRenditions(entry *media.Entry, selection string, keepsCodecs bool) (selected RenditionSet) {
	decoders := append(strings.Split(getRequestedName(selection, codecsParameter), ","), baseVideoDecoder, baseAudioDecoder)
	byDecoder, decodable := map[string]RenditionSet{}, RenditionSet(0)
	for index := range entry.Renditions {
		byDecoder[entry.Renditions[index].GetVideoCodec()] |= 1 << index
	}
	for _, decoder := range decoders {
		if decoder != "" {
			decodable |= byDecoder[decoder]
		}
	}
	if decodable == 0 {
		decoders = append(decoders, entry.Renditions[min((^byDecoder[""]).GetLowest(), len(entry.Renditions)-1)].GetVideoCodec())
		decodable = byDecoder[decoders[len(decoders)-1]]
	}
	decodable = selectDecodableAudio(entry, selection, decodable|byDecoder[""], decoders)
	for _, decoder := range decoders {
		if covered := RenditionSet(1<<bits.Len16(uint16(selected))-1) &^ (1<<selected.GetLowest() - 1); decoder != "" {
			selected |= byDecoder[decoder] & decodable &^ covered
		}
	}
	if keepsCodecs && selected != 0 {
		selected = byDecoder[entry.Renditions[selected.GetLowest()].GetVideoCodec()] & decodable
	}
	selected |= byDecoder[""] & decodable
	for index := selected.GetLowest() + 1; keepsCodecs && index < len(entry.Renditions); index++ {
		if !canContinue(entry, selected.GetLowest(), index, selection) {
			selected &^= 1 << index
		}
	}
	return selected
}

// selectDecodableAudio returns those of candidates whose audio is absent, unknown or among decoders. If none of
// those has audio, the codecs of the lowest candidate with audio count as decoders. The result is empty only if candidates is.
func selectDecodableAudio(entry *media.Entry, selection string, candidates RenditionSet, decoders []string) (selected RenditionSet) {
	var lowestAudio []string
	hasAudio := false
	for index := range entry.Renditions {
		if !candidates.HasRendition(index) {
			continue
		}
		needed, _ := listDecoders(entry, index, selection)
		needed = slices.DeleteFunc(needed, func(decoder string) bool { return !slices.Contains(media.AudioDecoders, decoder) })
		if !slices.ContainsFunc(needed, func(decoder string) bool { return !slices.Contains(decoders, decoder) }) {
			selected, hasAudio = selected|1<<index, hasAudio || len(needed) > 0
		} else if lowestAudio == nil {
			lowestAudio = needed
		}
	}
	if hasAudio || lowestAudio == nil {
		return selected
	}
	return selectDecodableAudio(entry, selection, candidates, slices.Concat(decoders, lowestAudio))
}
