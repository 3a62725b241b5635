package ingest

import (
	"slices"
	"strings"
	"time"
)

// listing is what the last playlist that had a segment's path said about it.
type listing struct {
	listedSegment
	track string
	// beginTime is when the first of the playlist's overlapping versions arrived.
	beginTime, updateTime time.Time
	// isUsed means that a file has matched the listing. The next file with its path is from another encoder, and waits for its own playlist.
	isUsed bool
}

// addListings records the segments of a track's playlist.
func (c *catalog) addListings(track string, segments []listedSegment, updateTime time.Time) {
	// A date range can be added anywhere in a playlist, so each segment also gets the earlier ones.
	var dateRanges []string
	startOffset, beginTime, wasOpaque := c.continuePlaylist(track, segments[max(0, len(segments)-maxListedSegments):], updateTime)
	for index, segment := range segments {
		ownTags := segment.tags
		if index >= len(segments)-maxListedSegments {
			segment.tags = slices.Concat(dateRanges[max(0, len(dateRanges)-maxListedSegments):], ownTags)
			segment.start, segment.isOpaque = segment.start+startOffset, segment.isOpaque || wasOpaque
			c.listings[segment.path] = listing{segment, track, beginTime, updateTime, c.listings[segment.path].isUsed && index < len(segments)-1}
			evictOldest(c.listings, maxTrackCount*maxListedSegments, func(l listing) time.Time { return l.updateTime })
		}
		for _, line := range ownTags {
			if strings.HasPrefix(line, dateRangeTag) {
				dateRanges = append(dateRanges, line)
			}
		}
	}
}

// continuePlaylist relates a playlist's newest segments to its earlier versions. startOffset makes their starts continue those.
func (c *catalog) continuePlaylist(track string, segments []listedSegment, now time.Time) (startOffset time.Duration, beginTime time.Time, wasOpaque bool) {
	if len(segments) == 0 {
		return 0, now, false
	}
	// A restarted encoder uses the same names, and lists at first one segment.
	for _, segment := range segments[:len(segments)-1] {
		if known := c.listings[segment.path]; known.track == track {
			return known.start - segment.start, known.beginTime, known.isOpaque
		}
	}
	for _, known := range c.listings {
		if known.track == track && known.sequence+1 == segments[0].sequence && now.Sub(known.updateTime) <= pendingTimeout {
			return known.start + known.duration - segments[0].start, known.beginTime, known.isOpaque
		}
	}
	return c.alignPlaylist(track, segments, now), now, false
}

// alignPlaylist returns the startOffset of a playlist without earlier versions. Unless it lists the beginning of the stream, it ends with another
// rendition's that has just arrived. Otherwise its sequence numbers relate it to other renditions, although an outage of ffmpeg's uploads can
// have shifted them. Those of audio always drift from the video's, so between the two the arrival decides.
func (c *catalog) alignPlaylist(track string, segments []listedSegment, now time.Time) time.Duration {
	tracks, first, last := c.findLadder(track), segments[0], segments[len(segments)-1]
	var newest, newestOfKind, numbered listing
	for _, known := range c.listings {
		if first.sequence <= 1 || known.track == track || now.Sub(known.updateTime) > maxLateness || !tracks.isEmpty() && !tracks.hasTrack(known.track) {
			continue
		}
		isSameKind := tracks.hasVariant(known.track) == tracks.hasVariant(track)
		if isSameKind && known.sequence-first.sequence < uint64(len(segments)) {
			numbered = known
		}
		if isSameKind && known.start+known.duration >= newestOfKind.start+newestOfKind.duration {
			newestOfKind = known
		}
		if known.start >= newest.start {
			newest = known
		}
	}
	switch {
	case now.Sub(newestOfKind.updateTime) < maxUploadSkew:
		return newestOfKind.start + newestOfKind.duration - last.start - last.duration
	case numbered.track != "":
		return numbered.start - segments[numbered.sequence-first.sequence].start
	case newest.track != "":
		return newest.start + newest.duration + now.Sub(newest.updateTime) - last.start - last.duration
	default:
		return 0
	}
}
