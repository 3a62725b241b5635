package hlsplayer

import (
	"cmp"
	"errors"
	"iter"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// defaultPathway is the pathway of a variant that names none.
const defaultPathway = "."

var attributePattern = regexp.MustCompile(`([A-Z0-9-]+)=(?:"([^"]*)"|([^,]*))`)

type multivariantPlaylist struct {
	// variants is in the playlist's order.
	variants []*level
	// steeringURL is nil without Content Steering.
	steeringURL *url.URL
	pathway     string
	// startOffset is nil without EXT-X-START.
	startOffset *time.Duration
}

type mediaPlaylist struct {
	// segments is never empty.
	segments                 []segment
	duration, targetDuration time.Duration
	holdBack                 time.Duration
	startOffset              *time.Duration
	canBlockReload, hasEnded bool
	isStartPrecise           bool

	// loadTime is when the response began. missCount counts the reloads before it that brought nothing new.
	loadTime  time.Time
	missCount int
}

type segment struct {
	sequence uint64
	url      *url.URL
	duration time.Duration
	// isBacklog is set for a gap whose media the replay has. It changes only the report.
	isGap, isBacklog bool
	// isFiller is set for a segment that a player loads, and that the report counts as a gap.
	isFiller bool
	// headLength and headDuration are those of the first byte range, if the playlist lists the segment as two entries.
	headLength   int
	headDuration time.Duration
}

func (m *mediaPlaylist) getFirstSequence() uint64 { return m.segments[0].sequence }
func (m *mediaPlaylist) getLastSequence() uint64  { return m.segments[len(m.segments)-1].sequence }

// addEntry joins the two byte ranges of one file. A player aligns playlists by their dates, which
// gives the earlier entries the sequence numbers that they have in the other playlists.
func (m *mediaPlaylist) addEntry(entry segment) {
	m.duration += entry.duration
	if last := len(m.segments) - 1; entry.headLength > 0 && last >= 0 && m.segments[last].headLength > 0 {
		m.segments[last].headDuration = m.segments[last].duration
		m.segments[last].duration += entry.duration
		for index := range m.segments {
			m.segments[index].sequence++
		}
		return
	}
	m.segments = append(m.segments, entry)
}

// listLines yields the name and value of each tag, and an empty name with each URI.
func listLines(text string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for line := range strings.Lines(text) {
			name, value := "", strings.TrimSpace(line)
			if strings.HasPrefix(value, "#") {
				name, value, _ = strings.Cut(value, ":")
			}
			if name+value != "" && !yield(name, value) {
				return
			}
		}
	}
}

func parseAttributes(text string) map[string]string {
	attributes := make(map[string]string)
	for _, match := range attributePattern.FindAllStringSubmatch(text, -1) {
		attributes[match[1]] = match[2] + match[3]
	}
	return attributes
}

// parseNumber returns 0 for an absent or invalid number, as hls.js does.
func parseNumber(text string) float64 {
	number, _ := strconv.ParseFloat(text, 64)
	return number
}

func parseSeconds(text string) time.Duration { return toDuration(parseNumber(text)) }

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func parseMultivariantPlaylist(base *url.URL, text string) (*multivariantPlaylist, error) {
	playlist := &multivariantPlaylist{pathway: defaultPathway}
	var variant map[string]string
	groups, groupIDs := map[string][]*audioTrack{}, map[*level]string{}
	for name, value := range listLines(text) {
		var err error
		switch name {
		case "#EXT-X-START":
			playlist.startOffset = new(parseSeconds(parseAttributes(value)["TIME-OFFSET"]))
		case "#EXT-X-CONTENT-STEERING":
			attributes := parseAttributes(value)
			playlist.pathway = cmp.Or(attributes["PATHWAY-ID"], defaultPathway)
			playlist.steeringURL, err = base.Parse(attributes["SERVER-URI"])
		case "#EXT-X-MEDIA":
			err = addAudioTrack(groups, base, parseAttributes(value))
		case "#EXT-X-STREAM-INF":
			variant = parseAttributes(value)
		case "":
			added := &level{
				pathway: cmp.Or(variant["PATHWAY-ID"], defaultPathway), stableID: variant["STABLE-VARIANT-ID"],
				peakBitrate: parseNumber(variant["BANDWIDTH"]), averageBitrate: parseNumber(cmp.Or(variant["AVERAGE-BANDWIDTH"], variant["BANDWIDTH"])),
			}
			added.url, err = base.Parse(value)
			playlist.variants, groupIDs[added] = append(playlist.variants, added), variant["AUDIO"]
		}
		if err != nil {
			return nil, err
		}
	}
	if len(playlist.variants) == 0 {
		return nil, errors.New("the playlist has no variant")
	}
	for variant, groupID := range groupIDs {
		variant.audioTracks = groups[groupID]
	}
	return playlist, nil
}

// addAudioTrack ignores an EXT-X-MEDIA tag that has another type or no playlist.
func addAudioTrack(groups map[string][]*audioTrack, base *url.URL, attributes map[string]string) error {
	if attributes["TYPE"] != "AUDIO" || attributes["URI"] == "" {
		return nil
	}
	address, err := base.Parse(attributes["URI"])
	groupID, index := attributes["GROUP-ID"], 0
	if attributes["DEFAULT"] != "YES" {
		index = len(groups[groupID])
	}
	groups[groupID] = slices.Insert(groups[groupID], index, &audioTrack{attributes["LANGUAGE"], attributes["STABLE-RENDITION-ID"], address})
	return err
}

func parseMediaPlaylist(base *url.URL, text string) (*mediaPlaylist, error) {
	playlist := &mediaPlaylist{}
	var next segment
	for name, value := range listLines(text) {
		var err error
		switch name {
		case "#EXT-X-TARGETDURATION":
			playlist.targetDuration = parseSeconds(value)
		case "#EXT-X-MEDIA-SEQUENCE":
			next.sequence, err = strconv.ParseUint(value, 10, 64)
		case "#EXT-X-SERVER-CONTROL":
			attributes := parseAttributes(value)
			playlist.canBlockReload, playlist.holdBack = attributes["CAN-BLOCK-RELOAD"] == "YES", parseSeconds(attributes["HOLD-BACK"])
		case "#EXT-X-START":
			attributes := parseAttributes(value)
			playlist.startOffset, playlist.isStartPrecise = new(parseSeconds(attributes["TIME-OFFSET"])), attributes["PRECISE"] == "YES"
		case "#EXT-X-ENDLIST":
			playlist.hasEnded = true
		case "#EXT-X-GAP":
			next.isGap = true
		case "#EXT-X-SPILLWAY-FILLER":
			next.isFiller = true
		case "#EXT-X-SPILLWAY-SKIP":
			next.isBacklog = true
		case "#EXTINF":
			seconds, _, _ := strings.Cut(value, ",")
			next.duration = parseSeconds(seconds)
		case "#EXT-X-BYTERANGE":
			length, _, _ := strings.Cut(value, "@")
			next.headLength, err = strconv.Atoi(length)
		case "":
			next.url, err = base.Parse(value)
			playlist.addEntry(next)
			next = segment{sequence: next.sequence + 1}
		}
		if err != nil {
			return nil, err
		}
	}
	if len(playlist.segments) == 0 || playlist.targetDuration <= 0 {
		return nil, errors.New("the playlist has no segment or no target duration")
	}
	return playlist, nil
}

// setQueryParameter returns a copy of address with one more parameter.
func setQueryParameter(address *url.URL, name, value string) *url.URL {
	changed, query := *address, address.Query()
	query.Set(name, value)
	changed.RawQuery = query.Encode()
	return &changed
}
