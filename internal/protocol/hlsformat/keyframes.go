package hlsformat

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/presentation/hlsplaylist"
)

// An entry does not state the lengths of its keyframes. They are taken to have these parts of a rendition's bitrate, on average and at most.
const meanKeyframeDivisor, peakKeyframeDivisor = 4, 2

// maxKeyframeSourceDivisor bounds the bitrate of a rendition with an I-frame playlist, relative to the highest. An edge fetches a whole segment for each frame.
const maxKeyframeSourceDivisor = 3

// keyframeAttributes matches those of a variant that also apply to its I-frame playlist.
var keyframeAttributes = regexp.MustCompile(`\b(VIDEO-RANGE|HDCP-LEVEL|SUPPLEMENTAL-CODECS|ALLOWED-CPC|REQ-VIDEO-LAYOUT|SCORE)=("[^"]*"|[^,]*)`)

// listKeyframeVariants returns up to two I-frame playlists for each video codec and range: of its lowest rendition, and of the largest picture
// within maxKeyframeSourceDivisor. Only Apple's rules require them in a plain live playlist, which has nothing to scan and whose length delays every join.
func (m *Multivariant) listKeyframeVariants() (variants []hlsplaylist.Variant) {
	if m.player.IsPinned() || m.ReplayOffset == 0 && m.RewindDuration == 0 && !m.player.IsApple() {
		return nil
	}
	indexes := map[string][]int{}
	for index := range m.Renditions {
		rendition := &m.Renditions[index]
		format := rendition.GetVideoCodec() + videoRangeAttribute.FindString(rendition.Attributes)
		switch chosen := indexes[format]; {
		// A synthetic rendition has no codec.
		case rendition.GetVideoCodec() == "" || !presentation.HasReadableVideo(media.ContainerFMP4, rendition):
		case chosen == nil:
			indexes[format] = []int{index}
		case rendition.Height > m.Renditions[chosen[len(chosen)-1]].Height && maxKeyframeSourceDivisor*rendition.Bitrate <= m.Renditions[len(m.Renditions)-1].Bitrate:
			indexes[format] = []int{chosen[0], index}
		}
	}
	for _, index := range slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(indexes))...))) {
		rendition := m.Renditions[index]
		rendition.Codecs = strings.Join(slices.DeleteFunc(strings.Split(rendition.Codecs, ","), func(codec string) bool { return media.GetDecoder(codec) != rendition.GetVideoCodec() }), ",")
		rendition.Attributes = strings.Join(keyframeAttributes.FindAllString(rendition.Attributes, -1), ",")
		peakBitrate := max(1, rendition.Bitrate/peakKeyframeDivisor)
		rendition.Bitrate = max(1, rendition.Bitrate/meanKeyframeDivisor)
		variants = append(variants, hlsplaylist.Variant{Rendition: &rendition, RenditionIndex: index, PeakBitrate: peakBitrate})
	}
	return variants
}
