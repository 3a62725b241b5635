package ingest

import "time"

const (
	// maxUploadSkew, half of the shortest segment duration, is how much the arrivals of files with the same end can differ.
	maxUploadSkew = 250 * time.Millisecond
	// clockDriftDivisor gives the rate at which a sum of rounded durations can fall behind the publisher's clock.
	clockDriftDivisor = 1000
)

// playlistClock gives media times to the segments of one media playlist, over all its versions: the sum of the earlier
// durations, plus one offset. The offset is exact if the playlist begins the stream or has had a clear segment.
// Otherwise originTime relates it to the encoder's other playlists. See journal/opaque-position.md.
type playlistClock struct {
	offset  time.Duration
	isExact bool
	// missedCount is the number of segments before the newest in the first version that has arrived.
	missedCount int
	// originTime is when the sum was 0, by the playlist's dates. Without dates it is the latest
	// time that the arrivals allow: no segment is uploaded before its end, so no delay can move it.
	originTime time.Time
	// end is the sum before the segment nextSequence, which follows the newest version.
	end          time.Duration
	nextSequence uint64
	// expectedSequence follows the segments that have left the catalog, or is 0.
	expectedSequence      uint64
	beginTime, updateTime time.Time
}

// getZeroTime returns the time of media time 0, which aligned playlists share.
func (p *playlistClock) getZeroTime() time.Time { return p.originTime.Add(-p.offset) }

// recordVersion takes the last segment of a version that has arrived at now.
func (p *playlistClock) recordVersion(now time.Time, last listedSegment) {
	end := last.start + last.duration
	if last.programTime.IsZero() {
		p.originTime = p.originTime.Add(min(now.Sub(p.updateTime)/clockDriftDivisor, now.Add(-end).Sub(p.originTime)))
	}
	if p.updateTime = now; end >= p.end {
		p.end, p.nextSequence = end, last.sequence+1
	}
}

// findClock returns the clock for a version of track's playlist. startOffset makes the starts of segments continue the earlier versions.
func (c *catalog) findClock(now time.Time, track string, segments []listedSegment) (clock *playlistClock, startOffset time.Duration, wasOpaque bool) {
	clock, first, last := c.clocks[track], segments[0], segments[len(segments)-1]
	// A restarted encoder uses the same names, and lists at first one segment.
	for _, segment := range segments[:len(segments)-1] {
		if known, ok := c.listings[segment.path]; ok && known.clock == clock {
			return clock, known.start - segment.start, known.isOpaque
		}
	}
	beginsStream := first.sequence == 0 || len(segments) == 1
	if clock != nil {
		// Versions can be lost, or overtaken by later ones.
		missingCount := int64(first.sequence - clock.nextSequence)
		if missingCount == 0 || !beginsStream && max(missingCount, -missingCount) <= maxListedSegments {
			return clock, clock.end + time.Duration(missingCount)*last.usualDuration - first.start, false
		}
	}
	clock = &playlistClock{isExact: beginsStream, missedCount: len(segments) - 1, originTime: now.Add(-last.start - last.duration), beginTime: now, updateTime: now}
	if !last.programTime.IsZero() {
		clock.originTime = last.programTime.Add(-last.start)
	}
	delete(c.clocks, track)
	tracks := c.findLadder(track)
	clock.offset = c.measureLag(now, clock, func(other string) bool { return tracks.isEmpty() || tracks.hasTrack(other) })
	c.clocks[track] = clock
	evictOldest(c.clocks, 2*maxTrackCount, func(p *playlistClock) time.Time { return p.updateTime })
	return clock, 0, false
}

// alignClock corrects an offset that came from a delayed upload. Renditions only advance to the foremost one, because an
// entry that has left cannot be replaced. Other tracks follow the renditions.
func (c *catalog) alignClock(now time.Time, track string, clock *playlistClock) {
	tracks := c.findLadder(track)
	isRendition := func(other string) bool { return tracks.isEmpty() || tracks.hasVariant(other) }
	if lag := c.measureLag(now, clock, isRendition); lag > maxUploadSkew || lag < -maxUploadSkew && !isRendition(track) {
		clock.offset += lag
	}
}

// measureLag returns how far the media times of clock are behind those of the foremost reference. It is 0 if they are exact.
func (c *catalog) measureLag(now time.Time, clock *playlistClock, isReference func(track string) bool) time.Duration {
	var reference *playlistClock
	for track, other := range c.clocks {
		if isReference(track) && now.Sub(other.updateTime) <= pendingTimeout && (reference == nil || other.getZeroTime().Before(reference.getZeroTime())) {
			reference = other
		}
	}
	if clock.isExact || reference == nil {
		return 0
	}
	return clock.getZeroTime().Sub(reference.getZeroTime())
}
