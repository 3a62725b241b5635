package pull

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// This file decides which segments of a playlist are new. Names and numbers suffice while one URL delivers
// segments on time. After anything else, the bytes, timestamps and dates decide. See journal/bug-pull-trusts-numbers.md.

const (
	// startSegmentCount segments let a viewer start at once.
	startSegmentCount = media.MaxLiveLagSegments
	// maxServerLag bounds how far behind a cache or a server is taken to be. An origin that advances further back has restarted.
	maxServerLag = time.Minute
	// A backup with other bytes that is over maxBackupLagCount target durations behind or ahead has an encoder with its own timestamps.
	maxBackupLagCount = 5
	// maxCandidateCount bounds the segments that are fetched to find a record that has no timestamp.
	maxCandidateCount = 6
)

type verdict uint8

const (
	// verdictBehind means that the playlist has nothing to pass on.
	verdictBehind verdict = iota
	verdictContinues
	// verdictUnknown means that the playlist does not continue the history, and may be from before it.
	verdictUnknown
	verdictRestarted
)

// location is the relation of a playlist to a history.
type location struct {
	verdict verdict
	// With verdictContinues, nextIndex is that of the first new segment, and missedCount counts those that have left the playlist before it.
	nextIndex   int
	missedCount uint64
	// lag is, with verdictBehind, the duration of the records after the playlist's newest segment.
	lag time.Duration
}

// locator compares one playlist with a history that has records.
type locator struct {
	*history
	playlist *mediaPlaylist
	host     string
	now      time.Time
	// readContent returns the content of the segment at an index of playlist.
	readContent func(index int) (content, error)
}

func continueAt(index int) location { return location{verdict: verdictContinues, nextIndex: index} }

// locateByName trusts the origin's names and numbers.
func (l *locator) locateByName() location {
	last := l.getLast()
	if index := l.playlist.findName(last.Name, last.Sequence); index >= 0 {
		return continueAt(index + 1)
	} else if l.playlist.segments[0].sequence == last.Sequence+1 {
		return continueAt(0)
	}
	return location{}
}

// locateByContent fetches segments as it needs them.
func (l *locator) locateByContent() (location, error) {
	anchorIndex, newestIndex := l.findAnchorIndex(), len(l.playlist.segments)-1
	anchor := &l.Records[anchorIndex]
	continueAfter := func(index int) location {
		if index += len(l.Records) - anchorIndex; index <= len(l.playlist.segments) {
			return continueAt(index)
		}
		return location{lag: l.measureFrom(len(l.Records) - (index - len(l.playlist.segments)))}
	}
	namedIndex := l.playlist.findName(anchor.Name, anchor.Sequence)
	if namedIndex >= 0 {
		// Only other content disproves a name.
		if found, err := l.readContent(namedIndex); err != nil || anchor.Digest == 0 || l.isSameMedia(anchorIndex, namedIndex, found, true) {
			return continueAfter(namedIndex), nil
		}
	} else if found := l.locateByName(); l.getLast().Digest == 0 && l.host == l.Host && found.verdict == verdictContinues {
		return found, nil // All content has left the playlist during gaps.
	} else if hole, isFound := l.locateHoleByNumber(); isFound {
		return hole, nil
	}
	for ; newestIndex > 0 && l.playlist.segments[newestIndex].isGap; newestIndex-- {
	}
	newest, err := l.readContent(newestIndex)
	if err != nil {
		return location{}, err
	}
	for _, index := range l.listCandidates(anchorIndex, newestIndex, newest) {
		if found, err := l.readContent(index); err == nil && l.isSameMedia(anchorIndex, index, found, index == namedIndex) {
			return continueAfter(index), nil
		}
	}
	if index := l.findGapIndex(anchorIndex); index >= 0 {
		return continueAfter(index), nil
	}
	if index := l.findGapBeforeSplice(anchorIndex, newestIndex); index >= 0 {
		return continueAfter(index), nil
	}
	for recordIndex, passed := range slices.Backward(l.Records) {
		if isNamed := passed.Name == l.playlist.segments[newestIndex].name; l.isSameMedia(recordIndex, newestIndex, newest, isNamed) {
			return location{lag: l.measureFrom(recordIndex + 1)}, nil
		}
	}
	if hole, isFound := l.locateHoleByTime(anchorIndex, newestIndex, newest); isFound {
		return hole, nil
	}
	if found, isFound := l.locateAcrossGaps(anchorIndex, newestIndex, newest); isFound && namedIndex < 0 {
		return found, nil
	}
	return l.classifyUnknown(namedIndex >= 0), nil
}

// isSameMedia reports whether the segment at index, which has found, has the media of the record at recordIndex. isNamed means that both have one name.
func (l *locator) isSameMedia(recordIndex, index int, found content, isNamed bool) bool {
	passed, listed := &l.Records[recordIndex], &l.playlist.segments[index]
	isDated, dateError := !passed.Date.IsZero() && !listed.date.IsZero(), listed.date.Sub(passed.Date).Abs()
	offset, isTimed := found.measureOffset(passed.content)
	switch {
	case passed.Digest == 0:
		return false
	case found.Digest == passed.Digest && (isTimed || isNamed || found.Container != media.ContainerWebVTT):
		// An encoder that restarts on the same input repeats its bytes.
		return !isDated || dateError <= startSegmentCount*l.playlist.targetDuration
	case isTimed && offset.Abs() >= passed.Duration/2:
		return false
	case isDated:
		return dateError < passed.Duration/2
	case !isTimed && !isNamed:
		return found.Digest == passed.Digest && recordIndex == l.findAnchorIndex()
	default:
		return l.isPlausibleLag(l.measureLag(recordIndex, index))
	}
}

// isPlausibleLag reports whether a playlist that is lag behind real time can continue the history.
// Another encoder or packager has other bytes for the same time. So has a restarted one, but that reaches the time late.
func (l *locator) isPlausibleLag(lag time.Duration) bool {
	if l.host != l.Host {
		return lag.Abs() <= maxBackupLagCount*l.playlist.targetDuration
	}
	return lag <= l.playlist.targetDuration*5/4
}

// measureLag returns how far the playlist is behind real time, if the segment at index is the record at recordIndex.
func (l *locator) measureLag(recordIndex, index int) time.Duration {
	return l.now.Sub(l.LiveTime) + l.measureFrom(recordIndex+1) - l.playlist.measureRange(index+1, len(l.playlist.segments))
}

// listCandidates returns the indexes at which the playlist can have the record at anchorIndex, the likeliest first.
func (l *locator) listCandidates(anchorIndex, newestIndex int, newest content) (indexes []int) {
	anchor, segments := &l.Records[anchorIndex], l.playlist.segments
	offset, isTimed := newest.measureOffset(anchor.content)
	isTimed = isTimed && !slices.ContainsFunc(segments[1:], func(listed segment) bool { return listed.isDiscontinuity })
	lag, distances := l.measureLag(anchorIndex, newestIndex), make([]time.Duration, len(segments))
	for index := newestIndex; index >= 0; index-- {
		distances[index] = (lag - anchor.Duration/2).Abs()
		if !anchor.Date.IsZero() && segments[index].date.Sub(anchor.Date).Abs() < anchor.Duration/2 {
			distances[index] = 0
		}
		if !segments[index].isGap && (!isTimed || offset.Abs() < anchor.Duration) {
			indexes = append(indexes, index)
		}
		if lag -= segments[index].duration; index > 0 {
			offset -= segments[index-1].duration
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(distances[a], distances[b]) })
	return indexes[:min(len(indexes), maxCandidateCount)]
}

// getMaxHoleDuration returns how much media the origin can have removed since the last record.
func (l *locator) getMaxHoleDuration() time.Duration {
	return l.now.Sub(l.LiveTime) + l.playlist.targetDuration
}

// locateHoleByNumber finds a playlist whose first number follows the last record's, unless the time or the first segment contradicts that.
func (l *locator) locateHoleByNumber() (hole location, isFound bool) {
	last, first := l.getLast(), &l.playlist.segments[0]
	missedCount, duration := first.sequence-last.Sequence-1, max(cmp.Or(last.Duration, first.duration), time.Millisecond)
	if first.sequence <= last.Sequence || missedCount > uint64(max(0, l.getMaxHoleDuration()/min(duration, max(first.duration, duration/4)))) {
		return location{}, false
	}
	hole = location{verdict: verdictContinues, missedCount: missedCount}
	// Timestamps jump at a splice, and an advertisement repeats its bytes. Numbers that fit the elapsed time then decide.
	listedDuration := time.Duration(missedCount)*duration + l.playlist.measureRange(0, len(l.playlist.segments))
	if l.host == l.Host && l.playlist.hasSplice() && (l.now.Sub(l.LiveTime)-listedDuration).Abs() <= getStallTimeout(l.playlist.targetDuration) {
		return hole, true
	}
	// The oldest segment may be gone by now.
	index := min(1, len(l.playlist.segments)-1)
	found, err := l.readContent(index)
	offset, isTimed := found.measureOffset(last.content)
	offset -= last.Duration + l.playlist.measureRange(0, index)
	if err == nil && (l.hasTimedContent(found) || isTimed && (offset < -duration/2 || offset > l.getMaxHoleDuration())) {
		return location{}, false
	}
	return hole, true
}

// locateHoleByTime finds a playlist that begins after the last record by its timestamps, or without those by its dates.
func (l *locator) locateHoleByTime(anchorIndex, newestIndex int, newest content) (hole location, isFound bool) {
	anchor, first := &l.Records[anchorIndex], &l.playlist.segments[0]
	offset, isKnown := newest.measureOffset(anchor.content)
	if offset -= l.playlist.measureRange(0, newestIndex); !isKnown {
		// Dates also continue across a restart, after which a playlist is short.
		offset, isKnown = first.date.Sub(anchor.Date), !first.date.IsZero() && !anchor.Date.IsZero() && first.sequence > startSegmentCount
	}
	missing := offset - l.measureFrom(anchorIndex)
	if !isKnown || anchor.Duration == 0 || missing < -anchor.Duration/2 || missing > l.getMaxHoleDuration() {
		return location{}, false
	}
	return location{verdict: verdictContinues, missedCount: uint64((missing + anchor.Duration/2) / anchor.Duration)}, true
}

// classifyUnknown takes a playlist that does not continue the history. isNameDisproved means that it has the last record's name for other media.
func (l *locator) classifyUnknown(isNameDisproved bool) location {
	last, newest := l.getLast(), l.playlist.getNewest()
	isDated, lag := !last.Date.IsZero() && !newest.date.IsZero(), last.Date.Sub(newest.date)
	switch {
	case isDated && lag > 0 && lag <= maxServerLag:
		return location{lag: lag}
	case isDated && lag < 0, isNameDisproved, l.playlist.segments[0].sequence > last.Sequence,
		slices.ContainsFunc(l.Records, func(passed record) bool { return passed.Name == newest.name && passed.Digest != 0 }),
		!isDated && len(l.playlist.segments) <= startSegmentCount && l.measureFrom(0) > maxServerLag:
		return location{verdict: verdictRestarted}
	default:
		return location{verdict: verdictUnknown}
	}
}

// findStartIndex returns the index from which the playlist of a restarted origin is passed on, which is the media after the last record. Another host's can have run all along.
func (l *locator) findStartIndex(seen *observation) int {
	duration := l.now.Sub(l.LiveTime)
	if l.host == l.Host {
		duration += startSegmentCount * l.playlist.targetDuration // An encoder can begin with a burst.
	} else if seen.advanceCount > 0 && seen.hasAdvancedTo(l.playlist) {
		duration = seen.listTime.Sub(l.LiveTime)
	}
	index := len(l.playlist.segments) - 1
	for duration -= l.playlist.segments[index].duration; index > 0 && duration > l.playlist.segments[index-1].duration/2; index-- {
		duration -= l.playlist.segments[index-1].duration
	}
	return index
}

// sighting is the first playlist of one URL that has not continued the history since its last progress.
type sighting struct {
	newest       segment
	segmentCount int
}

// confirmsRestart reports whether the playlist, which has the result found, shows with first that the origin has restarted. A cache's answer does not advance.
func (l *locator) confirmsRestart(found location, first sighting) bool {
	newest := l.playlist.getNewest()
	hasAdvanced := newest.name != first.newest.name && newest.sequence >= first.newest.sequence || newest.sequence > first.newest.sequence
	switch {
	case found.verdict == verdictRestarted:
		return true
	case found.verdict == verdictUnknown:
		return hasAdvanced || l.playlist.isEnded
	case !hasAdvanced || found.lag == 0:
		return false
	case found.lag > maxServerLag:
		return true
	default:
		// The same bytes come from a lagging server, or from an encoder that repeats its input. Only the latter begins with a short playlist.
		return newest.date.IsZero() && (first.segmentCount == 1 || first.segmentCount <= startSegmentCount && (l.IsEnded || found.lag > startSegmentCount*l.playlist.targetDuration))
	}
}
