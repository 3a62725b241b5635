package presentation

import (
	"iter"
	"slices"
	"sort"

	"github.com/bolero-sports/spillway/internal/media"
)

// SelectStream returns the stream of the entry at index, as far as timeline has it. A stream ends with an
// entry that has IsEnd, or at a change of container that no player can follow.
func SelectStream(timeline []*media.Entry, index int) Presentation {
	return SelectStreams(timeline, index, index)
}

// SelectStreams is SelectStream for firstIndex, but continues up to the end of the stream at lastIndex. It ends earlier
// at a stream that a player cannot reach without a new join: after fMP4, or with another layout of the audio.
func SelectStreams(timeline []*media.Entry, firstIndex, lastIndex int) Presentation {
	startIndex, endIndex := findPeriodStart(timeline, firstIndex), findPeriodEnd(timeline, firstIndex)
	for startIndex > 0 && !beginsStream(timeline, startIndex) {
		startIndex = findPeriodStart(timeline, startIndex-1)
	}
	for ; endIndex < len(timeline) && !hasContainerChange(timeline, endIndex); endIndex = findPeriodEnd(timeline, endIndex) {
		if last := timeline[endIndex-1]; last.IsEnd && (endIndex > lastIndex || hasSeparateAudio(last) != hasSeparateAudio(timeline[endIndex])) {
			break
		}
	}
	return selectEntries(timeline, startIndex, endIndex)
}

// SelectChannel returns all streams around the entry at index that one playlist can list.
func SelectChannel(timeline []*media.Entry, index int) Presentation {
	startIndex, endIndex := findPeriodStart(timeline, index), findPeriodEnd(timeline, index)
	for startIndex > 0 && !hasContainerChange(timeline, startIndex) {
		startIndex = findPeriodStart(timeline, startIndex-1)
	}
	for endIndex < len(timeline) && !hasContainerChange(timeline, endIndex) {
		endIndex = findPeriodEnd(timeline, endIndex)
	}
	return selectEntries(timeline, startIndex, endIndex)
}

// FindPeriod returns the index of the first entry of timeline whose period has at least number, or else that of the last.
func FindPeriod(timeline []*media.Entry, number uint64) int {
	return sort.Search(len(timeline)-1, func(index int) bool { return uint64(timeline[index].Discontinuity) >= number })
}

// FindContainerChange returns the ContainerChange of the last entry of timeline. The others must have theirs.
func FindContainerChange(timeline []*media.Entry) media.ContainerChange {
	lastIndex := len(timeline) - 1
	if index := findPeriodStart(timeline, lastIndex); index > 0 && hasContainerChange(timeline, index) {
		return media.ContainerChange{End: timeline[index].Start, Discontinuity: timeline[index-1].Discontinuity}
	}
	return timeline[max(0, lastIndex-1)].ContainerChange
}

// HasPicture reports whether a rendition of entry has media or filler.
func HasPicture(entry *media.Entry) bool {
	_, hasMedia := getVideoContainer(entry)
	return hasMedia
}

// findPeriodStart returns the index of the first entry in the period of the one at entryIndex. Every stream begins with a new period.
func findPeriodStart(timeline []*media.Entry, entryIndex int) int {
	return sort.Search(entryIndex, func(index int) bool { return timeline[index].Discontinuity == timeline[entryIndex].Discontinuity })
}

// findPeriodEnd returns the index after the last entry in that period.
func findPeriodEnd(timeline []*media.Entry, entryIndex int) int {
	rest := timeline[entryIndex:]
	return entryIndex + sort.Search(len(rest), func(index int) bool { return rest[index].Discontinuity != rest[0].Discontinuity })
}

// listInnerEnds returns the entries of timeline that end a stream, apart from its last entry.
func listInnerEnds(timeline []*media.Entry) (ends []*media.Entry) {
	for index := findPeriodEnd(timeline, 0); index < len(timeline); index = findPeriodEnd(timeline, index) {
		if timeline[index-1].IsEnd {
			ends = append(ends, timeline[index-1])
		}
	}
	return ends
}

// beginsStream reports whether the entry at index, which is not 0, is the first of a stream.
func beginsStream(timeline []*media.Entry, index int) bool {
	return timeline[index-1].IsEnd || hasContainerChange(timeline, index)
}

// hasContainerChange reports whether the entry at index begins a period that no playlist can list after the previous one. Its video or
// audio then follows fMP4 in another container, and no tag ends the scope of an EXT-X-MAP. Or only one of them is synthetic, which no player decodes.
func hasContainerChange(timeline []*media.Entry, index int) bool {
	if timeline[index-1].Discontinuity == timeline[index].Discontinuity {
		return false
	}
	period := timeline[index:findPeriodEnd(timeline, index)]
	isChanged := func(searched []*media.Entry, getContainer containerGetter) bool {
		container, hasMedia := findContainer(slices.All(searched), getContainer)
		if !hasMedia {
			return false
		}
		previous, hadMedia := findContainer(slices.Backward(timeline[:index]), getContainer)
		return hadMedia && previous != container && (previous == media.ContainerFMP4 || previous == media.ContainerSynthetic || container == media.ContainerSynthetic)
	}
	return isChanged(period, getVideoContainer) || isChanged(period[:min(len(period), 1+maxFollowingCount)], getAudioContainer)
}

// containerGetter returns the container of the video or of the audio in an entry. That of a gap means nothing.
type containerGetter func(*media.Entry) (container media.Container, hasMedia bool)

// findContainer returns the container of the first of entries that has media.
func findContainer(entries iter.Seq2[int, *media.Entry], getContainer containerGetter) (container media.Container, hasMedia bool) {
	for _, entry := range entries {
		if container, hasMedia = getContainer(entry); hasMedia {
			break
		}
	}
	return container, hasMedia
}

func getVideoContainer(entry *media.Entry) (container media.Container, hasMedia bool) {
	for index := range entry.Renditions {
		if !entry.Renditions[index].IsGap() {
			return entry.Container, true
		}
	}
	return 0, false
}

func getAudioContainer(entry *media.Entry) (container media.Container, hasMedia bool) {
	for index := range entry.Tracks {
		if track := &entry.Tracks[index]; track.Kind == media.TrackAudio && !track.IsGap() {
			return track.Container, true
		}
	}
	return 0, false
}

func hasSeparateAudio(entry *media.Entry) bool {
	return slices.ContainsFunc(entry.Tracks, IsSeparateAudio)
}
