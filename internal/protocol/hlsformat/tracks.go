package hlsformat

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

const languageParameter = "language"

var (
	trackDirectoryPattern = regexp.MustCompile(`^(audio|subtitles)-[0-9a-f]{8}(\.[\w-]{1,35})?$`)
	subtitlesAttribute    = regexp.MustCompile(`\bSUBTITLES="[^"]*`)
)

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

// declaresAudio is false if the only audio is multiplexed into fMP4 segments. Shaka Player fails on a declaration of that.
func declaresAudio(tracks []media.Track) bool {
	return slices.ContainsFunc(tracks, func(track media.Track) bool {
		return track.Kind == media.TrackAudio && (!track.IsEmbedded || track.Container != media.ContainerFMP4)
	})
}

// appendTracks declares the tracks for one pathway. Each pathway has its own groups, because a track's URI names an edge.
func appendTracks(text []byte, tracks []media.Track, pathwayID string, formatURI func(directory string) string) []byte {
	for index := range tracks {
		track := &tracks[index]
		if track.Kind == media.TrackCaptions || track.Kind == media.TrackAudio && !declaresAudio(tracks) {
			continue
		}
		text = hlstag.AppendMediaTag(text, track, track.Group+"-"+pathwayID)
		// The attribute is not standard here, but Shaka Player finds no URI for subtitles without it.
		text = fmt.Appendf(text, ",PATHWAY-ID=\"%s\"", pathwayID)
		if !track.IsEmbedded {
			text = fmt.Appendf(text, ",STABLE-RENDITION-ID=\"%s\",URI=\"%s\"", presentation.FormatTrackID(track), formatURI(formatTrackDirectory(track, tracks)))
		}
		text = append(text, '\n')
	}
	return text
}

func appendCaptions(text []byte, tracks []media.Track) []byte {
	for index := range tracks {
		if track := &tracks[index]; track.Kind == media.TrackCaptions {
			text = append(hlstag.AppendMediaTag(text, track, track.Group), '\n')
		}
	}
	return text
}

// appendGroups appends the attributes that refer to a pathway's tracks, and those of the encoder.
func appendGroups(text []byte, rendition *media.Rendition, tracks []media.Track, pathwayID string) []byte {
	if rendition.AudioGroup != "" && declaresAudio(tracks) {
		text = append(text, ",AUDIO="+hlstag.QuoteString(rendition.AudioGroup+"-"+pathwayID)...)
	}
	if rendition.Attributes != "" {
		text = append(text, ","+subtitlesAttribute.ReplaceAllString(rendition.Attributes, "${0}-"+pathwayID)...)
	}
	return text
}
