package hlstag

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
)

// MediaTypes holds the TYPE of each media.TrackKind, which is also the attribute by which a variant names a group.
var MediaTypes = [...]string{media.TrackAudio: "AUDIO", media.TrackSubtitles: "SUBTITLES", media.TrackCaptions: "CLOSED-CAPTIONS"}

// AppendMediaTag appends the EXT-X-MEDIA tag of track, without its URI and newline. Media3 cannot parse an empty NAME.
func AppendMediaTag(text []byte, track *media.Track, group string) []byte {
	text = fmt.Appendf(text, "#EXT-X-MEDIA:TYPE=%s,GROUP-ID=%s,NAME=%s", MediaTypes[track.Kind], QuoteString(group), QuoteString(cmp.Or(track.Name, track.Language, track.Kind.String())))
	text = append(text, ",LANGUAGE="+QuoteString(cmp.Or(track.Language, "und"))...)
	if track.IsDefault {
		text = append(text, ",DEFAULT=YES"...)
	}
	if track.Attributes != "" {
		text = append(text, ","+track.Attributes...)
	}
	return text
}

// QuoteString returns a quoted-string of HLS, which has no escape sequences.
func QuoteString(text string) string { return `"` + strings.ReplaceAll(text, `"`, "'") + `"` }

// ListCodecs returns the codecs of rendition and of the tracks that play with it, or "" if one is not known.
func ListCodecs(rendition *media.Rendition, tracks []media.Track) string {
	codecs := strings.Split(rendition.Codecs, ",")
	for _, track := range tracks {
		if track.Kind == media.TrackAudio && !track.IsEmbedded && track.Group == rendition.AudioGroup || track.Kind == media.TrackSubtitles && track.Codecs != "" {
			if !slices.Contains(codecs, track.Codecs) {
				codecs = append(codecs, track.Codecs)
			}
		}
	}
	if slices.Contains(codecs, "") {
		return ""
	}
	return strings.Join(codecs, ",")
}

// GetFileFormat returns the file extension and media type of a track's segments.
func GetFileFormat(track *media.Track) (extension, contentType string) {
	switch track.Container {
	case media.ContainerMPEGTS:
		return ".ts", "video/mp2t"
	case media.ContainerFMP4:
		return ".m4s", "video/mp4"
	case media.ContainerWebVTT:
		return ".vtt", "text/vtt; charset=utf-8"
	case media.ContainerPackedAudio:
		switch track.Codecs {
		case "ac-3":
			return ".ac3", "audio/ac3"
		case "ec-3":
			return ".ec3", "audio/eac3"
		case "mp4a.40.34", "mp3":
			return ".mp3", "audio/mpeg"
		}
		return ".aac", "audio/aac"
	default:
		return ".bin", "application/octet-stream"
	}
}
