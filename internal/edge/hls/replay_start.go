package hls

import (
	"sort"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// joinAgeTolerance covers the time by which the timeline of a steering node that answers a replay's join can be behind.
const joinAgeTolerance = 4 * time.Second

// replayStart is what a session knows about the start of a pinned player's replay, which may have been in another session.
type replayStart struct {
	mutex sync.Mutex
	// joinTime has a monotonic reading. It is zero before the first replay playlist.
	joinTime time.Time
	// firstClips holds the first playlist of a rendition, and of a track, that has listed only the replay's start.
	firstClips [2]clippedPlaylist
	// isPastStart is set once the player has reloaded one of those without requesting any of its segments.
	isPastStart bool
}

type clippedPlaylist struct {
	track presentation.Track
	time  time.Time
	// firstSequence is that of its first entry.
	firstSequence uint64
}

// estimateJoinAge returns ticketAge, which compares two machines' wall clocks, unless history contradicts it. A join that has
// seen liveEnd lies between the saves of two entries. newestAge is the time since the last entry of history was saved.
func estimateJoinAge(ticketAge, newestAge, liveEnd time.Duration, history []*media.Entry) time.Duration {
	newest := history[len(history)-1]
	// A backlog distorts the media time, and a change of the origin's leader can distort SavedAt.
	getAgeRange := func(entry *media.Entry) (minAge, maxAge time.Duration) {
		saveDistance, mediaDistance := newest.SavedAt.Sub(entry.SavedAt), newest.GetEnd()-entry.GetEnd()
		return newestAge + min(saveDistance, mediaDistance), newestAge + max(saveDistance, mediaDistance)
	}
	minAge, maxAge := time.Duration(0), ticketAge
	nextIndex := sort.Search(len(history), func(index int) bool { return history[index].GetEnd() > liveEnd })
	if nextIndex < len(history) {
		minAge, _ = getAgeRange(history[nextIndex])
	}
	if nextIndex > 0 {
		_, maxAge = getAgeRange(history[nextIndex-1])
	}
	if ticketAge < minAge-joinAgeTolerance || ticketAge > maxAge+joinAgeTolerance {
		return minAge
	}
	return ticketAge
}

// resolveJoinTime sets the replayStart.joinTime of the session of r, unless that is known. history is the replay window.
func (r *mediaRequest) resolveJoinTime(route hlsformat.Route, history []*media.Entry) {
	start := &r.session.replayStart
	start.mutex.Lock()
	defer start.mutex.Unlock()
	if now := time.Now(); start.joinTime.IsZero() {
		newestAge := now.Sub(r.session.options.Timeline.GetSavedTime(history[len(history)-1]))
		start.joinTime = now.Add(-estimateJoinAge(now.Sub(r.session.ticket.IssuedAt), newestAge, route.LiveEnd, history))
	}
}

// getJoinAge returns the time since the join of s.
func (s *session) getJoinAge() time.Duration {
	s.replayStart.mutex.Lock()
	defer s.replayStart.mutex.Unlock()
	if s.replayStart.joinTime.IsZero() {
		return time.Since(s.ticket.IssuedAt)
	}
	return time.Since(s.replayStart.joinTime)
}

// recordClippedRequest records a request for playlist by a player that has requested no segment. A new player loads each
// playlist once before its first segment. One that reloads has passed the listed segments, in a session that this edge does not have.
func (s *replayStart) recordClippedRequest(playlist *hlsformat.MediaPlaylist, targetDuration time.Duration) {
	track := playlist.Track
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first := &s.firstClips[min(len(track.TrackID), 1)]
	if first.time.IsZero() {
		*first = clippedPlaylist{track, time.Now(), playlist.Entries[0].Sequence}
	}
	s.isPastStart = s.isPastStart || track == first.track && time.Since(first.time) >= targetDuration/2
}

// startReplayClock makes the playhead count from now if entry, the first segment that s requests, is the first of its replay.
// On a long path, that request follows the join by seconds.
func (s *session) startReplayClock(entry *media.Entry) {
	s.replayStart.mutex.Lock()
	isFirstEntry := s.replayStart.firstClips[0].firstSequence == entry.Sequence
	s.replayStart.mutex.Unlock()
	if isFirstEntry {
		s.replayClock.raiseStoppedDuration(s.getJoinAge())
	}
}

// hasStarted reports whether the player has chosen its first segment of a track, if track is one, or else of a rendition.
func (s *session) hasStarted(track presentation.Track) bool {
	s.replayStart.mutex.Lock()
	isPastStart := s.replayStart.isPastStart
	s.replayStart.mutex.Unlock()
	if isPastStart || s.getJoinAge() > maxFirstCandidateTicketAge {
		return true
	}
	if track.TrackID != "" {
		return s.hasRequestedTrack.Load()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.requestedSequence != 0
}
