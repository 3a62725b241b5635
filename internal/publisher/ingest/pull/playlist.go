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
)

// maxTrackCount bounds the media playlists that are followed. It exceeds what a channel carries.
const maxTrackCount = 48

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
}

// segment is what a media playlist says about one.
type segment struct {
	resource
	sequence uint64
	duration time.Duration
	// initSection has no address if there is none.
	initSection resource
	// name and initName are those in the local playlist, whose text lists the segment up to textLength.
	name, initName         string
	textLength             int
	isDiscontinuity, isGap bool
}

// mediaPlaylist is an origin's playlist, and its text with local names.
type mediaPlaylist struct {
	text           []byte
	segments       []segment
	targetDuration time.Duration
	isEnded        bool
}

// renderUpTo returns the local playlist that ends with the segment at index.
func (p *mediaPlaylist) renderUpTo(index int) []byte {
	if p.isEnded && index == len(p.segments)-1 {
		return slices.Clone(p.text)
	}
	return slices.Clone(p.text[:p.segments[index].textLength])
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

// trackName is the local directory of a media playlist, and its URI without the query.
type trackName struct{ directory, uri string }

// trackNames is keyed by what the multivariant playlist declares of a track, and its index among equal declarations.
type trackNames map[string]trackName

// parseMultivariant returns the playlist with local names, and the URL of each media playlist by its directory. Only the first pathway is followed.
// It updates names: a track keeps its directory if only its URI changes, because an origin can put a new session ID there with each reload.
func (names *trackNames) parseMultivariant(base *url.URL, lines []string) (text []byte, tracks map[string]*url.URL, err error) {
	previous, current, directories, counts := *names, trackNames{}, map[string]string{}, map[string]int{}
	tracks = map[string]*url.URL{}
	addTrack := func(uri, declaration string) string {
		address, resolveErr := resolveURI(base, uri)
		if err = cmp.Or(err, resolveErr); resolveErr != nil {
			return ""
		}
		if directory := directories[address.RequestURI()]; directory != "" { // A later host is a backup of the first.
			return directory + "/" + playlistName
		}
		counts[declaration]++
		key, name := fmt.Sprint(declaration, " ", counts[declaration]), trackName{directory: formatLocalName(address, "")}
		name.uri, _, _ = strings.Cut(uri, "?")
		if old, isKnown := previous[key]; isKnown && (old.uri == name.uri || !slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, old.uri) })) {
			name.directory = old.directory
		}
		if tracks[name.directory] != nil {
			name.directory = formatLocalName(address, "?"+address.RawQuery)
		}
		current[key], directories[address.RequestURI()], tracks[name.directory] = name, name.directory, address
		return name.directory + "/" + playlistName
	}
	resolution := ""
	kept := selectFirstPathway(lines)
	for _, line := range kept {
		switch name, value, _ := strings.Cut(line, ":"); {
		case line[0] != '#':
			line = addTrack(line, resolution)
		case name == "#EXT-X-STREAM-INF":
			resolution = attribute.ParseList(value).GetValue("RESOLUTION")
		case name == "#EXT-X-MEDIA" && uriAttribute.MatchString(line):
			attributes := attribute.ParseList(value)
			line = replaceURI(line, addTrack(attributes.GetValue("URI"), attributes.GetValue("GROUP-ID")+" "+attributes.GetValue("NAME")))
		case name == "#EXT-X-SESSION-KEY":
			line = resolveExternalURI(base, line)
		case name == "#EXT-X-I-FRAME-STREAM-INF", name == "#EXT-X-IMAGE-STREAM-INF":
			line = replaceURI(line, "omitted.m3u8") // Ingest then names the tag as not carried.
		}
		text = append(text, line+"\n"...)
	}
	if len(tracks) > maxTrackCount {
		err = fmt.Errorf("multivariant playlist must name at most %d media playlists, got %d", maxTrackCount, len(tracks))
	}
	if err == nil {
		*names = current
	}
	return text, tracks, err
}

// selectFirstPathway omits the variants of other pathways, and the groups that only those use.
func selectFirstPathway(lines []string) (kept []string) {
	var pathway *string
	isUsed, isSkipping := map[string]bool{}, false
	for _, line := range lines {
		if value, isVariant := strings.CutPrefix(line, "#EXT-X-STREAM-INF:"); isVariant {
			attributes := attribute.ParseList(value)
			pathway = cmp.Or(pathway, new(attributes.GetValue("PATHWAY-ID")))
			isSkipping = attributes.GetValue("PATHWAY-ID") != *pathway
			for _, mediaType := range []string{"AUDIO", "SUBTITLES"} {
				key := mediaType + attributes.GetValue(mediaType)
				isUsed[key] = isUsed[key] || !isSkipping
			}
		}
		if !isSkipping {
			kept = append(kept, line)
		}
		isSkipping = isSkipping && line[0] == '#'
	}
	return slices.DeleteFunc(kept, func(line string) bool {
		attributes := attribute.ParseList(line)
		isGroupUsed, isNamed := isUsed[attributes.GetValue("TYPE")+attributes.GetValue("GROUP-ID")]
		return strings.HasPrefix(line, "#EXT-X-MEDIA:") && isNamed && !isGroupUsed
	})
}

// parseResource reads uri and an optional byte range, whose offset defaults to the end of previous.
func parseResource(base *url.URL, uri, byteRange string, previous resource) (parsed resource, err error) {
	if parsed.address, err = resolveURI(base, uri); err != nil || byteRange == "" {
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

// parseMediaPlaylist names each segment by its number, and keeps all other tags.
func parseMediaPlaylist(base *url.URL, lines []string) (*mediaPlaylist, error) {
	parsed, next, byteRange := &mediaPlaylist{}, segment{}, ""
	for _, line := range lines {
		var err error
		switch name, value, _ := strings.Cut(line, ":"); {
		case name == "#EXT-X-BYTERANGE":
			byteRange = strings.TrimSpace(value)
			continue
		case name == "#EXT-X-MEDIA-SEQUENCE" && len(parsed.segments) == 0:
			if next.sequence, err = strconv.ParseUint(strings.TrimSpace(value), 10, 63); err != nil {
				return nil, fmt.Errorf("EXT-X-MEDIA-SEQUENCE must be a whole number, got %.32q", value)
			}
		case name == "#EXT-X-TARGETDURATION":
			parsed.targetDuration = parseSeconds(value)
		case name == "#EXT-X-MAP":
			attributes := attribute.ParseList(value)
			if next.initSection, err = parseResource(base, attributes.GetValue("URI"), attributes.GetValue("BYTERANGE"), resource{}); err != nil {
				return nil, fmt.Errorf("EXT-X-MAP: %w", err)
			}
			next.initName = "init-" + formatLocalName(next.initSection.address, next.initSection.address.RawQuery+attributes.GetValue("BYTERANGE")) + ".mp4"
			line = `#EXT-X-MAP:URI="` + next.initName + `"`
		case name == "#EXT-X-KEY":
			line = resolveExternalURI(base, line)
		case line[0] == '#':
			next.readTag(name, value)
			parsed.isEnded = parsed.isEnded || name == "#EXT-X-ENDLIST"
		default:
			if next.resource, err = parseResource(base, line, byteRange, next.resource); err != nil {
				return nil, fmt.Errorf("segment %d: %w", next.sequence, err)
			}
			next.name = strconv.FormatUint(next.sequence, 10) + next.getExtension()
			line, next.textLength = next.name, len(parsed.text)+len(next.name)+1
			parsed.segments, byteRange = append(parsed.segments, next), ""
			next.sequence, next.duration, next.isDiscontinuity, next.isGap = next.sequence+1, 0, false, false
		}
		parsed.text = append(parsed.text, line+"\n"...)
	}
	return parsed, nil
}

func (s *segment) readTag(name, value string) {
	switch name {
	case "#EXTINF":
		seconds, _, _ := strings.Cut(value, ",")
		s.duration = parseSeconds(seconds)
	case "#EXT-X-DISCONTINUITY":
		s.isDiscontinuity = true
	case "#EXT-X-GAP":
		s.isGap = true
	}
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
