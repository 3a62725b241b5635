package selection

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// SessionStatus describes a session to an operator.
type SessionStatus struct {
	// ID is NumberedSession for a publisher that numbers its own entries.
	ID          uint64 `json:"id,string"`
	Name        string `json:"name,omitempty"`
	PublisherID uint64 `json:"publisher_id,string"`
	// State is "active", "standby", "idle", "unreachable" or "ended".
	State string `json:"state"`
	// Alignment is "exact" if shared timestamps align the session with the timeline's end, and otherwise "estimated".
	Alignment string `json:"alignment"`
	HeldCount int    `json:"held_count"`
}

// ListSessions describes the session of an open stream, and those that hold candidates or have uploaded within endTimeout.
func (s *Selector) ListSessions(clock time.Duration) (statuses []SessionStatus) {
	for _, session := range s.Sessions {
		isActive := session.Last.Session == s.Newest.Session
		if isRecent := clock < session.Last.SaveClock+endTimeout || len(session.Held) > 0 || isActive && s.IsOpen; !isRecent || session.Last.IsOperatorEnd {
			continue
		}
		status := SessionStatus{session.Last.Session, session.Name, session.PublisherID, "standby", "estimated", len(session.Held)}
		switch {
		case session.Last.Kind == upload.KindEnd:
			status.State = "ended"
		case session.IsIdle:
			status.State = "idle"
		case !session.IsLive(clock):
			status.State = "unreachable"
		case isActive:
			status.State = "active"
		}
		if session.Last.isAlignedWith(&s.Newest) {
			status.Alignment = "exact"
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// GetLeaseEnd returns the clock at which another session can replace the active one for its silence, if there is another.
func (s *Selector) GetLeaseEnd(clock time.Duration) (leaseEnd time.Duration, hasStandby bool) {
	active := s.FindSession(s.Newest.Session)
	if active == nil {
		return 0, false
	}
	return active.getLeaseEnd(), slices.ContainsFunc(s.Sessions, func(other *EncoderSession) bool {
		return other != active && (len(other.Held) > 0 || other.IsLive(clock))
	})
}
