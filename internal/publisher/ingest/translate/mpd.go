package translate

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/html/charset"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// Limits of an MPD. Only its newest periods count.
const maxMPDTrackCount, maxMPDPeriodCount, maxURILength, maxTicks = 64, 8, 1024, 1 << 62

var identifierPattern = regexp.MustCompile(`\$(\w*)(?:%0(\d{1,2})d)?\$`)

// mpdElement is the MPD, a Period, an AdaptationSet or a Representation. Each inherits what it lacks.
type mpdElement struct {
	XMLName     xml.Name
	Type        string `xml:"type,attr"`
	ID          string `xml:"id,attr"`
	ContentType string `xml:"contentType,attr"`
	MIMEType    string `xml:"mimeType,attr"`
	Codecs      string `xml:"codecs,attr"`
	Language    string `xml:"lang,attr"`
	Bandwidth   string `xml:"bandwidth,attr"`
	StartTime   string `xml:"availabilityStartTime,attr"`
	PublishTime string `xml:"publishTime,attr"`

	BaseURLs        []string         `xml:"BaseURL"`
	Labels          []string         `xml:"Label"`
	Roles           []descriptor     `xml:"Role"`
	Accessibility   []descriptor     `xml:"Accessibility"`
	Essentials      []descriptor     `xml:"EssentialProperty"`
	Supplements     []descriptor     `xml:"SupplementalProperty"`
	Protections     []descriptor     `xml:"ContentProtection"`
	EventStreams    []eventStream    `xml:"EventStream"`
	Template        *segmentTemplate `xml:"SegmentTemplate"`
	Periods         []mpdElement     `xml:"Period"`
	AdaptationSets  []mpdElement     `xml:"AdaptationSet"`
	Representations []mpdElement     `xml:"Representation"`
}

type descriptor struct {
	Scheme       string `xml:"schemeIdUri,attr"`
	Value        string `xml:"value,attr"`
	SystemHeader string `xml:"pssh"`
}

type eventStream struct {
	Scheme     string `xml:"schemeIdUri,attr"`
	TimeScale  string `xml:"timescale,attr"`
	TimeOffset string `xml:"presentationTimeOffset,attr"`
	Events     []struct {
		Time    string `xml:"presentationTime,attr"`
		Section string `xml:"Signal>Binary"`
	} `xml:"Event"`
}

type segmentTemplate struct {
	Media          string `xml:"media,attr"`
	Initialization string `xml:"initialization,attr"`
	TimeScale      string `xml:"timescale,attr"`
	TimeOffset     string `xml:"presentationTimeOffset,attr"`
	Duration       string `xml:"duration,attr"`
	StartNumber    string `xml:"startNumber,attr"`
	Timeline       *struct {
		Runs []struct {
			Time        string `xml:"t,attr"`
			Duration    string `xml:"d,attr"`
			RepeatCount string `xml:"r,attr"`
		} `xml:"S"`
	} `xml:"SegmentTimeline"`
}

// MPD is one version of the manifest of a DASH push.
type MPD struct {
	Tracks []*MPDTrack
	// Omissions names what is not carried.
	Omissions []string
	isEnded   bool
	// startTime is the text of availabilityStartTime. publishTime is zero if the MPD has none with a time zone.
	startTime   string
	publishTime time.Time
}

// MPDTrack is the Representations with one ID. Its URIs are relative to the MPD.
type MPDTrack struct {
	Declaration
	// InitURI is that of the newest period, or empty.
	InitURI string
	// playlist has the segments of the timelines. Its numbers count from the oldest period that has the track.
	playlist Playlist
	// open is nil unless the newest period has no timeline, or one that ends with a negative S@r. Its segments are then known only by their uploads.
	open *openTemplate
	// empty is nil unless the track's timeline has no segment.
	empty   *emptyTimeline
	systems []remux.ProtectionSystem
	// formatFirstURI is nil unless the track has $Time$ names and lists a segment at the time 0. It returns that segment's URI for any time.
	formatFirstURI func(decodeTime uint64) string
}

// openTemplate names the segments of a track from startNumber on.
type openTemplate struct {
	formatURI   func(number, decodeTime uint64) string
	startNumber uint64
	duration    time.Duration
	// findNumber returns the segment that can have value in its name. It is nil if value is the number.
	findNumber func(value uint64) uint64
}

// ParseMPD reads body. name begins the URI of each media playlist. An error names the element and the attribute at fault.
func ParseMPD(name string, body []byte) (*MPD, error) {
	var root mpdElement
	decoder := xml.NewDecoder(bytes.NewReader(body))
	decoder.CharsetReader = charset.NewReaderLabel
	if err := decoder.Decode(&root); err != nil {
		return nil, fmt.Errorf("MPD must be XML: %w", err)
	}
	if root.XMLName.Local != "MPD" {
		return nil, fmt.Errorf("root element must be MPD, got %.32q", root.XMLName.Local)
	}
	if len(root.Periods) == 0 {
		return nil, errors.New("MPD must have at least one Period, got none")
	}
	parsed, defaults := &MPD{isEnded: !strings.EqualFold(root.Type, "dynamic"), startTime: root.StartTime}, root.inherit(&mpdElement{})
	parsed.publishTime, _ = time.Parse(time.RFC3339, strings.TrimSpace(root.PublishTime)) // The attribute is optional in a static MPD.
	for _, period := range root.Periods[max(0, len(root.Periods)-maxMPDPeriodCount):] {
		cues, err := parsed.listCues(period.EventStreams)
		if err != nil {
			return nil, err
		}
		for _, set := range period.AdaptationSets {
			parent := set.inherit(period.inherit(defaults))
			longest := parsed.findLongestTimeline(parent)
			for _, representation := range set.Representations {
				if err := parsed.addRepresentation(name, representation.inherit(parent), longest, cues); err != nil {
					return nil, fmt.Errorf("%s %.32q: %w", representation.XMLName.Local, representation.ID, err)
				}
			}
		}
	}
	// An encoder that lists any segment will list the others too.
	if slices.ContainsFunc(parsed.Tracks, func(track *MPDTrack) bool { return len(track.playlist.Listings) > 0 }) {
		for _, track := range parsed.Tracks {
			track.empty = nil
		}
	}
	return parsed, nil
}

// inherit returns e with the values of parent that it lacks.
func (e mpdElement) inherit(parent *mpdElement) *mpdElement {
	e.ContentType, e.MIMEType, e.Codecs, e.Language = cmp.Or(e.ContentType, parent.ContentType), cmp.Or(e.MIMEType, parent.MIMEType), cmp.Or(e.Codecs, parent.Codecs), cmp.Or(e.Language, parent.Language)
	e.Labels, e.Roles, e.Accessibility = slices.Concat(e.Labels, parent.Labels), slices.Concat(e.Roles, parent.Roles), slices.Concat(e.Accessibility, parent.Accessibility)
	e.Essentials, e.Supplements, e.Protections = slices.Concat(e.Essentials, parent.Essentials), slices.Concat(e.Supplements, parent.Supplements), slices.Concat(e.Protections, parent.Protections)
	// An absolute base URL is for viewers.
	base := strings.TrimSpace(cmp.Or(e.BaseURLs...))
	if strings.Contains(base, "//") || strings.HasPrefix(base, "/") {
		base = ""
	}
	e.BaseURLs = []string{strings.Join(parent.BaseURLs[:min(1, len(parent.BaseURLs))], "") + base[:strings.LastIndex(base, "/")+1]}
	if own, inherited := e.Template, parent.Template; own != nil && inherited != nil {
		e.Template = &segmentTemplate{
			cmp.Or(own.Media, inherited.Media), cmp.Or(own.Initialization, inherited.Initialization), cmp.Or(own.TimeScale, inherited.TimeScale), cmp.Or(own.TimeOffset, inherited.TimeOffset),
			cmp.Or(own.Duration, inherited.Duration), cmp.Or(own.StartNumber, inherited.StartNumber), cmp.Or(own.Timeline, inherited.Timeline),
		}
	}
	e.Template = cmp.Or(e.Template, parent.Template)
	return &e
}

// numberParser keeps the first error.
type numberParser struct{ err error }

func (p *numberParser) parseNumber(name, text string, defaultValue, minValue, maxValue uint64) uint64 {
	value, err := defaultValue, error(nil)
	if text != "" {
		value, err = strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	}
	if err != nil || value < minValue || value > maxValue {
		p.err = cmp.Or(p.err, fmt.Errorf("%s must be a whole number from %d to %d, got %.32q", name, minValue, maxValue, text))
		return max(minValue, 1)
	}
	return value
}

// cue is a line for the segment that contains offset, which counts from the start of its period.
type cue struct {
	offset time.Duration
	line   string
}

func (m *MPD) listCues(streams []eventStream) (cues []cue, err error) {
	var numbers numberParser
	for _, stream := range streams {
		timeScale := numbers.parseNumber("EventStream@timescale", stream.TimeScale, 1, 1, math.MaxUint32)
		timeOffset := numbers.parseNumber("EventStream@presentationTimeOffset", stream.TimeOffset, 0, 0, math.MaxInt64)
		for _, event := range stream.Events[max(0, len(stream.Events)-4*windowLength):] {
			section, err := base64.StdEncoding.DecodeString(strings.TrimSpace(event.Section))
			if err != nil || len(section) == 0 {
				m.addOmission(fmt.Sprintf("the events of the scheme %.64q that have no binary SCTE-35 section", stream.Scheme))
				continue
			}
			ticks := int64(numbers.parseNumber("Event@presentationTime", event.Time, 0, 0, math.MaxInt64)) - int64(timeOffset)
			cues = append(cues, cue{media.ConvertTicks(ticks, int64(timeScale)), "#EXT-OATCLS-SCTE35:" + base64.StdEncoding.EncodeToString(section) + "\n"})
		}
	}
	return cues, numbers.err
}

func (m *MPD) addOmission(text string) {
	if len(m.Omissions) < maxMPDTrackCount && !slices.Contains(m.Omissions, text) {
		m.Omissions = append(m.Omissions, text)
	}
}

func (e *mpdElement) findKind() Kind {
	mediaType, _, _ := strings.Cut(e.MIMEType, "/")
	isTrickPlay := slices.ContainsFunc(e.Essentials, func(property descriptor) bool { return strings.HasSuffix(property.Scheme, "trickmode") })
	switch kind := Kind(strings.ToLower(cmp.Or(e.ContentType, mediaType))); {
	case isTrickPlay || e.MIMEType == "application/ttml+xml":
		return ""
	case kind == KindVideo || kind == KindAudio || kind == KindText:
		return kind
	case strings.HasPrefix(e.Codecs, "stpp") || strings.HasPrefix(e.Codecs, "wvtt"):
		return KindText
	default:
		return ""
	}
}

func (m *MPD) addRepresentation(name string, e *mpdElement, longest []timedSegment, cues []cue) error {
	var numbers numberParser
	declared := Declaration{
		PlaylistURI: url.PathEscape(name + "." + strings.ReplaceAll(e.ID, "/", "_") + ".m3u8"), Kind: e.findKind(), Name: strings.TrimSpace(cmp.Or(e.Labels...)),
		Codecs: e.Codecs, Bitrate: int64(numbers.parseNumber("@bandwidth", e.Bandwidth, 0, 0, math.MaxUint32)),
	}
	switch {
	case declared.Kind == "":
		m.addOmission(fmt.Sprintf("the Representation %.32q, which is neither video, audio nor subtitles in fMP4 or WebVTT", e.ID))
		return nil
	case e.ID == "" || len(e.ID) > 64:
		return errors.New("@id must have 1 to 64 bytes")
	case e.Template == nil || e.Template.Media == "":
		return errors.New("SegmentTemplate@media is missing: each segment must be a file whose name follows a template")
	case strings.HasSuffix(e.MIMEType, "/webm"):
		return fmt.Errorf("@mimeType must be that of MP4, got %.32q", e.MIMEType)
	}
	m.describeTrack(&declared, e)
	index := slices.IndexFunc(m.Tracks, func(track *MPDTrack) bool { return track.PlaylistURI == declared.PlaylistURI })
	if index < 0 {
		if index, m.Tracks = len(m.Tracks), append(m.Tracks, &MPDTrack{}); index == maxMPDTrackCount {
			return fmt.Errorf("an MPD must have at most %d tracks", maxMPDTrackCount)
		}
	}
	track := m.Tracks[index]
	track.Declaration, track.playlist.IsEnded, track.systems = declared, m.isEnded, nil
	for _, protection := range e.Protections {
		box, _ := base64.StdEncoding.DecodeString(strings.TrimSpace(protection.SystemHeader)) // The initialization section has the box too, as a rule.
		track.systems = append(track.systems, remux.ParseProtectionSystems(box)...)
	}
	track.addSegments(e, longest, cues, &numbers)
	return numbers.err
}

// expandTemplate returns the URI of a segment. It keeps an unknown identifier.
func (e *mpdElement) expandTemplate(template string, number, decodeTime uint64) string {
	uri := identifierPattern.ReplaceAllStringFunc(template, func(identifier string) string {
		match := identifierPattern.FindStringSubmatch(identifier)
		value, isKnown := map[string]string{
			"": "$", "RepresentationID": e.ID, "Bandwidth": e.Bandwidth, "Number": strconv.FormatUint(number, 10), "Time": strconv.FormatUint(decodeTime, 10),
		}[match[1]]
		if !isKnown {
			return identifier
		}
		width, _ := strconv.Atoi(match[2]) // 0 if it is absent
		return strings.Repeat("0", max(0, width-len(value))) + value
	})
	if uri = strings.NewReplacer("\n", "%0A", "\r", "%0D", `"`, "%22").Replace(uri); uri == "" || strings.Contains(uri, "//") || strings.HasPrefix(uri, "/") {
		return uri
	}
	return "./" + strings.NewReplacer("\n", "", "\r", "", `"`, "%22").Replace(e.BaseURLs[0]) + uri
}

// addSegments lists the newest segments of the period of e after those of earlier periods. longest is a result of findLongestTimeline.
func (t *MPDTrack) addSegments(e *mpdElement, longest []timedSegment, cues []cue, numbers *numberParser) {
	template := e.Template
	if length := max(len(template.Media), len(template.Initialization)) + len(e.BaseURLs[0]); length > maxURILength {
		numbers.err = fmt.Errorf("BaseURL and each template of SegmentTemplate must have at most %d bytes together, got %d", maxURILength, length)
		return
	}
	timeScale := numbers.parseNumber("SegmentTemplate@timescale", template.TimeScale, 1, 1, math.MaxUint32)
	timeOffset := numbers.parseNumber("SegmentTemplate@presentationTimeOffset", template.TimeOffset, 0, 0, maxTicks)
	number := numbers.parseNumber("SegmentTemplate@startNumber", template.StartNumber, 1, 0, maxTicks)
	formatURI := func(number, decodeTime uint64) string { return e.expandTemplate(template.Media, number, decodeTime) }
	isFirstPeriod, hasNumbers := len(t.playlist.Listings) == 0, formatURI(0, 0) != formatURI(1, 0)
	if template.Timeline == nil && template.Duration == "" && !t.playlist.IsEnded {
		return // Shaka Packager omits the SegmentTimeline until the track has a segment in the period.
	}
	t.InitURI, t.open, t.empty = e.expandTemplate(template.Initialization, 0, 0), nil, nil
	if !hasNumbers && (template.Timeline == nil || formatURI(0, 0) == formatURI(0, 1)) {
		numbers.err = fmt.Errorf("SegmentTemplate@media must have $Number$, or $Time$ and a SegmentTimeline, got %.64q", template.Media)
		return
	}
	if template.Timeline == nil {
		ticks := numbers.parseNumber("SegmentTemplate@duration", template.Duration, 0, 1, timeScale*3600)
		t.open = &openTemplate{formatURI: formatURI, startNumber: number, duration: media.ConvertTicks(int64(ticks), int64(timeScale))}
		return
	}
	segments, openRun := template.listSegments(numbers)
	if openRun != nil {
		t.open = newOpenTimeline(segments, *openRun, hasNumbers, formatURI)
		return
	}
	if len(segments) == 0 && isFirstPeriod && hasNumbers && len(longest) == 1 && longest[0].number == number && longest[0].timeScale == timeScale {
		// The version lies between the first segments of two renditions.
		segments = slices.Clone(longest)
	}
	if len(segments) == 0 && isFirstPeriod && !t.playlist.IsEnded {
		t.empty = &emptyTimeline{formatURI, timeScale, hasNumbers}
	}
	if len(segments) > 0 && segments[0].decodeTime == 0 && formatURI(0, 0) != formatURI(0, 1) {
		t.formatFirstURI = func(decodeTime uint64) string { return formatURI(number, decodeTime) }
	}
	if len(segments) > 0 {
		if index := slices.Index(longest, segments[len(segments)-1]); index >= 0 {
			segments = append(segments, longest[index+1:]...)
		}
	}
	if isFirstPeriod && len(segments) > 0 {
		if t.playlist.FirstSequence = segments[0].number; !hasNumbers {
			t.playlist.FirstSequence = (segments[0].decodeTime + segments[0].ticks/2) / segments[0].ticks
		}
	}
	t.listTimeline(segments, formatURI, timeOffset, cues)
}

// listTimeline appends the segments of one period, which begins at timeOffset.
func (t *MPDTrack) listTimeline(segments []timedSegment, formatURI func(number, decodeTime uint64) string, timeOffset uint64, cues []cue) {
	isFirstPeriod := len(t.playlist.Listings) == 0
	for index, segment := range segments {
		start := media.ConvertTicks(int64(segment.decodeTime-timeOffset), int64(segment.timeScale))
		listed := Listing{URI: formatURI(segment.number, segment.decodeTime), InitURI: t.InitURI, Duration: media.ConvertTicks(int64(segment.ticks), int64(segment.timeScale))}
		listed.IsDiscontinuity = index == 0 && !isFirstPeriod
		for _, candidate := range cues {
			if offset := candidate.offset + timeTolerance; t.Kind == KindVideo && offset >= start && offset < start+listed.Duration {
				listed.Tags += candidate.line
			}
		}
		t.playlist.addListing(listed)
	}
}

// timedSegment is a segment of a SegmentTimeline.
type timedSegment struct{ number, decodeTime, ticks, timeScale uint64 }

// newOpenTimeline returns the template of a timeline that has the segments earlier, and then repeats run without a bound.
func newOpenTimeline(earlier []timedSegment, run timedSegment, hasNumbers bool, formatURI func(number, decodeTime uint64) string) *openTemplate {
	if !hasNumbers { // A later version can begin at another time with the same startNumber.
		run.number = max((run.decodeTime+run.ticks-1)/run.ticks, uint64(len(earlier)))
	}
	open := &openTemplate{startNumber: run.number - uint64(len(earlier)), duration: media.ConvertTicks(int64(run.ticks), int64(run.timeScale))}
	open.formatURI = func(number, _ uint64) string {
		if index := number - open.startNumber; index < uint64(len(earlier)) {
			return formatURI(number, earlier[index].decodeTime)
		}
		return formatURI(number, run.decodeTime+(number-run.number)*run.ticks)
	}
	if !hasNumbers {
		open.findNumber = func(decodeTime uint64) uint64 {
			if index := slices.IndexFunc(earlier, func(segment timedSegment) bool { return segment.decodeTime == decodeTime }); index >= 0 {
				return open.startNumber + uint64(index)
			}
			return run.number + uint64((int64(decodeTime)-int64(run.decodeTime))/int64(run.ticks))
		}
	}
	return open
}

// listSegments returns the newest segments of the timeline of t. If the last S has a negative @r, openRun is its first segment, and segments precede that.
func (t *segmentTemplate) listSegments(numbers *numberParser) (segments []timedSegment, openRun *timedSegment) {
	timeScale := numbers.parseNumber("SegmentTemplate@timescale", t.TimeScale, 1, 1, math.MaxUint32)
	number := numbers.parseNumber("SegmentTemplate@startNumber", t.StartNumber, 1, 0, maxTicks)
	var decodeTime uint64
	for runIndex, run := range t.Timeline.Runs {
		decodeTime = numbers.parseNumber("S@t", run.Time, decodeTime, 0, maxTicks)
		ticks := numbers.parseNumber("S@d", run.Duration, 0, 1, timeScale*3600)
		var count uint64
		switch repeatCount, err := strconv.ParseInt(strings.TrimSpace(run.RepeatCount), 10, 64); {
		case err != nil || repeatCount >= 0:
			count = 1 + numbers.parseNumber("S@r", run.RepeatCount, 0, 0, math.MaxUint32)
		case runIndex == len(t.Timeline.Runs)-1:
			return segments, &timedSegment{number, decodeTime, ticks, timeScale}
		default:
			endTime := numbers.parseNumber("S@t after a negative S@r", t.Timeline.Runs[runIndex+1].Time, 0, decodeTime+1, maxTicks)
			count = (endTime - decodeTime + ticks - 1) / ticks
		}
		for index := count - min(count, windowLength); index < count; index++ {
			segments = append(segments[max(0, len(segments)+1-windowLength):], timedSegment{number + index, decodeTime + index*ticks, ticks, timeScale})
		}
		number, decodeTime = number+count, decodeTime+count*ticks
	}
	return segments, nil
}

// findLongestTimeline returns the segments of the video Representation of set that ends last, which the aligned ones continue with.
// ffmpeg can write each version between the uploads of two renditions, and the second would then be a segment late in every entry.
func (m *MPD) findLongestTimeline(set *mpdElement) (longest []timedSegment) {
	for _, representation := range set.Representations[:min(len(set.Representations), maxMPDTrackCount)] {
		if e := representation.inherit(set); !m.isEnded && e.findKind() == KindVideo && e.Template != nil && e.Template.Timeline != nil {
			// addSegments reports an error.
			if segments, _ := e.Template.listSegments(new(numberParser)); len(segments) > 0 && (longest == nil || segments[len(segments)-1].number > longest[len(longest)-1].number) {
				longest = segments
			}
		}
	}
	return longest
}

// IsEnded reports whether m is static.
func (m *MPD) IsEnded() bool { return m.isEnded }

// HasOpenTemplate reports whether m describes segments that it does not list, so that its encoder need not send another version.
func (m *MPD) HasOpenTemplate() bool {
	return slices.ContainsFunc(m.Tracks, func(track *MPDTrack) bool { return track.open != nil || track.empty != nil })
}
