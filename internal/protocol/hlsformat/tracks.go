package hlsformat

import (
	"fmt"
	"hash/crc32"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

const languageParameter = "language"

var (
	trackDirectoryPattern = regexp.MustCompile(`^(audio|subtitles)-[0-9a-f]{8}(\.[\w-]{1,35})?$`)
	subtitlesAttribute    = regexp.MustCompile(`\bSUBTITLES="[^"]*`)
)

// FormatTrackID returns the directory of a track's files. Unlike its index, it survives a change of the other tracks.
func FormatTrackID(track *media.Track) string {
	return fmt.Sprintf("%s-%08x", track.Kind, crc32.ChecksumIEEE([]byte(track.Group+"\n"+track.Name)))
}

// formatTrackDirectory returns the ID of track, followed by "." and its language if tracks has another language of its kind.
func formatTrackDirectory(track *media.Track, tracks []media.Track) string {
	directory := FormatTrackID(track) + "." + track.Language
	if trackDirectoryPattern.MatchString(directory) && slices.ContainsFunc(tracks, func(other media.Track) bool { return other.Kind == track.Kind && other.Language != track.Language }) {
		return directory
	}
	return FormatTrackID(track)
}

// ReadLanguage sets s.Language from the query of a track's playlist, if that has a valid one.
func (s *Stream) ReadLanguage(query url.Values) {
	if language := query.Get(languageParameter); language != "" && trackDirectoryPattern.MatchString(s.TrackID+"."+language) {
		s.Language = language
	}
}

// findTrack returns the index in entry.Tracks of the track of s, or -1. A track of the same language stands in
// for one that a restarted encoder has renamed. Failing that, any audio track does, since a player stalls without audio.
func (s Stream) findTrack(entry *media.Entry) int {
	index := findOwnTrack(entry, s.TrackID)
	if s.Language != "" && (index < 0 || entry.Tracks[index].Language != s.Language) {
		if standIn := slices.IndexFunc(entry.Tracks, func(track media.Track) bool {
			return !track.IsEmbedded && track.Language == s.Language && strings.HasPrefix(s.TrackID, track.Kind.String())
		}); standIn >= 0 {
			return standIn
		}
	}
	if index < 0 && s.IsAudio() {
		return slices.IndexFunc(entry.Tracks, isSeparateAudio)
	}
	return index
}

func findOwnTrack(entry *media.Entry, trackID string) int {
	return slices.IndexFunc(entry.Tracks, func(track media.Track) bool { return !track.IsEmbedded && FormatTrackID(&track) == trackID })
}

// HasTrack reports whether one of entries has the track of stream itself, and not only a stand-in.
func HasTrack(entries []*media.Entry, stream Stream) bool {
	var checked []media.Track
	for _, entry := range slices.Backward(entries) {
		// Most entries repeat the tracks of their successor, and a comparison costs far less than an ID.
		if slices.EqualFunc(checked, entry.Tracks, hasSameDirectory) {
			continue
		}
		if index := findOwnTrack(entry, stream.TrackID); index >= 0 && (stream.Language == "" || stream.Language == entry.Tracks[index].Language) {
			return true
		}
		checked = entry.Tracks
	}
	return false
}

func hasSameDirectory(a, b media.Track) bool {
	return a.Kind == b.Kind && a.Group == b.Group && a.Name == b.Name && a.Language == b.Language && a.IsEmbedded == b.IsEmbedded
}

func isSeparateAudio(track media.Track) bool {
	return track.Kind == media.TrackAudio && !track.IsEmbedded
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
			text = fmt.Appendf(text, ",STABLE-RENDITION-ID=\"%s\",URI=\"%s\"", FormatTrackID(track), formatURI(formatTrackDirectory(track, tracks)))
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
