package pull

import (
	"slices"
	"time"
)

// This file locates a playlist if a gap in it or in the history prevents the comparison of the last record with content.

// findGapIndex returns the index of the gap that stands for the record at anchorIndex, or -1. The segment before the run of gaps must match an earlier record.
func (l *locator) findGapIndex(anchorIndex int) int {
	gapCount, fetchCount := 0, 0
	for index, listed := range slices.Backward(l.playlist.segments) {
		if listed.isGap {
			gapCount++
			continue
		}
		if gapCount > 0 && fetchCount < maxCandidateCount {
			fetchCount++
			found, err := l.readContent(index)
			for distance := 1; err == nil && distance <= min(gapCount, anchorIndex); distance++ {
				if recordIndex := anchorIndex - distance; l.isSameMedia(recordIndex, index, found, l.Records[recordIndex].Name == listed.name) {
					return index + distance
				}
			}
		}
		gapCount = 0
	}
	return -1
}

// findGapBeforeSplice returns the index of the gap that has the sequence number of the record at anchorIndex, or -1. It applies only if
// neither dates nor timestamps can locate a backup's playlist: no segment before the gap has content, and a discontinuity precedes the one at newestIndex.
func (l *locator) findGapBeforeSplice(anchorIndex, newestIndex int) int {
	anchor, segments := &l.Records[anchorIndex], l.playlist.segments
	index := slices.IndexFunc(segments[:newestIndex], func(listed segment) bool { return listed.sequence == anchor.Sequence })
	if index < 0 || l.host == l.Host || !anchor.Date.IsZero() && !segments[index].date.IsZero() ||
		slices.ContainsFunc(segments[:index+1], func(listed segment) bool { return !listed.isGap }) ||
		!slices.ContainsFunc(segments[index+1:newestIndex+1], func(listed segment) bool { return listed.isDiscontinuity }) ||
		l.measureLag(anchorIndex, index).Abs() > getStallTimeout(l.playlist.targetDuration) {
		return -1
	}
	return index
}

// locateAcrossGaps finds a playlist that overlaps the history in time, although gaps leave no segment to compare with a record.
// It extends the timestamps, or without those the dates, of the record at anchorIndex and of the segment at newestIndex by the listed durations.
func (l *locator) locateAcrossGaps(anchorIndex, newestIndex int, newest content) (found location, isFound bool) {
	anchor, segments := &l.Records[anchorIndex], l.playlist.segments
	isDated, dateOffset := !anchor.Date.IsZero() && !segments[newestIndex].date.IsZero(), segments[newestIndex].date.Sub(anchor.Date)
	offset, isTimed := newest.measureOffset(anchor.content)
	if !isTimed {
		offset = dateOffset
	}
	// These times are relative to the start of anchor.
	playlistStart, playlistEnd := offset-l.playlist.measureRange(0, newestIndex), offset+l.playlist.measureRange(newestIndex, len(segments))
	historyEnd, tolerance := l.measureFrom(anchorIndex), anchor.Duration/2
	lag := historyEnd - playlistEnd
	isConsistent := isDated && (offset-dateOffset).Abs() < tolerance || !isDated && isTimed && l.isPlausibleLag(l.now.Sub(l.LiveTime)+lag)
	switch {
	case !isConsistent, playlistStart > historyEnd-tolerance, !l.hasGapSince(playlistEnd - playlistStart + max(0, lag)):
		return location{}, false
	case lag > tolerance:
		return location{lag: lag}, true
	default:
		index, _ := l.playlist.findIndexAt(lag+l.playlist.getNewest().duration, l.playlist.targetDuration)
		return continueAt(index), true
	}
}

// hasGapSince reports whether the playlist lists a gap, or a record in the last duration of the history has no content.
func (l *locator) hasGapSince(duration time.Duration) bool {
	for _, passed := range slices.Backward(l.Records) {
		if passed.Digest == 0 {
			return true
		} else if duration -= passed.Duration; duration <= 0 {
			break
		}
	}
	return slices.ContainsFunc(l.playlist.segments, func(listed segment) bool { return listed.isGap })
}
