// Package mpd writes the periods of a presentation for a DASH manifest (ISO/IEC 23009-1). It has no I/O and no clock.
//
// Presentation time is the channel's media time, and a period begins at each media.TimeOrigin. See journal/dash.md.
package mpd

import (
	"encoding/xml"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
	"github.com/bolero-sports/spillway/internal/presentation"
)

// A period that lacks the audio of a track is withheld until it has audioWaitEntryCount entries. Players choose a period's tracks only once.
const audioWaitEntryCount = 3

// Limits of DVB-DASH (ETSI TS 103 285, section 4.5).
const (
	maxDVBPeriodCount, maxDVBSetCount, maxDVBLength = 64, 16, 250_000
	minDVBSegmentDuration, maxDVBSegmentDuration    = 960 * time.Millisecond, 15 * time.Second
)

// ErrEmpty means that a presentation has no segment that an MPD can list.
var ErrEmpty = errors.New("the presentation has no fMP4 segment with a timestamp")

// Source is all that the text of the periods depends on.
type Source struct {
	presentation.Presentation
	// IsStatic makes the presentation time begin at 0 with the first entry.
	IsStatic bool
	// RenditionCount, unless 0, omits the higher renditions, except the lowest of each video codec.
	RenditionCount int
	// DateRangeEntries is optional, and holds the channel's entries with an EXT-X-DATERANGE in ascending order.
	DateRangeEntries []*media.Entry
	// InbandEventStreams is optional, and holds results of ListInbandEventStreams.
	InbandEventStreams []InbandEventStream
	// DescribeInit reads the initialization section of an audio or encrypted segment.
	DescribeInit func(*presentation.Segment) (remux.InitDescription, error)
}

// Summary is what the attributes of the MPD element say about its periods.
type Summary struct {
	// The segments cover the presentation time from Start to End.
	Start, End     time.Duration
	TargetDuration time.Duration
	HasEnded       bool
	// HasPeriodDuration is set if the last period states its end.
	HasPeriodDuration bool
	// MeetsDVBLimits is false for multiplexed audio, and beyond the limits of DVB-DASH.
	MeetsDVBLimits bool
}

// period is the part of a Source with one media.TimeOrigin.
type period struct {
	// tracks is the result of listTracks.
	tracks  []media.Track
	source  *Source
	entries []*media.Entry
	// start is the media time at which the period begins, and timestamp the decode time there.
	start, timestamp time.Duration
	// listedEnd is the media time up to which all video and audio is listed.
	listedEnd time.Duration
	// segments is shared by all periods, and caches listTrackSegments.
	segments map[presentation.Track][]presentation.Segment
	// lacksAudio is set if an audio track has no segment, and isMultiplexed if a rendition contains audio and video.
	lacksAudio, isMultiplexed bool
}

// endMargin exceeds the rounding of the times in a SegmentTimeline.
const endMargin = time.Millisecond

// periodEndMargin covers the last pictures, which B-frames delay. dash.js seeks back by its delay if its playhead passes the end of a dynamic MPD.
const periodEndMargin = 250 * time.Millisecond

// Render returns the Period elements of s.
func (s *Source) Render() (text []byte, summary Summary, err error) {
	periods, timeOffset := s.listPeriods(), time.Duration(0)
	summary = Summary{TargetDuration: s.GetLastEntry().TargetDuration, HasEnded: s.HasEnded(), MeetsDVBLimits: len(periods) <= maxDVBPeriodCount}
	for index, p := range periods {
		element := periodElement{ID: SegmentName{OriginSequence: p.entries[0].TimeOrigin.Sequence, OriginVersion: p.entries[0].TimeOrigin.SavedUnixMicros}.formatPeriodID()}
		if s.IsStatic && text == nil {
			timeOffset = p.entries[0].Start
			p.start, p.timestamp = timeOffset, p.timestamp+timeOffset-p.start
		}
		if element.AdaptationSets, err = p.buildAdaptationSets(); err != nil {
			return nil, summary, err
		}
		if len(element.AdaptationSets) == 0 || p.lacksAudio && len(p.entries) < audioWaitEntryCount && len(periods) > 1 {
			continue
		}
		if element.Start, element.EventStreams = FormatDuration(p.start-timeOffset), p.buildEventStreams(); index == len(periods)-1 && !s.IsStatic {
			element.EventStreams = append(element.EventStreams, p.buildExpiryEvents(summary.HasEnded))
		}
		if text == nil {
			summary.Start = p.entries[0].Start - timeOffset
		}
		summary.End = p.getEnd() - timeOffset
		// Shaka Player waits for the rest of an audio track whose last segment it has seen in a dynamic MPD.
		if shortfall := p.getEnd() - p.listedEnd; !s.IsStatic && shortfall > endMargin && shortfall < summary.TargetDuration {
			summary.End = p.listedEnd - endMargin
		}
		if summary.HasEnded && index == len(periods)-1 && !s.IsStatic && summary.End > p.start {
			element.Duration, summary.HasPeriodDuration = FormatDuration(summary.End-p.start+periodEndMargin), true
		}
		encoded, _ := xml.Marshal(element) // No field has a type that can fail.
		text = append(append(text, encoded...), '\n')
		summary.MeetsDVBLimits = summary.MeetsDVBLimits && !p.isMultiplexed && len(element.AdaptationSets) <= maxDVBSetCount && len(text) <= maxDVBLength &&
			p.entries[0].TargetDuration >= minDVBSegmentDuration && p.entries[0].TargetDuration <= maxDVBSegmentDuration
	}
	if text == nil {
		return nil, summary, ErrEmpty
	}
	return text, summary, nil
}

func (s *Source) listPeriods() (periods []*period) {
	segments := map[presentation.Track][]presentation.Segment{}
	for entries := s.Entries; len(entries) > 0; {
		origin := entries[0].TimeOrigin
		count := slices.IndexFunc(entries, func(entry *media.Entry) bool { return entry.TimeOrigin != origin })
		if count < 0 {
			count = len(entries)
		}
		if origin.Sequence != 0 {
			periods = append(periods, &period{source: s, entries: entries[:count], start: origin.Start, timestamp: origin.Timestamp, segments: segments})
		}
		entries = entries[count:]
	}
	return periods
}

// getEnd returns the media time at which the last picture of p ends.
func (p *period) getEnd() time.Duration {
	for _, entry := range slices.Backward(p.entries) {
		if presentation.HasPicture(entry) {
			return entry.GetEnd()
		}
	}
	return p.entries[0].Start
}

// listTrackSegments returns the segments of track that p stores, or that are late for it.
func (p *period) listTrackSegments(track presentation.Track) []presentation.Segment {
	segments, isKnown := p.segments[track]
	if !isKnown {
		_, segments = p.source.ListSegments(track)
	}
	// Periods are rendered in order, so each removes its part.
	for len(segments) > 0 && segments[0].Entry.Sequence < p.entries[0].Sequence {
		segments = segments[1:]
	}
	count := 0
	for count < len(segments) && segments[count].Entry.TimeOrigin == p.entries[0].TimeOrigin {
		count++
	}
	p.segments[track] = segments[count:]
	return segments[:count]
}

// buildTemplate returns the template of track and its newest segment, or nil if p has none.
func (p *period) buildTemplate(track presentation.Track) (*segmentTemplate, *presentation.Segment) {
	var times []int64
	var newest *presentation.Segment
	var newestName SegmentName
	segments := p.listTrackSegments(track)
	for index := range slices.Backward(segments) {
		segment := &segments[index]
		switch name, isListed := NameSegment(segment); {
		case !isListed || !p.isOwnSegment(segment, track):
		case newest == nil:
			newest, newestName = segment, name
			times = append(times, name.DecodeTime+max(1, media.ConvertToTicks(segment.Duration, int64(name.TimeScale))), name.DecodeTime)
		case segment.Container == newest.Container && name.TimeScale == newestName.TimeScale && name.DecodeTime < times[len(times)-1]:
			times = append(times, name.DecodeTime)
		}
	}
	if newest == nil {
		return nil, nil
	}
	slices.Reverse(times)
	template := &segmentTemplate{
		TimeScale: newestName.TimeScale, TimeOffset: media.ConvertToTicks(p.timestamp, int64(newestName.TimeScale)), Timeline: formatTimeline(times),
		Initialization: "$RepresentationID$/init-" + strconv.FormatUint(uint64(newest.Period), 10) + ".mp4", Media: "$RepresentationID$/" + newestName.formatName("$Time$"),
	}
	if newest.Container == media.ContainerWebVTT {
		template.Initialization = "$RepresentationID$/" + WebVTTInitName
	}
	if end := newest.GetStart() + newest.Duration; (track.TrackID == "" || track.IsAudio()) && (p.listedEnd == 0 || end < p.listedEnd) {
		p.listedEnd = end
	}
	return template, newest
}

// formatTimeline returns the SegmentTimeline element of the segments between times.
// A segment lasts until the next begins, also across a gap: dash.js stops at a hole in the timeline, but jumps over one in its buffer.
func formatTimeline(times []int64) string {
	text := strconv.AppendInt([]byte(`<SegmentTimeline><S t="`), times[0], 10)
	for separator := `" d="`; len(times) > 1; separator = `"/><S d="` {
		duration, repeatCount := times[1]-times[0], 0
		for times = times[1:]; len(times) > 1 && times[1]-times[0] == duration; times = times[1:] {
			repeatCount++
		}
		if text = strconv.AppendInt(append(text, separator...), duration, 10); repeatCount > 0 {
			text = strconv.AppendInt(append(text, `" r="`...), int64(repeatCount), 10)
		}
	}
	return string(text) + `"/></SegmentTimeline>`
}

// FormatDuration returns an xs:duration with a precision of 1 µs.
func FormatDuration(duration time.Duration) string {
	return "PT" + strconv.FormatFloat(float64(duration.Microseconds())/1e6, 'f', -1, 64) + "S"
}
