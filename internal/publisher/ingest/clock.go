package ingest

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxUploadSkew, half of the shortest segment duration, is how much the arrivals of files with the same end can differ.
	maxUploadSkew = 250 * time.Millisecond
	// clockDriftDivisor gives the rate at which a sum of rounded durations can fall behind the publisher's clock.
	clockDriftDivisor = 1000
)

// playlistClock gives media times to the segments of one media playlist, over all its versions: the sum of the earlier
// durations, plus one offset. The offset is exact if the playlist begins the stream or has had a clear segment.
// Otherwise its origin relates it to the encoder's other playlists. See journal/opaque-position.md.
type playlistClock struct {
	offset  time.Duration
	isExact bool
	// beginsStream means that the sum counts from the encoder's first segment. hasTimestamps means that the offset is from clear media.
	beginsStream, hasTimestamps bool
	// hasFirstVersion means that this process has received the version that lists only the first segment.
	hasFirstVersion bool
	// isOpaque is that of the last segment.
	isOpaque bool
	// isEnded means that the newest version had EXT-X-ENDLIST.
	isEnded bool
	// missedCount is the number of segments before the newest in the first version that has arrived.
	missedCount int
	// originDate is when the sum was 0 by the playlist's dates, or zero. originTime is the latest such
	// time that the arrivals allow: no segment is uploaded before its end, so no delay can move it.
	originDate, originTime time.Time
	// end is the sum before the segment nextSequence, which follows the newest version.
	end          time.Duration
	nextSequence uint64
	// listsOneSegment means that the newest version had one segment and no end, so the next need not overlap it.
	listsOneSegment bool
	// expectedSequence follows the segments that have left the catalog, or is 0.
	expectedSequence      uint64
	beginTime, updateTime time.Time
	// hasUpload means that this process has received one of those.
	hasUpload bool
	// lastPath is that of the newest segment, and predicted the result of predictListing for it.
	lastPath  string
	predicted listedSegment
	// playlist is the newest version, or nil if that exceeds maxStoredPlaylistLength.
	playlist *upload
	// useTime is when the last segment left the catalog.
	useTime time.Time
}

// getZeroTime returns the time of media time 0, which aligned playlists share.
func (p *playlistClock) getZeroTime() time.Time {
	return cmp.Or(p.originDate, p.originTime).Add(-p.offset)
}

// recordVersion takes the last segment of a version that has arrived at now.
func (p *playlistClock) recordVersion(now time.Time, last listedSegment, segmentCount int) {
	end := last.start + last.duration
	p.hasFirstVersion = p.hasFirstVersion || segmentCount == 1
	p.originTime = p.originTime.Add(min(now.Sub(p.updateTime)/clockDriftDivisor, now.Add(-end).Sub(p.originTime)))
	if p.updateTime = now; end >= p.end {
		p.end, p.nextSequence, p.listsOneSegment = end, last.sequence+1, segmentCount == 1 && !last.isLast
		p.isOpaque, p.isEnded = last.isOpaque, last.isLast
	}
}

func (p *playlistClock) recordNewestVersion(playlist upload, segments []listedSegment) {
	p.lastPath, p.predicted, p.playlist = segments[len(segments)-1].path, predictListing(segments), nil
	if p.predicted.start = p.end; len(playlist.body) <= maxStoredPlaylistLength {
		p.playlist = &playlist
	}
}

// findClock returns the clock for a version of track's playlist. startOffset makes the starts of segments continue the earlier versions.
func (c *catalog) findClock(now time.Time, track string, segments []listedSegment) (clock *playlistClock, startOffset time.Duration, wasOpaque bool) {
	clock, first, last := c.clocks[track], segments[0], segments[len(segments)-1]
	// If only a query tells the files apart, their one listing is the newest.
	for index, segment := range slices.Backward(segments) {
		if known, ok := c.listings[segment.path]; ok && known.clock == clock && (index < len(segments)-1 || known.sequence == segment.sequence) {
			return clock, known.start - segment.start, known.isOpaque
		}
	}
	// Versions can be lost, or overtaken by later ones. Those of a playlist without EXT-X-MEDIA-SEQUENCE must overlap.
	if clock != nil && last.sequence+1 != clock.nextSequence {
		return clock, clock.end + time.Duration(first.sequence-clock.nextSequence)*cmp.Or(last.usualDuration, last.duration) - first.start, false
	}
	beginsStream := first.sequence == 0 || len(segments) == 1
	clock = &playlistClock{
		isExact: beginsStream, beginsStream: beginsStream, missedCount: len(segments) - 1, beginTime: now, updateTime: now,
		originDate: advanceTime(last.programTime, -last.start), originTime: now.Add(-last.start - last.duration),
	}
	delete(c.clocks, track)
	tracks := c.findLadder(track)
	clock.offset = c.measureLag(now, clock, func(other string) bool { return tracks.isEmpty() || tracks.hasTrack(other) })
	c.clocks[track] = clock
	evictOldest(c.clocks, 2*maxTrackCount, func(p *playlistClock) time.Time { return p.updateTime })
	return clock, 0, false
}

func (c *catalog) hasFirstVersion(track string) bool {
	return c.clocks[track] != nil && c.clocks[track].hasFirstVersion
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

// joinClock places the playlist of a process that has restarted within the stream by its dates, or else by its arrivals.
// Segments are aligned across tracks, so it takes the nearest boundary of a rendition.
func (c *catalog) joinClock(track string) {
	clock, tracks := c.clocks[track], c.findLadder(track)
	var reference *playlistClock
	for name, other := range c.clocks {
		isReference := name != track && (tracks.isEmpty() || tracks.hasVariant(name) || len(tracks.Variants) == 1 && tracks.hasAudioTrack(name))
		if isReference && (reference == nil || other.getZeroTime().Before(reference.getZeroTime())) {
			reference = other
		}
	}
	if clock.beginsStream = false; reference != nil {
		referenceEnd := reference.end + reference.offset
		lead := clock.end + clock.offset + clock.getZeroTime().Sub(reference.getZeroTime()) - referenceEnd
		clock.offset, clock.isExact = referenceEnd+lead.Round(c.listings[reference.lastPath].duration)-clock.end, true
	}
}

// followOpaquePeers reports whether an audio or video playlist is opaque. Its
// clock then takes the offset of a rendition that has had timestamps.
func (c *catalog) followOpaquePeers(listed listing) (hasOpaquePeer bool) {
	tracks, clock := c.findLadder(listed.track), listed.clock
	var reference *playlistClock
	// A restarted publisher has not seen every playlist yet.
	lacksClock := func(track string) bool { return c.clocks[track] == nil }
	hasOpaquePeer = c.wasOpaque && clock.missedCount > 0 &&
		(slices.ContainsFunc(tracks.listAudioTracks(), lacksClock) || slices.ContainsFunc(tracks.Variants, func(v variant) bool { return lacksClock(v.Track) }))
	for track, other := range c.clocks {
		if tracks.hasVariant(track) && other.hasTimestamps {
			reference = other
		}
		hasOpaquePeer = hasOpaquePeer || other.isOpaque && (tracks.hasVariant(track) || tracks.hasAudioTrack(track))
	}
	if hasOpaquePeer && reference != nil && !clock.hasTimestamps {
		if clock.offset += clock.getZeroTime().Sub(reference.getZeroTime()); clock.beginsStream && reference.beginsStream {
			clock.offset = reference.offset
		}
		clock.hasTimestamps = true
	}
	return hasOpaquePeer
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

// isOverlong reports whether the segment lasts several usual durations.
func (s *listedSegment) isOverlong() bool {
	return s.usualDuration > 0 && s.duration.Round(s.usualDuration) > s.usualDuration
}

// hasFailedUpload reports whether an upload has failed during an overlong segment. Its own playlist
// looks the same if the encoder has omitted keyframes or changed its segment duration, and the segment is then intact.
func (c *catalog) hasFailedUpload(arrivalTime time.Time, listed listing) bool {
	switch delay := arrivalTime.Sub(listed.clock.originTime.Add(listed.start + listed.duration)); {
	case !listed.isOverlong():
		return false
	case !listed.clock.hasUpload, delay > listed.usualDuration/2, listed.duration > getMaxDuration(maxTargetDuration):
		// The publisher was down, the encoder has waited for a connection, or no setting explains the duration.
		return true
	}
	evidence := c.findOutageEvidence(listed)
	return evidence.hasOmittedCut || evidence.isSuspect && evidence.hasShortSuccessor
}

// needsSuccessor reports whether only the next segment can show if listed spans an outage or has a new segment duration.
func (c *catalog) needsSuccessor(arrivalTime time.Time, listed listing) bool {
	if !listed.isOverlong() || listed.isLast {
		return false
	}
	evidence := c.findOutageEvidence(listed)
	return evidence.isSuspect && !evidence.hasSuccessor && !c.hasFailedUpload(arrivalTime, listed)
}

// outageEvidence is what other listings show about an overlong segment.
type outageEvidence struct {
	// hasOmittedCut means that another rendition has a cut within it. isSuspect means that the audio
	// lacks a cut too, or that it lasts three or more usual durations to the frame without any audio cut. A new setting also does that.
	hasOmittedCut, isSuspect bool
	// hasSuccessor means that its playlist lists the next segment. hasShortSuccessor means that
	// this one has the usual duration again, or that the audio has caught up on its cuts.
	hasSuccessor, hasShortSuccessor bool
}

func (c *catalog) findOutageEvidence(listed listing) (evidence outageEvidence) {
	tracks, margin, end := c.findLadder(listed.track), listed.usualDuration/2, listed.start+listed.duration
	var hasShortAudio, hasLongAudio bool
	for _, other := range c.listings {
		otherEnd := other.start + other.duration + other.clock.offset - listed.clock.offset
		if other.clock != c.clocks[other.track] || otherEnd <= listed.start+margin {
			continue
		}
		isShort := other.duration <= getMaxDuration(max(other.usualDuration, listed.usualDuration))
		switch otherStart := otherEnd - other.duration; {
		case other.track == listed.track && other.sequence == listed.sequence+1:
			evidence.hasSuccessor, evidence.hasShortSuccessor = true, evidence.hasShortSuccessor || other.duration < listed.duration-margin
		case tracks.hasVariant(other.track):
			evidence.hasOmittedCut = evidence.hasOmittedCut || otherEnd < end-margin
		case !tracks.hasAudioTrack(other.track):
		case isShort:
			hasShortAudio = hasShortAudio || otherStart > listed.start+margin && otherEnd < end+margin
		case otherStart < end-margin:
			hasLongAudio = true
		}
	}
	multiple := listed.duration.Round(listed.usualDuration)
	evidence.isSuspect = hasLongAudio || !hasShortAudio && multiple > 2*listed.usualDuration && (listed.duration-multiple).Abs() < keyframeTolerance
	evidence.hasShortSuccessor = evidence.hasShortSuccessor || hasLongAudio && hasShortAudio
	return evidence
}
