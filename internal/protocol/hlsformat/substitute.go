package hlsformat

import (
	"regexp"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

var (
	videoRangeAttribute = regexp.MustCompile(`VIDEO-RANGE=\w+`)
	ivAttribute         = regexp.MustCompile(`IV=0[xX]\w+`)
)

// ChooseSubstitute returns the rendition whose segment of entry the playlist of renditionIndex should list for a viewer that is
// limited to maxIndex. Among those that the player can decode there, it is the highest within that limit, or else the lowest.
func ChooseSubstitute(entry *media.Entry, renditionIndex, maxIndex int) int {
	chosenIndex, ownIndex := renditionIndex, presentation.ClampRenditionIndex(entry, renditionIndex)
	for index := ownIndex - 1; index >= 0 && min(chosenIndex, ownIndex) > maxIndex; index-- {
		if canSubstitute(&entry.Renditions[index], &entry.Renditions[ownIndex]) {
			chosenIndex = index
		}
	}
	return chosenIndex
}

// ChooseGapSubstitute is ChooseSubstitute for the last of entries, but also replaces a gap or filler of renditionIndex.
// A gap has no layout or keys, so an earlier entry with a segment of that rendition shows what the player can decode. Late media does not change the result.
func ChooseGapSubstitute(entries []*media.Entry, renditionIndex, maxIndex int) int {
	entry := entries[len(entries)-1].RestoreFiller()
	ownIndex := presentation.ClampRenditionIndex(entry, renditionIndex)
	if own := &entry.Renditions[ownIndex]; own.HasMedia() && !own.Late {
		return ChooseSubstitute(entry, renditionIndex, maxIndex)
	}
	chosenIndex := renditionIndex
	for index := range ownIndex {
		isDecodable := slices.ContainsFunc(entries, func(earlier *media.Entry) bool {
			earlier = earlier.RestoreFiller()
			return earlier.Discontinuity == entry.Discontinuity && ownIndex < len(earlier.Renditions) &&
				!earlier.Renditions[ownIndex].IsGap() && !earlier.Renditions[ownIndex].Late && canSubstitute(&earlier.Renditions[index], &earlier.Renditions[ownIndex])
		})
		if substitute := &entry.Renditions[index]; isDecodable && substitute.HasMedia() && !substitute.Late && (index <= maxIndex || chosenIndex == renditionIndex) {
			chosenIndex = index
		}
	}
	return chosenIndex
}

// canSubstitute reports whether a player needs no other decoder, display mode or licence for substitute than for own.
func canSubstitute(substitute, own *media.Rendition) bool {
	isLayoutHidden := own.Layout == 0 && own.Keys != ""
	return substitute.HasMedia() && !substitute.Late && !isLayoutHidden && substitute.Layout == own.Layout && substitute.GetVideoCodec() == own.GetVideoCodec() &&
		videoRangeAttribute.FindString(substitute.Attributes) == videoRangeAttribute.FindString(own.Attributes) &&
		ivAttribute.ReplaceAllString(substitute.Keys, "") == ivAttribute.ReplaceAllString(own.Keys, "")
}
