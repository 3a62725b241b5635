package ingest

import (
	"slices"
	"time"
)

// SessionStatus describes one encoder process.
type SessionStatus struct {
	// Name is its @ID, if any, and its multivariant or first media playlist.
	Name           string    `json:"name"`
	IsRunning      bool      `json:"running"`
	LastUploadTime time.Time `json:"last_upload_time,omitzero"`
}

// reportSessions updates the status. The origin selects a session, so this only counts
// a takeover when the oldest running encoder stops and one that has run beside it continues.
func (c *channel) reportSessions(now time.Time) {
	var statuses []SessionStatus
	var running []*encoderSession
	for _, s := range c.sessions {
		isRunning := s.isRunning(now) && !s.firstEntryTime.IsZero()
		if statuses = append(statuses, SessionStatus{s.getName(), isRunning, s.getLastUploadTime()}); isRunning {
			running = append(running, s)
		}
	}
	hasOverlapped := func(s *encoderSession) bool {
		return c.primary != nil && s != c.primary && s.firstEntryTime.Before(c.primary.sequencer.leadTime)
	}
	isTakeover := false
	// Until a pause's backlog is read, the primary can seem stopped only because its uploads are later in it.
	if len(running) > 0 && !slices.Contains(running, c.primary) &&
		(c.primary == nil || !now.Before(c.lastPause.getBacklogEnd()) && running[0].sequencer.leadTime.After(c.primary.sequencer.leadTime)) {
		isTakeover, c.primary = hasOverlapped(running[0]), running[0]
	}
	c.reporter.reportSessions(c.name, statuses, slices.ContainsFunc(running, hasOverlapped), isTakeover)
}
