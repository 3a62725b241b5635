package media

import (
	"cmp"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media/attribute"
)

// AudioGroupsAttribute of Rendition.Attributes lists the further audio groups with which the rendition plays, separated by commas.
// A node that does not know it passes it on, and players ignore it.
const AudioGroupsAttribute = "X-SPILLWAY-AUDIO"

// decoderAliases maps the sample entry types that differ from another only in where their parameter sets are.
var decoderAliases = map[string]string{"avc3": "avc1", "hev1": "hvc1", "dvhe": "dvh1", "dvav": "dva1"}

// VideoDecoders and AudioDecoders hold the results of GetDecoder that are known.
var (
	VideoDecoders = []string{"avc1", "hvc1", "av01", "vp09", "vvc1", "dvh1", "dva1", "dav1"}
	AudioDecoders = []string{"mp4a", "mp3", "opus", "ac-3", "ec-3", "ac-4", "flac"}
)

// GetDecoder returns the name that all profiles of an RFC 6381 codec share, such as "avc1".
func GetDecoder(codec string) string {
	entryType, _, _ := strings.Cut(strings.ToLower(strings.TrimSpace(codec)), ".")
	return cmp.Or(decoderAliases[entryType], entryType)
}

// GetVideoCodec returns the GetDecoder of the rendition's video, or "" if that is not known.
func (r *Rendition) GetVideoCodec() string {
	for codec := range strings.SplitSeq(r.Codecs, ",") {
		if decoder := GetDecoder(codec); slices.Contains(VideoDecoders, decoder) {
			return decoder
		}
	}
	return ""
}

// ListAudioGroups returns AudioGroup, even if it is empty, and then the groups of AudioGroupsAttribute. Bitrate includes only the first.
func (r *Rendition) ListAudioGroups() []string {
	if !strings.Contains(r.Attributes, AudioGroupsAttribute) {
		return []string{r.AudioGroup}
	}
	return append([]string{r.AudioGroup}, strings.FieldsFunc(attribute.ParseList(r.Attributes).GetValue(AudioGroupsAttribute), func(r rune) bool { return r == ',' })...)
}

// WithAudioGroup returns the rendition as it plays with group, which is one of ListAudioGroups. tracks are those of its entry.
// The result names no other group, and its Bitrate has the highest of that group's tracks in place of AudioGroup's, if that is more.
func (r *Rendition) WithAudioGroup(group string, tracks []Track) Rendition {
	result := *r
	if strings.Contains(r.Attributes, AudioGroupsAttribute) {
		result.Attributes = attribute.ParseList(r.Attributes).FormatOthers(AudioGroupsAttribute)
	}
	if group != r.AudioGroup {
		// Encrypted video has the encoder's CODECS, which include the audio.
		result.Codecs = strings.Join(slices.DeleteFunc(strings.Split(r.Codecs, ","), func(codec string) bool { return slices.Contains(AudioDecoders, GetDecoder(codec)) }), ",")
		result.AudioGroup, result.Bitrate = group, r.Bitrate+max(0, getGroupBitrate(tracks, group)-getGroupBitrate(tracks, r.AudioGroup))
	}
	return result
}

func getGroupBitrate(tracks []Track, group string) (bitrate int64) {
	for index := range tracks {
		if track := &tracks[index]; track.Kind == TrackAudio && track.Group == group {
			bitrate = max(bitrate, track.Bitrate)
		}
	}
	return bitrate
}

// FindLowestOfCodec returns the index of the lowest of renditions that has the video codec of the one at index.
func FindLowestOfCodec(renditions []Rendition, index int) int {
	codec := renditions[index].GetVideoCodec()
	for lower := range index {
		if other := renditions[lower].GetVideoCodec(); other == codec || other == "" || codec == "" {
			return lower
		}
	}
	return index
}
