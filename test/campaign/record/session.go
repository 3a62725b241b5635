package record

import "time"

// Session is one viewer, from its join until it leaves.
type Session struct {
	Interval
	ID      int
	Channel string
	// HomeRegion is the region that the viewer names to steering.
	HomeRegion string `json:",omitempty"`
	// Host is empty for the client package and for the plain HTTP player.
	Host Host `json:",omitempty"`
	// Transport is "udp", "https" or TransportHLS. For HostBrowser it is the player's option, "auto" or TransportWebTransport.
	Transport    string
	ReplayOffset time.Duration `json:",omitempty"`
	// IsLossy is set if the viewer's link drops packets.
	IsLossy bool `json:",omitempty"`
	// Audio is the language that the viewer selects, and MultiplexesAudio is set if its host merges that track into each segment.
	Audio            string `json:",omitempty"`
	MultiplexesAudio bool   `json:",omitempty"`
	AdjustsSpeed     bool   `json:",omitempty"`
	Subtitles        string `json:",omitempty"`
	// IsPlacedByBackend is set if an HLS player gets the URL of its edge from the backend's request to steering.
	IsPlacedByBackend bool `json:",omitempty"`
	// IsPinned is set for a plain HTTP player that keeps its URLs, in a deployment with service addresses.
	IsPinned bool `json:",omitempty"`
	// ReusesStream is set if the session began with a seek, or a change of channel or tracks, on the stream of an earlier one.
	ReusesStream bool `json:",omitempty"`
	// ReadsSlowly is set if the application pauses between two reads. The times of its events then say nothing about their delivery.
	ReadsSlowly bool `json:",omitempty"`
	// Subject and MaxSessions are the claims sub and max_sessions of the viewer's token.
	Subject     string `json:",omitempty"`
	MaxSessions int    `json:",omitempty"`
	// RewindDuration is the parameter dvr of a plain HTTP player.
	RewindDuration time.Duration `json:",omitempty"`
	// TokenExpiries holds the expiry of each token that the application's callback returned, if they are short-lived.
	TokenExpiries []time.Duration `json:",omitempty"`
	// Backgrounds are the periods in which a mobile application was not in the foreground.
	Backgrounds []Interval `json:",omitempty"`
	Events      []Event
	// Parts holds the events of type EventPart, if the viewer plays parts. For HostBrowser they are samples of the picture while it advances.
	Parts []Event `json:",omitempty"`
}

// Host is the software through which a viewer plays.
type Host string

// The values of Session.Host.
const (
	// HostGateway and HostMobile take segments and skips from the loopback HLS output, and the other events from the callback.
	HostGateway Host = "gateway"
	HostMobile  Host = "mobile"
	HostBrowser Host = "browser"
	// HostWatch is a process of `spillway watch`.
	HostWatch Host = "watch"
	// HostSteeredHLS is an HLS player that follows Content Steering.
	HostSteeredHLS Host = "steered_hls"
	// HostDASH is a plain HTTP player of an MPD. Its segments have no sequence number.
	HostDASH Host = "dash"
)

// SourceSteering is the Event.Edge of a first segment that steering alone has delivered.
const SourceSteering = "steering"

// TransportHLS marks a session that fetches playlists and segments with plain HTTP.
const TransportHLS = "hls"

// TransportWebTransport carries the viewer protocol to a browser.
const TransportWebTransport = "webtransport"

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
	// EventSkipNotice is a skip that a gateway reports to its application. The playlist marks it only with the next segment.
	EventSkipNotice EventType = "skip_notice"
	// EventEnd is the end of the channel. The client package and the page wait for its restart, and the other hosts leave.
	EventEnd EventType = "end"
	// EventRestart is a browser's change to another engine or WebTransport session, which joins anew. For HostDASH, the MPD does not list the previous segment.
	EventRestart EventType = "restart"
	// EventPageSeek is a browser's seek by Distance backwards from Offset within Sequence. Without a Distance it returns to live.
	EventPageSeek EventType = "page_seek"
	// EventJoin is a placement of a steered HLS player. It names no region, so its home becomes that of the steering node, which is in Detail.
	EventJoin EventType = "join"
	// EventDiagnostic is an error that hls.js reports within a page, or its state before a restart. No check reads it.
	EventDiagnostic EventType = "diagnostic"
	// EventWindow is a playlist with dvr that lists Sequence to LastSequence.
	EventWindow EventType = "window"
	// EventDenied ends a session because of its Subject.
	EventDenied EventType = "denied"
	// EventFailure is an answer that no correct server gives to this viewer. It ends the session.
	EventFailure EventType = "failure"
)

// The values of Event.Detail in an EventSkip that say that the media does not exist.
const (
	SkipGap     = "gap"
	SkipExpired = "expired"
)

// SkipWindow is the Event.Detail of a skip that a player causes, by falling out of the live playlist.
const SkipWindow = "window"

// SkipEnd is the Event.Detail with which a gateway marks the end of an earlier stream.
const SkipEnd = "end"

// SkipMissed is the Event.Detail with which a gateway marks the segments of a period in the background.
const SkipMissed = "missed"

// The values of Event.Detail in a sample of a browser's picture, if the channel has tracks. They say whether it has loaded the selected ones for that position.
const (
	TracksLoaded  = "tracks_loaded"
	TracksMissing = "tracks_missing"
)

// MoveRebalance is the Event.Detail of an EventEdge by which a viewer leaves a working edge for a better one.
const MoveRebalance = "rebalance"

// Event is something that a viewer received. Fields that its type does not have are zero.
type Event struct {
	// Machine is the edge that has sent an HLS segment from the service address of Edge.
	Machine string `json:",omitempty"`
	Time    time.Duration
	Type    EventType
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
	// AudioDigest is that of the selected audio track. With Session.MultiplexesAudio, both digests cover only the samples.
	AudioDigest    string `json:",omitempty"`
	SubtitleDigest string `json:",omitempty"`
	// Transport is set in a browser's segments, because it can change within a session.
	Transport string `json:",omitempty"`
	// Speed is the rate of playback from PlayAt, or 0 if the host reports none.
	Speed float64 `json:",omitempty"`
	// PlayAt is when playback is at Offset within the segment.
	PlayAt   time.Duration `json:",omitempty"`
	Offset   time.Duration `json:",omitempty"`
	Distance time.Duration `json:",omitempty"`
	// EndFraction is the fraction of its segment's bytes that precedes the end of a part.
	EndFraction float64 `json:",omitempty"`
	Detail      string  `json:",omitempty"`
}

// ShortTokenLifetime is that of the tokens in Session.TokenExpiries.
const ShortTokenLifetime = 20 * time.Second
