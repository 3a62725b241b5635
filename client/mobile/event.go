package mobile

import (
	"encoding/hex"
	"encoding/json"
	"errors"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

// The values of Event.Kind.
const (
	// KindSegment reports a verified segment, with Sequence, DurationMillis, Bitrate, PlayAtMillis, OffsetMillis, and its SHA-256 digest in Detail.
	KindSegment = "segment"
	// KindSkip marks Sequence to LastSequence as never delivered. Detail is the reason.
	KindSkip = "skip"
	// KindJump asks the video player to seek forward by DurationMillis, to stay within the live lag limit.
	// That leaves out skipped segments, which are not in the playlist, and so can be 0. The target is OffsetMillis within segment Sequence.
	KindJump = "jump"
	// KindRetryAfter reports that no edge has room, or in Detail that the token has expired. The Player tries again after DurationMillis.
	KindRetryAfter = "retry_after"
	// KindLate reports that segment Sequence is overdue. Detail is the cause.
	KindLate = "late"
	// KindEdge reports that the edge in Detail has admitted the viewer. Reason is "join", "failover", "leave" or "rebalance".
	KindEdge = "edge"
	// KindTransport reports a change to the transport in Detail, "udp" or "https".
	KindTransport = "transport"
	// KindUnreachable reports that no media arrives. The Player keeps trying. Detail is the cause.
	KindUnreachable = "unreachable"
	// KindTracks reports the channel's tracks, before the first segment and after each change. Detail
	// is a JSON array of objects with the keys kind, name, language and selected.
	KindTracks = "tracks"
	// KindEnd reports that the encoder has ended the channel. The video player ends after its buffer, at PlayAtMillis.
	KindEnd = "end"
	// KindDenied reports that a server refused the token, which ends the playback. Detail is the cause.
	// For a valid token, Reason is "revoked", "session_limit", "address_denied" or "country_denied".
	KindDenied = "denied"
	// KindError reports any other failure that ends the playback. Detail is the cause.
	KindError = "error"
)

// Event is one observation of a Player. Kind says which other fields are set.
type Event struct {
	Kind           string
	Sequence       int64
	LastSequence   int64
	DurationMillis int64
	// PlayAtMillis is when playback should be at OffsetMillis within the segment, in Unix time on the device's clock.
	PlayAtMillis int64
	OffsetMillis int64
	// Bitrate is in bit/s.
	Bitrate int64
	Detail  string
	Reason  string
	// HasRestarted is set for KindEnd if the channel has already started again. The playlist then continues.
	HasRestarted bool
}

// convertEvent returns nil for an event that only concerns the gateway.
func convertEvent(event client.Event) *Event {
	switch event := event.(type) {
	case client.Segment:
		return &Event{
			Kind: KindSegment, Sequence: int64(event.Sequence), DurationMillis: event.Duration.Milliseconds(),
			PlayAtMillis: event.PlayAt.UnixMilli(), OffsetMillis: event.StartOffset.Milliseconds(), Bitrate: event.Bitrate, Detail: hex.EncodeToString(event.Digest[:]),
		}
	case client.Skip:
		return &Event{
			Kind: KindSkip, Sequence: int64(event.First), LastSequence: int64(event.Last),
			DurationMillis: event.Duration.Milliseconds(), Detail: string(event.Reason),
		}
	case client.Jump:
		return &Event{Kind: KindJump, Sequence: int64(event.Sequence), OffsetMillis: event.Offset.Milliseconds(), DurationMillis: event.SeekDistance.Milliseconds()}
	case client.RetryAfter:
		converted := &Event{Kind: KindRetryAfter, DurationMillis: event.Delay.Milliseconds()}
		if event.Cause != nil {
			converted.Detail = event.Cause.Error()
		}
		return converted
	case client.StreamLate:
		return &Event{Kind: KindLate, Sequence: int64(event.Sequence), Detail: event.Cause.Error()}
	case client.EdgeChange:
		return &Event{Kind: KindEdge, Detail: event.Edge.String(), Reason: string(event.Reason)}
	case client.TransportChange:
		return &Event{Kind: KindTransport, Detail: string(event.Transport)}
	case client.Unreachable:
		return &Event{Kind: KindUnreachable, Detail: event.Cause.Error()}
	case client.End:
		return &Event{Kind: KindEnd, HasRestarted: event.HasRestarted, Sequence: int64(event.Sequence), PlayAtMillis: event.PlayAt.UnixMilli()}
	default:
		return nil
	}
}

// describeTracks returns the Detail of KindTracks.
func describeTracks(tracks []client.Track) string {
	objects := []map[string]any{}
	for _, track := range tracks {
		objects = append(objects, map[string]any{"kind": track.Kind, "name": track.Name, "language": track.Language, "selected": track.IsSelected})
	}
	text, _ := json.Marshal(objects) // It has only strings and booleans.
	return string(text)
}

func convertError(err error) *Event {
	if denial, isDenial := errors.AsType[client.DenialError](err); isDenial {
		return &Event{Kind: KindDenied, Detail: err.Error(), Reason: denial.GetCode()}
	}
	if auth.IsDenial(err) {
		return &Event{Kind: KindDenied, Detail: err.Error()}
	}
	return &Event{Kind: KindError, Detail: err.Error()}
}
