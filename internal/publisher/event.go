package publisher

import (
	"encoding/json"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// EventType names a step of an upload.
type EventType string

// An upload reports EventUpload before its first byte is sent, and then one of
// the other types. Without the second event, its result is unknown.
const (
	EventUpload       EventType = "upload"
	EventAcknowledged EventType = "acknowledged"
	// EventRefused means that the origin will never save the entry. A standby discards entries without an
	// upload. Their StartedAt is zero, and so is their Sequence unless they are synthetic.
	EventRefused EventType = "refused"
)

// Event is one line of `spillway publish --events`. A restarted publisher may
// repeat the events of a sequence number.
type Event struct {
	Type EventType `json:"type"`
	Time time.Time `json:"time"`
	// StartedAt is the Time of the EventUpload that this event belongs to.
	StartedAt time.Time     `json:"started_at"`
	Channel   string        `json:"channel"`
	Sequence  uint64        `json:"sequence"`
	Duration  time.Duration `json:"duration"`
	// Renditions holds the bitrate, length and digest of each segment.
	Renditions []media.Rendition `json:"renditions"`
	// Tracks holds the same for each audio and subtitle track.
	Tracks []media.Track `json:"tracks,omitempty"`
	// Reason explains an EventRefused.
	Reason string `json:"reason,omitempty"`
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
