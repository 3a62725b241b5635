package bundle

import (
	"net/url"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
)

// FormatSelection returns the text with which a viewer asks for tracks by name or language.
// Without audio it gets the default, and without subtitles none; the result is then empty.
func FormatSelection(audio, subtitles string) string {
	values := url.Values{}
	for kind, name := range map[media.TrackKind]string{media.TrackAudio: audio, media.TrackSubtitles: subtitles} {
		if name = strings.TrimSpace(name); name != "" {
			values.Set(kind.String(), name)
		}
	}
	return values.Encode()
}

// TrackSet has bit i set for the track at index i of an entry.
type TrackSet uint32

func (s TrackSet) hasTrack(index int) bool { return s&(1<<index) != 0 }

// SelectTracks returns the tracks of entry that play with a rendition. selection is from FormatSelection.
func SelectTracks(entry *media.Entry, renditionIndex int, selection string) (selected TrackSet) {
	if len(entry.Tracks) == 0 {
		return 0
	}
	values, _ := url.ParseQuery(selection) // A malformed pair selects nothing.
	for _, kind := range []media.TrackKind{media.TrackAudio, media.TrackSubtitles} {
		bestRank, bestSet := 0, TrackSet(0)
		for index := range entry.Tracks {
			track := &entry.Tracks[index]
			isOffered := track.Kind == kind && (kind != media.TrackAudio || track.Group == entry.Renditions[renditionIndex].AudioGroup)
			if rank := rankTrack(track, values.Get(kind.String())); isOffered && rank > bestRank {
				bestRank, bestSet = rank, 1<<index
			}
		}
		selected |= bestSet
	}
	return selected
}

// rankTrack returns how well track matches a requested name or language, or 0 if it must not be sent.
func rankTrack(track *media.Track, requested string) (rank int) {
	getPrimary := func(language string) string { primary, _, _ := strings.Cut(language, "-"); return primary }
	switch {
	case requested != "" && strings.EqualFold(requested, track.Name):
		rank = 8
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
