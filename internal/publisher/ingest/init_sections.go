package ingest

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// maxInitCount and maxInitTotalLength hold a break of 30 advertisements with their own sections in every track.
	maxInitCount       = 32 * maxTrackCount
	maxInitTotalLength = 2 * maxTrackCount * maxInitLength
)

// initVersion is one content of an initialization section. Encoders with the same file names overwrite each other's.
type initVersion struct {
	Body []byte `json:"body,omitempty"`
	// IsActive means that a segment has used it since the first use of the path's newest version.
	IsActive bool `json:"active,omitempty"`
	// Sequence is that of the last such segment, and ZeroTime is when its timestamps were 0. They identify its encoder.
	Sequence uint64    `json:"sequence,omitempty"`
	ZeroTime time.Time `json:"zero_time,omitzero"`
	// UseTime is that of the last upload or use.
	UseTime time.Time `json:"use_time,omitzero"`
	// isRestored means that only an earlier process has received it. successorTime is when an encoder
	// that has started after UseTime has begun its playlist, or zero.
	isRestored    bool
	successorTime time.Time
	// isReported means that the missing section of that encoder has caused an error.
	isReported bool
}

// initTable holds the versions of each path, in order of their last upload.
type initTable map[string][]*initVersion

// getNewestBody returns nil for an unknown path.
func (t initTable) getNewestBody(path string) []byte {
	if versions := t[path]; len(versions) > 0 {
		return versions[len(versions)-1].Body
	}
	return nil
}

// addUpload makes file the newest version of its path.
func (t initTable) addUpload(file upload) {
	added, versions := &initVersion{Body: file.body}, t[file.path]
	if index := findVersion(versions, file.body); index >= 0 {
		added = versions[index]
	}
	added.UseTime, added.isRestored = file.arrivalTime, false
	versions = slices.DeleteFunc(slices.Clone(versions), func(other *initVersion) bool { return other == added })
	t[file.path] = append(versions[max(0, len(versions)+1-maxRunCount):], added)
	for len(t) > maxInitCount || t.measureLength() > maxInitTotalLength {
		evictOldest(t, 0, func(versions []*initVersion) time.Time {
			return slices.MaxFunc(versions, func(a, b *initVersion) int { return a.UseTime.Compare(b.UseTime) }).UseTime
		})
	}
}

func (t initTable) measureLength() (length int) {
	for _, versions := range t {
		for _, version := range versions {
			length += len(version.Body)
		}
	}
	return length
}

func findVersion(versions []*initVersion, body []byte) int {
	return slices.IndexFunc(versions, func(version *initVersion) bool { return bytes.Equal(version.Body, body) })
}

// recordUse reports whether the section of segment has several versions, which a restarted publisher must tell apart.
func (t initTable) recordUse(segment *parsedSegment) (isAmbiguous bool) {
	versions := t[segment.listing.initPath]
	index := findVersion(versions, segment.initSection)
	if index < 0 || segment.text != nil {
		return false
	}
	used := versions[index]
	for _, other := range versions {
		isAmbiguous = isAmbiguous || other != used && other.IsActive
		other.IsActive = other.IsActive && (used.IsActive || index < len(versions)-1)
	}
	used.IsActive, used.Sequence, used.UseTime = true, segment.listing.sequence, segment.arrivalTime
	used.ZeroTime = segment.arrivalTime.Add(-segment.part.getEnd())
	return isAmbiguous
}

// hasMissedInit reports whether file is from an encoder that has started while the publisher was down. The stored
// section is then that of an earlier encoder, and can decode it wrongly.
func (c *catalog) hasMissedInit(file upload, listed listing) bool {
	versions := c.initSections[listed.initPath]
	newest, usual := versions[len(versions)-1], cmp.Or(listed.usualDuration, listed.duration)
	if !newest.isRestored || newest.UseTime.IsZero() || float64(listed.sequence)*float64(usual) > math.MaxInt64/2 {
		return false
	}
	startTime := file.arrivalTime.Add(-listed.duration - time.Duration(listed.sequence)*usual)
	if startTime.Sub(newest.successorTime).Abs() > maxLateness {
		savedDigest, isSaved := c.savedProgress[listed.track].Digests[listed.sequence]
		if startTime.Before(newest.UseTime.Add(-usual)) || startTime.After(c.startTime) ||
			!c.wasEnded && listed.sequence+maxListedSegments > newest.Sequence && (!isSaved || savedDigest == media.ComputeDigest(file.body)) {
			return false
		}
	}
	newest.successorTime = startTime
	return true
}

// findRefusedInit returns the stored section that hasMissedInit has refused for the path that file needs, or nil.
func (c *catalog) findRefusedInit(file upload) *initVersion {
	if versions := c.initSections[c.listings[file.path].initPath]; len(versions) > 0 {
		if newest := versions[len(versions)-1]; newest.isRestored && !newest.successorTime.IsZero() {
			return newest
		}
	}
	return nil
}

// reportMissedInits returns one error for each refused section, long before its files expire. ffmpeg resends
// a section after the segment and the playlists, so a file first waits for reorderWindow.
func (c *catalog) reportMissedInits(now time.Time) (errs []error) {
	for _, file := range c.pending {
		if refused := c.findRefusedInit(file); refused != nil && !refused.isReported && now.Sub(file.arrivalTime) >= reorderWindow {
			refused.isReported, errs = true, append(errs, c.explainDrop(file))
		}
	}
	return errs
}

// chooseVersion returns segment, which was parsed with the newest version, with the section of its own encoder. source can be nil.
func (t initTable) chooseVersion(segment *parsedSegment, source *run) *parsedSegment {
	listed, versions := segment.listing, t[segment.listing.initPath]
	if len(versions) < 2 || segment.initSection == nil || segment.text != nil {
		return segment
	}
	var continued *parsedSegment
	if source != nil && source.initPath == listed.initPath && source.initKeys == listed.initKeys {
		continued = segment.reparseWithInit(source.initSection)
	}
	// A restarted packager can continue the timestamps, but it begins a playlist.
	isNewestUsed := versions[len(versions)-1].IsActive
	if continued != nil && source.isPlaylistContinuedBy(listed) && (isNewestUsed || !listed.isDiscontinuity) {
		return continued
	}
	if isNewestUsed && !listed.beginsPlaylist {
		segment = findNearestVersion(segment, versions)
	}
	// Packagers revise the statistics in a section, which is no reason for a discontinuity.
	if continued != nil && continued.part.clip.Describe() == segment.part.clip.Describe() {
		return continued
	}
	return segment
}

// findNearestVersion returns segment with the active version whose last segment is nearest in timestamps and sequence number.
func findNearestVersion(segment *parsedSegment, versions []*initVersion) (nearest *parsedSegment) {
	var minDistance float64
	for _, version := range versions {
		candidate := segment.reparseWithInit(version.Body)
		if candidate == nil || !version.IsActive {
			continue
		}
		sequence, zeroTime := segment.listing.sequence, segment.arrivalTime.Add(-candidate.part.getEnd())
		// After downtime, the sequence number has advanced with the clock.
		expected := version.Sequence + uint64(max(1, segment.arrivalTime.Sub(version.UseTime).Round(candidate.part.duration)/candidate.part.duration))
		distance := zeroTime.Sub(version.ZeroTime).Abs().Seconds() + float64(max(sequence, expected)-min(sequence, expected))*maxUploadSkew.Seconds()
		if nearest == nil || distance <= minDistance {
			nearest, minDistance = candidate, distance
		}
	}
	return cmp.Or(nearest, segment)
}

// encodeState returns the fields of channelState.
func (t initTable) encodeState() (bodies map[string][]byte, stored map[string][]initVersion) {
	bodies, stored = make(map[string][]byte), make(map[string][]initVersion)
	for path, versions := range t {
		for _, version := range versions {
			stored[path] = append(stored[path], *version)
		}
		bodies[path], stored[path][len(versions)-1].Body = t.getNewestBody(path), nil
	}
	return bodies, stored
}

// decodeState is the inverse of encodeState. stored can lack any path.
func (t initTable) decodeState(bodies map[string][]byte, stored map[string][]initVersion) {
	for path, body := range bodies {
		for _, version := range stored[path] {
			t[path] = append(t[path], &version)
		}
		if len(t[path]) == 0 {
			t[path] = []*initVersion{{}}
		}
		newest := t[path][len(t[path])-1]
		newest.Body, newest.isRestored = body, true
	}
}
