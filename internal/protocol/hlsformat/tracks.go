package hlsformat

import (
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

var (
	trackIDPattern     = regexp.MustCompile(`^(audio|subtitles)-[0-9a-f]{8}$`)
	subtitlesAttribute = regexp.MustCompile(`\bSUBTITLES="[^"]*`)
)

// FormatTrackID returns the directory of a track's files. Unlike its index, it survives a change of the other tracks.
func FormatTrackID(track *media.Track) string {
	return fmt.Sprintf("%s-%08x", track.Kind, crc32.ChecksumIEEE([]byte(track.Group+"\n"+track.Name)))
}

// findTrack returns the index in entry.Tracks of the track with trackID, or -1. Another audio
// track stands in for one that a restarted encoder has renamed, since a player stalls without audio.
func findTrack(entry *media.Entry, trackID string) int {
	index := findOwnTrack(entry, trackID)
	if index < 0 && (Stream{TrackID: trackID}).IsAudio() {
		return slices.IndexFunc(entry.Tracks, isSeparateAudio)
	}
	return index
}

func findOwnTrack(entry *media.Entry, trackID string) int {
	return slices.IndexFunc(entry.Tracks, func(track media.Track) bool { return !track.IsEmbedded && FormatTrackID(&track) == trackID })
}

// HasTrack reports whether one of entries has the track with trackID itself, and not only a stand-in.
func HasTrack(entries []*media.Entry, trackID string) bool {
	var checked []media.Track
	for _, entry := range slices.Backward(entries) {
		// Most entries repeat the tracks of their successor, and a comparison costs far less than an ID.
		if !slices.EqualFunc(checked, entry.Tracks, hasSameID) && findOwnTrack(entry, trackID) >= 0 {
			return true
		}
		checked = entry.Tracks
	}
	return false
}

func hasSameID(a, b media.Track) bool {
	return a.Kind == b.Kind && a.Group == b.Group && a.Name == b.Name && a.IsEmbedded == b.IsEmbedded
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
			text = fmt.Appendf(text, ",STABLE-RENDITION-ID=\"%s\",URI=\"%s\"", FormatTrackID(track), formatURI(FormatTrackID(track)))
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
