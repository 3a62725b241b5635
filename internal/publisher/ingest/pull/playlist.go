package pull

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media/attribute"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

const (
	defaultTargetDuration = 2 * time.Second
	dateTag               = "#EXT-X-PROGRAM-DATE-TIME"
	// mapTagPrefix precedes segment.initName in segment.tags.
	mapTagPrefix   = "#EXT-X-MAP:"
	identityFormat = "identity"
	maxKeyCount    = 16
)

var (
	uriAttribute     = regexp.MustCompile(`URI="[^"]*"`)
	extensionPattern = regexp.MustCompile(`^\.\w{1,8}$`)
	byteRangePattern = regexp.MustCompile(`^(\d{1,15})(?:@(\d{1,15}))?$`)
	// droppedTags name files that are not fetched, or steer between the origin's servers. The segments have the same media.
	droppedTags = []string{"#EXT-X-PART", "#EXT-X-PART-INF", "#EXT-X-PRELOAD-HINT", "#EXT-X-RENDITION-REPORT", "#EXT-X-CONTENT-STEERING", "#EXT-X-START"}
	// reservedExtensions would make ingest take a segment for another kind of file.
	reservedExtensions = []string{".m3u8", ".mpd", ".json", ".xml"}
)

// resource is a file of the origin, or length bytes of it from offset on.
type resource struct {
	address        *url.URL
	offset, length int64
	// isFromPublicServer means that such a server has named address, which therefore must not be internal.
	isFromPublicServer bool
}

// segment is what a media playlist says about one.
type segment struct {
	resource
	// name stands for the URL's path and the byte range. The host and the query can differ between two versions of the playlist.
	name string
	// sequence is the origin's number.
	sequence uint64
	duration time.Duration
	// date is zero if the playlist has none up to the segment.
	date time.Time
	// initSection has no address if there is none.
	initSection resource
	initName    string
	// keys are the EXT-X-KEY lines in effect, and tags the lines since the previous segment.
	keys, tags             []string
	isDiscontinuity, isGap bool
}

// isSameEntry reports whether two versions of a playlist describe one segment. A server can compute its dates anew for each.
func (s *segment) isSameEntry(other segment) bool {
	return s.name == other.name && s.sequence == other.sequence && s.date.Sub(other.date).Abs() <= s.duration
}

// mediaPlaylist is one version of an origin's playlist.
type mediaPlaylist struct {
	segments       []segment
	trailingTags   []string
	targetDuration time.Duration
	isEnded        bool
}

func (p *mediaPlaylist) getNewest() *segment { return &p.segments[len(p.segments)-1] }

// measureRange returns the duration of the segments from firstIndex up to endIndex, which is excluded.
func (p *mediaPlaylist) measureRange(firstIndex, endIndex int) (duration time.Duration) {
	for index := firstIndex; index < endIndex; index++ {
		duration += p.segments[index].duration
	}
	return duration
}

// measureAfter returns the duration of the segments whose numbers exceed sequence. Those that have left the playlist count as long as its first.
func (p *mediaPlaylist) measureAfter(sequence uint64) time.Duration {
	first := &p.segments[0]
	if sequence < first.sequence {
		return time.Duration(min(first.sequence-sequence-1, maxRecordCount))*first.duration + p.measureRange(0, len(p.segments))
	}
	return p.measureRange(int(min(sequence-first.sequence+1, uint64(len(p.segments)))), len(p.segments))
}

// hasMediaAfter reports whether a segment after index is no gap.
func (p *mediaPlaylist) hasMediaAfter(index int) bool {
	return slices.ContainsFunc(p.segments[index+1:], func(listed segment) bool { return !listed.isGap })
}

// hasSplice reports whether the playlist lists a discontinuity, or counts one that has left it.
func (p *mediaPlaylist) hasSplice() bool {
	return slices.ContainsFunc(p.segments, func(listed segment) bool { return listed.isDiscontinuity }) || slices.ContainsFunc(p.segments[0].tags, func(line string) bool {
		count, isSequence := strings.CutPrefix(line, "#EXT-X-DISCONTINUITY-SEQUENCE:")
		return isSequence && strings.Trim(count, " 0") != ""
	})
}

func (p *mediaPlaylist) getPollInterval() time.Duration {
	return time.Duration(pollFraction * float64(p.targetDuration))
}

// findName returns the index of the segment with name and sequence, or else of the only one of several with name, or -1.
func (p *mediaPlaylist) findName(name string, sequence uint64) int {
	found, count := -1, 0
	for index := range p.segments {
		if listed := &p.segments[index]; listed.name == name && listed.sequence == sequence {
			return index
		} else if listed.name == name {
			found, count = index, count+1
		}
	}
	if count > 1 || len(p.segments) == 1 {
		return -1
	}
	return found
}

// listLines returns the lines of a playlist without their white space.
func listLines(body []byte) ([]string, error) {
	text := strings.TrimPrefix(string(body), "\uFEFF")
	if !strings.HasPrefix(text, "#EXTM3U") {
		return nil, fmt.Errorf("playlist must begin with #EXTM3U, got %.16q", text)
	}
	var lines []string
	for line := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == '\n' || character == '\r' }) {
		name, _, _ := strings.Cut(strings.TrimSpace(line), ":")
		if name == "#EXT-X-DEFINE" {
			return nil, errors.New("playlist must have no EXT-X-DEFINE: variables are not supported")
		}
		if name != "" && !slices.Contains(droppedTags, name) {
			lines = append(lines, strings.TrimSpace(line))
		}
	}
	return lines, nil
}

func isMultivariant(lines []string) bool {
	return slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, "#EXT-X-STREAM-INF:") })
}

// resolveURI omits uri from its error, because that can hold a credential.
func resolveURI(base *url.URL, uri string) (*url.URL, error) {
	// A file name such as 10:20:30.ts is no scheme.
	address, err := base.Parse(uri)
	if err != nil {
		address, err = base.Parse("./" + uri)
	}
	if err != nil || address.Scheme != "http" && address.Scheme != "https" {
		return nil, errors.New("URI of a playlist or a segment must be a valid HTTP or HTTPS URL")
	}
	return address, nil
}

func replaceURI(line, uri string) string {
	return uriAttribute.ReplaceAllLiteralString(line, `URI="`+strings.ReplaceAll(uri, `"`, "%22")+`"`)
}

// resolveExternalURI makes the URI of a tag absolute, so that viewers get it from the origin. They must not get the pull's password.
func resolveExternalURI(base *url.URL, line string) string {
	reference, err := url.Parse(attribute.ParseList(line).GetValue("URI"))
	if err != nil || reference.IsAbs() || !uriAttribute.MatchString(line) {
		return line
	}
	address := base.ResolveReference(reference)
	address.User = reference.User
	return replaceURI(line, address.String())
}

// formatLocalName returns a name that is the same for each version of a URL, whose query can hold a token that changes.
func formatLocalName(address *url.URL, suffix string) string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(address.Path+suffix)))
}

// parseResource reads uri and an optional byte range, whose offset defaults to the end of previous.
func parseResource(base resource, uri, byteRange string, previous resource) (parsed resource, err error) {
	parsed.isFromPublicServer = base.isFromPublicServer
	if parsed.address, err = resolveURI(base.address, uri); err != nil || byteRange == "" {
		return parsed, err
	}
	match := byteRangePattern.FindStringSubmatch(byteRange)
	if match == nil || strings.Trim(match[1], "0") == "" {
		return parsed, fmt.Errorf("BYTERANGE must be a positive length and optionally @ and an offset, got %.32q", byteRange)
	}
	// The pattern matches only valid numbers.
	parsed.length, _ = strconv.ParseInt(match[1], 10, 64)
	if parsed.offset, _ = strconv.ParseInt(match[2], 10, 64); match[2] == "" {
		parsed.offset = previous.offset + previous.length
	}
	return parsed, nil
}

// parseMediaPlaylist keeps the tags that it does not interpret.
func parseMediaPlaylist(base resource, lines []string) (*mediaPlaylist, error) {
	parsed, next, byteRange := &mediaPlaylist{}, segment{}, ""
	for _, line := range lines {
		var err error
		switch name, value, _ := strings.Cut(line, ":"); {
		case name == "#EXTM3U", name == "#EXT-X-MEDIA-SEQUENCE" && len(parsed.segments) > 0:
		case name == "#EXT-X-BYTERANGE":
			byteRange = strings.TrimSpace(value)
		case name == "#EXT-X-MEDIA-SEQUENCE":
			if next.sequence, err = strconv.ParseUint(strings.TrimSpace(value), 10, 63); err != nil {
				return nil, fmt.Errorf("EXT-X-MEDIA-SEQUENCE must be a whole number, got %.32q", value)
			}
		case name == "#EXT-X-TARGETDURATION":
			parsed.targetDuration = parseSeconds(value)
		case name == "#EXT-X-ENDLIST":
			parsed.isEnded = true
		case name == "#EXT-X-MAP":
			attributes := attribute.ParseList(value)
			if next.initSection, err = parseResource(base, attributes.GetValue("URI"), attributes.GetValue("BYTERANGE"), resource{}); err != nil {
				return nil, fmt.Errorf("EXT-X-MAP: %w", err)
			}
			next.initName = formatLocalName(next.initSection.address, next.initSection.address.RawQuery+attributes.GetValue("BYTERANGE"))
			next.tags = append(next.tags, mapTagPrefix+next.initName)
		case name == "#EXT-X-KEY":
			if err = next.addKey(resolveExternalURI(base.address, line)); err != nil {
				return nil, err
			}
		case line[0] == '#':
			next.readTag(line)
		default:
			if next.resource, err = parseResource(base, line, byteRange, next.resource); err != nil {
				return nil, fmt.Errorf("segment %d: %w", next.sequence, err)
			}
			next.name = formatLocalName(next.address, fmt.Sprint(" ", next.offset, " ", next.length))
			parsed.segments, byteRange = append(parsed.segments, next), ""
			if !next.date.IsZero() {
				next.date = next.date.Add(next.duration)
			}
			next.sequence, next.duration, next.tags, next.isDiscontinuity, next.isGap = next.sequence+1, 0, nil, false, false
		}
	}
	parsed.trailingTags, parsed.targetDuration = next.tags, max(cmp.Or(parsed.targetDuration, defaultTargetDuration), time.Second)
	return parsed, nil
}

func (s *segment) readTag(line string) {
	s.tags = append(s.tags, line)
	switch name, value, _ := strings.Cut(line, ":"); name {
	case "#EXTINF":
		seconds, _, _ := strings.Cut(value, ",")
		s.duration = parseSeconds(seconds)
	case "#EXT-X-DISCONTINUITY":
		s.isDiscontinuity = true
	case "#EXT-X-GAP":
		s.isGap = true
	case dateTag:
		s.date = cmp.Or(attribute.ParseList("DATE="+value).GetDate("DATE"), s.date)
	}
}

// addKey replaces the key of the same format, or all of them with the method NONE.
func (s *segment) addKey(line string) error {
	getFormat := func(key string) string { return cmp.Or(attribute.ParseList(key).GetValue("KEYFORMAT"), identityFormat) }
	s.tags = append(s.tags, line)
	s.keys = append(slices.DeleteFunc(slices.Clone(s.keys), func(earlier string) bool { return getFormat(earlier) == getFormat(line) }), line)
	if attribute.ParseList(line).GetValue("METHOD") == "NONE" {
		s.keys = nil
	}
	if len(s.keys) > maxKeyCount {
		return fmt.Errorf("a segment must have at most %d key formats, got %d", maxKeyCount, len(s.keys))
	}
	return nil
}

// isOpaque reports whether the file is encrypted as a whole.
func (s *segment) isOpaque() bool {
	return slices.ContainsFunc(s.keys, hlstag.EncryptsWholeFile)
}

// getExtension returns that of the origin, which tells the container of an encrypted file.
func (s *segment) getExtension() string {
	if extension := strings.ToLower(path.Ext(s.address.Path)); extensionPattern.MatchString(extension) && !slices.Contains(reservedExtensions, extension) {
		return extension
	}
	return ".bin"
}

// parseSeconds returns 0 for an invalid number, and at most a minute.
func parseSeconds(text string) time.Duration {
	duration, _ := time.ParseDuration(strings.TrimSpace(text) + "s")
	return min(max(duration, 0), time.Minute)
}
