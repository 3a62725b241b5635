package ingest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// Limits of one channel.
const (
	// maxTrackCount allows all renditions and alternate tracks.
	maxTrackCount = 32
	// maxListedSegments is how many of a playlist's newest segments are remembered.
	maxListedSegments = 32
	// maxMultivariantCount bounds the multivariant playlists, of which each encoder has one.
	maxMultivariantCount = 4
	// maxPendingCount bounds the segments that wait for a playlist or an initialization section, and those of standby encoders.
	maxPendingCount = 256
	// pendingTimeout is how long such a segment waits.
	pendingTimeout = 30 * time.Second
)

// upload is a complete file from the encoder.
type upload struct {
	path        string
	body        []byte
	arrivalTime time.Time
	// sender is the result of identifySender, or 0.
	sender uint32
}

// trackSegment is a segment whose track and initialization section are known.
type trackSegment struct {
	upload
	track       string
	listing     listedSegment
	clock       *playlistClock
	initSection []byte
	digest      media.Digest
	// hasNoVideo is what the multivariant playlist says.
	hasNoVideo bool
	// skipped holds the listings directly before it whose files have not arrived.
	skipped []listedSegment
	// missingCount also counts those that no playlist has listed.
	missingCount uint64
	// hasOpaquePeer means that an audio or video track of the same encoder is opaque.
	hasOpaquePeer bool
	// hasSavedProgress means that its playlist continues one of the previous process, and isSaved that this has had the file.
	hasSavedProgress, isSaved bool
	downtime                  *downtime
}

type multivariant struct {
	ladder     ladder
	updateTime time.Time
	// restartCount counts the media playlists that have begun anew since its upload.
	restartCount int
}

// comparePrecedence orders two playlists that list the same track. One of an earlier encoder process
// yields, and of one process's the fullest wins, because an encoder can also send a subset for some devices.
func comparePrecedence(a, b multivariant) int {
	countTracks := func(m multivariant) int { return len(m.ladder.Variants) + len(m.ladder.Alternates) }
	return cmp.Or(cmp.Compare(b.restartCount, a.restartCount), cmp.Compare(countTracks(a), countTracks(b)), a.updateTime.Compare(b.updateTime))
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
	initSections initTable
	// uploadingPaths holds the paths of the uploads in progress. It alone is used without the channel's mutex.
	uploadingPaths sync.Map
	pending        []upload
	// pauses holds the last intervals in which the publisher has read no upload, in order.
	pauses []pauseInterval
	// backlogDeadline is the latest end of the backlog that is being read, or zero.
	backlogDeadline time.Time
	// isNearlyFull means that pending has reached half of one of its limits.
	isNearlyFull bool
	// restoredTimes holds the first arrival of those pending files that the previous process has left.
	restoredTimes map[string]time.Time
	// savedProgress is that of the previous process. savedClockShift converts its opaque media times to this one's.
	savedProgress   map[string]trackProgress
	savedClockShift *time.Duration
	// startTime is when this process has begun to accept uploads. wasEnded means that the stream had ended before.
	startTime time.Time
	wasEnded  bool
	// stateRevision is that of the state file.
	stateRevision uint64
	// hasUnsavedState means that the channel has changed in a way that must survive a crash.
	hasUnsavedState bool
}

func newCatalog() *catalog {
	return &catalog{
		listings: make(map[string]listing), clocks: make(map[string]*playlistClock), multivariants: make(map[string]multivariant),
		initSections: make(initTable), restoredTimes: make(map[string]time.Time),
	}
}

// beginUpload holds back the segments of a restarted encoder until its new initialization section is complete.
func (c *catalog) beginUpload(path string) { c.uploadingPaths.Store(path, true) }

func (c *catalog) endUpload(path string) { c.uploadingPaths.Delete(path) }

func (c *catalog) addMultivariant(path string, declared ladder, updateTime time.Time) {
	c.multivariants[path] = multivariant{ladder: declared, updateTime: updateTime}
	// An encoder can send its playlist only once, so the uploads of its tracks count too.
	evictOldest(c.multivariants, maxMultivariantCount, func(m multivariant) time.Time {
		track := m.ladder.Variants[0].Track
		if clock := c.clocks[track]; clock != nil && clock.updateTime.After(m.updateTime) && comparePrecedence(m, c.multivariants[c.findMultivariant(track)]) == 0 {
			return clock.updateTime
		}
		return m.updateTime
	})
}

// findMultivariant returns the path of the multivariant playlist that applies to track, or "".
func (c *catalog) findMultivariant(track string) (bestPath string) {
	for path, candidate := range c.multivariants {
		if track != "" && candidate.ladder.hasTrack(track) && (bestPath == "" || cmp.Or(comparePrecedence(candidate, c.multivariants[bestPath]), cmp.Compare(path, bestPath)) > 0) {
			bestPath = path
		}
	}
	return bestPath
}

func (c *catalog) findLadder(track string) ladder {
	return c.multivariants[c.findMultivariant(track)].ladder
}

// evictOldest keeps table within maxCount after one insertion.
func evictOldest[V any](table map[string]V, maxCount int, getTime func(V) time.Time) {
	if len(table) > maxCount {
		delete(table, slices.MinFunc(slices.Collect(maps.Keys(table)), func(a, b string) int {
			return getTime(table[a]).Compare(getTime(table[b]))
		}))
	}
}

func (c *catalog) addSegment(file upload) {
	if _, isRestored := c.restoredTimes[file.path]; isRestored {
		delete(c.restoredTimes, file.path)
		c.pending = slices.DeleteFunc(c.pending, func(restored upload) bool { return restored.path == file.path })
	}
	if listed := c.listings[file.path]; listed.isUsed && listed.beginsPlaylist && listed.clock.isEnded {
		listed.clock.hasRepeatedStart = true
	}
	c.pending = append(c.pending, file)
}

// takeSegments returns the pending segments that can now be parsed,
// and an error for each one that it dropped or whose initialization section is lost. Those that remain have at most maxLength bytes.
func (c *catalog) takeSegments(now time.Time, maxLength int) (ready []trackSegment, dropped []error) {
	var waiting []upload
	c.addPredictedListings(now, func(file upload, _ listing) bool { return !now.Before(c.getReadyTime(file)) })
	c.sortPending()
	c.isNearlyFull = len(c.pending) > maxPendingCount/2 || c.measurePending() > maxLength/2
	for _, file := range c.pending {
		if c.isRetryAfterEnd(file) {
			if now.Before(c.getReadyTime(file)) {
				waiting = append(waiting, file)
			}
		} else if segment, ok := c.resolveSegment(now, file); ok && !now.After(c.getPendingExpiry(file.arrivalTime)) {
			// The wait for a playlist is not part of the encoder's silence.
			if segment.arrivalTime = now; !segment.isSaved {
				ready = append(ready, segment)
			}
		} else {
			waiting = append(waiting, file)
		}
	}
	c.pending = waiting
	dropped = c.reportMissedInits(now)
	for len(c.pending) > maxPendingCount || c.measurePending() > maxLength || len(c.pending) > 0 && now.After(c.getPendingExpiry(c.pending[0].arrivalTime)) {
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

func (c *catalog) measurePending() (length int) {
	for _, file := range c.pending {
		length += len(file.body)
	}
	return length
}

func (c *catalog) explainDrop(file upload) error {
	if classifyFile(file) == kindFMP4 && len(c.initSections) == 0 || c.findRefusedInit(file) != nil {
		return fmt.Errorf("%s: the initialization section is missing; restart the encoder, or give ffmpeg -hls_fmp4_init_resend 1", file.path)
	}
	return fmt.Errorf("%s: no media playlist lists the segment, or its initialization section is missing", file.path)
}

// takeEncryptedInits returns the pending files that a playlist has since shown to be initialization sections.
func (c *catalog) takeEncryptedInits() (inits []upload) {
	c.pending = slices.DeleteFunc(c.pending, func(file upload) bool {
		for _, listed := range c.listings {
			if listed.initKeySet != nil && listed.initPath == file.path {
				inits = append(inits, file)
				return true
			}
		}
		return false
	})
	return inits
}

// getReadyTime returns until when a listed file waits for its predecessor, or for another upload that decides on it.
func (c *catalog) getReadyTime(file upload) time.Time {
	listed := c.listings[file.path]
	clock := listed.clock
	switch tracks := c.findLadder(listed.track); {
	case c.findPredictingTrack(file.path) != "":
		return file.arrivalTime.Add(maxLateness)
	case clock == nil:
		return time.Time{}
	case c.isRetryAfterEnd(file):
		// The playlist of a restarted encoder can still list it.
		return file.arrivalTime.Add(reorderWindow)
	case !c.backlogDeadline.IsZero() && clock.expectedSequence > 0 && listed.sequence > clock.expectedSequence:
		return c.backlogDeadline
	case c.needsPredecessor(listed) && c.getLadderTime(listed).Before(cmp.Or(clock.useTime, clock.beginTime).Add(predecessorTimeout)):
		return cmp.Or(clock.useTime, clock.beginTime).Add(predecessorTimeout)
	case clock.expectedSequence > 0 && listed.sequence > clock.expectedSequence:
		return file.arrivalTime.Add(maxUploadSkew)
	case listed.beginsPlaylist && listed.sequence < clock.expectedSequence && file.arrivalTime.After(listed.updateTime):
		// It is late, or the first of a restarted encoder, whose playlist then follows.
		return file.arrivalTime.Add(maxUploadSkew)
	case listed.beginsPlaylist && clock.isRestart && tracks.declaresNoVideo(listed.track) && !tracks.hasAudioTrack(listed.track) && !tracks.hasVariant(listed.track):
		// Only its video shows that text is from another encoder.
		return clock.beginTime.Add(maxUploadSkew)
	case listed.isOpaque && !tracks.hasAudioTrack(listed.track) && c.needsSuccessor(file.arrivalTime, listed):
		return file.arrivalTime.Add(min(listed.usualDuration*3/2, pendingTimeout/2))
	case listed.mayOvertakeFirstFile(file.arrivalTime) && c.getLadderTime(listed).Before(file.arrivalTime.Add(maxUploadSkew)):
		return file.arrivalTime.Add(maxUploadSkew)
	case clock.missedCount == 0 && !listed.isOpaque:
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
		if track != listed.track && other.updateTime.After(clock.beginTime.Add(-maxLateness)) {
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
		if reportTime := file.arrivalTime.Add(reorderWindow); reportTime.After(now) && reportTime.Before(deadline) && c.findRefusedInit(file) != nil {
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
	if classifyFile(file) == kindFMP4 || listed.isOpaque && listed.initPath != "" {
		segment.initSection = c.initSections.getNewestBody(listed.initPath)
		// An encoder that continues needs no new section, so a hung upload of another cannot stop it.
		mayNeedNewInit := ok && (listed.clock.expectedSequence == 0 || listed.isDiscontinuity)
		_, isReplaced := c.uploadingPaths.Load(listed.initPath)
		ok = ok && segment.initSection != nil && (!mayNeedNewInit || !isReplaced) && !c.hasMissedInit(file, listed)
	}
	if !ok || file.arrivalTime.After(c.getListingExpiry(listed)) || now.Before(c.getReadyTime(file)) || c.isFromEarlierEncoder(listed) {
		return segment, false
	}
	c.alignClock(now, listed.track, listed.clock)
	segment.listing.hasFailedUpload = c.hasFailedUpload(file.arrivalTime, listed)
	segment.listing.keys = listed.keySet.formatTags(listed.sequence, segment.initSection != nil)
	// Some packagers list a clear initialization section after the key.
	if classifyFile(upload{body: c.initSections.getNewestBody(listed.initPath)}) != kindInitSection {
		segment.listing.initKeys = listed.initKeySet.formatTags(0, true)
	}
	saved := c.continueProgress(listed)
	segment.skipped, segment.hasOpaquePeer = c.listSkipped(listed), c.followOpaquePeers(listed)
	if expected := listed.clock.expectedSequence; expected > 0 {
		segment.missingCount = listed.sequence - min(expected, listed.sequence)
	}
	segment.listing.restoredTime, segment.digest = cmp.Or(c.restoredTimes[file.path], listed.restoredTime), media.ComputeDigest(file.body)
	segment.hasSavedProgress, segment.downtime = !saved.Time.IsZero(), c.findDowntime(listed, saved.Timeline)
	segment.isSaved = saved.Digests[listed.sequence] == segment.digest
	listed.clock.hasUpload = listed.clock.hasUpload || segment.listing.restoredTime.IsZero()
	if segment.isSaved {
		return segment, true
	}
	listed.isUsed, listed.clock.expectedSequence = true, max(listed.clock.expectedSequence, listed.sequence+1)
	listed.digest = segment.digest
	c.listings[file.path], listed.clock.useTime = listed, now
	return segment, true
}
