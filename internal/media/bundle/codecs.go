package bundle

import (
	"cmp"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
)

// transportDecoders maps the sample entry types that a recording converts to MPEG-TS to their decoders.
var transportDecoders = map[string]string{"avc1": "avc1", "avc3": "avc1", "hvc1": "hvc1", "hev1": "hvc1", "mp4a": "mp4a", "mp3": "mp3", "opus": "opus", "ac-3": "ac-3"}

// canContinue reports whether a rendition with the audio of selection can continue a recording of the one at lowestIndex. MPEG-TS needs
// the same decoders. An MP4 file has one initialization section, and so also needs the same configuration of AAC or Opus. Unknown values match any.
func canContinue(entry *media.Entry, lowestIndex, renditionIndex int, selection string) bool {
	expectedDecoders, expectedLayout := listDecoders(entry, lowestIndex, selection)
	decoders, layout := listDecoders(entry, renditionIndex, selection)
	if !slices.Equal(decoders, expectedDecoders) {
		return decoders[0] == "" || expectedDecoders[0] == "" || slices.Equal(decoders, findExtendedDecoders(entry, expectedDecoders, selection))
	}
	isConfigured := slices.Contains(decoders, "mp4a") || slices.Contains(decoders, "opus")
	return !needsMP4(entry, decoders) || !isConfigured || layout == expectedLayout || layout == 0 || expectedLayout == 0
}

func needsMP4(entry *media.Entry, decoders []string) bool {
	return entry.Container == media.ContainerFMP4 && slices.ContainsFunc(decoders, func(name string) bool { return transportDecoders[name] == "" })
}

// findExtendedDecoders returns the decoders of the first rendition that adds one to lowestDecoders, or nil.
// MPEG-TS can gain a stream, such as the audio above a rendition without any.
func findExtendedDecoders(entry *media.Entry, lowestDecoders []string, selection string) []string {
	for index := range entry.Renditions {
		decoders, _ := listDecoders(entry, index, selection)
		lacksDecoder := slices.ContainsFunc(lowestDecoders, func(name string) bool { return !slices.Contains(decoders, name) })
		if len(decoders) > len(lowestDecoders) && !lacksDecoder && !needsMP4(entry, decoders) {
			return decoders
		}
	}
	return nil
}

// listDecoders returns the sorted codecs of a rendition and its selected audio, without profiles, and the Layout of the segment with that audio.
// A gap can have the CODECS attribute of its variant, which also names subtitles and every audio track of its group.
func listDecoders(entry *media.Entry, renditionIndex int, selection string) (decoders []string, layout uint32) {
	decoders, layout = parseDecoders(entry.Renditions[renditionIndex].Codecs), entry.Renditions[renditionIndex].Layout
	selected := SelectTracks(entry, renditionIndex, selection)
	for index := range entry.Tracks {
		if track := &entry.Tracks[index]; selected.HasTrack(index) && track.Kind == media.TrackAudio && !track.IsEmbedded {
			decoders = slices.DeleteFunc(decoders, func(name string) bool { return slices.Contains(media.AudioDecoders, name) })
			decoders, layout = append(decoders, parseDecoders(track.Codecs)...), track.Layout
		}
	}
	slices.Sort(decoders)
	return slices.Compact(decoders), layout
}

// parseDecoders returns the audio and video decoders for an RFC 6381 list, or only "" if it names none.
func parseDecoders(codecs string) (decoders []string) {
	for codec := range strings.SplitSeq(strings.ReplaceAll(strings.ToLower(codecs), "mp4a.40.34", "mp3"), ",") {
		if entryType, _, _ := strings.Cut(strings.TrimSpace(codec), "."); entryType != "wvtt" && entryType != "stpp" {
			decoders = append(decoders, cmp.Or(transportDecoders[entryType], entryType))
		}
	}
	if decoders == nil {
		return []string{""}
	}
	return decoders
}
