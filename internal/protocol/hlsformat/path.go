package hlsformat

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// PathPrefix begins every HLS path. Credentials follow it, so that relative URIs inherit them.
const PathPrefix = "/hls/"

// JoinPattern is the http.ServeMux pattern of the multivariant playlist on a steering node.
const JoinPattern = "GET " + PathPrefix + "{token}/{channel}/" + MultivariantFileName

// MediaPattern is the pattern of media playlists, segments and initialization sections.
const MediaPattern = "GET " + PathPrefix + "{ticket}/{rendition}/{file}"

// SteeringFileName is the name of the Content Steering manifest.
const SteeringFileName = "steering.json"

// MultivariantFileName is the name of every multivariant playlist.
const MultivariantFileName = "index.m3u8"

// PlaylistKind is the file name of a media playlist.
type PlaylistKind string

// A live playlist has the newest entries, and a replay playlist the whole replay window.
// A rewind playlist lists its File.RewindDuration as a live playlist has listed it, but without a viewer's own substitutes.
const (
	LivePlaylist   PlaylistKind = "live.m3u8"
	ReplayPlaylist PlaylistKind = "replay.m3u8"
	RewindPlaylist PlaylistKind = "dvr.m3u8"
)

// FormatJoinURL returns the URL that a player opens, on the steering node at hostPort.
func FormatJoinURL(hostPort, token, channel string) string {
	return formatURL(hostPort, url.PathEscape(token), url.PathEscape(channel), MultivariantFileName)
}

func formatURL(hostPort string, elements ...string) string {
	return "https://" + hostPort + PathPrefix + strings.Join(elements, "/")
}

// FormatPathwayID returns the Content Steering pathway of an edge.
func FormatPathwayID(id wire.EdgeID) string { return fmt.Sprintf("%016x", uint64(id)) }

// ParsePathwayID is the inverse of FormatPathwayID.
func ParsePathwayID(text string) (wire.EdgeID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		return 0, fmt.Errorf("pathway ID must be a 64-bit hexadecimal number, got %q", text)
	}
	return wire.EdgeID(id), nil
}

// SetPlaylistHeaders sets the type and the lifetime of a media playlist.
func SetPlaylistHeaders(header http.Header) {
	header["Content-Type"], header["Cache-Control"] = []string{PlaylistContentType}, []string{"max-age=1"}
}
