package hlsformat

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

const initPrefix, withInitPrefix, replayPrefix, channelPrefix, clipPrefix = "init-", "with-init-", "replay-", "channel-", "clip-"

// endedSuffix is File.HadEndedAtJoin in a name. An edge of the previous release reads it as an old JoinTime, and redirects to the name without it.
const endedSuffix = "-1-1.m3u8"

// Scope is what the name of a replay playlist selects.
type Scope uint8

const (
	// ScopeNone leaves that to the query.
	ScopeNone Scope = iota
	// ScopeStream is the stream with the discontinuity File.Number.
	ScopeStream
	// ScopeChannel is all streams that one playlist can list together with that one.
	ScopeChannel
	// ScopeClip is the media time from File.ClipStart to File.ClipEnd.
	ScopeClip
)

// File is what a path of MediaPattern names.
type File struct {
	presentation.Track
	// Playlist is empty for a segment or an initialization section.
	Playlist PlaylistKind
	IsInit   bool
	// Profile is that of a playlist's name on the CDN.
	Profile Profile
	// RepeatsInit is set for a segment that begins with its initialization section.
	RepeatsInit bool
	// Scope is that of a replay playlist.
	Scope Scope
	// LiveDiscontinuity is a discontinuity number of the stream with which that playlist ends.
	LiveDiscontinuity uint32
	// Epoch, unless 0, is the Unix time at which that player would have played media time 0. Its playlist is a live window around its playhead.
	Epoch int64
	// JoinTime, unless 0, is the Unix time of the join of a player that needs that window only to start.
	JoinTime int64
	// HadEndedAtJoin is as in Options. It excludes Epoch and JoinTime.
	HadEndedAtJoin bool
	// ClipStart and ClipEnd are whole milliseconds.
	ClipStart, ClipEnd time.Duration
	// RewindDuration and NextPeriod are those of a RewindPlaylist, as in Route.
	RewindDuration time.Duration
	NextPeriod     uint32
	// Number is the sequence number of a segment's entry, or the discontinuity number of an initialization section.
	Number uint64
	// Index selects one of a track's files in the entry.
	Index uint64
	// Version is the FormatSegmentVersion in a segment's URL, or empty. IsFiller is set if that URL names filler.
	Version  string
	IsFiller bool
}

// ParseFile reads the last two elements of a path of MediaPattern.
func ParseFile(directory, name string) (file File, ok bool) {
	if index, err := strconv.Atoi(directory); err == nil && index >= 0 && index < media.MaxRenditionCount {
		file.RenditionIndex = index
	} else if track, isKeyframes := presentation.ParseKeyframeTrack(directory); isKeyframes {
		file.Track = track
	} else if file.TrackID, file.Language, _ = strings.Cut(directory, "."); !trackDirectoryPattern.MatchString(directory) {
		return File{}, false
	}
	name, file.Profile = parseProfileName(name)
	if kind := PlaylistKind(name); kind == LivePlaylist || kind == ReplayPlaylist {
		file.Playlist = kind
		return file, true
	}
	if strings.HasPrefix(name, RewindParameter) {
		file.Playlist = RewindPlaylist
		file.RewindDuration, file.NextPeriod = parseRewindName(name)
		return file, file.RewindDuration > 0
	}
	if rest, hasPrefix := strings.CutPrefix(name, clipPrefix); hasPrefix {
		var start, end int64
		_, _ = fmt.Sscanf(rest, "%d-%d", &start, &end) // After an invalid number the names differ.
		file.Playlist, file.Scope, file.ClipStart, file.ClipEnd = ReplayPlaylist, ScopeClip, time.Duration(start)*time.Millisecond, time.Duration(end)*time.Millisecond
		return file, name == file.formatReplayName() && 0 <= file.ClipStart && file.ClipStart < file.ClipEnd
	}
	if rest, hasPrefix := strings.CutPrefix(name, channelPrefix); hasPrefix {
		file.Playlist, file.Scope = ReplayPlaylist, ScopeChannel
		_, _ = fmt.Sscanf(rest, "%d", &file.Number) // After an invalid number the names differ.
		return file, rest == fmt.Sprint(file.Number, ".m3u8")
	}
	if rest, hasPrefix := strings.CutPrefix(name, replayPrefix); hasPrefix {
		file.Playlist, file.Scope = ReplayPlaylist, ScopeStream
		_, _ = fmt.Sscanf(rest, "%d-%d-%d-%d", &file.Number, &file.LiveDiscontinuity, &file.Epoch, &file.JoinTime) // After an invalid number the names differ.
		if file.Epoch == 1 && file.JoinTime == 1 {
			file.Epoch, file.JoinTime, file.HadEndedAtJoin = 0, 0, true
		}
		return file, name == file.formatReplayName()
	}
	if name, file.IsInit = strings.CutPrefix(name, initPrefix); !file.IsInit {
		name, file.RepeatsInit = strings.CutPrefix(name, withInitPrefix)
	}
	name, _, _ = strings.Cut(name, ".")
	number, index, hasIndex := strings.Cut(name, "-")
	var err error
	if file.Number, err = strconv.ParseUint(number, 10, 64); err == nil && hasIndex {
		file.Index, err = strconv.ParseUint(index, 10, 64)
	}
	return file, err == nil
}

// IsRenditionSegment reports whether the file is neither of a track, nor a playlist or an initialization section.
func (f *File) IsRenditionSegment() bool { return f.TrackID == "" && f.Playlist == "" && !f.IsInit }

// FindEntry returns the newest of entries that has the segment or initialization section, or nil.
func (f *File) FindEntry(entries []*media.Entry) *media.Entry {
	for _, entry := range slices.Backward(entries) {
		if !f.IsInit && entry.Sequence == f.Number {
			return entry
		}
		if f.IsInit && uint64(entry.Discontinuity) == f.Number {
			if _, ok := f.Locate(entry); ok {
				return entry
			}
		}
	}
	return nil
}

// PrecedesMedia reports whether entry has a later segment of the same track that is no gap.
func (f *File) PrecedesMedia(entry *media.Entry) bool {
	return slices.ContainsFunc(f.ListStoredSegments(entry), func(segment presentation.Segment) bool {
		return segment.HasData() && (entry.Sequence > f.Number || entry.Sequence == f.Number && uint64(segment.FileIndex) > f.Index)
	})
}

// Location is the position of a File in a saved segment.
type Location struct {
	// SegmentIndex is for Entry.GetSegment. The file is the bytes from Start to End of that segment.
	SegmentIndex, Start, End int
	ContentType              string
	// IsReplaceable is set for filler that was requested under the URI of the media.
	IsReplaceable bool
}

// Locate returns false if entry has no such file.
func (f *File) Locate(entry *media.Entry) (Location, bool) {
	segment, isFound := f.findSegment(entry)
	isFiller := segment.Content == presentation.ContentFiller
	if !isFound || f.IsFiller && !isFiller || f.RepeatsInit && !canPrependInit(&segment) {
		return Location{}, false
	}
	location := Location{SegmentIndex: segment.StorageIndex, Start: segment.Offset, End: segment.Offset + segment.Length, IsReplaceable: isFiller && !f.IsFiller}
	if !segment.HasData() && !f.IsInit {
		location.End = location.Start
	}
	if _, location.ContentType = getFileFormat(&segment); f.RepeatsInit {
		location.Start = 0
	}
	return location, true
}

func (f *File) findSegment(entry *media.Entry) (presentation.Segment, bool) {
	if f.IsInit {
		return f.FindInitSection(entry)
	}
	if segments := f.ListStoredSegments(entry); f.Index < uint64(len(segments)) {
		return segments[f.Index], true
	}
	return presentation.Segment{}, false
}

func getFileFormat(segment *presentation.Segment) (extension, contentType string) {
	return hlstag.GetFileFormat(&media.Track{Container: segment.Container, Rendition: media.Rendition{Codecs: segment.Format.Codecs}})
}

// canPrependInit reports whether segment is playable together with all stored bytes before it. AES-128 pads each file.
func canPrependInit(segment *presentation.Segment) bool {
	return segment.Format.InitLength > 0 && segment.Offset == segment.Format.InitLength && segment.HasData() && segment.Keys == "" && segment.Format.InitKeys == ""
}

// MayFollowDiscontinuity is false if previous, the entry before entry, was saved with media or filler of track and the same discontinuity number, or is nil.
func MayFollowDiscontinuity(track presentation.Track, previous, entry *media.Entry) bool {
	return previous != nil && (previous.Discontinuity != entry.Discontinuity ||
		!slices.ContainsFunc(track.ListStoredSegments(previous.RestoreFiller()), func(segment presentation.Segment) bool { return segment.HasData() && !segment.Format.Late }))
}

// IsGap reports whether the file has no bytes. WriteGap answers a request for it.
func (l Location) IsGap() bool { return l.Start >= l.End }

// SetHeaders sets the type and the lifetime of a segment or an initialization section.
func (l Location) SetHeaders(header http.Header) {
	header["Content-Type"], header["Cache-Control"] = []string{l.ContentType}, []string{"max-age=7200, immutable"}
	if l.IsReplaceable {
		header["Cache-Control"] = []string{"no-store"}
	}
}

// WriteGap answers a player that ignores EXT-X-GAP. The body is empty, because
// an error status ends VLC and GStreamer, and libavformat waits for a body after status 204.
func WriteGap(writer http.ResponseWriter, location Location) {
	writer.Header().Set("Content-Type", location.ContentType)
	writer.Header().Set("Content-Length", "0")
}

// FormatSegmentName returns the file name of segment.
func FormatSegmentName(segment *presentation.Segment) string {
	extension, _ := getFileFormat(segment)
	if segment.FileIndex > 0 {
		extension = "-" + strconv.Itoa(segment.FileIndex) + extension
	}
	return strconv.FormatUint(segment.Entry.Sequence, 10) + extension
}

// FormatName returns the name that playlists give to the segment or initialization section of entry, or "" if it has none. ParseFile accepts others too.
func (f *File) FormatName(entry *media.Entry) string {
	switch segment, isFound := f.findSegment(entry); {
	case !isFound:
		return ""
	case f.IsInit:
		return FormatInitName(entry.Discontinuity)
	case f.RepeatsInit:
		return withInitPrefix + FormatSegmentName(&segment)
	default:
		return FormatSegmentName(&segment)
	}
}

// FormatInitName names an initialization section by its discontinuity number, which
// stays the same while the playlist's window moves.
func FormatInitName(discontinuity uint32) string {
	return initPrefix + strconv.FormatUint(uint64(discontinuity), 10) + ".mp4"
}

func (f *File) formatReplayName() string {
	switch {
	case f.Scope == ScopeClip:
		return fmt.Sprintf("%s%d-%d.m3u8", clipPrefix, f.ClipStart.Milliseconds(), f.ClipEnd.Milliseconds())
	case f.Scope != ScopeStream:
		return string(ReplayPlaylist)
	case f.HadEndedAtJoin:
		return fmt.Sprintf("%s%d-%d%s", replayPrefix, f.Number, f.LiveDiscontinuity, endedSuffix)
	case f.Epoch == 0:
		return f.FormatSharedReplayName()
	case f.JoinTime == 0:
		return fmt.Sprintf("%s%d-%d-%d.m3u8", replayPrefix, f.Number, f.LiveDiscontinuity, f.Epoch)
	default:
		return fmt.Sprintf("%s%d-%d-%d-%d.m3u8", replayPrefix, f.Number, f.LiveDiscontinuity, f.Epoch, f.JoinTime)
	}
}

// FormatSharedReplayName returns the name of the replay playlist without Epoch and JoinTime.
func (f *File) FormatSharedReplayName() string {
	return fmt.Sprintf("%s%d-%d.m3u8", replayPrefix, f.Number, f.LiveDiscontinuity)
}
