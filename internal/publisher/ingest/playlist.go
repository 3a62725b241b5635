package ingest

import (
	"bytes"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"strings"
)

// maxPlaylistLength holds an event playlist of two days.
const maxPlaylistLength = 8 << 20

var (
	mapTag = regexp.MustCompile(`^#EXT-X-MAP:.*\bURI="([^"]*)"`)
	// channelPrefix is the part of an upload's URL before the file's path.
	channelPrefix = regexp.MustCompile(`^(\w*:?//[^/]+)?(/token/[^/]+)?/ingest/[^/]+/`)
)

// listedSegment is a segment's path, and that of its initialization section if it has one.
type listedSegment struct{ path, initPath string }

func isMultivariantPlaylist(body []byte) bool {
	return bytes.Contains(body, []byte("\n#EXT-X-STREAM-INF:"))
}

// parseMediaPlaylist returns the segments that file lists. It reads no number, because none is used, and
// gohlslib refuses some that ffmpeg writes: a target duration of 0, and sequence numbers from 2^31.
func parseMediaPlaylist(file upload) ([]listedSegment, error) {
	var segments []listedSegment
	var initPath string
	var isEncrypted, isByteRange bool
	for line := range strings.Lines(string(file.body)) {
		line = strings.TrimSpace(line)
		switch match := mapTag.FindStringSubmatch(line); {
		case match != nil:
			initPath = resolvePath(file.path, match[1])
		case strings.HasPrefix(line, "#EXT-X-KEY:"):
			isEncrypted = !strings.Contains(line, "METHOD=NONE")
		case strings.HasPrefix(line, "#EXT-X-BYTERANGE:"):
			isByteRange = true
		case line == "" || line[0] == '#':
		case isEncrypted || isByteRange:
			return nil, fmt.Errorf("segment %q must be a whole, unencrypted file", path.Base(line))
		default:
			segments = append(segments, listedSegment{resolvePath(file.path, line), initPath})
		}
	}
	return segments, nil
}

// resolvePath returns the upload path of uri, which appears in the playlist at playlistPath.
func resolvePath(playlistPath, uri string) string {
	// url.Parse would take the start of a file name such as cup-10:20:30.ts for a scheme.
	uri, _, _ = strings.Cut(uri, "?")
	if decoded, err := url.PathUnescape(uri); err == nil {
		uri = decoded
	}
	if prefix := channelPrefix.FindString(uri); prefix != "" {
		return uri[len(prefix):]
	}
	return path.Join(path.Dir(playlistPath), uri)
}
