package ingest

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// uploadOrder covers only the first request of each connection from one host. Behind a pool of addresses or of persistent
// connections, the playlists of a pause's backlog arrive in any order, and an overtaken one would look like another encoder's.

// isEarlyVersion reports whether version is from a backlog, and a session has its track but none has its predecessor.
func (c *channel) isEarlyVersion(version *playlistVersion) (isEarly bool) {
	if !c.lastPause.hasDelayed(version.arrivalTime) || len(version.segments) == 1 || c.isRegrouping {
		return false
	}
	for _, s := range c.sessions {
		if position := s.tracks[version.path]; s.id == version.id && position != nil {
			if step := position.measureStep(version); step == 1 && !c.isAheadOfRealTime(s, version.path, version.getNewest(), version.arrivalTime) || step == 0 && version.isEnded {
				return false
			}
			isEarly = true
		}
	}
	return isEarly
}

// isAheadOfRealTime reports whether listed has arrived in a backlog before s, which has preceded the pause, can have completed its next segment of track.
func (c *channel) isAheadOfRealTime(s *encoderSession, track string, listed *listedSegment, arrivalTime time.Time) bool {
	clock := s.catalog.clocks[track]
	return clock != nil && c.lastPause.hasDelayed(arrivalTime) && !c.lastPause.hasDelayed(clock.beginTime) &&
		clock.originTime.Add(clock.end+listed.duration).Sub(arrivalTime) > maxUploadSkew
}

// routeEarlyVersions routes those of c.earlyVersions whose predecessors have arrived. It routes all if isDue, or if they exceed a limit.
func (c *channel) routeEarlyVersions(isDue bool) {
	slices.SortStableFunc(c.earlyVersions, func(a, b *playlistVersion) int { return cmp.Compare(a.getNewest().sequence, b.getNewest().sequence) })
	versions, length := c.earlyVersions, 0
	for _, version := range versions {
		length += len(version.body)
	}
	c.earlyVersions, isDue = nil, isDue || max(len(versions), len(c.unlisted)) > maxPendingCount/2 || length > maxPlaylistLength || c.measureWaiting() > c.heldMemory.getLimit()/2
	for _, version := range versions {
		if !isDue && c.isEarlyVersion(version) {
			c.earlyVersions = append(c.earlyVersions, version)
		} else if err := c.routePlaylist(version); err != nil {
			c.reporter.reportError(c.name, fmt.Errorf("%s: %w", version.formatPath(), err))
		}
	}
}
