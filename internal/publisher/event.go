package publisher

import (
	"encoding/json"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// EventType names a step of an upload.
type EventType string

// An upload reports EventUpload before its first byte is sent, and then one of
// the other types. Without the second event, its result is unknown.
const (
	EventUpload EventType = "upload"
	// EventAcknowledged means that two replicas hold the entry under its Sequence.
	EventAcknowledged EventType = "acknowledged"
	// EventHeld means that two replicas hold a candidate, and have not decided on it. Another event follows, unless the publisher stops.
	EventHeld EventType = "held"
	// EventMissed means that the channel had skipped the candidate's time. Sequence is its number in the channel's missed media.
	EventMissed EventType = "missed"
	// EventRefused means that the entry will never be in the channel, like most of a standby's. Without an upload, StartedAt is zero.
	EventRefused EventType = "refused"
)

// Event is one line of `spillway publish --events`. A restarted publisher may
// repeat the events of an entry.
type Event struct {
	Type EventType `json:"type"`
	Time time.Time `json:"time"`
	// StartedAt is the Time of the EventUpload that this event belongs to.
	StartedAt time.Time `json:"started_at"`
	Channel   string    `json:"channel"`
	// Sequence is only the expected number in a candidate's EventUpload and EventHeld, and 0 for a standby.
	Sequence uint64 `json:"sequence"`
	// Session and Index identify a candidate. They are 0 for a synthetic entry.
	Session  uint64        `json:"session,omitempty,string"`
	Index    uint64        `json:"index,omitempty,string"`
	IsEnd    bool          `json:"end,omitempty"`
	Duration time.Duration `json:"duration"`
	// Renditions holds the bitrate, length and digest of each segment.
	Renditions []media.Rendition `json:"renditions"`
	// Tracks holds the same for each audio and subtitle track.
	Tracks []media.Track `json:"tracks,omitempty"`
	// Reason explains an EventRefused.
	Reason string `json:"reason,omitempty"`
}

func newEvent(entry *upload.Entry) Event {
	return Event{
		Channel: entry.Channel, Sequence: entry.Sequence, Session: entry.Candidate.Session, Index: entry.Candidate.Index,
		IsEnd: entry.IsEnd, Duration: entry.Duration, Renditions: entry.Renditions, Tracks: entry.Tracks,
	}
}

// ListSegments describes the segments of the renditions, and then those of the tracks.
func (e *Event) ListSegments() []media.Rendition {
	segments := slices.Clone(e.Renditions)
	for index := range e.Tracks {
		segments = append(segments, e.Tracks[index].Rendition)
	}
	return segments
}

// NewEventWriter returns an Options.OnEvent that writes each event as a line of JSON.
func NewEventWriter(output io.Writer, logger *slog.Logger) func(Event) {
	var mutex sync.Mutex
	encoder := json.NewEncoder(output)
	return func(event Event) {
		mutex.Lock()
		defer mutex.Unlock()
		if err := encoder.Encode(event); err != nil {
			logger.Error("event was not written", "error", err)
		}
	}
}
