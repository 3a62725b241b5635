package ingest

import (
	"cmp"
	"slices"
	"time"
)

// backlog orders the uploads that have queued up during a pause of the publisher, and arrive in any order. If the
// encoder has restarted meanwhile, two processes use the same paths, so the uploads of the second wait for those of the first.
type backlog struct {
	startTime, lastUploadTime time.Time
	// clocks holds each track's playlistClock from before the pause.
	clocks   map[string]playlistClock
	segments []upload
	// playlists is from the second process. overtakers holds the versions of the first that have skipped a segment.
	playlists, overtakers []deferredPlaylist
}

type deferredPlaylist struct {
	upload
	lastSequence uint64
}

// beginBacklog does nothing beside a standby encoder, which can use the same paths without a restart.
func (c *channel) beginBacklog(now time.Time) {
	if c.backlog != nil || c.switcher.hasStandby() {
		return
	}
	c.backlog = &backlog{startTime: now, lastUploadTime: now, clocks: make(map[string]playlistClock)}
	c.catalog.backlogDeadline = now.Add(maxLateness)
	for track, clock := range c.catalog.clocks {
		c.backlog.clocks[track] = *clock
	}
}

// deferSegment reports whether b, which can be nil, keeps file for releaseBacklog.
func (b *backlog) deferSegment(file upload) bool {
	if b == nil {
		return false
	}
	b.segments = append(b.segments, file)
	return true
}

// deferPlaylist is like deferSegment for a playlist whose segments do not continue those before the pause.
func (c *channel) deferPlaylist(file upload, segments []listedSegment) bool {
	b := c.backlog
	if b == nil || len(segments) == 0 {
		return false
	}
	clock, isKnown := b.clocks[file.path]
	last := segments[len(segments)-1]
	if isKnown && last.sequence+1-clock.nextSequence > maxListedSegments+uint64(b.lastUploadTime.Sub(clock.updateTime)/minAudioSpan) {
		b.playlists = append(b.playlists, deferredPlaylist{file, last.sequence})
		return true
	}
	if current := c.catalog.clocks[file.path]; isKnown && current != nil && segments[0].sequence > current.nextSequence {
		b.overtakers = append(b.overtakers, deferredPlaylist{file, last.sequence})
		return true
	}
	// One process can also use a path again.
	path := localizePath(c.name, file.path, last.path)
	if index := slices.IndexFunc(b.segments, func(segment upload) bool { return segment.path == path }); index >= 0 && c.catalog.listings[path].sequence < last.sequence {
		c.catalog.addSegment(b.segments[index])
		b.segments = slices.Delete(b.segments, index, index+1)
	}
	return false
}

// listUploads returns the deferred uploads. b can be nil.
func (b *backlog) listUploads() (files []*upload) {
	if b == nil {
		return nil
	}
	for index := range b.segments {
		files = append(files, &b.segments[index])
	}
	for index := range b.playlists {
		files = append(files, &b.playlists[index].upload)
	}
	for index := range b.overtakers {
		files = append(files, &b.overtakers[index].upload)
	}
	return files
}

// measureLength returns the bytes of listUploads.
func (b *backlog) measureLength() (length int) {
	for _, file := range b.listUploads() {
		length += len(file.body)
	}
	return length
}

// getReleaseTime returns when the backlog, which is not nil, has been read or has reached its memory limit.
func (c *channel) getReleaseTime() time.Time {
	b := c.backlog
	switch {
	case max(len(b.listUploads()), len(c.catalog.pending)) > maxPendingCount || b.measureLength()+c.catalog.measurePending() > c.heldMemory.getLimit()/2:
		return b.startTime
	case c.blockedUploadCount.Load() > 0:
		return b.startTime.Add(maxLateness)
	default:
		return b.startTime.Add(min(b.lastUploadTime.Sub(b.startTime)+maxUploadSkew, maxLateness))
	}
}

// releaseBacklog adds the deferred uploads in the order of their playlists, as if they had arrived at now.
func (c *channel) releaseBacklog(now time.Time) {
	b := c.backlog
	if c.backlog = nil; b == nil {
		return
	}
	c.addDeferredPlaylists(now, b.overtakers)
	c.catalog.backlogDeadline = time.Time{}
	c.passSegments(now)
	for _, file := range b.segments {
		file.arrivalTime = now
		c.catalog.addSegment(file)
	}
	c.addDeferredPlaylists(now, b.playlists)
}

func (c *channel) addDeferredPlaylists(now time.Time, playlists []deferredPlaylist) {
	slices.SortStableFunc(playlists, func(x, y deferredPlaylist) int { return cmp.Compare(x.lastSequence, y.lastSequence) })
	for _, playlist := range playlists {
		playlist.arrivalTime = now
		if err := c.acceptUpload(playlist.upload); err != nil {
			c.reporter.reportError(c.name, err)
		}
		c.passSegments(now)
	}
}

// maxPauseCount bounds catalog.pauses.
const maxPauseCount = 64

type pauseInterval struct{ startTime, endTime time.Time }

func (c *catalog) recordPause(startTime, endTime time.Time) {
	c.pauses = append(c.pauses[max(0, len(c.pauses)+1-maxPauseCount):], pauseInterval{startTime, endTime})
}

// getPendingExpiry returns when a segment has waited for pendingTimeout. A pause does not count, because the upload that it waits for cannot be read then.
func (c *catalog) getPendingExpiry(arrivalTime time.Time) time.Time {
	expiry := arrivalTime.Add(pendingTimeout)
	for _, pause := range c.pauses {
		if pause.startTime.Before(expiry) {
			expiry = expiry.Add(max(0, min(pause.endTime.Sub(pause.startTime), pause.endTime.Sub(arrivalTime))))
		}
	}
	return expiry
}
