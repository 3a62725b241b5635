package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/publisher/ingest/pull"
)

// playlistVersion is one upload of a media playlist.
type playlistVersion struct {
	upload
	mediaPlaylist
}

func parseVersion(channel string, file upload) (*playlistVersion, error) {
	parsed, err := parseMediaPlaylist(file)
	for index := range parsed.segments {
		listed := &parsed.segments[index]
		listed.path, listed.initPath = localizePath(channel, file.path, listed.path), localizePath(channel, file.path, listed.initPath)
	}
	return &playlistVersion{file, parsed}, err
}

func (v *playlistVersion) getNewest() *listedSegment { return &v.segments[len(v.segments)-1] }

// findPath returns the index of the segment at path, or -1.
func (v *playlistVersion) findPath(path string) int {
	return slices.IndexFunc(v.segments, func(listed listedSegment) bool { return listed.path == path })
}

// getOriginTime returns when the first listed segment has begun, if the encoder runs in real time.
func (v *playlistVersion) getOriginTime() time.Time {
	return v.arrivalTime.Add(-v.getNewest().start - v.getNewest().duration)
}

// trackPosition is how far a session has received one media playlist.
type trackPosition struct {
	// Sequence and Path are those of the newest listed segment, and Time is the arrival of its version.
	Sequence uint64    `json:"sequence"`
	Path     string    `json:"path,omitempty"`
	Time     time.Time `json:"time"`
	// FirstSequence, FirstPath and FirstTime are the same for the oldest.
	FirstSequence uint64    `json:"first_sequence,omitempty"`
	FirstPath     string    `json:"first_path,omitempty"`
	FirstTime     time.Time `json:"first_time,omitzero"`
	// ListsOneSegment means that the newest version had one segment and no end, so the next need not overlap it.
	ListsOneSegment bool `json:"lists_one_segment,omitempty"`
	IsEnded         bool `json:"ended,omitempty"`
	// Sender is that of every version, or 0 if they differ, as behind a pool of addresses.
	Sender uint32 `json:"sender,omitempty"`
	// isRestored means that this process has received no version yet.
	isRestored bool
	// recentVersions is for channel.moveRestartedTracks.
	recentVersions []recentVersion
}

func (p *trackPosition) hasOtherSender(file upload) bool {
	return p.Sender != 0 && file.sender != 0 && p.Sender != file.sender
}

// measureStep returns by how many segments version is ahead of p.
func (p *trackPosition) measureStep(version *playlistVersion) int64 {
	newest := version.getNewest()
	if newest.sequence != p.Sequence || newest.path == p.Path || p.Path == "" {
		return int64(newest.sequence - p.Sequence)
	}
	// The playlist has no EXT-X-MEDIA-SEQUENCE.
	if index := version.findPath(p.Path); index >= 0 {
		return int64(len(version.segments) - 1 - index)
	} else if len(version.segments) == 1 && newest.path != p.FirstPath {
		return 1
	}
	return -1
}

// recordPosition advances the track of version, unless a later version has overtaken it.
func (s *encoderSession) recordPosition(version *playlistVersion) {
	position, first, newest := s.tracks[version.path], version.segments[0], version.getNewest()
	s.firstTrack, s.originTime, s.updateTime = cmp.Or(s.firstTrack, version.path), cmp.Or(s.originTime, version.getOriginTime()), selectLatest(s.updateTime, version.arrivalTime)
	if position == nil {
		position = &trackPosition{FirstSequence: first.sequence, FirstPath: first.path, FirstTime: version.arrivalTime, Sender: version.sender}
	} else if position.measureStep(version) < 0 {
		return
	}
	if position.hasOtherSender(version.upload) {
		position.Sender = 0
	}
	position.recentVersions = append(position.recentVersions[max(0, len(position.recentVersions)+1-maxRecentVersionCount):], recentVersion{playlistVersion: version})
	position.Sequence, position.Path, position.Time, position.isRestored = newest.sequence, newest.path, version.arrivalTime, false
	position.ListsOneSegment, position.IsEnded = len(version.segments) == 1 && !version.isEnded, version.isEnded
	s.tracks[version.path] = position
	evictOldest(s.tracks, 2*maxTrackCount, func(p *trackPosition) time.Time { return p.Time })
}

// canContinue reports whether version can be from the process of s, which has had its playlist. files holds the unlisted uploads.
func (s *encoderSession) canContinue(version *playlistVersion, files []upload) bool {
	position, first, newest := s.tracks[version.path], version.segments[0], version.getNewest()
	step, elapsed := position.measureStep(version), version.arrivalTime.Sub(position.Time)
	mayBeOvertaken := version.arrivalTime.Sub(position.FirstTime) <= reorderWindow && !s.catalog.hasFirstVersion(version.path)
	switch {
	case s.id == pullID && (step > 0 && !position.IsEnded || !pull.IsSameGeneration(position.Path, newest.path)):
		// The pull has told an outage from a restart by the segments' content.
		return pull.IsSameGeneration(position.Path, newest.path)
	case step > 0 && first.sequence <= position.Sequence && len(version.segments) > 1:
		return (position.Path == "" || version.findPath(position.Path) >= 0) && (!position.isRestored || !position.IsEnded)
	case step > 0:
		// Versions can be lost.
		return (len(version.segments) > 1 || position.ListsOneSegment) && !position.IsEnded &&
			step-int64(len(version.segments)) <= maxListedSegments+int64(elapsed/max(newest.usualDuration, minAudioSpan))
	case step < -maxListedSegments || elapsed > maxRetryDelay && !position.isRestored || position.hasOtherSender(version.upload) || s.hasOtherFile(version, files):
		return false
	case position.IsEnded && first.path == position.FirstPath && slices.ContainsFunc(files, func(file upload) bool { return file.getKey() == fileKey{s.id, first.path} }):
		// An encoder that restarts on the same input repeats its bytes.
		return false
	case step == 0:
		return len(version.segments) > 1 || version.isEnded || !position.IsEnded
	case len(version.segments) == 1 && (!position.ListsOneSegment || newest.path == position.FirstPath), newest.sequence < position.FirstSequence:
		return mayBeOvertaken
	default:
		// An encoder that has restarted while the publisher was down still lists its first segment.
		return !position.isRestored || first.sequence > position.FirstSequence
	}
}

// hasOtherFile reports whether s has had another name or content for a number of version than one of files has.
func (s *encoderSession) hasOtherFile(version *playlistVersion, files []upload) bool {
	return slices.ContainsFunc(files, func(file upload) bool {
		index := version.findPath(file.path)
		if file.id != s.id || index < 0 {
			return false
		}
		digest := s.catalog.findDigest(version.path, version.segments[index].sequence)
		return digest != media.Digest{} && digest != file.digest && !s.catalog.hasFile(file)
	})
}
