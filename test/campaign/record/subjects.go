package record

import "time"

// The values of Event.Detail in an EventDenied.
const (
	DenialRevoked      = "revoked"
	DenialSessionLimit = "session_limit"
)

// Revocation lasts from the first `spillway revoke` of Subject until one has succeeded.
type Revocation struct {
	Interval
	Subject string
	// IsConfirmed is false if the run ended before a success.
	IsConfirmed bool
}

// RevocationList is the output of a successful `spillway revoke --list` that began at Time.
type RevocationList struct {
	Time     time.Duration
	Subjects []string
}

// SessionLine is a line "session continues" or "session ended" of an edge's log.
type SessionLine struct {
	Message           string `json:"msg"`
	Subject           string `json:"subject"`
	RecordID          string `json:"record_id"`
	Sequence          int    `json:"sequence"`
	BytesSent         int64  `json:"bytes_sent"`
	IntervalBytesSent int64  `json:"interval_bytes_sent"`
}

// The values of SessionLine.Message.
const (
	SessionContinues = "session continues"
	SessionEnded     = "session ended"
)
