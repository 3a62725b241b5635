package hlsformat

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

const initPrefix, withInitPrefix, replayPrefix = "init-", "with-init-", "replay-"

// A pull of the CDN has no header that shows the player, so a Player with FailsAtGap or LosesInit has its own live playlist there.
const scriptPlaylistName, vlcPlaylistName = "live-script.m3u8", "live-vlc.m3u8"

// Stream is what one media playlist lists: the track with TrackID, or else a rendition.
type Stream struct {
	RenditionIndex int
	TrackID        string
	// Language is optional. It takes precedence over TrackID, because a restarted encoder can give a track's name to another language.
	Language string
}

// IsAudio reports whether s is an audio track.
func (s Stream) IsAudio() bool { return strings.HasPrefix(s.TrackID, media.TrackAudio.String()) }

// ClampRenditionIndex keeps a player's variant valid when a restarted encoder has fewer renditions.
func ClampRenditionIndex(entry *media.Entry, index int) int {
	return min(index, len(entry.Renditions)-1)
}

// findSegment describes the stream's segment of entry as a track, and returns its index for Entry.GetSegment. An absent track is a gap.
func (s Stream) findSegment(entry *media.Entry) (track media.Track, segmentIndex int) {
	if s.TrackID == "" {
		segmentIndex = ClampRenditionIndex(entry, s.RenditionIndex)
		return media.Track{Container: entry.Container, Rendition: entry.Renditions[segmentIndex]}, segmentIndex
	}
	if index := s.findTrack(entry); index >= 0 {
		return entry.Tracks[index], len(entry.Renditions) + index
	}
	return media.Track{Container: entry.Container}, 0
}

// GetMediaSequences returns the media sequence number of the stream's first file in entry, and that of the next entry.
func (s Stream) GetMediaSequences(entry *media.Entry) (first, next uint64) {
	track, _ := s.findSegment(entry)
	first = uint64(int64(entry.Sequence) + track.SequenceOffset)
	return first, first + uint64(track.CountFiles())
}

// ListFileNames returns the names of the stream's segments in entry.
func (s Stream) ListFileNames(entry *media.Entry) (names []string) {
	track, _ := s.findSegment(entry)
	for index := range track.CountFiles() {
		names = append(names, formatFileName(entry, &track, index))
	}
	return names
}

// File is what a path of MediaPattern names.
type File struct {
	Stream
	// Playlist is empty for a segment or an initialization section.
	Playlist PlaylistKind
	IsInit   bool
	// IsForScript is set for scriptPlaylistName.
	IsForScript bool
	// OmitsDates is set for a playlist with undatedPrefix.
	OmitsDates bool
	// RepeatsInit is set for a segment that begins with its initialization section, and for vlcPlaylistName, which lists such segments.
	RepeatsInit bool
	// HasStart is set for a replay playlist whose player starts at the discontinuity with Number.
	HasStart bool
	// LiveDiscontinuity is the discontinuity number of the newest entry at that player's join.
	LiveDiscontinuity uint32
	// Epoch, unless 0, is the Unix time at which that player would have played media time 0. Its playlist is a live window around its playhead.
	Epoch int64
	// JoinTime, unless 0, is the Unix time of the join of a player that needs that window only to start.
	JoinTime int64
	// Number is the sequence number of a segment's entry, or the discontinuity number of an initialization section.
	Number uint64
	// Index selects one of a track's files in the entry.
	Index uint64
}

// ParseFile reads the last two elements of a path of MediaPattern.
func ParseFile(directory, name string) (file File, ok bool) {
	if index, err := strconv.Atoi(directory); err == nil && index >= 0 && index < media.MaxRenditionCount {
		file.RenditionIndex = index
	} else if file.TrackID, file.Language, _ = strings.Cut(directory, "."); !trackDirectoryPattern.MatchString(directory) {
		return File{}, false
	}
	if strings.HasSuffix(name, ".m3u8") {
		name, file.OmitsDates = strings.CutPrefix(name, undatedPrefix)
	}
	if kind := PlaylistKind(name); kind == LivePlaylist || kind == ReplayPlaylist {
		file.Playlist = kind
		return file, true
	}
	if name == scriptPlaylistName || name == vlcPlaylistName {
		file.Playlist, file.IsForScript, file.RepeatsInit = LivePlaylist, name == scriptPlaylistName, name == vlcPlaylistName
		return file, true
	}
	if rest, hasPrefix := strings.CutPrefix(name, replayPrefix); hasPrefix {
		file.Playlist, file.HasStart = ReplayPlaylist, true
		_, _ = fmt.Sscanf(rest, "%d-%d-%d-%d", &file.Number, &file.LiveDiscontinuity, &file.Epoch, &file.JoinTime) // After an invalid number the names differ.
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

// PrecedesMedia reports whether entry has a later segment of the same stream that is no gap.
func (f *File) PrecedesMedia(entry *media.Entry) bool {
	track, _ := f.findSegment(entry)
	index := uint64(0)
	for _, file := range track.ListFiles(entry.Duration) {
		if file.Length > 0 && (entry.Sequence > f.Number || entry.Sequence == f.Number && index > f.Index) {
			return true
		}
		index++
	}
	return false
}

// Location is the position of a File in a saved segment.
type Location struct {
	// SegmentIndex is for Entry.GetSegment. The file is the bytes from Start to End of that segment.
	SegmentIndex, Start, End int
	ContentType              string
}

// Locate returns false if entry has no such file.
func (f *File) Locate(entry *media.Entry) (Location, bool) {
	track, segmentIndex := f.findSegment(entry)
	_, contentType := hlstag.GetFileFormat(&track)
	if f.IsInit {
		return Location{segmentIndex, 0, track.InitLength, contentType}, !track.IsGap() && track.InitLength > 0
	}
	index := uint64(0)
	for offset, file := range track.ListFiles(entry.Duration) {
		if index == f.Index && f.RepeatsInit {
			return Location{segmentIndex, 0, offset + file.Length, contentType}, canPrependInit(&track, offset, &file)
		}
		if index == f.Index {
			return Location{segmentIndex, offset, offset + file.Length, contentType}, true
		}
		index++
	}
	return Location{}, false
}

// canPrependInit reports whether file, at offset in the segment of track, is playable together with all bytes before it. AES-128 pads each file.
func canPrependInit(track *media.Track, offset int, file *media.File) bool {
	return track.InitLength > 0 && offset == track.InitLength && file.Length > 0 && file.Keys == "" && track.InitKeys == ""
}

// MayFollowDiscontinuity is false if previous, the entry before entry, has media of the stream with the same discontinuity number, or is nil.
func (s Stream) MayFollowDiscontinuity(previous, entry *media.Entry) bool {
	if previous == nil {
		return false
	}
	track, _ := s.findSegment(previous)
	return previous.Discontinuity != entry.Discontinuity || track.Length <= track.InitLength || track.Late
}

// IsGap reports whether the file has no bytes. WriteGap answers a request for it.
func (l Location) IsGap() bool { return l.Start >= l.End }

// SetHeaders sets the type and the lifetime of a segment or an initialization section.
func (l Location) SetHeaders(header http.Header) {
	header["Content-Type"], header["Cache-Control"] = []string{l.ContentType}, []string{"max-age=7200, immutable"}
}

// WriteGap answers a player that ignores EXT-X-GAP. The body is empty, because
// an error status ends VLC and GStreamer, and libavformat waits for a body after status 204.
func WriteGap(writer http.ResponseWriter, location Location) {
	writer.Header().Set("Content-Type", location.ContentType)
	writer.Header().Set("Content-Length", "0")
}

func formatFileName(entry *media.Entry, track *media.Track, index int) string {
	extension, _ := hlstag.GetFileFormat(track)
	if index > 0 {
		extension = "-" + strconv.Itoa(index) + extension
	}
	return strconv.FormatUint(entry.Sequence, 10) + extension
}

// FormatName returns the name that playlists give to the segment or initialization section of entry. ParseFile accepts others too.
func (f *File) FormatName(entry *media.Entry) string {
	if f.IsInit {
		return FormatInitName(entry.Discontinuity)
	}
	track, _ := f.findSegment(entry)
	if f.RepeatsInit {
		return withInitPrefix + formatFileName(entry, &track, int(f.Index))
	}
	return formatFileName(entry, &track, int(f.Index))
}

// FormatSegmentName returns the file name of the renditions' segments of entry.
func FormatSegmentName(entry *media.Entry) string {
	return formatFileName(entry, &media.Track{Container: entry.Container}, 0)
}

// FormatInitName names an initialization section by its discontinuity number, which
// stays the same while the playlist's window moves.
func FormatInitName(discontinuity uint32) string {
	return initPrefix + strconv.FormatUint(uint64(discontinuity), 10) + ".mp4"
}

func (f *File) formatReplayName() string {
	switch {
	case !f.HasStart:
		return string(ReplayPlaylist)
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
