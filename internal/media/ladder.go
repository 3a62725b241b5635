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

var videoDecoders = []string{"avc1", "hvc1", "av01", "vp09", "vvc1", "dvh1", "dva1", "dav1"}

// GetDecoder returns the name that all profiles of an RFC 6381 codec share, such as "avc1".
func GetDecoder(codec string) string {
	entryType, _, _ := strings.Cut(strings.ToLower(strings.TrimSpace(codec)), ".")
	return cmp.Or(decoderAliases[entryType], entryType)
}

// GetVideoCodec returns the GetDecoder of the rendition's video, or "" if that is not known.
func (r *Rendition) GetVideoCodec() string {
	for codec := range strings.SplitSeq(r.Codecs, ",") {
		if decoder := GetDecoder(codec); slices.Contains(videoDecoders, decoder) {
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
