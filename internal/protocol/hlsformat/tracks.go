package hlsformat

import (
	"net/url"
	"regexp"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
)

const languageParameter = "language"

var trackDirectoryPattern = regexp.MustCompile(`^(audio|subtitles)-[0-9a-f]{8}(\.[\w-]{1,35})?$`)

// formatTrackDirectory returns the ID of track, followed by "." and its language if tracks has another language of its kind.
func formatTrackDirectory(track *media.Track, tracks []media.Track) string {
	directory := presentation.FormatTrackID(track) + "." + track.Language
	if trackDirectoryPattern.MatchString(directory) && slices.ContainsFunc(tracks, func(other media.Track) bool { return other.Kind == track.Kind && other.Language != track.Language }) {
		return directory
	}
	return presentation.FormatTrackID(track)
}

// ReadLanguage sets f.Language from the query of a track's playlist, if that has a valid one.
func (f *File) ReadLanguage(query url.Values) {
	if language := query.Get(languageParameter); language != "" && trackDirectoryPattern.MatchString(f.TrackID+"."+language) {
		f.Language = language
	}
}
