package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// Limits of one session.
const (
	// maxTrackCount allows all renditions and alternate tracks.
	maxTrackCount = media.MaxRenditionCount + media.MaxTrackCount
	// maxListedSegments is how many of a playlist's newest segments are remembered.
	maxListedSegments = 32
	// maxMultivariantCount bounds the multivariant playlists.
	maxMultivariantCount = 4
	// maxPendingCount bounds the segments that wait for a playlist or an initialization section.
	maxPendingCount = 256
	// pendingTimeout is how long such a segment waits.
	pendingTimeout = 30 * time.Second
	// backlogTimeout is how long after a pause a segment waits for its predecessor.
	backlogTimeout = 2 * time.Second
)

// upload is a complete file from the encoder.
type upload struct {
	path        string
	body        []byte
	arrivalTime time.Time
	// sender is the result of identifySender, or 0.
	sender uint32
	// id is the @ID that withSessionID has removed from path.
	id string
	// isTranslated is set for a playlist that no encoder has sent as such, and for a segment that one has listed.
	isTranslated bool
	// digest is set for a segment. firstArrivalTime is zero unless the previous process or another session has received it.
	digest           media.Digest
	firstArrivalTime time.Time
	// receipt is set for a segment.
	receipt *receipt
}

// pause is an interval in which this process has read no upload.
type pause struct{ startTime, endTime time.Time }

// getBacklogEnd returns when the uploads that have queued up are read.
func (p pause) getBacklogEnd() time.Time { return p.endTime.Add(reorderWindow) }

// hasDelayed reports whether an upload with arrivalTime can be from the pause's backlog.
func (p pause) hasDelayed(arrivalTime time.Time) bool {
	return arrivalTime.After(p.startTime) && !arrivalTime.After(p.getBacklogEnd())
}

// trackSegment is a segment whose track and initialization section are known.
type trackSegment struct {
	upload
	track       string
	listing     listedSegment
	clock       *playlistClock
	initSection []byte
	// hasNoVideo is what the multivariant playlist says.
	hasNoVideo bool
	// skipped holds the listings directly before it whose files have not arrived.
	skipped []listedSegment
	// hasOpaquePeer means that an audio or video track of the same encoder is opaque.
	hasOpaquePeer bool
	// hasSavedProgress means that its playlist continues one of the previous process, and isSaved that the session has had the file.
	hasSavedProgress, isSaved bool
	downtime                  *downtime
}

// comparePrecedence orders two playlists that list the same track. One of an earlier encoder process
// yields, and of one process's the fullest wins, because an encoder can also send a subset for some devices.
func comparePrecedence(a, b multivariant) int {
	return cmp.Or(preferTrue(a.IsInherited, b.IsInherited), cmp.Compare(a.Ladder.countTracks(), b.Ladder.countTracks()), a.Time.Compare(b.Time))
}

// catalog matches segments with the playlists that list them, which arrive in either order. Its tables are keyed by path.
type catalog struct {
	listings      map[string]listing
	clocks        map[string]*playlistClock
	multivariants map[string]multivariant
	// infersLadder means that the encoder is known to send no multivariant playlist.
	infersLadder bool
	// wasOpaque means that the previous process has placed the tracks by their playlists.
	wasOpaque    bool
	initSections map[string]*initSection
	// missingInitPaths holds those that reportMissingInits has named.
	missingInitPaths map[string]time.Time
	// isUploading reports whether an upload to a path is in progress.
	isUploading func(path string) bool
	pending     []upload
	// lastPause is that of the channel, and hasDeclaredPeer the result of its method.
	lastPause       pause
	hasDeclaredPeer bool
	// hasUndeclaredTrack is the result of the channel's method.
	hasUndeclaredTrack bool
	// successorDuration is the result of channel.measureSuccessors.
	successorDuration time.Duration
	// hasWaitingText means that a WebVTT file waits for its playlist.
	hasWaitingText bool
	// videoSpliceTime is when the last segment of a rendition that follows a marked discontinuity has begun.
	videoSpliceTime time.Time
	// isNearlyFull means that pending has reached half of one of its limits.
	isNearlyFull bool
	// savedProgress is that of the previous process. savedClockShift converts its opaque media times to this one's.
	savedProgress   map[string]trackProgress
	savedClockShift *time.Duration
	// stateRevision is that of the state file.
	stateRevision uint64
	// hasUnsavedState means that the session has changed in a way that must survive a crash.
	hasUnsavedState bool
}

func newCatalog() *catalog {
	return &catalog{
		listings: make(map[string]listing), clocks: make(map[string]*playlistClock), multivariants: make(map[string]multivariant),
		initSections: make(map[string]*initSection), missingInitPaths: make(map[string]time.Time),
	}
}

func (c *catalog) addMultivariant(declared multivariant) {
	c.multivariants[declared.Path] = declared
	delete(c.multivariants, unknownPlaylistPath)
	evictOldest(c.multivariants, maxMultivariantCount, func(m multivariant) time.Time { return m.Time })
}

func (c *catalog) addInitSection(section initSection) {
	c.initSections[section.Path], c.hasUnsavedState = &section, true
	for len(c.initSections) > maxInitCount || measureInitSections(maps.Values(c.initSections)) > maxInitTotalLength {
		evictOldest(c.initSections, 0, func(stored *initSection) time.Time { return stored.UseTime })
	}
}

// findMultivariant returns the path of the multivariant playlist that applies to track, or "".
func (c *catalog) findMultivariant(track string) (bestPath string) {
	for path, candidate := range c.multivariants {
		if track != "" && candidate.Ladder.hasTrack(track) && (bestPath == "" || cmp.Or(comparePrecedence(candidate, c.multivariants[bestPath]), cmp.Compare(path, bestPath)) > 0) {
			bestPath = path
		}
	}
	return bestPath
}

func (c *catalog) findLadder(track string) ladder {
	return c.multivariants[c.findMultivariant(track)].Ladder
}

// evictOldest keeps table within maxCount after one insertion.
func evictOldest[V any](table map[string]V, maxCount int, getTime func(V) time.Time) {
	if len(table) > maxCount {
		delete(table, slices.MinFunc(slices.Collect(maps.Keys(table)), func(a, b string) int {
			return getTime(table[a]).Compare(getTime(table[b]))
		}))
	}
}

// getPendingExpiry returns when a segment has waited for pendingTimeout. A pause does not count, because the upload that it waits for cannot be read then.
func (c *catalog) getPendingExpiry(arrivalTime time.Time) time.Time {
	return selectLatest(arrivalTime, c.lastPause.endTime).Add(pendingTimeout)
}

// takeSegments returns the pending segments that can now be parsed,
// and an error for each one that it dropped or whose initialization section is lost. Those that remain have at most maxLength bytes.
func (c *catalog) takeSegments(now time.Time, maxLength int) (ready []trackSegment, dropped []error) {
	var waiting []upload
	c.sortPending()
	c.isNearlyFull = len(c.pending) > maxPendingCount/2 || measureUploads(c.pending) > maxLength/2
	for _, file := range c.pending {
		if segment, ok := c.resolveSegment(now, file); ok && !now.After(c.getPendingExpiry(file.arrivalTime)) {
			// The wait for a playlist is not part of the encoder's silence.
			if segment.arrivalTime = now; !segment.isSaved {
				ready = append(ready, segment)
			} else {
				file.receipt.markSettled()
			}
		} else {
			waiting = append(waiting, file)
		}
	}
	c.pending = waiting
	dropped = c.reportMissingInits(now)
	for len(c.pending) > maxPendingCount || measureUploads(c.pending) > maxLength || len(c.pending) > 0 && now.After(c.getPendingExpiry(c.pending[0].arrivalTime)) {
		dropped = append(dropped, c.explainDrop(c.pending[0]))
		c.pending = slices.Delete(c.pending, 0, 1)
	}
	return ready, dropped
}

// sortPending gives the files of each playlist its order. Uploads on separate connections overtake each other.
func (c *catalog) sortPending() {
	indexes := map[*playlistClock][]int{}
	for index, file := range c.pending {
		listed := c.listings[file.path]
		for _, earlier := range indexes[listed.clock] {
			if c.listings[c.pending[earlier].path].sequence > c.listings[c.pending[index].path].sequence {
				c.pending[earlier], c.pending[index] = c.pending[index], c.pending[earlier]
			}
		}
		indexes[listed.clock] = append(indexes[listed.clock], index)
	}
}

func measureUploads(files []upload) (length int) {
	for _, file := range files {
		length += len(file.body)
	}
	return length
}

var errMissingInit = errors.New("the initialization section is missing; restart the encoder, or give ffmpeg -hls_fmp4_init_resend 1")

func (c *catalog) explainDrop(file upload) error {
	if c.lacksInitSection(file) {
		return &unplacedError{file, errMissingInit}
	}
	return &unplacedError{file, errors.New("the segment has waited too long for its multivariant playlist, initialization section or predecessor")}
}

func (c *catalog) lacksInitSection(file upload) bool {
	listed := c.listings[file.path]
	return listed.needsInitSection(file) && c.initSections[listed.initPath] == nil
}

func (l *listing) needsInitSection(file upload) bool {
	return classifyFile(file) == kindFMP4 || l.isOpaque && l.initPath != ""
}

// reportMissingInits returns one error for each missing section, long before its files expire. ffmpeg resends
// a section after the segment and the playlists, so a file first waits for reorderWindow.
func (c *catalog) reportMissingInits(now time.Time) (errs []error) {
	for _, file := range c.pending {
		if path := c.listings[file.path].initPath; c.lacksInitSection(file) && c.missingInitPaths[path].IsZero() && !c.isUploading(path) && now.Sub(file.arrivalTime) >= reorderWindow {
			c.missingInitPaths[path], errs = now, append(errs, fmt.Errorf("%s: %w", file.formatPath(), errMissingInit))
			evictOldest(c.missingInitPaths, maxTrackCount, func(reportTime time.Time) time.Time { return reportTime })
		}
	}
	return errs
}

// getReadyTime returns until when a listed file waits for its predecessor, or for another upload that decides on it.
func (c *catalog) getReadyTime(file upload) time.Time {
	listed := c.listings[file.path]
	clock := listed.clock
	switch tracks := c.findLadder(listed.track); {
	case clock == nil:
		return time.Time{}
	case c.lastPause.hasDelayed(file.arrivalTime) && clock.expectedSequence > 0 && listed.sequence > clock.expectedSequence && !c.isNearlyFull:
		return c.lastPause.endTime.Add(backlogTimeout)
	case c.lastPause.hasDelayed(clock.beginTime) && clock.hasFirstVersion && clock.expectedSequence == 0 && (!listed.isOpaque && !c.hasDeclaredPeer || c.getLadderTime(listed).IsZero()) && !c.isNearlyFull:
		// Only the newest version in the backlog shows when the encoder has started.
		return c.lastPause.getBacklogEnd()
	case c.needsPredecessor(listed) && c.getLadderTime(listed).Before(cmp.Or(clock.useTime, clock.beginTime).Add(predecessorTimeout)):
		return cmp.Or(clock.useTime, clock.beginTime).Add(predecessorTimeout)
	case clock.expectedSequence > 0 && listed.sequence > clock.expectedSequence:
		return file.arrivalTime.Add(maxUploadSkew)
	case c.awaitsVideoSplice(file, listed):
		return file.arrivalTime.Add(min(listed.duration, maxLateness))
	case listed.isOpaque && !tracks.hasAudioTrack(listed.track) && c.needsSuccessor(file.arrivalTime, listed):
		return file.arrivalTime.Add(min(listed.usualDuration*3/2, pendingTimeout/2))
	case listed.mayOvertakeFirstFile(file.arrivalTime) && c.getLadderTime(listed).Before(file.arrivalTime.Add(maxUploadSkew)):
		return file.arrivalTime.Add(maxUploadSkew)
	case clock.missedCount == 0 && !listed.isOpaque && !c.hasDeclaredPeer:
		return time.Time{}
	}
	return c.getLadderTime(listed)
}

// getLadderTime returns until when a listed file waits for the multivariant playlist. Only that says whether an opaque
// track has video, and which language a track has. ffmpeg sends it after the first segments, and repeats it for a publisher that has missed it.
func (c *catalog) getLadderTime(listed listing) time.Time {
	clock := listed.clock
	lastUpdateTime, timeout := clock.updateTime, min(cmp.Or(listed.usualDuration, listed.duration), maxLateness)
	for track, other := range c.clocks {
		if c.hasDeclaredPeer || track != listed.track && other.updateTime.After(clock.beginTime.Add(-maxLateness)) {
			timeout = videoTimeout
		}
		if other.updateTime.After(lastUpdateTime) {
			lastUpdateTime = other.updateTime
		}
	}
	switch {
	case c.findMultivariant(listed.track) == "" && (clock.missedCount == 0 || !c.infersLadder):
		return clock.beginTime.Add(timeout)
	case listed.isOpaque && !clock.isExact:
		// The playlists of an encoder that sends a backlog end at different times until it pauses.
		return clock.beginTime.Add(min(lastUpdateTime.Sub(clock.beginTime)+maxUploadSkew, reorderWindow))
	default:
		return time.Time{}
	}
}

// getDeadline returns the next time after now at which takeSegments can have a result without another upload.
func (c *catalog) getDeadline(now time.Time) (time.Time, bool) {
	if len(c.pending) == 0 {
		return time.Time{}, false
	}
	deadline := c.getPendingExpiry(c.pending[0].arrivalTime).Add(time.Millisecond)
	for _, file := range c.pending {
		if readyTime := c.getReadyTime(file); readyTime.After(now) && readyTime.Before(deadline) {
			deadline = readyTime
		}
		if reportTime := file.arrivalTime.Add(reorderWindow); reportTime.After(now) && reportTime.Before(deadline) && c.lacksInitSection(file) {
			deadline = reportTime
		}
	}
	return deadline, true
}

// getFlushTime returns the time from now on at which no listed file waits. The exception is an opaque
// file without a multivariant playlist, which can be audio or video.
func (c *catalog) getFlushTime(now time.Time) time.Time {
	for _, file := range c.pending {
		listed := c.listings[file.path]
		if readyTime := c.getReadyTime(file); readyTime.After(now) && c.findPredictingTrack(file.path) == "" && (!listed.isOpaque || len(c.clocks) == 1 || c.findMultivariant(listed.track) != "") {
			now = readyTime
		}
	}
	return now
}

func (c *catalog) resolveSegment(now time.Time, file upload) (trackSegment, bool) {
	listed, ok := c.listings[file.path]
	segment := trackSegment{upload: file, track: listed.track, listing: listed.listedSegment, clock: listed.clock, hasNoVideo: c.findLadder(listed.track).declaresNoVideo(listed.track)}
	section := c.initSections[listed.initPath]
	if ok && listed.needsInitSection(file) {
		// An encoder that continues needs no new section, so a hung upload of another cannot stop it.
		if section == nil || (listed.clock.expectedSequence == 0 || listed.isDiscontinuity) && c.isUploading(listed.initPath) {
			return segment, false
		}
		segment.initSection, section.UseTime = section.Body, now
	}
	if !ok || now.Before(c.getReadyTime(file)) {
		return segment, false
	}
	c.alignClock(now, listed.track, listed.clock)
	segment.listing.hasFailedUpload = c.hasFailedUpload(file.arrivalTime, listed)
	segment.listing.keys = listed.keySet.formatTags(listed.sequence, segment.initSection != nil)
	// Some packagers list a clear initialization section after the key.
	if section == nil || classifyFile(upload{body: section.Body}) != kindInitSection {
		segment.listing.initKeys = listed.initKeySet.formatTags(0, true)
	}
	saved := c.savedProgress[listed.track]
	segment.skipped, segment.hasOpaquePeer = c.listSkipped(listed), c.followOpaquePeers(listed)
	segment.listing.restoredTime = cmp.Or(file.firstArrivalTime, listed.restoredTime)
	segment.hasSavedProgress, segment.downtime = !saved.Time.IsZero(), c.findDowntime(listed, saved.Timeline)
	segment.isSaved = saved.Digests[listed.sequence] == segment.digest
	listed.clock.hasUpload = listed.clock.hasUpload || segment.listing.restoredTime.IsZero()
	if segment.isSaved {
		return segment, true
	}
	if dueTime := listed.clock.originTime.Add(listed.start + listed.duration - c.successorDuration); c.lastPause.hasDelayed(file.arrivalTime) && file.arrivalTime.Sub(dueTime) > reorderWindow {
		segment.listing.restoredTime = cmp.Or(segment.listing.restoredTime, selectLatest(dueTime, c.lastPause.startTime))
	}
	if listed.isDiscontinuity && c.findLadder(listed.track).hasVariant(listed.track) {
		c.videoSpliceTime = listed.clock.originTime.Add(listed.start)
	}
	listed.isUsed, listed.clock.expectedSequence = true, max(listed.clock.expectedSequence, listed.sequence+1)
	listed.digest = segment.digest
	c.listings[file.path], listed.clock.useTime = listed, now
	return segment, true
}
