package localhls

import (
	"fmt"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

// The names of the playlists, apart from those of tracks.
const (
	MultivariantName  = "index.m3u8"
	MediaPlaylistName = "media.m3u8"
)

// RenderMultivariant returns a playlist with one variant and the Tracks of the newest entry, which must exist. The selected
// tracks are the defaults, and only they have a playlist. directory precedes each URI.
func (w *Window) RenderMultivariant(directory string) []byte {
	newest := w.GetNewestEntry()
	text := []byte("#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n" + newest.Declarations)
	var tracks []media.Track
	var groups [len(hlstag.MediaTypes)]string
	for _, track := range newest.Tracks {
		track.IsDefault = track.IsSelected
		text = hlstag.AppendMediaTag(text, &track.Track, track.Kind.String())
		if !track.IsEmbedded {
			text = fmt.Appendf(text, ",URI=%q", directory+formatTrackID(&track.Track)+playlistExtension)
		}
		text, tracks = append(text, '\n'), append(tracks, track.Track)
		groups[track.Kind] = fmt.Sprintf(",%s=%q", hlstag.MediaTypes[track.Kind], track.Kind)
	}
	text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d", newest.Bitrate)
	if codecs := hlstag.ListCodecs(&newest.Rendition, tracks); codecs != "" {
		text = append(text, ",CODECS="+hlstag.QuoteString(codecs)...)
	}
	for _, attribute := range groups {
		text = append(text, attribute...)
	}
	if newest.VariantAttributes != "" {
		text = append(text, ","+newest.VariantAttributes...)
	}
	return append(text, "\n"+directory+MediaPlaylistName+"\n"...)
}
