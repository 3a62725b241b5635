package bundle

import (
	"net/url"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
)

// A selection ends with the version of bundle that it asks for. One without a version gets the first, with audio in the video's container.
const wholeSuffix, interleavedSuffix = "&v=1", "&v=2"

// FormatSelection returns the text with which a viewer asks for tracks by name or language.
// Without audio it gets the default, and without subtitles none.
func FormatSelection(audio, subtitles string) string {
	values := url.Values{}
	for kind, name := range map[media.TrackKind]string{media.TrackAudio: audio, media.TrackSubtitles: subtitles} {
		if name = strings.TrimSpace(name); name != "" {
			values.Set(kind.String(), name)
		}
	}
	return values.Encode() + interleavedSuffix
}

// WithWholeTracks returns a selection whose bundles have all their audio before the video.
func WithWholeTracks(selection string) string {
	return strings.TrimSuffix(selection, interleavedSuffix) + wholeSuffix
}

// remainderPrefix begins the selection of a viewer that can read a bundle without a rendition's segment.
const remainderPrefix = "r=1&"

// WithRemainders returns a selection for which HasRemainder can hold, unless that would exceed maxLength bytes.
func WithRemainders(selection string, maxLength int) string {
	if len(remainderPrefix)+len(selection) > maxLength {
		return selection
	}
	return remainderPrefix + selection
}

// HasRemainder reports whether a viewer with selection gets a bundle of tracks for entry, although no rendition has media.
func HasRemainder(entry *media.Entry, renditionIndex int, selection string) bool {
	if !entry.LacksVideo() || entry.IsEnd || !strings.HasPrefix(selection, remainderPrefix) {
		return false
	}
	entry = selectRemainder(entry)
	selected := SelectTracks(entry, renditionIndex, selection)
	for index := range entry.Tracks {
		if track := &entry.Tracks[index]; selected.HasTrack(index) && track.Length > track.InitLength {
			return true
		}
	}
	return false
}

// getRequestedName returns what selection has under parameter, or "". Unlike url.ParseQuery, it allocates only for an escaped name.
func getRequestedName(selection, parameter string) (name string) {
	for pair := range strings.SplitSeq(selection, "&") {
		if key, value, _ := strings.Cut(pair, "="); key == parameter {
			name, _ = url.QueryUnescape(value) // A malformed name selects nothing.
		}
	}
	return name
}

// nameRank is the rank of a track with the requested name.
const nameRank = 8

// TrackSet has bit i set for the track at index i of an entry.
type TrackSet uint32

// HasTrack reports whether s holds the track at index of Entry.Tracks.
func (s TrackSet) HasTrack(index int) bool { return s&(1<<index) != 0 }

// SelectTracks returns the tracks of entry that play with a rendition. selection is from FormatSelection.
func SelectTracks(entry *media.Entry, renditionIndex int, selection string) (selected TrackSet) {
	if len(entry.Tracks) == 0 {
		return 0
	}
	audioGroup := SelectAudioGroup(entry, renditionIndex, selection)
	for _, kind := range []media.TrackKind{media.TrackAudio, media.TrackSubtitles} {
		bestRank, bestSet, requested := 0, TrackSet(0), getRequestedName(selection, kind.String())
		named := slices.IndexFunc(entry.Tracks, func(track media.Track) bool {
			return track.Kind == kind && requested != "" && strings.EqualFold(requested, track.Name)
		})
		for index := range entry.Tracks {
			track := &entry.Tracks[index]
			isOffered := track.Kind == kind && (kind != media.TrackAudio || track.Group == audioGroup)
			if rank := rankAlternative(entry.Tracks, index, named, requested); isOffered && rank > bestRank {
				bestRank, bestSet = rank, 1<<index
			}
		}
		selected |= bestSet
	}
	return selected
}

// rankAlternative is like rankTrack for tracks[index]. namedIndex is that of the track called requested, or -1. An encoder can
// give that track another name in each audio group, so its language counts too, and then its position in the group.
func rankAlternative(tracks []media.Track, index, namedIndex int, requested string) int {
	track := &tracks[index]
	rank := 2 * rankTrack(track, requested)
	if namedIndex < 0 || track.Kind != media.TrackAudio {
		return rank
	}
	named := &tracks[namedIndex]
	if strings.EqualFold(track.Language, named.Language) && findGroupPosition(tracks, index) == findGroupPosition(tracks, namedIndex) {
		return max(rank, 2*nameRank-1)
	}
	return max(rank, 2*rankTrack(track, named.Language))
}

// findGroupPosition returns the number of tracks before tracks[index] with the same kind, group and language.
func findGroupPosition(tracks []media.Track, index int) (position int) {
	for earlier := range index {
		if a, b := &tracks[earlier], &tracks[index]; a.Kind == b.Kind && a.Group == b.Group && strings.EqualFold(a.Language, b.Language) {
			position++
		}
	}
	return position
}

// MatchesTrack reports whether a viewer that has requested a name or language gets it with track, and not a substitute.
func MatchesTrack(track *media.Track, requested string) bool {
	return rankTrack(track, requested) > rankTrack(track, "")
}

// rankTrack returns how well track matches a requested name or language, or 0 if it must not be sent.
func rankTrack(track *media.Track, requested string) (rank int) {
	getPrimary := func(language string) string { primary, _, _ := strings.Cut(language, "-"); return primary }
	switch {
	case requested != "" && strings.EqualFold(requested, track.Name):
		rank = nameRank
	case requested != "" && strings.EqualFold(requested, track.Language):
		rank = 6
	case requested != "" && strings.EqualFold(getPrimary(requested), getPrimary(track.Language)):
		rank = 4
	case track.Kind == media.TrackAudio:
		rank = 2
	default:
		return 0
	}
	if track.IsDefault {
		rank++
	}
	return rank
}
