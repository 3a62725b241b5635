package watch

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
)

type fields = map[string]any

// description is an event for a person and for a program.
type description struct {
	name, text string
	fields     fields
}

// describer remembers what it has printed of the state that every segment repeats.
type describer struct {
	tracks                      string
	declarations, missingTracks []string
	// partTags are those of the segment that has begun in parts.
	partTags []string
}

// describeEvent returns the lines for event. A segment's follow those of its tags.
func (d *describer) describeEvent(event client.Event) (lines []description) {
	switch event := event.(type) {
	case client.Part:
		d.partTags = append(d.partTags, event.Tags...)
		return nil
	case client.Skip:
		lines, d.partTags = describeTags(event.First, d.partTags), nil
		return append(lines, describeNotice(event))
	case client.End:
		return append(describeTags(event.Sequence, strings.FieldsFunc(event.Tags, func(character rune) bool { return character == '\n' })), describeNotice(event))
	case client.Segment:
		if tracks := describeTracks(event.Tracks); tracks.text != d.tracks {
			lines, d.tracks = append(lines, tracks), tracks.text
		}
		if !slices.Equal(event.Declarations, d.declarations) {
			event.Tags, d.declarations = slices.Concat(event.Declarations, event.Tags), event.Declarations
		}
		d.partTags = nil
		return append(slices.Concat(lines, describeTags(event.Sequence, event.Tags)), describeSegment(&event))
	default:
		return []description{describeNotice(event)}
	}
}

func describeTags(sequence uint64, tags []string) (lines []description) {
	for _, tag := range tags {
		lines = append(lines, description{"tag", strings.Map(replaceControl, tag), fields{"sequence": sequence, "tag": tag}})
	}
	return lines
}

// describeMissingTracks returns a line when the channel has come to lack requested tracks.
func (d *describer) describeMissingTracks(tracks []client.Track, requested map[client.TrackKind]string) (lines []description) {
	var missing []string
	for kind, name := range requested {
		if name = strings.TrimSpace(name); name != "" && !slices.ContainsFunc(tracks, func(track client.Track) bool {
			return track.Kind == kind && bundle.MatchesTrack(&media.Track{Name: track.Name, Language: track.Language}, name)
		}) {
			missing = append(missing, fmt.Sprintf("%s %q", kind, name))
		}
	}
	if slices.Sort(missing); missing != nil && !slices.Equal(missing, d.missingTracks) {
		lines = []description{{"missing_tracks", "the channel has no " + strings.Join(missing, " or "), fields{"tracks": missing}}}
	}
	d.missingTracks = missing
	return lines
}

// replaceControl keeps an encoder's text from controlling the terminal.
func replaceControl(character rune) rune {
	if unicode.IsControl(character) {
		return unicode.ReplacementChar
	}
	return character
}

func describeTracks(tracks []client.Track) description {
	var texts []string
	objects := []fields{}
	for _, track := range tracks {
		text := strings.TrimSpace(fmt.Sprintf("%s %q %s", track.Kind, track.Name, strings.Map(replaceControl, track.Language)))
		if track.IsSelected {
			text += " (selected)"
		}
		texts = append(texts, text)
		objects = append(objects, fields{"kind": track.Kind, "name": track.Name, "language": track.Language, "default": track.IsDefault, "selected": track.IsSelected})
	}
	return description{"tracks", strings.Join(texts, ", "), fields{"tracks": objects}}
}

func describeNotice(event client.Event) description {
	switch event := event.(type) {
	case client.End:
		return description{"end", "the encoder has ended the stream", fields{"sequence": event.Sequence}}
	case client.Skip:
		return description{
			"skip", fmt.Sprintf("segments %d to %d: %s", event.First, event.Last, event.Reason),
			fields{"first": event.First, "last": event.Last, "reason": event.Reason, "duration_ms": event.Duration.Milliseconds()},
		}
	case client.Jump:
		return description{
			"jump", fmt.Sprintf("forward %s, to %s into segment %d", roundDuration(event.Distance), roundDuration(event.Offset), event.Sequence),
			fields{"sequence": event.Sequence, "offset_ms": event.Offset.Milliseconds(), "distance_ms": event.Distance.Milliseconds()},
		}
	case client.RenditionChange:
		return description{
			"rendition_change", fmt.Sprintf("%s to %s", formatBitrate(event.PreviousBitrate), formatBitrate(event.Bitrate)),
			fields{"previous_bitrate": event.PreviousBitrate, "bitrate": event.Bitrate},
		}
	case client.RetryAfter:
		if event.Cause != nil {
			return description{
				"retry_after", fmt.Sprintf("%v; waiting for a new token", event.Cause),
				fields{"delay_ms": event.Delay.Milliseconds(), "cause": event.Cause.Error()},
			}
		}
		return description{
			"retry_after", fmt.Sprintf("all edges are full or the channel has not started; retrying in %s", roundDuration(event.Delay)),
			fields{"delay_ms": event.Delay.Milliseconds()},
		}
	case client.StreamLate:
		return description{
			"stream_late", fmt.Sprintf("segment %d: %v", event.Sequence, event.Cause),
			fields{"sequence": event.Sequence, "cause": event.Cause.Error()},
		}
	case client.EdgeChange:
		return description{"edge_change", event.Edge.String(), fields{"edge": event.Edge}}
	case client.TransportChange:
		return description{"transport_change", string(event.Transport), fields{"transport": event.Transport}}
	case client.Unreachable:
		return description{"unreachable", event.Cause.Error(), fields{"cause": event.Cause.Error()}}
	default:
		panic(fmt.Sprintf("event type %T has no description", event))
	}
}

func describeSegment(segment *client.Segment) description {
	playsIn := max(0, time.Until(segment.PlayAt))
	text := fmt.Sprintf("%d  %s  %d bytes  plays in %s", segment.Sequence, formatBitrate(segment.Bitrate), len(segment.Data), roundDuration(playsIn))
	if segment.Stall > 0 {
		text += fmt.Sprintf("  after a stall of %s", roundDuration(segment.Stall))
	}
	return description{"segment", text, fields{
		"sequence": segment.Sequence, "bitrate": segment.Bitrate, "length": len(segment.Data),
		"digest": hex.EncodeToString(segment.Digest[:]), "container": segment.Container, "discontinuity": segment.Discontinuity,
		"duration_ms": segment.Duration.Milliseconds(), "plays_in_ms": playsIn.Milliseconds(),
		"start_offset_ms": segment.StartOffset.Milliseconds(), "stall_ms": segment.Stall.Milliseconds(), "program_time": segment.ProgramTime,
	}}
}

func roundDuration(duration time.Duration) time.Duration { return duration.Round(time.Millisecond) }

func formatBitrate(bitrate int64) string { return units.Rate(bitrate).FormatRounded() }
