package ingest

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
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
	segmentPaths []string
	initPath     string
	updateTime   time.Time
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

func (c *catalog) addPlaylist(file upload, parsed *playlist.Media) {
	added := listing{updateTime: file.arrivalTime}
	if parsed.Map != nil {
		added.initPath = resolvePath(file.path, parsed.Map.URI)
	}
	for _, segment := range parsed.Segments[max(0, len(parsed.Segments)-maxListedSegments):] {
		added.segmentPaths = append(added.segmentPaths, resolvePath(file.path, segment.URI))
	}
	c.listings[file.path] = added
	evictOldest(c.listings, func(l listing) time.Time { return l.updateTime })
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
		dropped = append(dropped, fmt.Errorf("%s: no media playlist lists the segment, or its initialization section is missing", waiting[0].path))
		waitingBytes -= len(waiting[0].body)
		waiting = slices.Delete(waiting, 0, 1)
	}
	c.pending = waiting
	return ready, dropped
}

// resolveSegment prefers the newest listing, since an earlier encoder may have used the same name in another playlist.
func (c *catalog) resolveSegment(file upload) (trackSegment, bool) {
	segment := trackSegment{upload: file}
	var newest listing
	for track, listing := range c.listings {
		if slices.Contains(listing.segmentPaths, file.path) && (segment.track == "" || listing.updateTime.After(newest.updateTime)) {
			segment.track, newest = track, listing
		}
	}
	if classifyFile(file.body) == kindMPEGTS {
		return segment, segment.track != ""
	}
	segment.initSection = c.initSections[newest.initPath].body
	return segment, segment.initSection != nil && !c.replacedInits[newest.initPath]
}
