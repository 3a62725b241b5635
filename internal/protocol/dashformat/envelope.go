package dashformat

import (
	"html"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation/mpd"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
)

// ContentType is the media type of an MPD.
const ContentType = "application/dash+xml"

// Footer ends every MPD.
const Footer = "</MPD>\n"

const (
	header = `<?xml version="1.0" encoding="UTF-8"?>` + "\n" +
		`<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" xmlns:cenc="urn:mpeg:cenc:2013" xmlns:dvb="urn:dvb:dash:dash-extensions:2014-1" profiles="urn:mpeg:dash:profile:isoff-live:2011`
	dvbProfiles = ",urn:dvb:dash:profile:dvb-dash:2014,urn:dvb:dash:profile:dvb-dash:isoff-ext-live:2014"
	timeLayout  = "2006-01-02T15:04:05.000Z"
)

const (
	// clockDirectory is not a valid channel name, so its signature gives access to no media.
	clockDirectory = "dash.clock"
	// clockURLLifetime is the least time for which that signature is valid.
	clockURLLifetime = time.Hour
)

// Pathway is an edge or a CDN that has a viewer's files under BaseURL.
type Pathway struct{ ID, BaseURL string }

// Envelope is the text around the periods that names one viewer's pathways.
type Envelope struct {
	baseURLs, clocks, steering string
	// locations has the beginning of each Location element, up to the name of the MPD.
	locations []string
}

// NewEnvelope lists pathways in their order. steeringURL is that of the first steering manifest, or empty for a player that stays on the first.
func NewEnvelope(pathways []Pathway, steeringURL string) (e Envelope) {
	var baseURLs strings.Builder
	for index, pathway := range pathways {
		id, address := ` serviceLocation="`+html.EscapeString(pathway.ID)+`"`, html.EscapeString(pathway.BaseURL)
		baseURLs.WriteString("<BaseURL" + id + ` dvb:priority="` + strconv.Itoa(index+1) + `">` + address + "</BaseURL>\n")
		e.locations = append(e.locations, "<Location"+id+">"+address)
		e.clocks += formatUTCTiming(address)
	}
	if e.baseURLs = baseURLs.String(); steeringURL != "" {
		e.steering = `<ContentSteering defaultServiceLocation="` + html.EscapeString(pathways[0].ID) + `">` + html.EscapeString(steeringURL) + "</ContentSteering>\n"
	}
	return e
}

// NewPulledEnvelope returns the envelope that all viewers on cdn share at now. It has no pathway, because their URLs are signed for each viewer.
// The URL of its clock has a signature of its own. cdn is nil if a reload has just removed it.
func NewPulledEnvelope(cdn *overflow.CDN, now time.Time) *Envelope {
	if cdn == nil {
		return &Envelope{clocks: formatUTCTiming("")}
	}
	return &Envelope{clocks: formatUTCTiming(html.EscapeString(cdn.SignBaseURL(clockDirectory, now.Truncate(clockURLLifetime).Add(2*clockURLLifetime))))}
}

// RepeatFirstLocation keeps a player that takes the last Location, as Media3 does before 1.11, on the first pathway.
func (e *Envelope) RepeatFirstLocation() {
	if len(e.locations) > 1 {
		e.locations = append(e.locations, e.locations[0])
	}
}

// formatUTCTiming names the clock under baseURL, which is escaped. Media3 and GStreamer resolve no relative URL there.
func formatUTCTiming(baseURL string) string {
	return `<UTCTiming schemeIdUri="urn:mpeg:dash:utc:http-xsdate:2014" value="` + baseURL + TimeFileName + `"/>` + "\n"
}

// Progress is what an edge knows about a viewer of an ended stream.
type Progress uint8

const (
	// ProgressUnknown makes a live player reload the static MPD after the lag limit. Any other needs the expiry event, which only dash.js follows.
	ProgressUnknown Progress = iota
	// ProgressBehind makes the player reload the dynamic MPD.
	ProgressBehind
	// ProgressComplete means that it has requested the last segment, and makes it reload the static MPD.
	ProgressComplete
)

// FormatPrefix returns the text that precedes the periods with summary, at the time now. clockLag is 0, or a result of Selection.MeasureClockLag.
func (e *Envelope) FormatPrefix(selection Selection, summary *mpd.Summary, progress Progress, now time.Time, clockLag time.Duration) string {
	isStatic := summary.HasEnded && (selection.Kind == Clip || selection.IsFinal)
	text := append(make([]byte, 0, 2*(len(header)+len(e.baseURLs)+len(dvbProfiles))), header...)
	if summary.MeetsDVBLimits {
		text = append(text, dvbProfiles...)
	}
	addAttribute := func(name, value string) {
		text = append(append(append(append(text, `" `...), name...), `="`...), value...)
	}
	addAttribute("minBufferTime", mpd.FormatDuration(summary.TargetDuration))
	// With mediaPresentationDuration in a dynamic MPD, Shaka Player requests nothing over 10 s after that duration minus its delay.
	isLastDynamic := !isStatic && (progress == ProgressComplete || progress == ProgressUnknown && selection.Kind == Live)
	if summary.HasEnded && (isStatic || isLastDynamic || !summary.HasPeriodDuration) {
		addAttribute("mediaPresentationDuration", mpd.FormatDuration(summary.End))
	}
	if isStatic {
		addAttribute("type", "static")
	} else {
		addAttribute("type", "dynamic")
		addAttribute("availabilityStartTime", FormatTime(time.UnixMilli(selection.StartUnixMillis).Add(clockLag)))
		addAttribute("publishTime", FormatTime(now))
		delay := selection.Delay
		if clockLag > 0 && delay-clockLag >= summary.TargetDuration { // Otherwise the lag has arisen since the join, and the player has chosen its start.
			delay -= clockLag
		}
		addAttribute("suggestedPresentationDelay", mpd.FormatDuration(delay))
	}
	if !summary.HasEnded {
		// The depth reaches the first segment also while the stream is behind the clock. Players would otherwise drop what they have yet to play.
		depth := max(now.Sub(time.UnixMilli(selection.StartUnixMillis))-min(clockLag, 0)-summary.Start, selection.Delay+summary.TargetDuration)
		addAttribute("timeShiftBufferDepth", mpd.FormatDuration((depth + summary.TargetDuration).Truncate(summary.TargetDuration)))
	}
	switch {
	case !summary.HasEnded || !isStatic && progress != ProgressUnknown:
		addAttribute("minimumUpdatePeriod", mpd.FormatDuration(summary.TargetDuration))
	case isLastDynamic:
		// By then a live viewer has played the last segment.
		addAttribute("minimumUpdatePeriod", mpd.FormatDuration(media.MaxLiveLagSegments*summary.TargetDuration))
	}
	text = append(append(text, "\">\n"...), e.baseURLs...)
	selection.IsFinal = isStatic || summary.HasEnded && progress != ProgressBehind
	name, locations := selection.FormatName(), e.locations
	if locations == nil && summary.HasEnded {
		locations = []string{"<Location>"}
	}
	for _, location := range locations {
		text = append(append(append(text, location...), name...), "</Location>\n"...)
	}
	return string(text)
}

// FormatSuffix returns the text between the periods and Footer.
func (e *Envelope) FormatSuffix() string { return e.clocks + e.steering }

// FormatTime returns an xs:dateTime.
func FormatTime(value time.Time) string { return value.UTC().Format(timeLayout) }

// WriteTime answers a request for TimeFileName.
func WriteTime(writer http.ResponseWriter, now time.Time) {
	writer.Header().Set("Content-Type", "text/plain")
	writer.Header().Set("Cache-Control", "no-store")
	_, _ = writer.Write([]byte(FormatTime(now))) // An error means that the viewer has disconnected.
}
