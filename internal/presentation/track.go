package presentation

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
)

const keyframePrefix = "iframes-"

// Track is what a player follows through a stream: the audio, text or keyframes with TrackID, or else a rendition.
type Track struct {
	RenditionIndex int
	TrackID        string
	// Language is optional. It takes precedence over TrackID, because a restarted encoder can give a track's name to another language.
	Language string
}

// FormatTrackID returns the ID of track. Unlike its index, it survives a change of the other tracks.
func FormatTrackID(track *media.Track) string {
	return fmt.Sprintf("%s-%08x", track.Kind, crc32.ChecksumIEEE([]byte(track.Group+"\n"+track.Name)))
}

// IsSeparateAudio reports whether track is audio with segments of its own.
func IsSeparateAudio(track media.Track) bool {
	return track.Kind == media.TrackAudio && !track.IsEmbedded
}

// ClampRenditionIndex keeps a player's rendition valid when a restarted encoder has fewer.
func ClampRenditionIndex(entry *media.Entry, index int) int {
	return min(index, len(entry.Renditions)-1)
}

// NewKeyframeTrack returns the track whose segments are the first frames of those of a rendition.
func NewKeyframeTrack(renditionIndex int) Track {
	return Track{RenditionIndex: renditionIndex, TrackID: keyframePrefix + strconv.Itoa(renditionIndex)}
}

// ParseKeyframeTrack returns the result of NewKeyframeTrack that has trackID, or false.
func ParseKeyframeTrack(trackID string) (Track, bool) {
	number, hasPrefix := strings.CutPrefix(trackID, keyframePrefix)
	if !hasPrefix {
		return Track{}, false
	}
	index, _ := strconv.Atoi(number) // After an invalid number the IDs differ.
	track := NewKeyframeTrack(index)
	return track, track.TrackID == trackID && index >= 0 && index < media.MaxRenditionCount
}

// IsKeyframes reports whether t is a result of NewKeyframeTrack.
func (t Track) IsKeyframes() bool { return strings.HasPrefix(t.TrackID, keyframePrefix) }

// IsAudio reports whether t is an audio track.
func (t Track) IsAudio() bool { return strings.HasPrefix(t.TrackID, media.TrackAudio.String()) }

// OccursIn reports whether one of entries has the audio or text of t itself, and not only a stand-in.
func (t Track) OccursIn(entries []*media.Entry) bool {
	if t.IsKeyframes() {
		return true
	}
	finder := trackFinder{track: t}
	for _, entry := range slices.Backward(entries) {
		if index, standInID := finder.findTrack(entry); index >= 0 && standInID == "" {
			return true
		}
	}
	return false
}

// trackFinder finds one audio or text track in successive entries. Most repeat the
// tracks of the previous one, and a comparison costs far less than an ID.
type trackFinder struct {
	track Track
	// index and standInID are the result for searched, unless that is empty.
	searched  []media.Track
	index     int
	standInID string
}

// findTrack returns the index of the track in entry.Tracks, or -1. standInID is set if that is another track than the one asked for.
func (f *trackFinder) findTrack(entry *media.Entry) (index int, standInID string) {
	if len(f.searched) == 0 || !slices.EqualFunc(f.searched, entry.Tracks, hasSameIdentity) {
		f.searched = entry.Tracks
		f.index, f.standInID = f.track.searchTracks(entry.Tracks)
	}
	return f.index, f.standInID
}

// searchTracks returns the results of findTrack. A track of the same language stands in for one that
// a restarted encoder has renamed. Failing that, any audio track does, since a player stalls without audio.
func (t Track) searchTracks(tracks []media.Track) (index int, standInID string) {
	index = slices.IndexFunc(tracks, func(track media.Track) bool { return !track.IsEmbedded && FormatTrackID(&track) == t.TrackID })
	if index >= 0 && (t.Language == "" || tracks[index].Language == t.Language) {
		return index, ""
	}
	if languageIndex := slices.IndexFunc(tracks, func(track media.Track) bool {
		return t.Language != "" && !track.IsEmbedded && track.Language == t.Language && strings.HasPrefix(t.TrackID, track.Kind.String())
	}); languageIndex >= 0 {
		index = languageIndex
	} else if index < 0 && t.IsAudio() {
		index = slices.IndexFunc(tracks, IsSeparateAudio)
	}
	if index < 0 {
		return -1, ""
	}
	return index, FormatTrackID(&tracks[index])
}

func hasSameIdentity(a, b media.Track) bool {
	return a.Kind == b.Kind && a.Group == b.Group && a.Name == b.Name && a.Language == b.Language && a.IsEmbedded == b.IsEmbedded
}
