package mpd

import (
	"cmp"
	"encoding/base64"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/attribute"
)

// TagScheme is that of the events whose text is a line of the encoder's playlist.
const TagScheme = "urn:spillway:hls-tag"

const (
	spliceScheme   = "urn:scte:scte35:2014:xml+bin"
	eventTimeScale = 1000
)

// buildEventStreams returns an event for each tag of p, and another for each SCTE-35 section in one. An earlier date range stays until its end.
func (p *period) buildEventStreams() []*eventStream {
	splices := &eventStream{descriptor: descriptor{Scheme: spliceScheme}, TimeScale: eventTimeScale}
	tags := &eventStream{descriptor: descriptor{Scheme: TagScheme}, TimeScale: eventTimeScale}
	first := p.entries[0]
	earlier := slices.DeleteFunc(slices.Clone(p.source.DateRangeEntries), func(entry *media.Entry) bool {
		return entry.Sequence >= first.Sequence || entry.TimeOrigin != first.TimeOrigin
	})
	for _, entry := range slices.Concat(earlier, p.entries) {
		for line := range strings.Lines(entry.Tags) {
			line = strings.TrimSpace(line)
			interval := measureTag(entry, line)
			start, end := max(interval.start, p.start), max(interval.start+interval.duration, p.start)
			if entry.Sequence < first.Sequence && end <= first.Start {
				continue
			}
			added := event{Time: (start - p.start).Milliseconds(), Duration: (end - start).Milliseconds()}
			// A date range can be repeated, and is then the same event.
			identity := line
			if !strings.HasPrefix(line, "#EXT-X-DATERANGE:") {
				identity += strconv.FormatUint(entry.Sequence, 10)
			}
			for _, section := range listSpliceSections(line) {
				splices.addEvent(added, identity+section).Signal = &spliceSignal{section}
			}
			tags.addEvent(added, identity).Text = line
		}
	}
	streams := slices.DeleteFunc([]*eventStream{splices, tags}, func(stream *eventStream) bool { return len(stream.Events) == 0 })
	for _, stream := range streams {
		slices.SortStableFunc(stream.Events, func(a, b event) int { return cmp.Compare(a.Time, b.Time) })
	}
	return streams
}

// addEvent returns the element with the ID of identity, which it appends if needed.
func (s *eventStream) addEvent(added event, identity string) *event {
	if s.indexes == nil {
		s.indexes = map[uint32]int{}
	}
	added.ID = crc32.ChecksumIEEE([]byte(identity))
	if _, isKnown := s.indexes[added.ID]; !isKnown {
		s.indexes[added.ID], s.Events = len(s.Events), append(s.Events, added)
	}
	return &s.Events[s.indexes[added.ID]]
}

type interval struct{ start, duration time.Duration }

// measureTag returns the media time that a tag of entry concerns.
func measureTag(entry *media.Entry, line string) interval {
	name, value, _ := strings.Cut(line, ":")
	attributes := attribute.ParseList(value)
	seconds := cmp.Or(attributes.GetNumber("DURATION"), attributes.GetNumber("PLANNED-DURATION"))
	if name == "#EXT-X-CUE-OUT" && seconds == 0 {
		seconds = attribute.ParseList("DURATION=" + value).GetNumber("DURATION")
	}
	result := interval{entry.Start, time.Duration(min(seconds, 1e9) * float64(time.Second))}
	if start := attributes.GetDate("START-DATE"); !start.IsZero() {
		if end := attributes.GetDate("END-DATE"); end.After(start) {
			result.duration = end.Sub(start)
		}
		// The tag that ends a range repeats its start.
		if result.start += start.Sub(entry.GetProgramTime()); attributes.GetValue("SCTE35-IN") != "" && attributes.GetValue("SCTE35-OUT") == "" {
			result = interval{start: result.start + result.duration}
		}
	}
	return result
}

// listSpliceSections returns the SCTE-35 sections of a tag in base64. A tag that only continues a break has none.
func listSpliceSections(line string) (sections []string) {
	name, value, _ := strings.Cut(line, ":")
	attributes := attribute.ParseList(value)
	var candidates [][]byte
	switch name {
	case "#EXT-X-DATERANGE":
		candidates = [][]byte{attributes.GetBytes("SCTE35-CMD"), attributes.GetBytes("SCTE35-OUT"), attributes.GetBytes("SCTE35-IN")}
	case "#EXT-OATCLS-SCTE35", "#EXT-X-SCTE35":
		if section, err := base64.StdEncoding.DecodeString(cmp.Or(attributes.GetValue("CUE"), value)); err == nil && attributes.GetValue("CUE-OUT") != "CONT" {
			candidates = [][]byte{section}
		}
	}
	for _, section := range candidates {
		if len(section) > 0 {
			sections = append(sections, base64.StdEncoding.EncodeToString(section))
		}
	}
	return sections
}

// buildExpiryEvents says that the MPD is outdated shortly before its last segment ends. Each update moves these events, so they
// occur only after a reload has failed. dash.js never reloads again then, unless such an event makes it ask the next edge.
// After the end of the stream, the one event occurs also for a player that already waits there.
func (p *period) buildExpiryEvents(hasEnded bool) *eventStream {
	stream := &eventStream{descriptor: descriptor{"urn:mpeg:dash:event:2012", "1"}, TimeScale: eventTimeScale}
	targetDuration := p.entries[len(p.entries)-1].TargetDuration
	if hasEnded {
		stream.Events = []event{{ID: 3, Time: max(0, p.listedEnd-targetDuration/2-p.start).Milliseconds(), Duration: time.Hour.Milliseconds()}}
		return stream
	}
	for index, margin := range []time.Duration{targetDuration / 2, targetDuration / 8} {
		stream.Events = append(stream.Events, event{ID: uint32(index + 1), Time: max(0, p.listedEnd-margin-p.start).Milliseconds()})
	}
	return stream
}
