// Package hlsformat defines the URLs, tickets and multivariant playlist that steering nodes and edges share.
//
// A steering node answers JoinPattern with a multivariant playlist, whose URLs
// hold a ticket and name two edges. The edges serve everything else, except for a player's first seconds.
package hlsformat

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// PathPrefix begins every HLS path. Credentials follow it, so that relative URIs inherit them.
const PathPrefix = "/hls/"

// JoinPattern is the http.ServeMux pattern of the multivariant playlist on a steering node.
const JoinPattern = "GET " + PathPrefix + "{token}/{channel}/" + multivariantFileName

// MediaPattern is the pattern of media playlists, segments and initialization sections.
const MediaPattern = "GET " + PathPrefix + "{ticket}/{rendition}/{file}"

// SteeringFileName is the name of the Content Steering manifest.
const SteeringFileName = "steering.json"

const (
	multivariantFileName = "index.m3u8"
	initPrefix           = "init-"
	initExtension        = ".mp4"
)

// PlaylistKind is the file name of a media playlist.
type PlaylistKind string

// A live playlist has the newest entries, and a replay playlist the whole replay window.
const (
	LivePlaylist   PlaylistKind = "live.m3u8"
	ReplayPlaylist PlaylistKind = "replay.m3u8"
)

// FormatJoinURL returns the URL that a player opens, on the steering node at hostPort.
func FormatJoinURL(hostPort, token, channel string) string {
	return formatURL(hostPort, url.PathEscape(token), url.PathEscape(channel), multivariantFileName)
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

// GetSegmentFormat returns the file extension and media type of a container's segments.
func GetSegmentFormat(container media.Container) (extension, contentType string) {
	switch container {
	case media.ContainerMPEGTS:
		return ".ts", "video/mp2t"
	case media.ContainerFMP4:
		return ".m4s", "video/mp4"
	case media.ContainerWebVTT:
		return ".vtt", "text/vtt; charset=utf-8"
	default:
		return ".bin", "application/octet-stream"
	}
}

// SetPlaylistHeaders sets the type and the lifetime of a media playlist.
func SetPlaylistHeaders(header http.Header) {
	header["Content-Type"], header["Cache-Control"] = []string{PlaylistContentType}, []string{"max-age=1"}
}

// SetSegmentHeaders sets the type and the lifetime of a segment or an initialization section.
func SetSegmentHeaders(header http.Header, container media.Container) {
	_, contentType := GetSegmentFormat(container)
	header["Content-Type"], header["Cache-Control"] = []string{contentType}, []string{"max-age=7200, immutable"}
}

// FormatSegmentName returns the file name of the segments of entry.
func FormatSegmentName(entry *media.Entry) string {
	extension, _ := GetSegmentFormat(entry.Container)
	return strconv.FormatUint(entry.Sequence, 10) + extension
}

// FormatInitName names an initialization section by its discontinuity number, which
// stays the same while the playlist's window moves.
func FormatInitName(discontinuity uint32) string {
	return initPrefix + strconv.FormatUint(uint64(discontinuity), 10) + initExtension
}

// ParseFileNumber returns the sequence or discontinuity number in the name of a segment or initialization section.
func ParseFileNumber(name string) (number uint64, isInit, ok bool) {
	name, isInit = strings.CutPrefix(name, initPrefix)
	digits, _, _ := strings.Cut(name, ".")
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, isInit, err == nil
}
