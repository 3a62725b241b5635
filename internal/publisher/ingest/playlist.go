package ingest

import (
	"cmp"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/bolero-sports/spillway/internal/media/attribute"
)

const (
	// maxPlaylistLength holds an event playlist of two days.
	maxPlaylistLength = 8 << 20
	// maxYear is the last that JSON can encode, in any zone.
	maxYear      = 9999
	dateRangeTag = "#EXT-X-DATERANGE"
	// usualDurationSampleCount is how many segments precede the newest in ffmpeg's default playlist.
	usualDurationSampleCount = 4
)

var (
	// channelPrefix is the part of an upload's URL before the file's path.
	channelPrefix = regexp.MustCompile(`^(\w*:?//[^/]+)?(/token/[^/]+)?/ingest/[^/]+/`)

	// serverPrefix is the part of any other absolute URI before its path.
	serverPrefix = regexp.MustCompile(`^(\w*:?//[^/]+)?/`)

	// structuralTags describe the encoder's own playlists, and have no meaning in those that edges write.
	structuralTags = []string{
		"#EXTM3U", "#EXT-X-VERSION", "#EXT-X-TARGETDURATION", "#EXT-X-MEDIA-SEQUENCE", "#EXT-X-DISCONTINUITY-SEQUENCE", "#EXT-X-PLAYLIST-TYPE",
		"#EXT-X-INDEPENDENT-SEGMENTS", "#EXT-X-ALLOW-CACHE", "#EXT-X-BITRATE", "#EXT-X-GAP", "#EXT-X-SERVER-CONTROL", "#EXT-X-SKIP",
	}
	// unsupportedTags are those without a URI that viewers must not get.
	unsupportedTags = []string{"#EXT-X-START", "#EXT-X-DEFINE", "#EXT-X-PART-INF", "#EXT-X-CONTENT-STEERING"}
)

// shouldPassTag reports whether viewers get a line that the parser does not interpret. It adds a tag that is lost to omissions.
func shouldPassTag(line string, omissions *[]string) bool {
	name, value, _ := strings.Cut(line, ":")
	if !strings.HasPrefix(name, "#EXT") || slices.Contains(structuralTags, name) {
		return false
	}
	uri := attribute.ParseList(value).GetValue("URI")
	if slices.Contains(unsupportedTags, name) || uri != "" && !isExternalURI(uri) || strings.Contains(line, "\r") {
		*omissions = append(*omissions, "the tag "+name[1:])
		return false
	}
	return true
}

// normalizeLine trims a playlist's line, and makes a tag UTF-8. A URI keeps its bytes, which name a file.
func normalizeLine(line string, omissions *[]string) string {
	if line = strings.TrimSpace(line); strings.HasPrefix(line, "#EXT") && !utf8.ValidString(line) {
		name, _, _ := strings.Cut(line, ":")
		*omissions = append(*omissions, "text that is not UTF-8 in the tag "+name[1:])
		return strings.ToValidUTF8(line, "?")
	}
	return line
}

// listedSegment is what a media playlist says about a segment.
type listedSegment struct {
	// initPath is empty if the segment has no initialization section.
	path, initPath string
	sequence       uint64
	// start is the sum of the earlier durations. duration is 0 if the playlist gives none.
	start, duration    time.Duration
	keySet, initKeySet keySet
	// beginsPlaylist means that the playlist has listed no segment before it.
	beginsPlaylist bool
	// hasSplice means that this or an earlier segment of the version, which has spliceSequence, has a discontinuity. spliceAge is the time since.
	hasSplice      bool
	spliceSequence uint64
	spliceAge      time.Duration
	segmentTags
}

// segmentTags is the part of a listing that accompanies the segment's media.
type segmentTags struct {
	// programTime is zero if the playlist gives none.
	programTime     time.Time
	isDiscontinuity bool
	// usualDuration is the median of the last few durations before this one and since a discontinuity, or 0.
	usualDuration time.Duration
	// isLast means that EXT-X-ENDLIST follows.
	isLast bool
	// tags holds the lines to pass through.
	tags []string
	// keys and initKeys are as in media.Rendition.
	keys, initKeys string
	// isOpaque means that the segment is not read, because it or an earlier one of its playlist is encrypted as a whole.
	isOpaque bool
	// hasFailedUpload is the result of catalog.hasFailedUpload.
	hasFailedUpload bool
	// restoredTime is the arrival of a file that the previous process has received or that no playlist has listed, or when one was due during a pause. Otherwise it is zero.
	restoredTime time.Time
}

// mediaPlaylist is a parsed media playlist.
type mediaPlaylist struct {
	segments []listedSegment
	// partPaths holds the low-latency parts that are files of their own.
	partPaths map[string]bool
	isEnded   bool
	omissions []string
}

func isMultivariantPlaylist(body string) bool {
	return strings.Contains(body, "\n#EXT-X-STREAM-INF:") || strings.Contains(body, "\n#EXT-X-MEDIA:")
}

// parseMediaPlaylist does not use gohlslib, which drops unknown tags and refuses
// numbers that ffmpeg writes: a target duration of 0, and sequence numbers from 2^31.
func parseMediaPlaylist(file upload) (parsed mediaPlaylist, err error) {
	if text := strings.TrimSpace(string(file.body)); strings.Contains(text, "\r") && !strings.Contains(text, "\n") {
		return mediaPlaylist{}, fmt.Errorf("the lines of playlist %q must end with LF or CRLF, got CR", path.Base(file.path))
	}
	var next listedSegment
	var isByteRange bool
	var durations []time.Duration
	parsed.partPaths = make(map[string]bool)
	for line := range strings.Lines(string(file.body)) {
		line = normalizeLine(line, &parsed.omissions)
		switch name, value, _ := strings.Cut(line, ":"); {
		case name == "#EXT-X-I-FRAMES-ONLY", name == "#EXT-X-IMAGES-ONLY":
			return mediaPlaylist{omissions: []string{"the trick-play playlist " + file.path}}, nil
		case name == "#EXT-X-KEY":
			if next.keySet, err = next.keySet.withTag(line); err != nil {
				return mediaPlaylist{}, err
			}
			next.isOpaque = next.isOpaque || next.keySet.encryptsWholeFiles()
		case name == "#EXT-X-BYTERANGE":
			isByteRange = true
		case name == "#EXT-X-PART" && !strings.Contains(value, "BYTERANGE="):
			parsed.partPaths[resolvePath(file.path, attribute.ParseList(value).GetValue("URI"))] = true
			parsed.omissions = append(parsed.omissions, "the tag "+name[1:])
		case name == "#EXT-X-ENDLIST":
			parsed.isEnded = true
			if len(parsed.segments) > 0 {
				parsed.segments[len(parsed.segments)-1].isLast = true
			}
		case line == "" || next.readTag(file.path, name, value):
		case line[0] == '#':
			if shouldPassTag(line, &parsed.omissions) {
				next.tags = append(next.tags, line)
			}
		case isByteRange:
			return mediaPlaylist{}, fmt.Errorf("segment %q must be a whole file", path.Base(line))
		default:
			if next.path = resolvePath(file.path, line); next.isDiscontinuity {
				durations, next.hasSplice, next.spliceSequence, next.spliceAge = nil, true, next.sequence, 0
			}
			if len(durations) > 0 {
				next.usualDuration = slices.Sorted(slices.Values(durations))[(len(durations)-1)/2]
			}
			durations = append(durations[max(0, len(durations)+1-usualDurationSampleCount):], next.duration)
			parsed.segments, next = append(parsed.segments, next), next.newSuccessor()
		}
	}
	parsed.addTrailingTags(next.tags)
	return parsed, nil
}

// addTrailingTags takes the tags after the last segment. A date range states its own time, and others precede the next segment, if one follows.
func (p *mediaPlaylist) addTrailingTags(lines []string) {
	for _, line := range lines {
		if name, _, _ := strings.Cut(line, ":"); name == dateRangeTag && len(p.segments) > 0 {
			last := &p.segments[len(p.segments)-1]
			last.tags = append(last.tags, line)
		} else if p.isEnded {
			p.omissions = append(p.omissions, "the tag "+name[1:]+" after the last segment")
		}
	}
}

// readTag reports whether the tag is one that sets a field of s.
func (s *listedSegment) readTag(playlistPath, name, value string) bool {
	switch name {
	case "#EXT-X-MAP":
		s.initPath = resolvePath(playlistPath, attribute.ParseList(value).GetValue("URI"))
		s.initKeySet = nil
		if s.keySet.encryptsWholeFiles() {
			s.initKeySet = s.keySet
		}
	case "#EXT-X-MEDIA-SEQUENCE":
		s.sequence, _ = strconv.ParseUint(strings.TrimSpace(value), 10, 64) // Without a valid one, players count from 0 too.
	case "#EXT-X-DISCONTINUITY":
		s.isDiscontinuity = true
	case "#EXTINF":
		seconds, _, _ := strings.Cut(value, ",")
		s.duration, _ = time.ParseDuration(strings.TrimSpace(seconds) + "s") // Without a valid one, the media's own duration is used.
	case "#EXT-X-PROGRAM-DATE-TIME":
		s.programTime = cmp.Or(parseDate(value), s.programTime)
	default:
		return false
	}
	return true
}

// parseDate returns the zero time for an invalid value.
func parseDate(value string) time.Time {
	// ffmpeg writes the zone without a colon.
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05"} {
		if parsed, err := time.Parse(layout, value); err == nil && parsed.Year() > 0 && parsed.Year() < maxYear {
			return parsed.UTC()
		}
	}
	return time.Time{}
}

// newSuccessor returns what the next segment inherits.
func (s *listedSegment) newSuccessor() listedSegment {
	return listedSegment{
		initPath: s.initPath, sequence: s.sequence + 1, start: s.start + s.duration, keySet: s.keySet, initKeySet: s.initKeySet,
		hasSplice: s.hasSplice, spliceSequence: s.spliceSequence, spliceAge: s.spliceAge + s.duration,
		segmentTags: segmentTags{programTime: advanceTime(s.programTime, s.duration), isOpaque: s.isOpaque},
	}
}

// advanceTime keeps a zero time zero.
func advanceTime(start time.Time, duration time.Duration) time.Time {
	if start.IsZero() {
		return start
	}
	return start.Add(duration)
}

// resolvePath returns the upload path of uri, which appears in the playlist at playlistPath.
func resolvePath(playlistPath, uri string) string {
	// url.Parse would take the start of a file name such as cup-10:20:30.ts for a scheme.
	uri, _, _ = strings.Cut(uri, "?")
	if decoded, err := url.PathUnescape(uri); err == nil {
		uri = decoded
	}
	uri = parseFileKey(uri).Path
	if prefix := channelPrefix.FindString(uri); prefix != "" {
		return path.Join(".", uri[len(prefix):])
	}
	if prefix := serverPrefix.FindString(uri); prefix != "" {
		return path.Join("/", uri[len(prefix):])
	}
	return path.Join(path.Dir(playlistPath), uri)
}

// localizePath returns the upload path for a result of resolvePath that lies outside the channel, as with a base URL
// for viewers. That is its part from the playlist's directory on, or after the channel's name, or else its file name.
func localizePath(channel, playlistPath, resolved string) string {
	if !strings.HasPrefix(resolved, "/") && !strings.HasPrefix(resolved, "../") {
		return resolved
	}
	directory := path.Dir(playlistPath)
	if index := strings.LastIndex(resolved, "/"+directory+"/"); index >= 0 {
		return resolved[index+1:]
	}
	if _, rest, ok := strings.Cut(resolved, "/"+channel+"/"); ok && strings.Contains(rest, "/") {
		return rest
	}
	return path.Join(directory, path.Base(resolved))
}
