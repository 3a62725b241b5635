package ingest

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// maxRetryDelay is how long after its last version a repeated playlist counts as a retry.
	maxRetryDelay = 2 * time.Minute
	// predecessorTimeout bounds the wait for which needsPredecessor asks.
	predecessorTimeout = 5 * time.Second
)

// listing is what the last playlist that had a segment's path said about it.
type listing struct {
	listedSegment
	track      string
	clock      *playlistClock
	updateTime time.Time
	// isUsed means that a file has matched the listing.
	isUsed bool
	// digest is that of the last file that has matched the listing with the same clock and sequence.
	digest media.Digest
	// playlist is the last version that has had the listing, or nil if that exceeds maxRetainedPlaylistLength.
	playlist *upload
}

// lacksFile reports whether a playlist lists the path of file, and no segment has arrived for that listing.
func (c *catalog) lacksFile(file upload) bool {
	listed, ok := c.listings[file.path]
	return ok && listed.digest == media.Digest{} && !file.arrivalTime.After(c.getListingExpiry(listed)) && !listed.beginsAfter(file) &&
		!slices.ContainsFunc(c.pending, func(other upload) bool { return other.path == file.path })
}

// beginsAfter reports whether file is older than the encoder process that lists its path. A translated one has come with its playlist.
func (l *listing) beginsAfter(file upload) bool {
	age, processAge := l.clock.originTime.Add(l.start+l.duration).Sub(file.firstArrivalTime), float64(l.sequence+1)*l.duration.Seconds()
	return !file.firstArrivalTime.IsZero() && !file.isTranslated && age.Seconds() > min(processAge*3/4, maxOutage.Seconds())
}

// hasFile reports whether file repeats a segment that has arrived.
func (c *catalog) hasFile(file upload) bool {
	return c.listings[file.path].digest == file.digest || slices.ContainsFunc(c.pending, func(other upload) bool { return other.path == file.path && other.digest == file.digest })
}

// findDigest returns the digest of the segment of track with sequence, or zero if none has arrived.
func (c *catalog) findDigest(track string, sequence uint64) media.Digest {
	for path, listed := range c.listings {
		if listed.clock != c.clocks[track] || listed.sequence != sequence {
			continue
		}
		if index := slices.IndexFunc(c.pending, func(file upload) bool { return file.path == path }); index >= 0 {
			return c.pending[index].digest
		}
		return cmp.Or(listed.digest, c.savedProgress[track].Digests[sequence])
	}
	return c.savedProgress[track].Digests[sequence]
}

// getListingExpiry returns until when the file of a listing can arrive. A later one is from
// another encoder with the same file names, and needs the keys and times of its own playlist.
func (c *catalog) getListingExpiry(listed listing) time.Time {
	switch clock := listed.clock; {
	case listed.isUsed:
		return listed.updateTime
	case clock != c.clocks[listed.track]:
		return listed.updateTime.Add(reorderWindow)
	case clock.isEnded && listed.sequence < clock.expectedSequence && listed.updateTime.Sub(clock.useTime) <= maxRetryDelay:
		// A repeated playlist must not let a file that is too late start the ended stream again.
		return clock.useTime.Add(max(maxLateness, 2*listed.duration))
	case listed.sequence >= clock.expectedSequence && clock.useTime.After(listed.updateTime):
		// The encoder lists its files in advance, and is still sending them.
		return clock.useTime.Add(maxLateness + listed.duration)
	default:
		return listed.updateTime.Add(max(maxLateness, 2*listed.duration))
	}
}

// mayOvertakeFirstFile reports whether a file with arrivalTime can be from a burst that begins a stream, whose first file has not arrived.
func (l *listing) mayOvertakeFirstFile(arrivalTime time.Time) bool {
	clock := l.clock
	// A single version does not show a burst, because the publisher can have been down for the earlier files.
	isBurst := clock.nextSequence > uint64(clock.missedCount)+1 && arrivalTime.Sub(clock.beginTime) <= reorderWindow
	return isBurst && clock.beginsStream && clock.expectedSequence == 0 && !l.beginsPlaylist
}

// needsPredecessor reports whether a missing earlier file would find no entry once listed has passed it: no entry can
// precede a stream's first, and a long burst outruns the aligner's slots. The wait ends before pending is full.
func (c *catalog) needsPredecessor(listed listing) bool {
	clock, tracks := listed.clock, c.findLadder(listed.track)
	if c.isNearlyFull {
		return false
	} else if clock.expectedSequence > 0 {
		return listed.sequence > clock.expectedSequence && clock.nextSequence > clock.expectedSequence+maxSlotCount/2 &&
			clock.updateTime.Sub(clock.useTime) < predecessorTimeout
	}
	for track, other := range c.clocks {
		if (tracks.isEmpty() || tracks.hasVariant(track)) && other.useTime.After(clock.beginTime.Add(-listed.duration/2)) {
			return false
		}
	}
	return clock.hasFirstVersion && !listed.beginsPlaylist && (tracks.isEmpty() || tracks.hasVariant(listed.track))
}

// findNextListing returns the listed duration of the file that track has yet to send, or 0. isEnded means that none will follow.
func (c *catalog) findNextListing(track string) (duration time.Duration, isEnded bool) {
	clock := c.clocks[track]
	for _, listed := range c.listings {
		if listed.clock == clock && listed.sequence == clock.expectedSequence {
			return listed.duration, false
		}
	}
	return 0, clock != nil && clock.isEnded
}

// listSkipped returns the consecutive listings before listed that follow the last file of its playlist.
func (c *catalog) listSkipped(listed listing) (skipped []listedSegment) {
	saved := c.savedProgress[listed.track]
	expected := max(listed.clock.expectedSequence, saved.getNextSequence())
	if saved.Timeline != nil {
		expected = max(expected, saved.Timeline.NextSequence)
	}
	if expected == 0 && !listed.clock.hasFirstVersion || listed.sequence <= expected {
		return nil
	}
	return c.listPredecessors(listed, expected)
}

// listPredecessors returns the consecutive listings before listed, from minSequence on.
func (c *catalog) listPredecessors(listed listing, minSequence uint64) (skipped []listedSegment) {
	earlier := make(map[uint64]listedSegment)
	for _, other := range c.listings {
		if other.clock == listed.clock {
			earlier[other.sequence] = other.listedSegment
		}
	}
	for sequence := listed.sequence - 1; sequence >= minSequence && earlier[sequence].path != ""; sequence-- {
		skipped = append(skipped, earlier[sequence])
	}
	slices.Reverse(skipped)
	return skipped
}

// addListings records the segments of a track's playlist. isOutdated means that a later or equal version has arrived before.
func (c *catalog) addListings(playlist upload, segments []listedSegment) (isOutdated bool) {
	track, updateTime := playlist.path, playlist.arrivalTime
	if len(segments) == 0 {
		return false
	}
	clock, startOffset, wasOpaque := c.findClock(updateTime, track, segments)
	last := segments[len(segments)-1]
	isOutdated = c.listings[last.path].clock == clock && c.listings[last.path].sequence == last.sequence && last.sequence < clock.nextSequence
	// A date range can be added anywhere in a playlist, so each segment also gets the earlier ones.
	var dateRanges []string
	var retained *upload
	if len(playlist.body) <= maxRetainedPlaylistLength {
		retained = &playlist
	}
	for index, segment := range segments {
		ownTags := segment.tags
		if index >= len(segments)-maxListedSegments {
			segment.tags = slices.Concat(dateRanges[max(0, len(dateRanges)-maxListedSegments):], ownTags)
			segment.start, segment.isOpaque = segment.start+startOffset, segment.isOpaque || wasOpaque
			known := c.listings[segment.path]
			segment.beginsPlaylist = len(segments) == 1 || segment.sequence == 0 || known.clock == clock && known.beginsPlaylist
			// A later version lists fewer of the segment's predecessors.
			if known.clock == clock && index < usualDurationSampleCount {
				segment.usualDuration = cmp.Or(known.usualDuration, segment.usualDuration)
			}
			isUsed := known.isUsed && index < len(segments)-1
			if known.clock != clock || known.sequence != segment.sequence {
				known.digest = media.Digest{}
			}
			c.addListing(listing{segment, track, clock, updateTime, isUsed, known.digest, retained})
		}
		for _, line := range ownTags {
			if strings.HasPrefix(line, dateRangeTag) {
				dateRanges = append(dateRanges, line)
			}
		}
	}
	last.start, last.isOpaque = last.start+startOffset, last.isOpaque || wasOpaque
	clock.recordVersion(updateTime, last, len(segments))
	if last.sequence+1 == clock.nextSequence {
		clock.recordNewestVersion(playlist, segments)
	}
	c.restoreOffset(track, clock)
	return isOutdated
}

func (c *catalog) addListing(added listing) {
	c.listings[added.path] = added
	evictOldest(c.listings, maxTrackCount*maxListedSegments, func(l listing) time.Time { return l.updateTime })
}
