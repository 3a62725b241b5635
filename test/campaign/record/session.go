package record

import "time"

// Session is one viewer, from its join until it leaves.
type Session struct {
	Interval
	ID      int
	Channel string
	// Transport is "udp" or "https" for the client package, and TransportHLS for plain HTTP.
	Transport    string
	ReplayOffset time.Duration `json:",omitempty"`
	// IsLossy is set if the viewer's link drops packets.
	IsLossy bool `json:",omitempty"`
	Events  []Event
	// Parts holds the events of type EventPart, if the viewer plays parts.
	Parts []Event `json:",omitempty"`
}

// SourceSteering is the Event.Edge of a first segment that steering alone has delivered.
const SourceSteering = "steering"

// TransportHLS marks a session that fetches playlists and segments with plain HTTP.
const TransportHLS = "hls"

// EventType identifies what a viewer received.
type EventType string

// The types of Event. The first eight mirror the events of the client package.
const (
	EventSegment     EventType = "segment"
	EventPart        EventType = "part"
	EventSkip        EventType = "skip"
	EventJump        EventType = "jump"
	EventEdge        EventType = "edge"
	EventRetryAfter  EventType = "retry_after"
	EventLate        EventType = "late"
	EventUnreachable EventType = "unreachable"
	// EventFailure is an answer that no correct server gives to this viewer. It ends the session.
	EventFailure EventType = "failure"
)

// The values of Event.Detail in an EventSkip that say that the media does not exist.
const (
	SkipGap     = "gap"
	SkipExpired = "expired"
)

// MoveRebalance is the Event.Detail of an EventEdge by which a viewer leaves a working edge for a better one.
const MoveRebalance = "rebalance"

// Event is something that a viewer received. Fields that its type does not have are zero.
type Event struct {
	Time time.Duration
	Type EventType
	// Edge names the edge that serves the session.
	Edge string `json:",omitempty"`
	// Sequence is that of a segment, the first of a skip, or the target of a jump.
	Sequence     uint64 `json:",omitempty"`
	LastSequence uint64 `json:",omitempty"`
	// Bitrate identifies a segment's rendition for the client package.
	Bitrate int64 `json:",omitempty"`
	// RenditionIndex identifies the rendition of a segment or gap in HLS, where a restarted encoder can change its bitrate.
	RenditionIndex int `json:",omitempty"`
	// Digest is computed by the recorder from the received bytes.
	Digest string `json:",omitempty"`
	// PlayAt is when playback is at Offset within the segment.
	PlayAt   time.Duration `json:",omitempty"`
	Offset   time.Duration `json:",omitempty"`
	Distance time.Duration `json:",omitempty"`
	// EndFraction is the fraction of its segment's bytes that precedes the end of a part.
	EndFraction float64 `json:",omitempty"`
	Detail      string  `json:",omitempty"`
}
