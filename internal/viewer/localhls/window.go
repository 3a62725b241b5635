// Package localhls presents a viewer's segments as HLS playlists, for a player on the same device.
//
// There is one variant, because the edge chooses the renditions. Each playlist has its own consecutive
// media sequence numbers, because a skip can be of any length; file names keep the origin's numbers.
package localhls

import (
	"bytes"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media/bundle"
)

const (
	// LiveListedCount covers the lag limit of three segments, and the segment that a player is still playing.
	LiveListedCount = 4
	// ReplayListedCount covers the 30 s that a player buffers ahead of its playhead.
	ReplayListedCount = 20
	// unlistedCount is the number of segments that can still be fetched after they have left the playlist.
	unlistedCount = 2
	// maxSkipCount bounds the skip tags before one segment. Further skips extend the last tag.
	maxSkipCount = 8
)

// Segment is a verified segment.
type Segment struct {
	// Sequence is the origin's sequence number.
	Sequence uint64
	Data     []byte
	// InitLength is the size of the fMP4 initialization section that begins Data.
	InitLength int
	// Extension ends the file name, such as ".ts".
	Extension     string
	Discontinuity uint32
	Bitrate       int64
	Duration      time.Duration
	// ProgramTime is the wall-clock time of the first frame, or zero.
	ProgramTime time.Time
	// VariantAttributes is empty, or ends the EXT-X-STREAM-INF tag.
	VariantAttributes string
	// IsForBrowser lists a cue that spans a change of rendition only before it. hls.js would show it twice.
	IsForBrowser bool
	// Each selected track of Header that is not embedded gets a playlist.
	bundle.Header
}

// Skip marks the sequence numbers from First to Last, inclusive, as never delivered.
type Skip struct {
	First, Last uint64
	Reason      string
}

// Entry is a Segment in a Window.
type Entry struct {
	Segment
	// Index is the entry's media sequence number.
	Index uint64

	skips []Skip
	// period rises at each discontinuity of the playlists.
	period uint32
	// latePeriod is that of the audio that precedes the entry, which a change of rendition must not separate from its video.
	latePeriod uint32
	// remainderSequence is that of the last argument of AddRemainder that has continued the entry, or 0.
	remainderSequence uint64
	// groups is indexed by the name of the playlist.
	groups map[string]*fileGroup
}

// Window holds the newest segments of one playback. It is not safe for concurrent use.
type Window struct {
	listedCount    int
	entries        []*Entry
	pendingSkips   []Skip
	targetDuration time.Duration
	hasEnded       bool
	endTags        string
	// firstListedIndex is the lowest Entry.Index that a playlist may list.
	firstListedIndex uint64
	// publishedCount is the Entry.Index after the last playlist called MediaPlaylistName, or 0 before the first.
	publishedCount uint64
	// nextIndexes holds the media sequence number after the last file of each playlist.
	nextIndexes map[string]uint64
}

// NewWindow returns a window whose playlist has at most listedCount segments.
func NewWindow(listedCount int) *Window {
	return &Window{listedCount: listedCount, targetDuration: time.Second, nextIndexes: map[string]uint64{}}
}

// AddSegment appends segment, and returns its entry.
func (w *Window) AddSegment(segment Segment) *Entry {
	entry := &Entry{Segment: segment, skips: w.pendingSkips, groups: map[string]*fileGroup{}}
	previous := w.GetNewestEntry()
	if previous != nil {
		entry.Index, entry.period = previous.Index+1, previous.period
		isSameRendition := previous.Bitrate == segment.Bitrate && bytes.Equal(previous.Data[:previous.InitLength], segment.Data[:segment.InitLength])
		isContinuous := len(entry.skips) == 0 && previous.Discontinuity == segment.Discontinuity
		if !isSameRendition || !isContinuous {
			entry.period++
		}
		if entry.latePeriod = entry.period; isContinuous {
			entry.latePeriod = previous.period
		}
	}
	w.addGroup(entry, previous, MediaPlaylistName, newRenditionFiles(&segment))
	w.entries = append(w.entries, entry)
	w.moveUnpublishedTags()
	w.entries = slices.Delete(w.entries, 0, max(0, len(w.entries)-w.listedCount-unlistedCount))
	w.pendingSkips = nil
	w.targetDuration = max(w.targetDuration, segment.Duration.Round(time.Second))
	return w.AddTracks(segment.Sequence, segment.Tracks)
}

// AddSkip marks skip before the next segment.
func (w *Window) AddSkip(skip Skip) {
	if len(w.pendingSkips) < maxSkipCount {
		w.pendingSkips = append(w.pendingSkips, skip)
		return
	}
	last := &w.pendingSkips[maxSkipCount-1]
	last.Last = skip.Last
	// These reasons say that the whole range has no media, so any other one replaces them.
	absenceReasons := []string{"expired", "gap", "end"}
	if slices.Index(absenceReasons, skip.Reason) < slices.Index(absenceReasons, last.Reason) {
		last.Reason = skip.Reason
	}
}

// UnlistEntries removes all present entries from the playlists. Their files can still be fetched.
func (w *Window) UnlistEntries() { w.firstListedIndex = w.nextIndexes[MediaPlaylistName] }

// MarkEnded closes the playlist with the lines of tags and EXT-X-ENDLIST.
func (w *Window) MarkEnded(tags string) { w.hasEnded, w.endTags = true, tags }

// HasEnded reports whether MarkEnded was called.
func (w *Window) HasEnded() bool { return w.hasEnded }

// GetNewestEntry returns nil before the first segment.
func (w *Window) GetNewestEntry() *Entry {
	if len(w.entries) == 0 {
		return nil
	}
	return w.entries[len(w.entries)-1]
}

// GetNextIndex returns the media sequence number after the last file of a playlist, or 0 if it has never had one.
func (w *Window) GetNextIndex(playlistName string) uint64 { return w.nextIndexes[playlistName] }

// CountEntriesThrough returns how many entries the window has ever held up to the one that has the file with index in the named playlist.
func (w *Window) CountEntriesThrough(playlistName string, index uint64) (count uint64) {
	for _, entry := range w.entries {
		if group, isListed := entry.groups[playlistName]; isListed && group.firstIndex <= index {
			count = entry.Index + 1
		}
	}
	return count
}

// FindFile returns the bytes of a segment or an initialization section, or nil. It also returns the name
// of its playlist, and the media sequence number after it, which is 0 for an initialization section.
func (w *Window) FindFile(name string) (data []byte, playlistName string, nextIndex uint64) {
	for _, entry := range w.entries {
		for playlistName, group := range entry.groups {
			if index := slices.IndexFunc(group.files, func(f file) bool { return f.name == name }); index >= 0 {
				return group.files[index].data, playlistName, group.firstIndex + uint64(index) + 1
			} else if group.init.name == name {
				return group.init.data, playlistName, 0
			}
		}
	}
	return nil, "", 0
}
