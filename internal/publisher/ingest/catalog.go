package ingest

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// Limits of one channel.
const (
	// maxTrackCount allows a separate audio track for each rendition, and as many stale names.
	maxTrackCount = 32
	// maxListedSegments is how many of a playlist's newest segments are remembered.
	maxListedSegments = 32
	// maxPendingCount and maxPendingBytes bound the segments that wait for a playlist or an initialization section.
	maxPendingCount = 256
	maxPendingBytes = 2 * MaxUploadLength
	// pendingTimeout is how long such a segment waits.
	pendingTimeout = 30 * time.Second
)

// upload is a complete file from the encoder.
type upload struct {
	path        string
	body        []byte
	arrivalTime time.Time
}

// listing is what the last media playlist of a track said.
type listing struct {
	segments   []listedSegment
	updateTime time.Time
}

// trackSegment is a segment whose track and initialization section are known.
type trackSegment struct {
	upload
	track       string
	initSection []byte
}

// catalog matches segments with the playlists that list them, which arrive in either order.
// It uses nothing else of a playlist: numbers and durations come from the media.
type catalog struct {
	listings     map[string]listing
	initSections map[string]upload
	// replacedInits holds the initialization sections of which a new version is being uploaded.
	replacedInits map[string]bool
	pending       []upload
}

func newCatalog() *catalog {
	return &catalog{listings: make(map[string]listing), initSections: make(map[string]upload), replacedInits: make(map[string]bool)}
}

// beginUpload holds back the segments of a restarted encoder until its new initialization section is complete.
func (c *catalog) beginUpload(path string) {
	if _, isInit := c.initSections[path]; isInit {
		c.replacedInits[path] = true
	}
}

func (c *catalog) endUpload(path string) { delete(c.replacedInits, path) }

func (c *catalog) addInitSection(file upload) {
	c.initSections[file.path] = file
	evictOldest(c.initSections, func(file upload) time.Time { return file.arrivalTime })
}

// addPlaylist ignores a playlist without segments, which ffmpeg sends as
// the multivariant playlist when it does not know the bitrate of a copied stream.
func (c *catalog) addPlaylist(file upload) error {
	segments, err := parseMediaPlaylist(file)
	if len(segments) > 0 {
		c.listings[file.path] = listing{slices.Clone(segments[max(0, len(segments)-maxListedSegments):]), file.arrivalTime}
		evictOldest(c.listings, func(l listing) time.Time { return l.updateTime })
	}
	return err
}

// evictOldest keeps table within maxTrackCount after one insertion.
func evictOldest[V any](table map[string]V, getTime func(V) time.Time) {
	if len(table) > maxTrackCount {
		delete(table, slices.MinFunc(slices.Collect(maps.Keys(table)), func(a, b string) int {
			return getTime(table[a]).Compare(getTime(table[b]))
		}))
	}
}

func (c *catalog) addSegment(file upload) { c.pending = append(c.pending, file) }

// takeSegments returns the pending segments that can now be parsed, in order of
// arrival, and an error for each one that it dropped.
func (c *catalog) takeSegments(now time.Time) (ready []trackSegment, dropped []error) {
	var waiting []upload
	waitingBytes := 0
	for _, file := range c.pending {
		if segment, ok := c.resolveSegment(file); ok && now.Sub(file.arrivalTime) <= pendingTimeout {
			ready = append(ready, segment)
		} else {
			waiting, waitingBytes = append(waiting, file), waitingBytes+len(file.body)
		}
	}
	for len(waiting) > maxPendingCount || waitingBytes > maxPendingBytes || len(waiting) > 0 && now.Sub(waiting[0].arrivalTime) > pendingTimeout {
		dropped = append(dropped, c.explainDrop(waiting[0]))
		waitingBytes -= len(waiting[0].body)
		waiting = slices.Delete(waiting, 0, 1)
	}
	c.pending = waiting
	return ready, dropped
}

func (c *catalog) explainDrop(file upload) error {
	if classifyFile(file.body) == kindFMP4 && len(c.initSections) == 0 {
		return fmt.Errorf("%s: the initialization section is missing; restart the encoder, or give ffmpeg -hls_fmp4_init_resend 1", file.path)
	}
	return fmt.Errorf("%s: no media playlist lists the segment, or its initialization section is missing", file.path)
}

// resolveSegment prefers the newest listing, since an earlier encoder may have used the same name in another playlist.
func (c *catalog) resolveSegment(file upload) (trackSegment, bool) {
	segment := trackSegment{upload: file}
	var newestTime time.Time
	var initPath string
	for track, listing := range c.listings {
		for _, listed := range listing.segments {
			if listed.path == file.path && !listing.updateTime.Before(newestTime) {
				segment.track, initPath, newestTime = track, listed.initPath, listing.updateTime
			}
		}
	}
	if classifyFile(file.body) == kindMPEGTS {
		return segment, segment.track != ""
	}
	segment.initSection = c.initSections[initPath].body
	return segment, segment.initSection != nil && !c.replacedInits[initPath]
}
